package coordinator

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sort"

	"tuvalo.example/spectator/internal/archive/record"
	"tuvalo.example/spectator/internal/auth"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/cluster/membership"
	"tuvalo.example/spectator/internal/coordinator/grant"
	"tuvalo.example/spectator/internal/coordinator/store"
	"tuvalo.example/spectator/protocol"
)

// scanPageSize is the most records that one request reads from etcd.
const scanPageSize = 5000

// errUnchanged tells updateIncarnation that there is nothing to write.
var errUnchanged = errors.New("record is unchanged")

var errStarting = protocol.Errorf(protocol.CodeUnavailable, "the coordinator has just started and is waiting for nodes to register")

func newUnknownMatchError(id string) error {
	return protocol.Errorf(protocol.CodeUnknownMatch, "match %q does not exist", id)
}

// findMatch returns the record of id in any state. A live match needs no quorum.
// Only a linearizable read may conclude that a match does not exist.
func (s *server) findMatch(ctx context.Context, id string) (cluster.MatchRecord, error) {
	if live := s.store.GetLiveMatch(id); live != nil {
		return live.Record.MatchRecord, nil
	}
	match, err := s.readMatch(ctx, id)
	return match.MatchRecord, err
}

// findCurrentMatch is findMatch without the cache's lag, while there is a quorum.
func (s *server) findCurrentMatch(ctx context.Context, id string) (cluster.MatchRecord, error) {
	match, err := s.readMatch(ctx, id)
	if live := s.store.GetLiveMatch(id); err != nil && live != nil {
		return live.Record.MatchRecord, nil
	}
	return match.MatchRecord, err
}

// loadMatch is Store.GetMatch, except that it imports a match that only archive nodes know.
func (s *server) loadMatch(ctx context.Context, id string) (store.Match, error) {
	mayLackRecords := len(s.catalog.ListPendingNodes()) > 0 // before the read, which an import could follow
	match, err := s.store.GetMatch(ctx, id)
	if err != nil || match.Revision != 0 || !mayLackRecords {
		return match, err
	}
	if err := s.catalog.ImportID(ctx, id); err != nil {
		return match, err
	}
	return s.store.GetMatch(ctx, id)
}

func (s *server) readMatch(ctx context.Context, id string) (store.Match, error) {
	missingError := errStarting
	if s.nodes.Load().hasHeardEveryNode() {
		missingError = newUnknownMatchError(id)
	}
	match, err := s.loadMatch(ctx, id)
	if err == nil && match.Revision == 0 {
		err = missingError
	}
	return match, err
}

// readIncarnation returns the record of key, or that of id if key is empty.
func (s *server) readIncarnation(ctx context.Context, id string, key cluster.MatchKey) (store.Match, error) {
	if key == "" {
		return s.readMatch(ctx, id)
	}
	matches, err := s.store.FindMatches(ctx, key)
	if err != nil || matches[0].Revision == 0 {
		return store.Match{}, cmp.Or(err, newUnknownMatchError(string(key)))
	}
	return matches[0], nil
}

// updateIncarnation applies change to the record that readIncarnation returns, again after each conflict.
func (s *server) updateIncarnation(ctx context.Context, id string, key cluster.MatchKey, change func(*store.Match) error) error {
	for {
		match, err := s.readIncarnation(ctx, id, key)
		if err == nil {
			err = change(&match)
		}
		if err == nil {
			_, err = s.store.PutMatch(ctx, match)
		}
		if errors.Is(err, errUnchanged) {
			return nil
		} else if !errors.Is(err, store.ErrConflict) {
			return err
		}
	}
}

