package coordinator

import (
	"time"

	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/cluster/membership"
	"tuvalo.example/spectator/internal/node/clock"
	"tuvalo.example/spectator/protocol"
)

// oldNode is the sender of a heartbeat to which membership.ErrOldRelease applies.
type oldNode struct {
	refusal error
	heardAt time.Duration
}

// checkRelease keeps an old node out of this coordinator's registry. Old coordinators still list it.
func (s *server) checkRelease(heartbeat *membership.Heartbeat) error {
	if !heartbeat.IsOfOldRelease() {
		return nil
	}
	refusal := protocol.Errorf(protocol.CodeUnavailable, "node %.80q is too old: %v", heartbeat.ID, membership.ErrOldRelease)
	if heartbeat.Role != cluster.RoleRelay { // a relay saves nothing, and its key must not stop grants
		s.lastOldNode.Store(&oldNode{refusal, clock.Now()})
	}
	return refusal
}

// checkReleasesForGrant returns an error if a node that saves frames or records may be too old.
func (s *server) checkReleasesForGrant() error {
	if old := s.lastOldNode.Load(); old != nil && clock.Now()-old.heardAt < membership.LivenessTimeout {
		return old.refusal
	}
	if table := s.nodes.Load(); !table.complete {
		for _, report := range table.reports {
			if report.Live && report.ReceivedAt == 0 && report.Role != cluster.RoleRelay {
				return errStarting
			}
		}
	}
	return nil
}

// supportsBroadcastKeys is false while a node is known to be of a release that drops waiting viewers when a schedule's key changes.
// One that is down may return with that release.
func (t *nodeTable) supportsBroadcastKeys() bool {
	for _, report := range t.reports {
		if report.ReceivedAt > 0 && report.Role != cluster.RoleArchive && !report.Load.KnowsBroadcastKeys {
			return false
		}
	}
	return true
}
