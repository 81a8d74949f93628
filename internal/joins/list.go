package joins

import (
	"cmp"
	"net/http"
	"net/url"
	"sort"
	"strconv"
	"time"

	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/protocol"
)

const (
	defaultListLimit = 100
	// MaxListLimit is the most matches in a page.
	MaxListLimit = 1000
	// AllStates is the state of a list of the live and ended matches.
	AllStates = "all"
	// NewestOrder is the order of a list by end time, and idOrder that of any other.
	NewestOrder = "newest"
	idOrder     = "id"
)

// ListRequest holds the parameters of ListEndpoint.
type ListRequest struct {
	// State is the parameter from which ListQuery.States follows.
	State protocol.MatchState
	cluster.ListQuery
}

// HasEndTime reports whether the matches in state can be listed in NewestOrder.
func HasEndTime(state protocol.MatchState) bool {
	return state == protocol.MatchEnded || state == protocol.MatchInterrupted || state == protocol.MatchDeleted
}

// ParseListRequest applies the defaults. Its errors have CodeBadRequest.
func ParseListRequest(request *http.Request) (list ListRequest, err error) {
	query := request.URL.Query()
	list.State = cmp.Or(protocol.MatchState(query.Get("state")), protocol.MatchLive)
	list.States, list.After, list.Prefix = []protocol.MatchState{list.State}, query.Get("after"), query.Get("prefix")
	if list.State == AllStates {
		list.States = []protocol.MatchState{protocol.MatchLive, protocol.MatchEnded}
	} else if list.State != protocol.MatchLive && list.State != protocol.MatchScheduled && !HasEndTime(list.State) {
		return list, protocol.Errorf(protocol.CodeBadRequest, "state %.40q must be scheduled, live, interrupted, ended, deleted or all", list.State)
	}
	text := cmp.Or(query.Get("limit"), strconv.Itoa(defaultListLimit))
	if list.Limit, err = strconv.Atoi(text); err != nil || list.Limit < 1 || list.Limit > MaxListLimit {
		return list, protocol.Errorf(protocol.CodeBadRequest, "limit %.40q must be an integer between 1 and %d", text, MaxListLimit)
	}
	if list.Prefix != "" && protocol.ValidateMatchID(list.Prefix) != nil {
		return list, protocol.Errorf(protocol.CodeBadRequest, "prefix %.140q is not the start of a legal match ID", list.Prefix)
	}
	err = list.parseOrder(query)
	return list, err
}

// parseOrder takes a time range for a request of NewestOrder.
func (r *ListRequest) parseOrder(query url.Values) (err error) {
	hasRange := false
	for name, bound := range map[string]*time.Time{"ended_since": &r.EndedSince, "ended_before": &r.EndedBefore} {
		if text := query.Get(name); text != "" {
			if *bound, err = time.Parse(time.RFC3339, text); err != nil || bound.Unix() <= 0 {
				return protocol.Errorf(protocol.CodeBadRequest, "%s %.40q must be an RFC 3339 time after 1970, such as 2027-01-08T04:17:03Z", name, text)
			}
			hasRange = true
		}
	}
	order := query.Get("order")
	switch r.IsByEnd = order == NewestOrder || hasRange; {
	case order != "" && order != NewestOrder && (order != idOrder || hasRange):
		return protocol.Errorf(protocol.CodeBadRequest, "order %.40q must be newest, or id without a time range", order)
	case r.IsByEnd && (r.Prefix != "" || !HasEndTime(r.State)):
		return protocol.Errorf(protocol.CodeBadRequest, "a list by end time needs the state ended, interrupted or deleted, and no prefix")
	case r.IsByEnd && r.After != "":
		_, _, err = cluster.ParseEndCursor(r.After)
	}
	return err
}

// SelectPage answers r from all matchCount matches of its State, which getMatch returns in the order of their IDs.
func (r ListRequest) SelectPage(matchCount int, getMatch func(index int) protocol.MatchInfo) protocol.MatchList {
	after, before := r.GetCursorRange()
	if before != "" {
		matchCount = sort.Search(matchCount, func(index int) bool { return getMatch(index).Match >= before })
	}
	start := sort.Search(matchCount, func(index int) bool { return getMatch(index).Match > after })
	end := min(start+r.Limit, matchCount)
	list := protocol.MatchList{Matches: make([]protocol.MatchInfo, 0, end-start)}
	for index := start; index < end; index++ {
		list.Matches = append(list.Matches, getMatch(index))
	}
	if end < matchCount {
		list.Next = getMatch(end - 1).Match
	}
	return list
}
