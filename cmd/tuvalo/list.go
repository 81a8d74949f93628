package main

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"strconv"
	"text/tabwriter"
	"time"

	"tuvalo.example/spectator/internal/auth"
	"tuvalo.example/spectator/internal/joins"
	"tuvalo.example/spectator/protocol"
)

func init() {
	registerCommand(groupMatch, "list", "List matches, the latest recordings first, or find them by the start of their IDs.", &listCommand{})
}

type listCommand struct {
	clientFlags
	State       string    `placeholder:"STATE" help:"scheduled, live, interrupted, ended, deleted, or all for live and ended. Default: ended, or all with --prefix."`
	Prefix      string    `xor:"since,before" placeholder:"TEXT" help:"List the matches whose IDs start with this text, in the order of their IDs."`
	EndedSince  time.Time `xor:"since" placeholder:"TIME" help:"List the matches that ended at or after this RFC 3339 time."`
	EndedBefore time.Time `xor:"before" placeholder:"TIME" help:"List the matches that ended before this RFC 3339 time."`
	Limit       uint32    `default:"50" help:"Most matches to print, or 0 for all."`
	JSON        bool      `help:"Print one JSON object per line instead of a table."`
}

func (c *listCommand) buildQuery() url.Values {
	query := url.Values{"state": {c.State}, "prefix": {c.Prefix}}
	if c.State == "" && c.Prefix == "" {
		query.Set("state", string(protocol.MatchEnded))
	} else if c.State == "" {
		query.Set("state", joins.AllStates)
	}
	if c.Prefix == "" && joins.HasEndTime(protocol.MatchState(query.Get("state"))) {
		query.Set("order", joins.NewestOrder)
	}
	for name, bound := range map[string]time.Time{"ended_since": c.EndedSince, "ended_before": c.EndedBefore} {
		if !bound.IsZero() {
			query.Set(name, bound.Format(time.RFC3339Nano))
		}
	}
	return query
}

func (c *listCommand) Run(ctx context.Context) error {
	listClient, err := c.newClient()
	if err != nil {
		return err
	}
	for query, count := c.buildQuery(), 0; ; {
		pageSize := joins.MaxListLimit
		if c.Limit > 0 {
			pageSize = min(pageSize, int(c.Limit)-count)
		}
		query.Set("limit", strconv.Itoa(pageSize))
		var page protocol.MatchList
		if err := listClient.Call(ctx, http.MethodGet, "/v1/matches?"+query.Encode(), auth.AnyMatch, &page); err != nil {
			return err
		} else if err := c.printMatches(os.Stdout, page.Matches, !query.Has("after")); err != nil || page.Next == "" {
			return err
		}
		if count += len(page.Matches); c.Limit > 0 && count >= int(c.Limit) {
			_, err := fmt.Fprintln(os.Stderr, "More matches follow. Raise --limit, or narrow the search.")
			return err
		}
		query.Set("after", page.Next)
	}
}

func (c *listCommand) printMatches(output io.Writer, matches []protocol.MatchInfo, isFirstPage bool) (err error) {
	if c.JSON {
		for index := 0; index < len(matches) && err == nil; index++ {
			err = json.NewEncoder(output).Encode(matches[index])
		}
		return err
	}
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	if isFirstPage {
		fmt.Fprintln(table, "MATCH\tSTATE\tENDED\tDURATION\tTITLE")
	}
	for _, info := range matches {
		state, endedAt, duration, title := info.State, "-", "-", "-"
		if info.Abandoned {
			state = protocol.MatchInterrupted
		}
		if !info.EndedAt.IsZero() {
			endedAt, duration = info.EndedAt.UTC().Format(time.RFC3339), info.Duration.Duration().Round(time.Second).String()
		}
		if info.Title != "" {
			title = strconv.Quote(info.Title) // a publisher's text must not control the terminal
		}
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%s\n", info.Match, state, endedAt, duration, title)
	}
	return table.Flush()
}
