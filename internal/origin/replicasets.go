package origin

import (
	"sync"

	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/origin/replicator"
)

// maxReplicaSetCount is several times the matches of an origin.
const maxReplicaSetCount = 20_000

type grantKey struct {
	match        cluster.MatchKey
	epoch, nonce uint32
}

// replicaSetTable keeps the replica sets that have replaced those of grants, also after the
// match is closed, so that an encoder can reconnect without coordinators. It is safe for concurrent use.
type replicaSetTable struct {
	mutex sync.Mutex
	// current becomes previous at maxReplicaSetCount.
	current, previous map[grantKey]cluster.ReplicaSet
}

func newGrantKey(assignment *cluster.Assignment) grantKey {
	return grantKey{assignment.Key(), assignment.Epoch, assignment.Nonce}
}

func (t *replicaSetTable) addAssignment(assignment *cluster.Assignment) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.current == nil || len(t.current) >= maxReplicaSetCount {
		t.current, t.previous = map[grantKey]cluster.ReplicaSet{}, t.current
	}
	key := newGrantKey(assignment)
	t.current[key], _ = replicator.MergeReplicaSets(t.current[key], assignment.ReplicaSet)
}

// updateGrant gives grant its latest known replica set.
func (t *replicaSetTable) updateGrant(grant *cluster.Assignment) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, sets := range []map[grantKey]cluster.ReplicaSet{t.previous, t.current} {
		grant.ReplicaSet, _ = replicator.MergeReplicaSets(grant.ReplicaSet, sets[newGrantKey(grant)])
	}
}
