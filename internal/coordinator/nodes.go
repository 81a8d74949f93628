package coordinator

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/cluster/membership"
	"tuvalo.example/spectator/internal/coordinator/store"
	"tuvalo.example/spectator/internal/joins/snapshot"
	"tuvalo.example/spectator/internal/node/clock"
	"tuvalo.example/spectator/protocol"
)

// refreshInterval is the longest time before a heartbeat affects placement and status.
const refreshInterval = 200 * time.Millisecond

// nodeTable is an immutable snapshot of every node that any coordinator knows.
// A node that only other coordinators have contact with is live, with its last load received here.
type nodeTable struct {
	reports     map[string]membership.Report
	sortedIDs   []string
	byRole      map[cluster.Role][]cluster.NodeStatus
	readyCounts map[cluster.Role]int
	relays      snapshot.Relays
	// archiveView has the archive nodes' addresses up to a heartbeat before the agent's view.
	archiveView cluster.View
	// outdated holds the IDs of the live nodes that are unready only for lack of a token key.
	outdated map[string]bool
	// complete is true once every live node has had time to appear.
	complete bool
	// isolated is true while this coordinator is in contact with no other node. Live is then out of date.
	isolated bool
	// reachedExpectedNodes is true once Config.ExpectedNodes, if set, have been ready.
	reachedExpectedNodes bool
	// comparedLoadCount is the store's LoadCount for which mayLackRecords has found enough archive nodes compared, or 0.
	comparedLoadCount atomic.Uint64
	audience          audienceHistory
	// getViewerCounts caches audience.countViewers. Callers must not modify the results.
	getViewerCounts func() (total int, byMatch map[string]int)
	// getQuality caches computeQuality. Callers must not modify the results.
	getQuality func() (*protocol.Quality, map[string]*protocol.Quality)
	// qualityExpiresAt is the clock reading until which later tables reuse getQuality.
	qualityExpiresAt time.Duration
	// getOriginLoads caches indexOriginLoads. Callers must not modify the result.
	getOriginLoads func() map[originMatch]originLoad
	// getOriginShares caches computeOriginShares. Callers must not modify the result.
	getOriginShares func() map[string]originShare
}

func (s *server) refreshNodes() {
	s.refreshMutex.Lock()
	defer s.refreshMutex.Unlock()
	now, storedNodes, acceptedKeys := clock.Now(), s.store.ListNodes(), s.security.ListTokenKeys()
	table := &nodeTable{
		reports: map[string]membership.Report{}, byRole: map[cluster.Role][]cluster.NodeStatus{},
		readyCounts: map[cluster.Role]int{}, outdated: map[string]bool{}, complete: s.registry.IsComplete(), isolated: true,
	}
	table.getOriginLoads, table.getOriginShares = sync.OnceValue(table.indexOriginLoads), sync.OnceValue(table.computeOriginShares)
	for _, stored := range storedNodes {
		if !stored.Removed && isAssignable(stored.Role) {
			s.registry.AddKnownNode(stored.Node)
		}
	}
	for _, report := range s.registry.ListReports() {
		table.reports[report.ID] = report
		if report.Live && report.ID != s.runtime.Self.ID && now-report.ReceivedAt < membership.LivenessTimeout {
			table.isolated = false
		}
	}
	table.mergeView(now, s.agent.View(), s.agent.GetUnconfirmedNodes())
	for id, report := range table.reports {
		stored, isStored := storedNodes[id]
		report.Decommissioning = stored.Decommissioning
		table.reports[id] = report
		if !report.Live && (stored.Removed || !isStored && isAssignable(report.Role) && s.store.HasQuorum()) {
			s.registry.RemoveDeadNode(id)
			delete(table.reports, id)
		} else if report.Ready && len(s.keyUsage.listMissingKeys(time.Now(), acceptedKeys, report.Role, report.TokenKeys)) > 0 {
			report.Ready = false
			table.reports[id], table.outdated[id] = report, report.Live
		}
	}
	s.markSlowNodes(table)
	readyCount, previous := table.buildIndexes(), s.nodes.Load()
	table.reachedExpectedNodes = s.config.ExpectedNodes > 0 && readyCount >= s.config.ExpectedNodes ||
		previous != nil && previous.reachedExpectedNodes
	if previous != nil {
		table.audience = previous.audience
	}
	table.reuseQuality(now, previous)
	table.audience = table.audience.addReports(now, table)
	table.getViewerCounts = sync.OnceValues(table.audience.countViewers)
	table.relays = table.describeRelays(now, acceptedKeys)
	s.nodes.Store(table)
	s.issuer.Update(now, &table.relays, len(s.coordinatorURLs))
}

