package coordinator

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"tuvalo.example/spectator/internal/auth"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/cluster/membership"
	"tuvalo.example/spectator/internal/coordinator/catalog"
	"tuvalo.example/spectator/internal/coordinator/grant"
	"tuvalo.example/spectator/internal/coordinator/replication"
	"tuvalo.example/spectator/internal/coordinator/store"
	"tuvalo.example/spectator/internal/node/clock"
	"tuvalo.example/spectator/protocol"
)

const (
	// maxConcurrentGrants stays below the 5,000 unapplied entries at which etcd refuses writes.
	maxConcurrentGrants = 4096
	// probeTimeout covers the TCP, TLS, WebSocket and subscribe round trips between distant sites.
	probeTimeout = 700 * time.Millisecond
	// deadProbeTimeout applies to an origin that no coordinator is in contact with.
	deadProbeTimeout = 150 * time.Millisecond
	// selectorLifetime is how long a selector misses other coordinators' grants and ended matches.
	selectorLifetime = time.Second
)

// issueGrant starts match id, or its next epoch, with at least the spectator delay. Repeating requestID returns the same grant.
func (s *server) issueGrant(
	ctx context.Context, id, requestID string, delay protocol.Milliseconds, condition precondition, token auth.VerifiedToken,
) (protocol.Grant, error) {
	select {
	case s.grantSlots <- struct{}{}:
		defer func() { <-s.grantSlots }()
	default:
		return protocol.Grant{}, protocol.Errorf(protocol.CodeOverloaded, "%d publish requests are already in progress", maxConcurrentGrants)
	}
	s.recordTokenUse(cluster.RoleOrigin, token)
	match, err := s.acquireEpoch(ctx, id, requestID, token.KeyID, delay, condition)
	if err != nil {
		return protocol.Grant{}, err
	}
	signed, err := s.security.SignAssignment(auth.PurposeGrant, match.Assignment)
	if len(signed) > auth.MaxTokenSize {
		match.Ledgers = cluster.LedgerSet{} // the origin learns them from the archive nodes or a coordinator
		signed, err = s.security.SignAssignment(auth.PurposeGrant, match.Assignment)
	}
	if err != nil {
		return protocol.Grant{}, err
	}
	s.metrics.grants.Inc()
	return protocol.Grant{
		Match: id, Epoch: match.Epoch, TimestampBase: match.TimestampBase, Signed: signed, Unrecorded: len(match.Archives) == 0,
		ID: formatGrantID(match.Assignment), Origins: s.nodes.Load().listEndpoints(match.Origins, protocol.PublishPath),
		Delay: match.GetDelay(),
	}, nil
}

func (s *server) acquireEpoch(
	ctx context.Context, id, requestID, keyID string, delay protocol.Milliseconds, condition precondition,
) (store.Match, error) {
	var firstEpoch uint32
	for attempt := 0; ; attempt++ {
		table := s.nodes.Load() // before the read, which an import could follow
		lookup, err := s.lookUpStart(ctx, id)
		match := lookup.Match
		if attempt == 0 {
			firstEpoch = match.Epoch
		}
		switch {
		case err != nil:
		case match.State == protocol.MatchScheduled && lookup.Doubt != nil && !s.isDoubtLasting(table):
			err = lookup.Doubt // the import may yet show that the schedule was played
		case match.Revision == 0 || match.State == protocol.MatchScheduled:
			match.Match, match.Incarnation, match.RequestID = id, table.chooseStartKey(lookup), requestID
			match.ScheduledDelay = max(match.ScheduledDelay, delay)
			match, err = s.startMatch(ctx, match, keyID)
		case checkNotEnded(lookup) != nil:
			err = checkNotEnded(lookup)
		case match.GetDelay() < delay:
			err = protocol.Errorf(protocol.CodeBadRequest, "match %q has started with a delay of %v, which cannot change to %v",
				id, match.GetDelay().Duration(), delay.Duration())
		case requestID != "" && requestID == match.RequestID && !match.Abandoned:
			match, err = s.repeatGrant(ctx, match, keyID)
		case match.Epoch != firstEpoch:
			err = protocol.Errorf(protocol.CodeEncoderActive, "another encoder has just won epoch %d of match %q", match.Epoch, id)
		default:
			match, err = s.takeOverMatch(ctx, match, requestID, keyID, condition)
		}
		if !errors.Is(err, store.ErrConflict) {
			return match, err
		}
	}
}

