package coordinator

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"tuvalo.example/spectator/internal/archive/nodeapi"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/coordinator/replication"
	"tuvalo.example/spectator/internal/coordinator/store"
	"tuvalo.example/spectator/internal/node/clock"
	"tuvalo.example/spectator/protocol"
)

const sweepInterval = time.Second

// abandonSweeper ends matches that have had no video for the abandon timeout,
// and revives them if their encoder sends frames again. One goroutine owns it.
type abandonSweeper struct {
	server *server
	// idleTimes counts sweeps, not elapsed time, so a paused coordinator ends nothing.
	idleTimes map[matchEpoch]time.Duration
	// lastFrames holds the highest archived frame of each live match for which no origin reports an encoder.
	lastFrames map[cluster.MatchKey]protocol.FrameID
	// unanswered holds those of lastFrames that can be saving frames on the archive nodes that have not answered.
	unanswered map[cluster.MatchKey]bool
	// unfinished holds those of lastFrames whose archive nodes prove that they have neither ended nor been interrupted.
	unfinished map[cluster.MatchKey]bool
	// restored holds those of lastFrames whose disks may be backups from before their end.
	restored map[cluster.MatchKey]bool
}

type matchEpoch struct {
	key   cluster.MatchKey
	epoch uint32
}

// listOpenMatches returns the matches that end if they have no encoder.
func (a *abandonSweeper) listOpenMatches() []*store.LiveMatch {
	return slices.DeleteFunc(a.server.store.ListStartedMatches(), func(cached *store.LiveMatch) bool {
		return cached.Record.State != protocol.MatchLive && !cached.Record.IsSavingUnderAlias()
	})
}

// listSavingMatches returns the live matches that are not in publishing, but have got a frame on an archive
// node since the last call. The coordinators may be partitioned from their origins.
func (a *abandonSweeper) listSavingMatches(
	ctx context.Context, table *nodeTable, publishing map[cluster.MatchKey]bool,
) map[cluster.MatchKey]bool {
	var unreported []cluster.MatchRecord
	for _, live := range a.listOpenMatches() {
		if !publishing[live.Record.Key()] && !table.hasLateOrigin(&live.Record.Assignment) && a.server.store.HasQuorum() {
			unreported = append(unreported, live.Record.MatchRecord)
		}
	}
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	previous, saving := a.lastFrames, map[cluster.MatchKey]bool{}
	a.lastFrames, a.unfinished = map[cluster.MatchKey]protocol.FrameID{}, map[cluster.MatchKey]bool{}
	a.restored, a.unanswered = map[cluster.MatchKey]bool{}, map[cluster.MatchKey]bool{}
	for index, replicas := range a.server.archiveClient.QueryReplicas(ctx, unreported, map[string]bool{}) {
		key := unreported[index].Key()
		a.lastFrames[key], a.unanswered[key] = previous[key], len(unreported[index].ListHolders())-len(replicas) >= nodeapi.Quorum
		a.unfinished[key] = isKnownUnfinished(&unreported[index], replicas)
		a.restored[key] = hasLostTail(&unreported[index], replicas)
		for _, replica := range replicas {
			if last := replica.Summary.GetLastFrame(); last.Compare(a.lastFrames[key]) > 0 {
				a.lastFrames[key] = last
				_, saving[key] = previous[key]
			}
		}
	}
	return saving
}

// isKnownUnfinished reports whether replicas prove that the epoch of match has frames, and has neither ended nor been interrupted.
func isKnownUnfinished(match *cluster.MatchRecord, replicas []nodeapi.Replica) bool {
	merged, union := nodeapi.MergeRecord(*match, replicas), nodeapi.MergeSummaries(replicas)
	_, err := nodeapi.ReadDecision(&merged, replicas)
	isInterrupted := slices.ContainsFunc(replicas, func(replica nodeapi.Replica) bool {
		stored := replica.Summary.Record
		return stored != nil && stored.State != protocol.MatchLive && stored.RecordVersion >= match.RecordVersion
	})
	return err == nil && !isInterrupted && merged.State == protocol.MatchLive && !union.HasEnd() && union.GetLastFrame().Epoch == match.Epoch
}

// hasLostTail reports whether the disks that knew how far the epoch of match has run are gone. Its End may have been on them.
func hasLostTail(match *cluster.MatchRecord, replicas []nodeapi.Replica) bool {
	decision, _ := nodeapi.ReadDecision(new(nodeapi.MergeRecord(*match, replicas)), replicas) // an absent node can only add doubt
	return decision.GetEpoch(match.Epoch).HasLostTail
}

// run uses a ticker, so that a slow archive node does not lengthen the abandon timeout.
func (a *abandonSweeper) run(ctx context.Context) {
	for ticks := time.Tick(sweepInterval); ; {
		select {
		case <-ctx.Done():
			return
		case <-ticks:
			a.sweepMatches(ctx)
		}
	}
}

