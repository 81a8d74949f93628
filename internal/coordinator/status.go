package coordinator

import (
	"errors"
	"slices"
	"sync"
	"time"

	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/cluster/membership"
	"tuvalo.example/spectator/internal/coordinator/health"
	"tuvalo.example/spectator/internal/coordinator/store"
	"tuvalo.example/spectator/internal/node/clock"
	"tuvalo.example/spectator/protocol"
)

func (s *server) getStatus() cluster.Status {
	table, now := s.nodes.Load(), clock.Now()
	status := cluster.Status{HasQuorum: s.store.HasQuorum(), Nodes: make([]cluster.NodeStatus, len(table.sortedIDs))}
	status.EtcdFull, status.ImportingFrom = errors.Is(s.store.CheckWritable(), store.ErrFull), s.catalog.ListPendingNodes()
	status.TokenKeys, status.Replication = table.describeTokenKeys(), s.auditor.GetStatus()
	status.Quality, status.MatchQuality = table.getQuality()
	for index, id := range table.sortedIDs {
		report := table.reports[id]
		node := &report.NodeStatus
		node.Ready = node.Ready && node.Live
		if !node.Live {
			node.Load = cluster.Load{}
		}
		node.Load.Matches = slices.Clone(node.Load.Matches)
		for matchIndex := range node.Load.Matches {
			node.Load.Matches[matchIndex].Viewing = nil // MatchQuality has it once per match
			node.Load.Matches[matchIndex].LastTimestamp = 0
		}
		node.Observation = report.GetObservation(now)
		node.State, node.Process = health.GetNodeState(node), report.Instance
		status.Nodes[index] = *node
	}
	if status.Incomplete = !table.knowsEveryNode(); !status.Incomplete {
		status.Nodes = append(status.Nodes, s.listSilentCoordinators(table)...)
	}
	if len(table.audience) > 0 {
		status.Audience = &cluster.Audience{UnprotectedCount: health.CountUnprotectedViewers(status.Nodes)}
		status.Audience.ViewerCount, status.Audience.ByMatch = table.getViewerCounts()
	}
	input := health.Input{Status: &status, IsComplete: table.knowsEveryNode(), IsIsolated: table.isolated}
	for _, live := range s.store.ListLiveMatches() {
		// A new match needs time to appear in its origin's heartbeat.
		if time.Since(live.Record.StartedAt).Abs() >= membership.LivenessTimeout {
			input.LiveMatches = append(input.LiveMatches, live.Record.Match)
		}
	}
	status.Health = health.AssessCluster(input)
	return status
}

// listSilentCoordinators returns those of --coordinators that have been down since this one started.
// Each has the ID that was last stored for its URL, or else that URL.
func (s *server) listSilentCoordinators(table *nodeTable) (silent []cluster.NodeStatus) {
	reporting := table.byRole[cluster.RoleCoordinator]
	if len(reporting) >= len(s.coordinatorURLs) { // with an external etcd, a coordinator may advertise another URL
		return nil
	}
	for _, url := range s.coordinatorURLs {
		if !slices.ContainsFunc(reporting, func(peer cluster.NodeStatus) bool { return peer.InternalURL == url }) {
			node := cluster.NodeStatus{Node: cluster.Node{ID: url, Role: cluster.RoleCoordinator, InternalURL: url}}
			var revision int64
			for _, stored := range s.store.ListNodes() {
				if stored.InternalURL == url && stored.Role == node.Role && stored.Revision >= revision {
					node.Node, revision = stored.Node, stored.Revision
				}
			}
			node.State = health.GetNodeState(&node)
			silent = append(silent, node)
		}
	}
	return silent
}

// qualityLifetimePerMatch, for each match on each relay, bounds the share of a core that computeQuality takes.
// It gives 0.4 s at the peak, and 4 s at ten times that. The sums cover 10 s.
const qualityLifetimePerMatch = 30 * time.Microsecond

// reuseQuality sets getQuality of t, which is not published yet. previous may be nil.
func (t *nodeTable) reuseQuality(now time.Duration, previous *nodeTable) {
	if previous != nil && now < previous.qualityExpiresAt {
		t.getQuality, t.qualityExpiresAt = previous.getQuality, previous.qualityExpiresAt
		return
	}
	t.getQuality, t.qualityExpiresAt = sync.OnceValues(t.computeQuality), now
	for _, relay := range t.byRole[cluster.RoleRelay] {
		t.qualityExpiresAt += time.Duration(len(relay.Load.Matches)) * qualityLifetimePerMatch
	}
}

// computeQuality merges the relays' current reports. A match without viewing time has no entry.
func (t *nodeTable) computeQuality() (overall *protocol.Quality, byMatch map[string]*protocol.Quality) {
	var total cluster.Viewing
	sumsByMatch, now := map[string]*cluster.Viewing{}, clock.Now()
	for _, relay := range t.byRole[cluster.RoleRelay] {
		if report := t.reports[relay.ID]; !relay.Live || report.GetObservation(now).Stale {
			continue
		}
		for _, load := range relay.Load.Matches {
			if load.Viewing == nil {
				continue
			}
			sums := sumsByMatch[load.Match]
			if sums == nil {
				sums = &cluster.Viewing{}
				sumsByMatch[load.Match] = sums
			}
			sums.Add(load.Viewing)
			total.Add(load.Viewing)
		}
	}
	byMatch = make(map[string]*protocol.Quality, len(sumsByMatch))
	for match, sums := range sumsByMatch {
		if quality := sums.ComputeQuality(); quality != nil {
			byMatch[match] = quality
		}
	}
	return total.ComputeQuality(), byMatch
}
