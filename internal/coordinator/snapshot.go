package coordinator

import (
	"context"
	"net/http"
	"slices"
	"strconv"
	"time"

	"tuvalo.example/spectator/internal/auth"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/joins/snapshot"
	"tuvalo.example/spectator/internal/netio/httpapi"
	"tuvalo.example/spectator/protocol"
)

// lateReportAge is the age of a report after one lost heartbeat.
const lateReportAge = 1600 * time.Millisecond

// describeRelays falls back on outdated relays if no relay is ready, because they can
// verify some tokens, and then on silent ones, which viewers may still reach.
func (t *nodeTable) describeRelays(now time.Duration, tokenKeys []string) snapshot.Relays {
	relays, noneReady := t.byRole[cluster.RoleRelay], t.readyCounts[cluster.RoleRelay] == 0
	isOutdated := func(relay cluster.NodeStatus) bool { return t.outdated[relay.ID] }
	noneReporting := noneReady && !slices.ContainsFunc(relays, isOutdated)
	described, lateCount := snapshot.Relays{TokenKeys: tokenKeys}, 0
	for _, relay := range relays {
		report := t.reports[relay.ID]
		isUsable := !relay.Draining && (relay.Ready && (relay.Live || noneReporting) || noneReady && isOutdated(relay))
		load := described.AddRelay(&report)
		load.Unusable, load.Suspect = !isUsable, isUsable && now-report.ReceivedAt > lateReportAge
		if load.Suspect {
			lateCount++
		}
	}
	if 2*lateCount > described.CountUsableRelays() { // the fault is then more likely this coordinator's
		for index := range described.Loads {
			described.Loads[index].Suspect = false
		}
	}
	for index, relay := range relays {
		load := &described.Loads[index]
		load.Suspect = load.Suspect || relay.Stalling && !load.Unusable
	}
	return described
}

// describeSignedMatch returns what every viewer may know. A relay tells casters the end of their stream.
func (s *server) describeSignedMatch(table *nodeTable, record *cluster.MatchRecord) (_ snapshot.Match, err error) {
	var route string
	origins := record.Assignment
	if record.IsWithholding() {
		route, err = s.signHiddenRoute(record)
		origins = cluster.Assignment{Origins: record.HideUnreleased().Origins} // without a key, so that none counts as active
	} else {
		route, err = s.signRoute(record.Assignment)
	}
	return snapshot.Match{
		MatchInfo: s.describeView(record, auth.VerifiedToken{}), Incarnation: record.Key().StreamKey(), Route: route,
		OriginSites: table.listOriginSites(origins),
	}, err
}

// signHiddenRoute returns the spectators' route for a record that IsWithholding.
func (s *server) signHiddenRoute(record *cluster.MatchRecord) (string, error) {
	live := s.store.GetLiveMatch(record.Match)
	isCached := live != nil && &live.Record.MatchRecord == record
	if isCached && live.HiddenRoute.Load() != nil {
		return *live.HiddenRoute.Load(), nil
	}
	route, err := s.security.SignAssignment(auth.PurposeRoute, record.HideUnreleased().Assignment)
	if isCached && err == nil {
		live.HiddenRoute.Store(&route)
	}
	return route, err
}

// listOriginSites returns the sites of the live origins of match, the active one's first.
func (t *nodeTable) listOriginSites(match cluster.Assignment) (sites [cluster.OriginCount]string) {
	var names []string
	for _, id := range match.Origins {
		if report := t.reports[id]; t.getOriginLoads()[originMatch{id, match.Key()}].isActive {
			names = slices.Insert(names, 0, report.Site)
		} else if report.Live {
			names = append(names, report.Site)
		}
	}
	copy(sites[:], names)
	return sites
}

// publishSnapshots uses a ticker, so that the time to build a large snapshot does not lengthen the interval.
func (s *server) publishSnapshots(ctx context.Context) {
	for ticks := time.Tick(snapshot.PublishInterval); ; {
		select {
		case <-ctx.Done():
			return
		case <-ticks:
			s.publishSnapshot(ctx)
		}
	}
}

