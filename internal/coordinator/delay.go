package coordinator

import (
	"context"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"tuvalo.example/spectator/internal/auth"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/coordinator/store"
	"tuvalo.example/spectator/internal/joins"
	"tuvalo.example/spectator/internal/node/clock"
	"tuvalo.example/spectator/protocol"
)

// releaseInterval is the resolution at which the end of a delayed match is released.
const releaseInterval = 200 * time.Millisecond

// parseDelay returns the least spectator delay that a request for a grant accepts.
func parseDelay(request *http.Request) (protocol.Milliseconds, error) {
	query := request.URL.Query()
	if !query.Has(protocol.DelayParameter) {
		return 0, nil
	}
	delay, err := strconv.ParseInt(query.Get(protocol.DelayParameter), 10, 64)
	if err != nil {
		return 0, protocol.Errorf(protocol.CodeBadRequest,
			"%s %.40q must be a whole number of milliseconds", protocol.DelayParameter, query.Get(protocol.DelayParameter))
	}
	return protocol.Milliseconds(delay), protocol.ValidateDelay(protocol.Milliseconds(delay))
}

// selectView returns match as the holder of token may know it.
func selectView(match *cluster.MatchRecord, token auth.VerifiedToken) cluster.MatchRecord {
	if token.IsUndelayed {
		return *match
	}
	return match.HideUnreleased()
}

// describeView is describeMatch for the holder of token.
func (s *server) describeView(match *cluster.MatchRecord, token auth.VerifiedToken) protocol.MatchInfo {
	info := s.describeMatch(selectView(match, token))
	info.Stalled = info.Stalled && (token.IsUndelayed || !match.IsWithholding())
	return info
}

// handleGetMatch gives a publisher the true state on request, which its other requests reveal anyway.
func (s *server) handleGetMatch(request *http.Request, id string) (any, error) {
	token := getVerifiedToken(request)
	if joins.AsksForUndelayed(request) && !token.IsUndelayed {
		if _, err := joins.AuthorizeRequest(s.security, request, []auth.Scope{auth.ScopePublish}); err != nil {
			return nil, err
		}
		token.IsUndelayed = true
	}
	match, err := s.findCurrentMatch(request.Context(), id, acceptRecord)
	info := s.describeView(&match.MatchRecord, token)
	info.Stale = info.Stale || match.IsStale
	return addStaleHeader(info, match.IsStale), err
}

// listCachedViews returns the cached matches that are in state for the holder of token, ordered by ID.
func (s *server) listCachedViews(state protocol.MatchState, token auth.VerifiedToken) []*store.LiveMatch {
	matches := s.store.ListMatches(state)
	if state != protocol.MatchLive || token.IsUndelayed {
		return matches
	} else if withheld := s.listWithheldEnds(); len(withheld) > 0 {
		matches = slices.Concat(matches, withheld)
		slices.SortFunc(matches, func(a, b *store.LiveMatch) int { return strings.Compare(a.Record.Match, b.Record.Match) })
		// A match that has ended between the two reads of the cache is in both.
		return slices.CompactFunc(matches, func(a, b *store.LiveMatch) bool { return a.Record.Match == b.Record.Match })
	}
	return matches
}

func (s *server) listWithheldEnds() (withheld []*store.LiveMatch) {
	for _, cached := range s.store.ListMatches(protocol.MatchEnded) {
		if cached.Record.IsEndWithheld() {
			withheld = append(withheld, cached)
		}
	}
	return withheld
}

// matchEnd identifies one end or interruption.
type matchEnd struct {
	key     cluster.MatchKey
	endedAt int64
	// isDecided is false while the encoder of an interrupted match may still be saving on nodes that the fence has not reached.
	isDecided bool
}

// endReleaser releases the end of a delayed match once this process has known of it for the delay. The decision of an
// interruption restarts that time. It reads no wall clock, so a restart of all coordinators postpones a release and nothing advances one.
// One goroutine owns it.
type endReleaser struct {
	server    *server
	seenTimes map[matchEnd]time.Duration
}

func (r *endReleaser) releaseDueEnds(ctx context.Context) {
	withheld, previous := r.server.listWithheldEnds(), r.seenTimes
	now := clock.Now()
	r.seenTimes = map[matchEnd]time.Duration{}
	var group errgroup.Group
	group.SetLimit(backgroundWriteConcurrency)
	for _, cached := range withheld {
		match := cached.Record
		end := matchEnd{match.Key(), match.EndedAt.UnixNano(), !match.Abandoned || !match.NeedsDecision()}
		seenAt, isKnown := previous[end]
		if !isKnown {
			seenAt = now
		}
		if r.seenTimes[end] = seenAt; now-seenAt >= match.Key().GetDelay() && r.server.store.HasQuorum() {
			match.ReleasedEnd, match.IsInterruptionSettled = match.EndedAt, match.Abandoned && end.isDecided
			group.Go(func() error {
				_, err := r.server.store.PutMatch(ctx, match)
				return err
			})
		}
	}
	if err := group.Wait(); err != nil {
		r.server.logger.Debug("cannot release the end of a delayed match yet", "error", err)
	}
}
