package history

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"time"

	"tuvalo.example/spectator/protocol"
)

const maxListLimit = 1000

// listCase is one kind of list request.
type listCase struct {
	name string
	// newQuery returns a query that concerns the match at index, and the ID that its page must have, or "".
	newQuery func(index int) (query url.Values, expectedID string)
}

func (b *benchmark) listCases() []listCase {
	prefixLength := 4
	if b.ObjectStore.URL != "" { // a page has at most 100 matches of the bucket, and ten million have 150 for each such prefix
		prefixLength++
	}
	return []listCase{
		{"by_id", func(index int) (url.Values, string) {
			id := formatMatchID(index)
			return url.Values{"state": {"all"}, "after": {id[:len(id)-1]}}, id
		}},
		{"interrupted", func(index int) (url.Values, string) {
			return url.Values{"state": {"interrupted"}, "after": {formatMatchID(index)}}, ""
		}},
		{"newest", func(int) (url.Values, string) { return url.Values{"state": {"ended"}, "order": {"newest"}}, "" }},
		{"time_range", func(index int) (url.Values, string) {
			before := b.getEndTime(index).Add(time.Microsecond).Format(time.RFC3339Nano)
			return url.Values{"state": {"ended"}, "order": {"newest"}, "ended_before": {before}}, formatMatchID(index)
		}},
		{"id_prefix", func(index int) (url.Values, string) {
			id := formatMatchID(index)
			return url.Values{"state": {"all"}, "prefix": {id[:prefixLength]}}, id
		}},
	}
}

// measureLists requests pages of the largest size, one at a time.
func (b *benchmark) measureLists(ctx context.Context) (err error) {
	cases := b.listCases()
	for _, current := range cases {
		var latencies sampleSet
		var caseError error
		for deadline := time.Now().Add(b.Window / time.Duration(len(cases))); time.Now().Before(deadline) && caseError == nil; {
			caseError = latencies.timeOperation(func() error { return b.checkPage(ctx, current) })
		}
		b.addMeasurement(Measurement{Name: "list_" + current.name + "_p99_ms", Value: latencies.getP99(), Max: float64(maxListLatency.Milliseconds())})
		err = errors.Join(err, caseError)
	}
	return err
}

func (b *benchmark) checkPage(ctx context.Context, current listCase) error {
	query, expectedID := current.newQuery(b.chooseMatch())
	query.Set("limit", strconv.Itoa(maxListLimit))
	var page protocol.MatchList
	if err := b.client.Call(ctx, http.MethodGet, "/v1/matches?"+query.Encode(), "*", &page); err != nil {
		return err
	}
	isNewestFirst := slices.IsSortedFunc(page.Matches, func(first, second protocol.MatchInfo) int {
		return second.EndedAt.Truncate(time.Microsecond).Compare(first.EndedAt.Truncate(time.Microsecond))
	})
	if query.Has("order") && !isNewestFirst {
		return fmt.Errorf("the page of %s is not ordered by end time", query.Encode())
	} else if expectedID != "" && !slices.ContainsFunc(page.Matches, func(info protocol.MatchInfo) bool { return info.Match == expectedID }) {
		return fmt.Errorf("the page of %s lacks match %s", query.Encode(), expectedID)
	}
	return nil
}