// signRoute signs once for each revision of a live match.
func (s *server) signRoute(assignment cluster.Assignment) (string, error) {
	live := s.store.GetLiveMatch(assignment.Match)
	if live == nil || live.Record.Key() != assignment.Key() || live.Record.Epoch != assignment.Epoch {
		return s.security.SignAssignment(auth.PurposeRoute, assignment)
	}
	if route := live.Route.Load(); route != nil {
		return *route, nil
	}
	route, err := s.security.SignAssignment(auth.PurposeRoute, live.Record.Assignment)
	if err == nil {
		live.Route.Store(&route)
	}
	return route, err
}

// checkWatchable returns the state in which a viewer of record has to wait, if any.
func checkWatchable(record *cluster.MatchRecord, canWait bool) (protocol.MatchState, error) {
	switch {
	case record.State == protocol.MatchLive:
		return "", nil
	case record.State == protocol.MatchScheduled && canWait:
		return protocol.MatchScheduled, nil
	case record.State == protocol.MatchScheduled:
		return "", protocol.Errorf(protocol.CodeUnknownMatch, "match %q is scheduled and has not started", record.Match)
	case record.Abandoned && canWait && record.Match == record.Key().Name():
		return protocol.MatchInterrupted, nil
	}
	return "", protocol.Errorf(protocol.CodeMatchEnded, "match %q is %s", record.Match, record.State)
}

func (s *server) issueTicket(ctx context.Context, id string, canWait bool, token auth.VerifiedToken) (protocol.Ticket, error) {
	record, err := s.findMatch(ctx, id)
	if err != nil {
		return protocol.Ticket{}, err
	}
	state, err := checkWatchable(&record, canWait)
	if err != nil {
		return protocol.Ticket{}, err
	}
	route, err := s.signRoute(record.Assignment)
	if err != nil {
		return protocol.Ticket{}, err
	}
	s.recordTokenUse(cluster.RoleRelay, token)
	s.placerMutex.Lock()
	isFull, relayIDs, table := s.placer.IsFull(), s.placer.Place(id), s.nodes.Load()
	s.placerMutex.Unlock()
	if len(relayIDs) == 0 {
		return protocol.Ticket{}, protocol.Errorf(protocol.CodeUnavailable, "no relay is ready")
	}
	if relayIDs = slices.DeleteFunc(relayIDs, func(id string) bool { return table.lacksTokenKey(id, token.KeyID) }); len(relayIDs) == 0 {
		return protocol.Ticket{}, newMissingKeyError(cluster.RoleRelay, token.KeyID)
	}
	s.metrics.tickets.Inc()
	return protocol.Ticket{
		Match: id, Incarnation: string(record.Key()), Route: route, Relays: table.listEndpoints(relayIDs, protocol.SubscribePath), Full: isFull, State: state,
	}, nil
}

func (s *server) endMatch(ctx context.Context, id string, key cluster.MatchKey, last protocol.FrameID) error {
	return s.updateIncarnation(ctx, id, key, func(match *store.Match) error {
		if err := checkEpoch(match, last.Epoch); err != nil {
			return err
		}
		if !mayHaveEncoder(match) {
			return errUnchanged
		}
		// The origin may not know the adopted nodes yet, and an ended match without a marker counts as data loss.
		if match.AdoptedEpoch == last.Epoch {
			end := record.Summary{Epochs: []record.EpochSummary{{Epoch: last.Epoch, Ended: true, EndSequence: last.Sequence}}}
			if err := s.storeMarkers(ctx, &match.MatchRecord, end); err != nil {
				return err
			}
		}
		match.State, match.Abandoned, match.EndedAt = protocol.MatchEnded, false, s.getEndTime()
		match.Epoch, match.LastSequence = last.Epoch, last.Sequence // a restored record can have an older epoch
		match.OriginInstances, match.Ending = nil, false            // saves space
		return nil
	})
}

func checkEpoch(match *store.Match, epoch uint32) error {
	if epoch < match.Epoch {
		return protocol.Errorf(protocol.CodeEncoderReplaced, "epoch %d of match %q was replaced by epoch %d", epoch, match.Match, match.Epoch)
	}
	return nil
}