func (a *abandonSweeper) sweepMatches(ctx context.Context) {
	s, table := a.server, a.server.nodes.Load()
	previous := a.idleTimes
	a.idleTimes = map[matchEpoch]time.Duration{}
	hasQuorum, publishing := s.store.HasQuorum(), table.listPublishingMatches()
	saving := a.listSavingMatches(ctx, table, publishing)
	var expired []store.Match
	for _, live := range a.listOpenMatches() {
		isIdle := !publishing[live.Record.Key()] && !saving[live.Record.Key()]
		if isIdle && !table.hasLateOrigin(&live.Record.Assignment) && !live.Record.Ending {
			epoch := matchEpoch{live.Record.Key(), live.Record.Epoch}
			if s.store.CheckWritable() != nil || a.unanswered[epoch.key] && !table.hasOnlyReportingOrigins(&live.Record.Assignment) {
				// This coordinator may be partitioned from the origins, or unable to record an End, so the idle time does not advance.
				a.idleTimes[epoch] = previous[epoch]
			} else if a.idleTimes[epoch] = previous[epoch] + sweepInterval; a.idleTimes[epoch] > s.config.AbandonTimeout {
				match := live.Record
				if a.restored[match.Key()] {
					match.BackupKey = cmp.Or(match.BackupKey, match.Key())
				} else if a.unfinished[match.Key()] {
					match.BackupKey = "" // the event is no repetition
				}
				expired = append(expired, match)
			}
		}
		if live.Record.BackupKey == "" && !live.Record.IsRenamed() {
			delete(publishing, live.Record.Key())
		}
	}
	s.endOrAbandonMatches(ctx, expired)
	if !hasQuorum {
		return
	}
	for key := range publishing {
		s.reviveMatch(ctx, key)
	}
}

// listPublishingMatches takes the word of a standby origin too, because the active one may reach no coordinator.
func (t *nodeTable) listPublishingMatches() map[cluster.MatchKey]bool {
	return t.selectPublishingMatches(func(load cluster.MatchLoad) bool { return !load.Silent || load.Publishing && load.AwaitsLedger })
}

// selectPublishingMatches returns the matches of which an origin reports a load that satisfies isSelected.
func (t *nodeTable) selectPublishingMatches(isSelected func(cluster.MatchLoad) bool) map[cluster.MatchKey]bool {
	publishing := map[cluster.MatchKey]bool{}
	for _, origin := range t.byRole[cluster.RoleOrigin] {
		if !isReportCurrent(t.reports[origin.ID]) {
			continue
		}
		for _, load := range origin.Load.Matches {
			if isSelected(load) {
				publishing[load.Key] = true
			}
		}
	}
	return publishing
}

// hasLateOrigin is true if the coordinators that have contact with the origins of match should judge it. This one may also lack CPU
// time for their heartbeats, and would have even less if it asked the archive nodes about all their matches.
func (t *nodeTable) hasLateOrigin(match *cluster.Assignment) bool {
	return slices.ContainsFunc(match.Origins, t.reportsOnlyToPeers)
}

func (t *nodeTable) hasOnlyReportingOrigins(match *cluster.Assignment) bool {
	return !slices.ContainsFunc(match.Origins, func(id string) bool { return !isReportCurrent(t.reports[id]) })
}

func (t *nodeTable) reportsOnlyToPeers(id string) bool {
	return t.reports[id].Live && !t.isolated && !isReportCurrent(t.reports[id])
}

// endOrAbandonMatches interrupts those of matches of which no answering archive node holds an End, and ends the others.
func (s *server) endOrAbandonMatches(ctx context.Context, matches []store.Match) {
	if len(matches) == 0 {
		return
	}
	assignments := make([]cluster.Assignment, len(matches))
	for index := range matches {
		assignments[index] = matches[index].Assignment
	}
	search, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	lastFrames := s.fencer.FindEndedMatches(search, assignments)
	s.recordEnds(ctx, assignments, lastFrames)
	for _, match := range matches {
		if _, hasEnded := lastFrames[match.Match]; !hasEnded {
			s.abandonMatch(ctx, match)
		}
	}
}

func (s *server) abandonMatch(ctx context.Context, match store.Match) {
	match.State, match.Abandoned, match.EndedAt = protocol.MatchEnded, true, time.Now().UTC()
	match.CloseLedger()
	if _, err := s.store.PutMatch(ctx, match); err == nil {
		s.metrics.abandonedMatches.Inc()
		s.logger.Info("ended a match that has no encoder", "match", match.Match, "abandon_timeout", s.config.AbandonTimeout)
	} else if !errors.Is(err, store.ErrConflict) {
		s.logger.Debug("cannot end an abandoned match", "match", match.Match, "error", err)
	}
}

func (s *server) reviveMatch(ctx context.Context, key cluster.MatchKey) {
	err := s.updateIncarnation(ctx, key.Name(), key, func(match *store.Match) error {
		if !match.Abandoned && (match.BackupKey == "" || match.State != protocol.MatchLive) {
			return errUnchanged
		}
		match.BackupKey = ""
		if match.IsRenamed() { // it cannot be live, but retention must not count from before its last frame
			match.EndedAt = time.Now().UTC()
		} else {
			match.RevokedEnd = cmp.Or(match.EndedAt, match.RevokedEnd)
			match.State, match.Abandoned, match.EndedAt, match.RevivedEpoch = protocol.MatchLive, false, time.Time{}, match.Epoch
		}
		match.Duration = 0
		if !match.EndRequested && (match.Ledgers.GetLast().IsClosing() || match.IsRenamed() && match.HasOnlyLegacyLedger()) {
			match.ClosingEpoch = 0
			replication.ListProcesses(clock.Now(), s.listArchiveReports()).OpenLedger(&match.MatchRecord)
		}
		return nil
	})
	if err != nil {
		s.logger.Debug("cannot revive a match", "match", key, "error", err)
	}
}