// chooseStartKey returns the key of the first epoch of a new or scheduled match. An empty one stands for a key
// that is unrelated to the schedule's, and ends the match for its waiting viewers.
func (t *nodeTable) chooseStartKey(lookup catalog.Lookup) cluster.MatchKey {
	if lookup.Revision == 0 || lookup.Incarnation == "" || t.hasBroadcastOf(lookup.Key()) {
		return ""
	}
	return lookup.Key().NewBroadcastKey(time.Now())
}

// hasBroadcastOf reports whether a live origin holds a broadcast of schedule, whose start etcd must then have lost.
func (t *nodeTable) hasBroadcastOf(schedule cluster.MatchKey) bool {
	prefix := schedule.FormatBroadcastPrefix()
	return slices.ContainsFunc(t.byRole[cluster.RoleOrigin], func(origin cluster.NodeStatus) bool {
		return origin.Live && slices.ContainsFunc(origin.Load.Matches, func(load cluster.MatchLoad) bool {
			return strings.HasPrefix(string(load.Key), prefix)
		})
	})
}

// startMatch commits the first epoch of a new or scheduled match.
func (s *server) startMatch(ctx context.Context, match store.Match, keyID string) (store.Match, error) {
	table := s.nodes.Load()
	archives := table.byRole[cluster.RoleArchive]
	origins, err := table.listOriginsWithKey(keyID)
	switch {
	case err != nil:
		return store.Match{}, err
	case !table.knowsEveryNode() && (len(origins) < cluster.OriginCount || len(archives) < grant.ArchiveCount):
		return store.Match{}, errStarting
	case !slices.ContainsFunc(origins, func(origin cluster.NodeStatus) bool { return origin.IsAvailable() }):
		return store.Match{}, protocol.Errorf(protocol.CodeUnavailable, "no origin is live")
	case !slices.ContainsFunc(origins, table.hasCapacity):
		return store.Match{}, protocol.Errorf(protocol.CodeOverloaded, "every live origin is full; retry later or add an origin")
	case len(archives) > 0 && len(archives) < grant.ArchiveCount:
		return store.Match{}, protocol.Errorf(protocol.CodeUnavailable,
			"the cluster has %d archive nodes; it needs at least %d, or none to run without saving", len(archives), grant.ArchiveCount)
	}
	match.Epoch, match.Nonce = 1, rand.Uint32()
	match.State, match.StartedAt = protocol.MatchLive, time.Now().UTC()
	if match.Incarnation == "" {
		match.Incarnation = cluster.NewMatchKey(match.Match, match.StartedAt)
	}
	if match.ScheduledDelay > 0 { // relays admit viewers long before they know the encoder's bitrate
		match.ScheduledKbps = cmp.Or(match.ScheduledKbps, defaultScheduledKbps)
	}
	match.Incarnation, match.ScheduledDelay = match.Incarnation.WithDelay(match.ScheduledDelay), 0
	// The relays of waiting viewers already subscribe to a scheduled match's origins.
	kept := slices.DeleteFunc(match.Origins, func(id string) bool {
		return !slices.ContainsFunc(origins, func(origin cluster.NodeStatus) bool {
			return origin.ID == id && table.hasCapacity(origin) && !origin.IsSlow() && !origin.IsUnconfirmed
		})
	})
	s.useSelector(func(selector *grant.Selector) {
		match.Origins = selector.ChooseOrigins(origins, kept)
		match.Archives = selector.ChooseArchives(archives, match.Origins)
	})
	if err := table.checkChosenArchives(match.Archives); err != nil {
		return store.Match{}, err
	}
	return s.commitEpoch(ctx, match)
}

// checkChosenArchives admits a silent node only after startup. An old disk of this coordinator may list nodes that others have replaced.
func (t *nodeTable) checkChosenArchives(ids []string) error {
	if !t.knowsEveryNode() && slices.ContainsFunc(ids, func(id string) bool { return !t.reports[id].Live }) {
		return errStarting
	}
	return nil
}

