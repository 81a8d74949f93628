package coordinator

import (
	"context"
	"errors"
	"slices"
	"time"

	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/coordinator/store"
	"tuvalo.example/spectator/protocol"
)

const sweepInterval = time.Second

// abandonSweeper ends matches that have had no video for the abandon timeout,
// and revives them if their encoder sends frames again. One goroutine owns it.
type abandonSweeper struct {
	server *server
	// idleTimes counts sweeps, not elapsed time, so a paused coordinator ends nothing.
	idleTimes map[*store.LiveMatch]time.Duration
}

func (a *abandonSweeper) sweepMatches(ctx context.Context) {
	s, table := a.server, a.server.nodes.Load()
	previous := a.idleTimes
	a.idleTimes = map[*store.LiveMatch]time.Duration{}
	hasQuorum, publishing := s.store.HasQuorum(), table.listPublishingMatches()
	for _, live := range s.store.ListLiveMatches() {
		// An origin that only other coordinators hear leaves the decision to them.
		unheard := slices.ContainsFunc(live.Record.Origins, func(id string) bool { return table.isHeardOnlyByPeers(id) })
		if !publishing[live.Record.Key()] && !unheard && !live.Record.Ending {
			if !hasQuorum {
				// This coordinator may be partitioned from the origins, so the idle time does not advance.
				a.idleTimes[live] = previous[live]
			} else if a.idleTimes[live] = previous[live] + sweepInterval; a.idleTimes[live] > s.config.AbandonTimeout {
				s.abandonMatch(ctx, live.Record)
			}
		}
		delete(publishing, live.Record.Key())
	}
	if !hasQuorum {
		return
	}
	for key := range publishing {
		s.reviveMatch(ctx, key)
	}
}

func (t *nodeTable) listPublishingMatches() map[cluster.MatchKey]bool {
	publishing := map[cluster.MatchKey]bool{}
	for _, origin := range t.byRole[cluster.RoleOrigin] {
		if !isReportCurrent(t.reports[origin.ID]) {
			continue
		}
		for _, load := range origin.Load.Matches {
			if load.Publishing && !load.Silent {
				publishing[load.Key] = true
			}
		}
	}
	return publishing
}

func (t *nodeTable) isHeardOnlyByPeers(id string) bool {
	return t.reports[id].Live && !t.isolated && !isReportCurrent(t.reports[id])
}

func (s *server) abandonMatch(ctx context.Context, match store.Match) {
	match.State, match.Abandoned, match.EndedAt = protocol.MatchEnded, true, s.getEndTime()
	if _, err := s.store.PutMatch(ctx, match); err == nil {
		s.metrics.abandonedMatches.Inc()
		s.logger.Info("ended a match that has no encoder", "match", match.Match, "abandon_timeout", s.config.AbandonTimeout)
	} else if !errors.Is(err, store.ErrConflict) {
		s.logger.Debug("cannot end an abandoned match", "match", match.Match, "error", err)
	}
}

func (s *server) reviveMatch(ctx context.Context, key cluster.MatchKey) {
	err := s.updateIncarnation(ctx, key.Name(), key, func(match *store.Match) error {
		if !match.Abandoned {
			return errUnchanged
		} else if match.IsRenamed() { // it cannot be live, but retention must not count from before its last frame
			match.EndedAt = s.getEndTime()
			return nil
		}
		match.State, match.Abandoned, match.EndedAt, match.RevivedEpoch = protocol.MatchLive, false, time.Time{}, match.Epoch
		match.Duration = 0
		return nil
	})
	if err != nil {
		s.logger.Debug("cannot revive a match", "match", key, "error", err)
	}
}