// publishSnapshot publishes nothing while this coordinator's knowledge may be older than that of the relays.
func (s *server) publishSnapshot(ctx context.Context) {
	table := s.nodes.Load()
	if !s.store.HasQuorum() || !table.knowsEveryNode() || table.isolated {
		return
	}
	mayLackRecords := s.mayLackRecords()
	current, err := s.buildSnapshot(ctx, table)
	if err == nil {
		current.MayLackRecords = mayLackRecords
		err = s.snapshots.Append(current)
	}
	if err != nil {
		s.logger.Debug("cannot publish a snapshot", "error", err)
	}
}

// listSnapshotRecords returns the cached matches that spectators know as live or scheduled, by ID.
func (s *server) listSnapshotRecords() map[string]*cluster.MatchRecord {
	cachedMatches := slices.Concat(s.store.ListCachedMatches(), s.listWithheldEnds())
	records := make(map[string]*cluster.MatchRecord, len(cachedMatches))
	for _, cached := range cachedMatches {
		records[cached.Record.Match] = &cached.Record.MatchRecord
	}
	return records
}

func (s *server) buildSnapshot(ctx context.Context, table *nodeTable) (*snapshot.Snapshot, error) {
	// Interrupted matches are not cached, because only retention limits their number. Those with viewers matter.
	var uncachedIDs []string
	_, viewerCounts := table.getViewerCounts()
	records := s.listSnapshotRecords()
	for id, viewerCount := range viewerCounts {
		if records[id] == nil && viewerCount > 0 {
			uncachedIDs = append(uncachedIDs, id)
		}
	}
	uncached, err := s.store.GetMatches(ctx, uncachedIDs...)
	if err != nil {
		return nil, err
	} else if len(uncachedIDs) > 0 {
		records = s.listSnapshotRecords() // the read waits behind the writes of a round change, whose starts must not be late
	}
	for _, match := range uncached {
		if match.Abandoned && records[match.Match] == nil {
			records[match.Match] = &match.MatchRecord
		}
	}
	current := &snapshot.Snapshot{Relays: table.relays, Matches: make(map[string]snapshot.Match, len(records))}
	for id, record := range records {
		current.Matches[id], err = s.describeSignedMatch(table, record)
		if err != nil {
			return nil, err
		}
	}
	return current, nil
}

func (s *server) handleSnapshotUpdate(w http.ResponseWriter, request *http.Request) {
	known, err := snapshot.DecodeRequest(http.MaxBytesReader(w, request.Body, snapshot.MaxRequestSize))
	if err != nil {
		httpapi.WriteError(w, protocol.Errorf(protocol.CodeBadRequest, "malformed request for a snapshot update: %v", err))
		return
	}
	ctx, cancel := context.WithTimeout(request.Context(), snapshot.MaxUpdateWait)
	defer cancel()
	encoded := s.snapshots.WaitForUpdate(ctx, known)
	if encoded == nil {
		httpapi.WriteError(w, protocol.Errorf(protocol.CodeUnavailable,
			"%s publishes no snapshot now; it is starting, isolated, without a quorum or busy with other new relays", s.runtime.Self.ID))
		return
	}
	w.Header().Set("Content-Type", "application/gzip")
	w.Header().Set("Content-Length", strconv.Itoa(len(encoded)))
	w.Header().Set(snapshot.LatestRevisionHeader, strconv.FormatUint(s.snapshots.GetLatestRevision(), 10))
	_, _ = w.Write(encoded) // fails only if the relay has disconnected
}

// newForwardedHandler passes the requests that relays forward to publicHandler, which checks their tokens.
func newForwardedHandler(publicHandler http.Handler) http.Handler {
	return http.StripPrefix(snapshot.ForwardPrefix, http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		query := request.URL.Query()
		query.Del(cluster.IdentityParameter)
		query.Del(cluster.VersionParameter)
		request.URL.RawQuery = query.Encode()
		publicHandler.ServeHTTP(w, request)
	}))
}
