package membership

import (
	"context"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"time"

	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/netio/httpapi"
	"tuvalo.example/spectator/protocol"
)

const (
	// callTimeout bounds one attempt at one coordinator.
	callTimeout = 4 * time.Second
	// currentReplyTimeout bounds the search for a better answer than one with MatchReply.MayBeStale.
	currentReplyTimeout = time.Second
)

// LookupMatch returns the record of match in any state, and its signed route.
// A live match needs no quorum. Without a record the error is CodeUnknownMatch.
func (a *Agent) LookupMatch(ctx context.Context, match string) (record cluster.MatchRecord, route string, err error) {
	reply, err := a.fetchMatchReply(ctx, formatMatchPath(match))
	return reply.Record, reply.Route, err
}

// LookupStartedMatch is LookupMatch for a caller that knows that match has started. It needs a quorum,
// and returns no schedule from a cache that has yet to learn of the start.
func (a *Agent) LookupStartedMatch(ctx context.Context, match string) (cluster.MatchRecord, error) {
	reply, err := a.fetchMatchReply(ctx, formatMatchPath(match)+"?"+StartedParameter+"=true")
	if err == nil && reply.MayBeStale {
		err = protocol.Errorf(protocol.CodeUnavailable, "no coordinator that answered has a quorum")
	}
	return reply.Record, err
}

func (a *Agent) fetchMatchReply(ctx context.Context, path string) (reply MatchReply, err error) {
	err = a.callAny(ctx, http.MethodGet, path, nil, &reply)
	if err == nil && reply.MayBeStale {
		return a.findCurrentReply(ctx, path, reply)
	}
	return reply, err
}

// findCurrentReply asks all coordinators at once, and returns fallback unless one of them has a quorum.
func (a *Agent) findCurrentReply(ctx context.Context, path string, fallback MatchReply) (MatchReply, error) {
	ctx, cancel := context.WithTimeout(ctx, currentReplyTimeout)
	defer cancel()
	type result struct {
		reply MatchReply
		err   error
	}
	// Waiting for coordinators that are known to be unreachable would delay every lookup.
	links := slices.DeleteFunc(slices.Clone(a.links), func(link *coordinatorLink) bool { return a.hasReply.Load() && !link.reachable.Load() })
	results := make(chan result, len(links))
	for _, link := range links {
		go func() {
			var reply MatchReply
			err := httpapi.CallJSON(ctx, a.callClient, http.MethodGet, a.self.Cluster.AddToURL(link.url+path), nil, &reply)
			results <- result{reply, err}
		}()
	}
	for range links {
		if r := <-results; r.err == nil && !r.reply.MayBeStale || r.err != nil && !protocol.AsError(r.err).IsRetryable() {
			return r.reply, r.err
		}
	}
	return fallback, nil
}

// EndMatch marks match as ended. It is idempotent, and fails with
// CodeEncoderReplaced if the match has an epoch above that of the last frame.
func (a *Agent) EndMatch(ctx context.Context, match cluster.MatchKey, last protocol.FrameID) error {
	return a.sendEnd(ctx, &EndRequest{Key: match, FrameID: last})
}

// EndUnrecordedMatch is EndMatch, but fails with CodeStaleRevision if match has archive nodes.
func (a *Agent) EndUnrecordedMatch(ctx context.Context, match cluster.MatchKey, last protocol.FrameID) error {
	return a.sendEnd(ctx, &EndRequest{Key: match, FrameID: last, IsUnrecorded: true})
}

func (a *Agent) sendEnd(ctx context.Context, request *EndRequest) error {
	return a.callAny(ctx, http.MethodPost, formatMatchPath(request.Key.Name())+"/end", request, nil)
}

// VerifyEpoch fails with CodeEncoderReplaced if match has an epoch above epoch. After
// it has succeeded, no grant relies on a fence that preceded the call.
func (a *Agent) VerifyEpoch(ctx context.Context, match cluster.MatchKey, epoch uint32) error {
	return a.callAny(ctx, http.MethodPost, formatMatchPath(match.Name())+"/verify", &VerifyRequest{Key: match, Epoch: epoch}, nil)
}

// FindDepartedRelays returns those of relays that a coordinator knows to have closed match or to have exited.
func (a *Agent) FindDepartedRelays(ctx context.Context, match string, relays []string) ([]string, error) {
	var reply RelayList
	err := a.callAny(ctx, http.MethodPost, formatMatchPath(match)+"/departed-relays", &RelayList{Relays: relays}, &reply)
	return reply.Relays, err
}

// ListArchiveMatches returns one linearizable page of the matches assigned to archiveID, deleted ones included. It omits
// the settled ones of which that node has a complete copy, for which the coordinator calls the node. Next is the value of after for
// the following page, or empty on the last. Any page may be empty.
func (a *Agent) ListArchiveMatches(ctx context.Context, archiveID, after string) (page MatchPage, err error) {
	return a.fetchMatchPage(ctx, url.Values{"archive": {archiveID}, "after": {after}})
}

// ListCurrentMatches returns LogEnds, and the matches of this archive node that are live or have a fenced
// ledger without a decision. Each record is at least as new as the call.
func (a *Agent) ListCurrentMatches(ctx context.Context) (all MatchPage, err error) {
	for {
		page, err := a.fetchMatchPage(ctx, url.Values{"archive": {a.self.ID}, "after": {all.Next}, "current": {"true"}})
		all.Records, all.LogEnds, all.Next = append(all.Records, page.Records...), page.LogEnds, page.Next
		if err != nil || all.Next == "" {
			return all, err
		}
	}
}

func (a *Agent) fetchMatchPage(ctx context.Context, query url.Values) (page MatchPage, err error) {
	if query.Get("archive") == a.self.ID {
		query.Set("instance", strconv.FormatUint(a.instance, 10))
	}
	err = a.callAny(ctx, http.MethodGet, MatchesPath+"?"+query.Encode(), nil, &page)
	return page, err
}

func formatMatchPath(match string) string { return MatchesPath + "/" + url.PathEscape(match) }

// ReachesCoordinator reports whether any coordinator has accepted its latest heartbeat.
func (a *Agent) ReachesCoordinator() bool {
	return slices.ContainsFunc(a.links, func(link *coordinatorLink) bool { return link.reachable.Load() })
}

// callAny tries each coordinator once, the reachable ones first, until one gives
// a definite answer.
func (a *Agent) callAny(ctx context.Context, method, path string, request, reply any) error {
	var urls []string
	for index := range a.links {
		link := a.links[(a.instance/2+uint64(index))%uint64(len(a.links))]
		if link.reachable.Load() {
			urls = slices.Insert(urls, 0, link.url)
		} else {
			urls = append(urls, link.url)
		}
	}
	err := protocol.Errorf(protocol.CodeUnavailable, "no coordinator is configured")
	for _, baseURL := range urls {
		attemptContext, cancel := context.WithTimeout(ctx, callTimeout)
		address := a.self.Cluster.AddToURL(baseURL + path)
		err = httpapi.CallJSON(attemptContext, a.callClient, method, address, request, reply)
		cancel()
		if err == nil || ctx.Err() != nil || !protocol.AsError(err).IsRetryable() {
			break
		}
	}
	return err
}
