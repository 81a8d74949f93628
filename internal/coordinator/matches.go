package coordinator

import (
	"context"
	"slices"

	"tuvalo.example/spectator/internal/auth"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/cluster/membership"
	"tuvalo.example/spectator/internal/coordinator/store"
	"tuvalo.example/spectator/internal/joins"
	"tuvalo.example/spectator/internal/joins/snapshot"
	"tuvalo.example/spectator/protocol"
)

const (
	// scanPageSize is the most records that one request reads from etcd.
	scanPageSize = 5000
	// maxPageSize bounds the bytes of a page of whole records, whose decisions can be large.
	maxPageSize = 6 << 20
)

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

func (s *server) issueTicket(ctx context.Context, request joins.TicketRequest) (protocol.Ticket, error) {
	record, err := s.findMatch(ctx, request.Match, func(record *cluster.MatchRecord) error {
		_, err := request.CheckWatchable(&snapshot.Match{MatchInfo: new(record.HideUnreleased()).Describe(), Incarnation: record.Key()})
		return err
	})
	if err != nil {
		return protocol.Ticket{}, err
	}
	match, err := s.describeSignedMatch(s.nodes.Load(), &record.MatchRecord)
	if err != nil {
		return protocol.Ticket{}, err
	}
	s.recordTokenUse(cluster.RoleRelay, request.Token)
	ticket, err := s.issuer.IssueTicket(request, &match)
	if err == nil {
		s.metrics.tickets.Inc()
	}
	ticket.Stale = record.IsStale
	return ticket, err
}

func (s *server) endMatch(ctx context.Context, id string, key cluster.MatchKey, last protocol.FrameID) error {
	return s.updateIncarnation(ctx, id, key, func(match *store.Match) error { return applyEnd(match, last) })
}

func applyEnd(match *store.Match, last protocol.FrameID) error {
	if err := checkEpoch(match, last.Epoch); err != nil {
		return err
	}
	if !mayHaveEncoder(match) {
		return errUnchanged
	}
	match.MarkEnded(last)
	return nil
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

func (s *server) describeMatch(record cluster.MatchRecord) protocol.MatchInfo {
	info := record.Describe()
	info.Stalled = s.isStalled(&record)
	if record.State != protocol.MatchDeleted && (record.State != protocol.MatchEnded || record.Abandoned) {
		table := s.nodes.Load()
		_, qualityByMatch := table.getQuality()
		_, viewerCounts := table.getViewerCounts()
		info.Quality, info.ViewerCount = qualityByMatch[record.Match], viewerCounts[record.Match]
	}
	return info
}

func (s *server) listCachedMatches(request joins.ListRequest, token auth.VerifiedToken) (protocol.MatchList, error) {
	if !s.store.IsLoaded() {
		return protocol.MatchList{}, store.ErrNoQuorum
	}
	isStale := !s.store.IsCacheCurrent()
	matches := s.listCachedViews(request.State, token)
	list := request.SelectPage(len(matches), func(index int) protocol.MatchInfo {
		info := s.describeView(&matches[index].Record.MatchRecord, token)
		info.Stale = isStale
		return info
	})
	list.Stale = isStale
	return list, nil
}

// listCurrentMatches returns a page of the cached matches of an archive node, and the ends of its log.
func (s *server) listCurrentMatches(ctx context.Context, archiveID, after string) (membership.MatchPage, error) {
	matches, next, err := s.store.ScanCachedMatches(ctx, after, scanPageSize)
	page := membership.MatchPage{Next: next}
	page.LogEnds = []cluster.LogEnd{s.nodes.Load().reports[archiveID].LogEnd, s.store.ListNodes()[archiveID].LogEnd}
	for _, match := range matches {
		if slices.Contains(match.ListStoringNodes(), archiveID) && match.IsConfirmed() {
			page.Records = append(page.Records, match.MatchRecord)
		}
	}
	return limitPageSize(page, getMatchID), err
}

func getMatchID(match *cluster.MatchRecord) string { return match.Match }

// limitPageSize leaves the records beyond maxPageSize to the next page.
func limitPageSize(page membership.MatchPage, formatCursor func(*cluster.MatchRecord) string) membership.MatchPage {
	for records := range cluster.SplitRecords(page.Records, scanPageSize, maxPageSize) {
		if len(records) < len(page.Records) {
			page.Records, page.Next = records, formatCursor(&records[len(records)-1])
		}
		break
	}
	return page
}