// mergeView applies what the other coordinators know of the nodes that do not report to this one.
func (t *nodeTable) mergeView(now time.Duration, view *cluster.View, unconfirmed map[string]bool) {
	for id, node := range view.Nodes {
		report, isKnown := t.reports[id]
		isSilent := report.ReceivedAt == 0 || now-report.ReceivedAt >= membership.LivenessTimeout
		// The other coordinators' views lag behind an exit by a heartbeat.
		hasJustStopped := report.Role.IsStateless() && report.Draining && now-report.ReceivedAt < membership.LivenessTimeout
		switch {
		case node.Live && !report.Live && !hasJustStopped && cmp.Or(report.Role, node.Role) == node.Role:
			report.Node, report.Ready = node, report.Ready || report.ReceivedAt == 0
		case !isKnown:
			continue
		case isSilent && !node.Live:
			report.Live = false // this coordinator's registry keeps it only because of an overload
		}
		report.IsUnconfirmed = isSilent && report.Live && unconfirmed[id]
		t.reports[id] = report
	}
}

func isAssignable(role cluster.Role) bool {
	return role == cluster.RoleOrigin || role == cluster.RoleArchive
}

func (t *nodeTable) buildIndexes() (readyCount int) {
	t.sortedIDs = slices.Sorted(maps.Keys(t.reports))
	t.archiveView.Nodes = map[string]cluster.Node{}
	for _, id := range t.sortedIDs {
		status := t.reports[id].NodeStatus
		if status.Role == cluster.RoleArchive {
			t.archiveView.Nodes[id] = status.Node
		}
		t.byRole[status.Role] = append(t.byRole[status.Role], status)
		if status.IsAvailable() && status.Ready {
			t.readyCounts[status.Role]++
			readyCount++
		}
	}
	return readyCount
}

// knowsEveryNode reports whether the absence of a node is evidence that it is down.
func (t *nodeTable) knowsEveryNode() bool { return t.complete || t.reachedExpectedNodes }

func (s *server) listArchiveReports() []membership.Report {
	return s.nodes.Load().listReports(cluster.RoleArchive)
}

func (t *nodeTable) listReports(role cluster.Role) (reports []membership.Report) {
	for _, status := range t.byRole[role] {
		reports = append(reports, t.reports[status.ID])
	}
	return reports
}

// listEndpoints returns the WebSocket URL with path of each known node in ids.
func (t *nodeTable) listEndpoints(ids []string, path string) []protocol.Endpoint {
	endpoints := make([]protocol.Endpoint, 0, len(ids))
	for _, id := range ids {
		if report, known := t.reports[id]; known {
			endpoints = append(endpoints, protocol.NewEndpoint(id, report.PublicURL, path))
		}
	}
	return endpoints
}

// checkClusterServes does not require a quorum: a load balancer must keep
// sending viewers to a coordinator that can still issue tickets.
func (s *server) checkClusterServes() error {
	if !s.store.IsLoaded() {
		return store.ErrNoQuorum
	}
	table := s.nodes.Load()
	counts := table.readyCounts
	if counts[cluster.RoleOrigin] == 0 || counts[cluster.RoleRelay] == 0 {
		return protocol.Errorf(protocol.CodeUnavailable, "%d origins and %d relays are ready; at least 1 of each is required",
			counts[cluster.RoleOrigin], counts[cluster.RoleRelay])
	}
	if s.config.ExpectedNodes > 0 && !table.reachedExpectedNodes {
		return protocol.Errorf(protocol.CodeUnavailable, "fewer than the %d expected nodes are ready", s.config.ExpectedNodes)
	}
	return nil
}

// storeNodeAddresses lets coordinators that restart know the nodes other than
// relays that are down. A failed write is repeated by the next call.
func (s *server) storeNodeAddresses(ctx context.Context) {
	table, storedNodes := s.nodes.Load(), s.store.ListNodes()
	for _, status := range slices.Concat(table.byRole[cluster.RoleOrigin], table.byRole[cluster.RoleArchive], table.byRole[cluster.RoleCoordinator]) {
		stored, address := storedNodes[status.ID], status.Node
		address.Live, address.Draining, address.Stalling = false, false, false
		isSameRole := cmp.Or(stored.Role, address.Role) == address.Role
		if isReportCurrent(table.reports[status.ID]) && isSameRole && !stored.Removed && stored.Node != address {
			stored.Node = address
			if err := s.store.PutNode(ctx, stored); err != nil {
				s.logger.Debug("cannot store a node's address", "id", status.ID, "error", err)
			}
		}
	}
}

// isReportCurrent reports whether the node has missed no heartbeat to this coordinator.
func isReportCurrent(report membership.Report) bool {
	return report.Live && report.ReceivedAt > 0 && clock.Now()-report.ReceivedAt < membership.HeartbeatInterval*3/2
}

// getCoordinatorRank counts the live and ready coordinators with a lower ID than this one.
func (s *server) getCoordinatorRank() (rank int) {
	for _, peer := range s.nodes.Load().byRole[cluster.RoleCoordinator] {
		if peer.ID < s.runtime.Self.ID && peer.Live && peer.Ready {
			rank++
		}
	}
	return rank
}

// findRelayedTimestamp returns the highest timestamp of match in the relays' latest heartbeats.
func (t *nodeTable) findRelayedTimestamp(match string) (timestamp time.Duration) {
	for _, relay := range t.byRole[cluster.RoleRelay] {
		for index := range relay.Load.Matches {
			if load := &relay.Load.Matches[index]; load.Match == match {
				timestamp = max(timestamp, load.LastTimestamp.Duration())
			}
		}
	}
	return timestamp
}
