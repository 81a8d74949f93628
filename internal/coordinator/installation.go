package coordinator

import (
	"context"
	"crypto/rand"
	"maps"
	"slices"
	"sync"
	"time"

	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/cluster/membership"
	"tuvalo.example/spectator/internal/node/clock"
	"tuvalo.example/spectator/protocol"
)

// Without credentials and --cluster-id, empty coordinators at known addresses are either a rebuilt cluster or another
// one. They refuse the running nodes of an earlier installation until an operator restores it.
// See journal/bugs/ld19-shared-coordinator-address.md.

const (
	maxInstallationLength   = 64
	maxRefusedInstallations = 16
)

// refusedInstallations holds the clock reading of each installation's last refused heartbeat.
type refusedInstallations struct {
	mutex     sync.Mutex
	refusedAt map[string]time.Duration
	// archiveExpiresAt is the clock reading until which a refused archive node counts as running and unregistered.
	archiveExpiresAt time.Duration
}

func (r *refusedInstallations) addRefusal(id string, role cluster.Role) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if role == cluster.RoleArchive {
		r.archiveExpiresAt = clock.Now() + membership.LivenessTimeout
	}
	if r.deleteExpired(); len(id) <= maxInstallationLength && len(r.refusedAt) < maxRefusedInstallations {
		r.refusedAt[id] = clock.Now()
	}
}

func (r *refusedInstallations) deleteExpired() {
	now := clock.Now()
	maps.DeleteFunc(r.refusedAt, func(_ string, at time.Duration) bool { return now-at > membership.LivenessTimeout })
}

func (r *refusedInstallations) listRecent() []string {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.deleteExpired()
	return slices.Collect(maps.Keys(r.refusedAt))
}

// checkArchivesAdmitted returns an error while an archive node is refused, or has had no time to register since.
// No import can reach such a node, so a match that etcd lacks may exist.
func (r *refusedInstallations) checkArchivesAdmitted() error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if clock.Now() >= r.archiveExpiresAt {
		return nil
	}
	return protocol.Errorf(protocol.CodeUnavailable,
		"running archive nodes belong to cluster data that the coordinators do not have, and may hold further matches; "+
			"run 'tuvalo restore', or stop those nodes if they belong to another cluster")
}

// createInstallation gives new data an ID. Concurrent coordinators can each add one, and all are valid.
func (s *server) createInstallation(ctx context.Context) {
	if s.runtime.IsIdentifiedByAddresses && s.store.HasQuorum() && len(s.store.ListInstallations()) == 0 {
		_ = s.store.AddInstallation(ctx, rand.Text()) // the next call repeats it
	}
}

// checkInstallation returns the value of HeartbeatReply.Installation, unless the sender belongs to another installation.
func (s *server) checkInstallation(heartbeat *membership.Heartbeat) (string, error) {
	if !s.runtime.IsIdentifiedByAddresses || heartbeat.Role == cluster.RoleCoordinator {
		return "", nil
	}
	known := s.store.ListInstallations()
	switch id := heartbeat.Installation; {
	case id != "" && !slices.Contains(known, id):
		s.refusedInstallations.addRefusal(id, heartbeat.Role)
		return "", protocol.Errorf(protocol.CodeUnavailable,
			"node %.80q belongs to cluster data that this coordinator does not have; if the coordinators have lost "+
				"their data, run 'tuvalo restore', and otherwise give each cluster a --cluster-id", heartbeat.ID)
	case id == "" && len(known) > 0:
		return known[0], nil
	}
	return "", nil
}

// admitRefusedNodes admits the running nodes of earlier installations. It returns a retryable error until
// they have had time to register, because a restore needs the heartbeats of the archive nodes.
func (s *server) admitRefusedNodes(ctx context.Context) error {
	ids := s.refusedInstallations.listRecent()
	for _, id := range ids {
		if err := s.store.AddInstallation(ctx, id); err != nil {
			return err
		}
	}
	if len(ids) == 0 {
		return nil
	}
	return protocol.Errorf(protocol.CodeOverloaded, "the nodes of the lost data were admitted, and are registering")
}