// hasCapacity leaves the decision to the origin if its last report here is old.
func (t *nodeTable) hasCapacity(origin cluster.NodeStatus) bool {
	return origin.IsAvailable() && (origin.Load.Utilization < 1 || clock.Now()-t.reports[origin.ID].ReceivedAt > membership.LivenessTimeout)
}

// commitEpoch leaves the epoch's first ledger to the driver if too few archive processes are reporting.
func (s *server) commitEpoch(ctx context.Context, match store.Match) (store.Match, error) {
	if match.Ending || !replication.ListProcesses(clock.Now(), s.listArchiveReports()).OpenLedger(&match.MatchRecord) && match.Epoch > 1 {
		match.CloseLedger()
	}
	match.OriginInstances, match.BackupKey = nil, ""
	for _, id := range match.Origins {
		match.OriginInstances = append(match.OriginInstances, s.nodes.Load().reports[id].Instance)
	}
	return s.store.PutMatch(ctx, match)
}

// replaceEncoder closes the old epoch and commits the next one.
func (s *server) replaceEncoder(ctx context.Context, match store.Match, keyID string, evidence grant.Evidence) (store.Match, error) {
	if _, err := s.nodes.Load().listOriginsWithKey(keyID); err != nil {
		return store.Match{}, err
	}
	ctx = context.WithoutCancel(ctx) // a committed epoch is fenced even if the client disconnects
	if err := s.closeEpoch(ctx, match, &evidence); err != nil {
		if protocol.AsError(err).Code == protocol.CodeMatchEnded {
			err = cmp.Or(s.recordFoundEnd(ctx, match.Assignment, evidence.Origins), err)
		}
		return store.Match{}, err
	}
	return s.commitNextEpoch(ctx, match, keyID, evidence)
}

// commitNextEpoch also fences the old epoch on the origins.
func (s *server) commitNextEpoch(ctx context.Context, match store.Match, keyID string, evidence grant.Evidence) (store.Match, error) {
	table := s.nodes.Load()
	origins, err := table.listOriginsWithKey(keyID)
	if err != nil {
		return store.Match{}, err
	}
	for match.ClosingEpoch = 0; ; {
		next, err := grant.PlanNextEpoch(match.Assignment, evidence)
		if err != nil {
			return store.Match{}, err
		}
		next.Epoch, next.Nonce = max(next.Epoch, match.Ledgers.GetLast().Epoch+1), rand.Uint32()
		next.Origins = slices.DeleteFunc(next.Origins, func(id string) bool { return table.lacksTokenKey(id, keyID) })
		s.assignNextOrigins(&match, &next, origins)
		match.HasNoUnreleasedFrames = match.Ending && match.Abandoned && match.IsInterruptionSettled && !match.IsRenamed() && !match.IsWithholding()
		match.RevokedEnd = cmp.Or(match.EndedAt, match.RevokedEnd)
		match.Assignment, match.State, match.Abandoned, match.EndedAt, match.Duration = next, protocol.MatchLive, false, time.Time{}, 0
		if match, err = s.commitEpoch(ctx, match); err != nil {
			return store.Match{}, err
		}
		// An origin that did not answer learns of the epoch from the archive nodes' ledgers.
		var reachable []string
		for _, origin := range evidence.Origins {
			if origin.Status != nil {
				reachable = append(reachable, origin.ID)
			}
		}
		if evidence.Origins = s.probeOrigins(ctx, next, reachable); match.Ending || !grant.IsBaseOvertaken(next, evidence) {
			s.logger.Info("granted a new epoch", "match", match.Match, "epoch", match.Epoch, "origins", match.Origins)
			return match, nil
		}
	}
}