func mayHaveEncoder(match *store.Match) bool {
	return match.State == protocol.MatchLive || match.Abandoned
}

func isPublishable(match *store.Match) bool { return mayHaveEncoder(match) && !match.IsRenamed() }

// deleteMatch deletes whichever match has id. Retention names an incarnation by key, which stays if it is kept. It is idempotent.
func (s *server) deleteMatch(ctx context.Context, id string, key cluster.MatchKey) error {
	for isRetention := key != ""; ; {
		match, err := s.readIncarnation(ctx, id, key)
		if err == nil && isRetention && match.IsKept() {
			return protocol.Errorf(protocol.CodeForbidden, "match %q is now kept", id)
		}
		if err == nil && mayHaveEncoder(&match) {
			err = grant.CheckEncoderAbsent(match.Assignment, s.gatherEvidence(ctx, match.MatchRecord))
		}
		if err == nil {
			err = s.catalog.DeleteMatch(ctx, match)
		}
		if key = match.Key(); !errors.Is(err, store.ErrConflict) {
			return err
		}
	}
}

func (s *server) describeMatch(record cluster.MatchRecord) protocol.MatchInfo {
	info := record.Describe()
	if record.State != protocol.MatchDeleted && (record.State != protocol.MatchEnded || record.Abandoned) {
		_, qualityByMatch := s.nodes.Load().getQuality()
		info.Quality = qualityByMatch[record.Match]
		s.placerMutex.Lock()
		defer s.placerMutex.Unlock()
		info.ViewerCount = s.placer.GetViewerCount(record.Match)
	}
	return info
}

func (s *server) listCachedMatches(state protocol.MatchState, after string, limit int) (protocol.MatchList, error) {
	if !s.store.IsLoaded() {
		return protocol.MatchList{}, store.ErrNoQuorum
	}
	matches := s.store.ListMatches(state)
	matches = matches[sort.Search(len(matches), func(index int) bool { return matches[index].Record.Match > after }):]
	list := protocol.MatchList{Matches: []protocol.MatchInfo{}}
	if len(matches) > limit {
		matches, list.Next = matches[:limit], matches[limit-1].Record.Match
	}
	for _, match := range matches {
		list.Matches = append(list.Matches, s.describeMatch(match.Record.MatchRecord))
	}
	return list, nil
}

// listStoredMatches reads pages of growing size. It returns fewer than limit
// matches before the last page if a page of scanPageSize records did not fill the list.
func (s *server) listStoredMatches(ctx context.Context, after string, limit int, states ...protocol.MatchState) (protocol.MatchList, error) {
	list := protocol.MatchList{Matches: []protocol.MatchInfo{}, Next: after}
	for pageSize := limit; ; pageSize = min(4*pageSize, scanPageSize) {
		matches, next, err := s.store.ScanMatches(ctx, list.Next, pageSize)
		if err != nil {
			return protocol.MatchList{}, err
		}
		for _, match := range matches {
			if isInterrupted := match.Abandoned && slices.Contains(states, protocol.MatchInterrupted); !isInterrupted && !slices.Contains(states, match.State) {
				continue
			}
			if len(list.Matches) == limit {
				list.Next = list.Matches[limit-1].Match
				return list, nil
			}
			list.Matches = append(list.Matches, s.describeMatch(match.MatchRecord))
		}
		if list.Next = next; next == "" || len(list.Matches) == limit || pageSize == scanPageSize {
			return list, nil
		}
	}
}

func (s *server) listArchiveMatches(ctx context.Context, archiveID, after string) (membership.MatchPage, error) {
	matches, next, err := s.store.ScanMatches(ctx, after, scanPageSize)
	page := membership.MatchPage{Next: next}
	for _, match := range matches {
		if slices.Contains(match.ListHolders(), archiveID) {
			page.Records = append(page.Records, match.MatchRecord)
		}
	}
	return page, err
}
