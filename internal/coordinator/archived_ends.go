package coordinator

import (
	"context"

	"golang.org/x/sync/errgroup"

	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/coordinator/grant"
	"tuvalo.example/spectator/internal/node/clock"
	"tuvalo.example/spectator/protocol"
)

// recordArchivedEnds ends the live matches whose End reached the archive but no
// coordinator. It asks only about matches for which no origin reports an encoder.
func (s *server) recordArchivedEnds(ctx context.Context) {
	if !s.store.HasQuorum() {
		return
	}
	// An encoder is silent after its End, but may still be waiting for its last frames to be saved.
	table := s.nodes.Load()
	publishing := table.selectPublishingMatches(func(load cluster.MatchLoad) bool { return load.Publishing && (!load.Silent || load.Unsaved) })
	var idle []cluster.Assignment
	for _, live := range s.store.ListLiveMatches() {
		// The origin of a new epoch has not had time to report its encoder.
		// completeForcedEnds records the End of a match with Ending, once a quorum has it.
		if !publishing[live.Record.Key()] && !live.Record.Ending && clock.Now()-live.SeenAt > grant.ConnectGrace &&
			!table.hasLateOrigin(&live.Record.Assignment) {
			idle = append(idle, live.Record.Assignment)
		}
	}
	s.recordEnds(ctx, idle, s.fencer.FindEndedMatches(ctx, idle))
}

// recordEnds ends those of matches that lastFrames, a result of FindEndedMatches, names.
func (s *server) recordEnds(ctx context.Context, matches []cluster.Assignment, lastFrames map[string]protocol.FrameID) {
	var group errgroup.Group
	group.SetLimit(backgroundWriteConcurrency)
	for _, match := range matches {
		if last, hasEnded := lastFrames[match.Match]; hasEnded {
			group.Go(func() error { return s.endMatch(ctx, match.Match, match.Key(), last) })
		}
	}
	if err := group.Wait(); err != nil {
		s.logger.Debug("cannot record an End that the archive holds", "error", err)
	}
}