// closeEpoch returns nil once no End of match's epoch has been confirmed and none can
// be. The archive's fence proves that, or else a fence on every origin does. It adds the
// last saved timestamp to evidence. The error is CodeMatchEnded if it finds an End.
func (s *server) closeEpoch(ctx context.Context, match store.Match, evidence *grant.Evidence) error {
	originError := grant.CheckEndAbsent(match.Assignment, match.OriginInstances, evidence.Origins)
	if originError != nil && protocol.AsError(originError).Code == protocol.CodeMatchEnded {
		return originError
	}
	if len(match.Archives) == 0 {
		return nil // an origin then confirms only an End that etcd holds
	}
	fencing, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	last, err := s.fencer.FenceEpoch(fencing, match)
	evidence.ArchivedTimestamp, evidence.ArchivesAnswered = last.Duration(), err == nil
	if err == nil || errors.Is(err, store.ErrConflict) || protocol.AsError(err).Code == protocol.CodeMatchEnded {
		return err
	}
	if originError != nil {
		return originError // without a fence, because no encoder would succeed the old one
	}
	// A higher fence could stop the encoder to which a concurrent request grants the next epoch.
	fence := match.Assignment
	fence.Epoch++
	fenced := s.probeOrigins(ctx, fence, match.Origins)
	if err = grant.CheckEndAbsent(match.Assignment, match.OriginInstances, fenced); err != nil {
		evidence.Origins = fenced
	}
	return err
}

// recordFoundEnd records the End that one of origins, or else the archive, holds.
func (s *server) recordFoundEnd(ctx context.Context, match cluster.Assignment, origins []grant.OriginEvidence) error {
	for _, origin := range origins {
		if status := origin.Status; status != nil && status.EndedEpoch == match.Epoch {
			return s.endMatch(ctx, match.Match, match.Key(), protocol.FrameID{Epoch: match.Epoch, Sequence: status.EndedSequence})
		}
	}
	search, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	last, found := s.fencer.FindEndedMatches(search, []cluster.Assignment{match})[match.Match]
	if !found {
		return protocol.Errorf(protocol.CodeUnavailable, "the archive nodes that hold the End of match %q no longer answer", match.Match)
	}
	return s.endMatch(ctx, match.Match, match.Key(), last)
}

func (s *server) gatherEvidence(ctx context.Context, record cluster.MatchRecord) grant.Evidence {
	evidence := grant.Evidence{Origins: s.probeOrigins(ctx, record.Assignment, record.Origins)}
	evidence.RelayedTimestamp, evidence.MatchAge = s.nodes.Load().findRelayedTimestamp(record.Match), time.Since(record.StartedAt)
	if live := s.store.GetLiveMatch(record.Match); live != nil && live.Record.Epoch == record.Epoch {
		evidence.GrantAge, evidence.GrantAgeKnown = clock.Now()-live.SeenAt, live.Witnessed
	} else {
		evidence.GrantAgeKnown = !record.Abandoned // the grant is so new that it has not reached the cache
	}
	return evidence
}

// probeOrigins also fences the epochs below that of assignment.
func (s *server) probeOrigins(ctx context.Context, assignment cluster.Assignment, ids []string) []grant.OriginEvidence {
	table := s.nodes.Load()
	route, signError := s.signRoute(assignment)
	origins := make([]grant.OriginEvidence, len(ids))
	var group sync.WaitGroup
	for index, id := range ids {
		report, known := table.reports[id]
		origins[index] = grant.OriginEvidence{
			ID: id, Live: report.Live,
			ReportedPublishing: isReportCurrent(report) && slices.ContainsFunc(report.Load.Matches, func(load cluster.MatchLoad) bool {
				return load.Key == assignment.Key() && load.Publishing
			}),
		}
		if !known || signError != nil {
			continue
		}
		timeout := probeTimeout
		if !report.Live {
			timeout = deadProbeTimeout
		}
		group.Go(func() {
			ctx, cancel := context.WithTimeout(ctx, timeout)
			defer cancel()
			if status, err := s.probeOrigin(ctx, report.Node, assignment.Match, route); err == nil {
				origins[index].Status = &status
			} else {
				s.logger.Debug("origin did not answer a probe", "origin", id, "match", assignment.Match, "error", err)
			}
		})
	}
	group.Wait()
	return origins
}

func (s *server) useSelector(use func(*grant.Selector)) {
	s.selectorMutex.Lock()
	defer s.selectorMutex.Unlock()
	if now := clock.Now(); s.selector == nil || now-s.selectorBuiltAt > selectorLifetime {
		s.selector, s.selectorBuiltAt = grant.NewSelector(), now
		table := s.nodes.Load()
		for _, match := range s.store.ListCachedMatches() {
			s.selector.AddAssignment(table.putActiveOriginFirst(match.Record.Assignment))
		}
	}
	use(s.selector)
}
