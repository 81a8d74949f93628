package membership

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/protocol"
)

const (
	// MaxNodeCount is several times the nodes of a cluster at ten times the target.
	MaxNodeCount = 10_000
	// deadRelayRetention bounds the registry when the IDs of stateless nodes are never reused.
	deadRelayRetention = time.Hour
	// deletionInterval separates the deletions of such nodes, because each makes every node fetch all the others.
	deletionInterval = 5 * time.Minute
	// isolationGap is the silence of all other nodes that makes a registry
	// conclude that it was itself paused or partitioned.
	isolationGap = 2 * HeartbeatInterval
	// A registry counts as overloaded while its own heartbeat is delayed, or those of overloadedNodeShare
	// of the nodes that report to it and of at least minOverloadedNodeCount. One slow node proves nothing.
	overloadedNodeShare    = 0.25
	minOverloadedNodeCount = 2
	// It remains so while silent nodes keep returning, and number recoveringNodeShare of those that report to it.
	recoveringNodeShare = 0.1
	// overloadedLivenessTimeout then replaces LivenessTimeout, so that a dead node still expires.
	overloadedLivenessTimeout = time.Minute
	// recoveryPeriod lets a node time out its heartbeat and connect again after the overload.
	recoveryPeriod = HeartbeatTimeout + LivenessTimeout
)

// Report is a node's last heartbeat.
type Report struct {
	cluster.NodeStatus
	ReceivedAt time.Duration
	// Instance is that of the latest Heartbeat, or 0 if there was none.
	Instance uint64
	// TokenKeys is that of the latest Heartbeat.
	TokenKeys []string
	// LogEnd is the latest that any process of an archive node has reported.
	LogEnd cluster.LogEnd

	restartTimes   []time.Duration // oldest first
	egressByteRate *float64
	exitedInstance uint64 // of the latest final heartbeat
}

type registration struct {
	Report
	ownership
	replacedInstance uint64
	revision         uint64 // of the last change to Node
	sequence         uint64 // of the heartbeat that Load is from
	drainRequested   bool
	wasDelayed       bool
	egressSamples    []egressSample // of the current process, oldest first
}

// Registry is one coordinator's record of heartbeats. It does no I/O, and is
// safe for concurrent use. Nodes expire only while it is in contact with other nodes in time, so
// its own pause, partition or lack of CPU makes no node dead.
type Registry struct {
	selfID          string
	relayFanout     int
	createdAt       time.Duration
	firstGeneration uint64

	mutex           sync.Mutex
	nodes           map[string]*registration
	version         Version
	listeningSince  time.Duration // start of the current period without an isolationGap
	lastReceivedAt  time.Duration
	nextExpiryAt    time.Duration
	nextDeletionAt  time.Duration
	overloadedUntil time.Duration
	// minSilentCount is the least count of silent nodes since heartbeats were last delayed.
	minSilentCount float64
	complete       bool
	hasPredecessor bool // a node has known an earlier process of this coordinator
}

// NewRegistry returns the empty registry of coordinator selfID. generation must
// be random.
func NewRegistry(now time.Duration, selfID string, generation uint64, relayFanout int) *Registry {
	return &Registry{
		selfID: selfID, relayFanout: relayFanout, nodes: map[string]*registration{},
		version: Version{Generation: generation}, listeningSince: now, lastReceivedAt: now, createdAt: now, firstGeneration: generation,
	}
}

// HandleHeartbeat records heartbeat and returns what its sender does not know.
// Of two processes with one ID, the later one wins once it has started, and the earlier is refused. Only a stateless node
// loses its ID to another role, so that no certificate can displace a node that holds data.
func (r *Registry) HandleHeartbeat(now time.Duration, heartbeat *Heartbeat) (HeartbeatReply, error) {
	if err := r.expandHeartbeat(heartbeat); err != nil {
		return HeartbeatReply{}, err
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	entry := r.nodes[heartbeat.ID]
	switch {
	case heartbeat.ID == "" || heartbeat.Role == "" || heartbeat.InternalURL == "" || heartbeat.Instance == 0:
		return HeartbeatReply{}, protocol.Errorf(protocol.CodeBadRequest, "heartbeat needs id, role, internal_url and process_id")
	case entry == nil && len(r.nodes) >= MaxNodeCount:
		return HeartbeatReply{}, protocol.Errorf(protocol.CodeOverloaded, "cluster has the maximum of %d nodes", MaxNodeCount)
	case entry == nil:
		entry = &registration{}
		r.nodes[heartbeat.ID] = entry
	case entry.Role != heartbeat.Role && !entry.Role.IsStateless():
		return HeartbeatReply{}, protocol.Errorf(protocol.CodeForbidden,
			"node ID %q belongs to the %s node at %s; choose another --id, or run 'tuvalo remove-node' first",
			heartbeat.ID, entry.Role, entry.InternalURL)
	case heartbeat.IsStarting && entry.Live && entry.InternalURL != heartbeat.InternalURL:
		return HeartbeatReply{}, protocol.Errorf(protocol.CodeUnavailable,
			"node ID %q stays with the process at %s until this one has started", heartbeat.ID, entry.InternalURL)
	case entry.Role != heartbeat.Role:
		*entry = registration{}
	case entry.compareWithOwner(now, heartbeat) < 0: // also after the owner has died, because the sender lacks its votes and fences
		return HeartbeatReply{}, protocol.Errorf(codeProcessReplaced,
			"node ID %q is in use by a later process at %s; give each node its own --id", heartbeat.ID, entry.InternalURL)
	case entry.Live && heartbeat.Instance == entry.replacedInstance && now-entry.ReceivedAt < LivenessTimeout && entry.compareWithOwner(now, heartbeat) == 0:
		return HeartbeatReply{}, protocol.Errorf(protocol.CodeBadRequest,
			"node ID %q is in use by another process at %s", heartbeat.ID, entry.InternalURL)
	}
	entry.wasDelayed = entry.Instance == heartbeat.Instance && (heartbeat.WasDelayed || now-entry.ReceivedAt > HeartbeatInterval+LateReplyDelay)
	entry.updateHistory(now, heartbeat)
	entry.updateOwnership(now, heartbeat, heartbeat.Known.Generation == r.version.Generation)
	r.detectOwnRestart(heartbeat.Known)
	if entry.Instance != heartbeat.Instance {
		entry.replacedInstance, entry.Instance, entry.drainRequested = entry.Instance, heartbeat.Instance, false
	}
	node := heartbeat.Node
	node.Draining = node.Draining || entry.drainRequested
	r.setNode(entry, node)
	entry.Ready, entry.Load, entry.TokenKeys, entry.ReceivedAt = heartbeat.Ready, heartbeat.Load, heartbeat.TokenKeys, now
	entry.sequence = heartbeat.Sequence
	if health := heartbeat.Load.Archive; health != nil {
		entry.LogEnd = cmp.Or(health.LogEnd, entry.LogEnd)
	}
	if heartbeat.ID != r.selfID {
		r.expireNodes(now)
	}
	reply := HeartbeatReply{
		Version: r.version, Sequence: heartbeat.Sequence, Nodes: r.listChanges(heartbeat.Known), Complete: r.complete,
		RelayFanout: r.relayFanout, DrainRequested: entry.drainRequested,
	}
	if heartbeat.Role == cluster.RoleCoordinator {
		reply.SilentIDs = r.listSilentIDs(now)
	}
	return reply, nil
}

func (r *Registry) listSilentIDs(now time.Duration) (ids []string) {
	for id, entry := range r.nodes {
		if entry.Live && now-entry.ReceivedAt >= LivenessTimeout {
			ids = append(ids, id)
		}
	}
	return ids
}

func (r *Registry) setNode(entry *registration, node cluster.Node) {
	if entry.Node != node {
		r.version.Revision++
		entry.Node, entry.revision = node, r.version.Revision
	}
}

func (r *Registry) listChanges(known Version) []cluster.Node {
	if known == r.version {
		return nil
	}
	var nodes []cluster.Node
	for _, entry := range r.nodes {
		if known.Generation != r.version.Generation || entry.revision > known.Revision {
			nodes = append(nodes, entry.Node)
		}
	}
	return nodes
}

func (r *Registry) expireNodes(now time.Duration) {
	if now-r.lastReceivedAt > isolationGap {
		r.listeningSince = now
	}
	r.lastReceivedAt = now
	if now < r.nextExpiryAt {
		return
	}
	if r.nextExpiryAt = now + HeartbeatInterval/4; r.detectOverload(now) {
		r.overloadedUntil = now + recoveryPeriod
	}
	if now-r.listeningSince < LivenessTimeout {
		return
	}
	r.complete = true
	timeout := LivenessTimeout
	if now < r.overloadedUntil {
		timeout = overloadedLivenessTimeout
	}
	mayDelete := now >= r.nextDeletionAt
	for id, entry := range r.nodes {
		switch silence := now - entry.ReceivedAt; {
		case entry.Live && min(silence, now-r.listeningSince) >= timeout:
			node := entry.Node
			node.Live = false
			r.setNode(entry, node)
		case entry.Role.IsStateless() && silence > deadRelayRetention && mayDelete:
			r.deleteNode(id)
			r.nextDeletionAt = now + deletionInterval
		}
	}
}

// detectOverload reports whether silence is more likely this coordinator's fault than the nodes'.
func (r *Registry) detectOverload(now time.Duration) bool {
	var reportingCount, delayedCount, silentCount float64
	var isSelfDelayed bool
	for id, entry := range r.nodes {
		switch isSilent := now-entry.ReceivedAt >= isolationGap; {
		case !entry.Live:
		case id == r.selfID && (isSilent || entry.wasDelayed):
			isSelfDelayed = true
		case isSilent:
			silentCount++
		default:
			if reportingCount++; entry.wasDelayed {
				delayedCount++
			}
		}
	}
	if isSelfDelayed || delayedCount >= max(minOverloadedNodeCount, overloadedNodeShare*reportingCount) {
		r.minSilentCount = silentCount
		return true
	}
	// A node whose heartbeat timed out needs a TLS handshake, so it recovers long after those that kept their connection.
	// Dead nodes are silent too, so only a return extends the overload.
	hasProgress := silentCount < r.minSilentCount
	r.minSilentCount = min(r.minSilentCount, silentCount)
	return now < r.overloadedUntil && hasProgress && silentCount >= max(minOverloadedNodeCount, recoveringNodeShare*reportingCount)
}

func (r *Registry) deleteNode(id string) {
	delete(r.nodes, id)
	r.version.Generation++
}

// AddKnownNode lists node as not live, unless the registry already has its ID with its role.
func (r *Registry) AddKnownNode(node cluster.Node) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if entry := r.nodes[node.ID]; entry == nil || entry.Role != node.Role {
		node.Live = false
		r.nodes[node.ID] = &registration{}
		r.setNode(r.nodes[node.ID], node)
	}
}

// RemoveDeadNode forgets node id if it is not live.
func (r *Registry) RemoveDeadNode(id string) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if entry := r.nodes[id]; entry != nil && !entry.Live {
		r.deleteNode(id)
	}
}

// RequestDrain tells the current process of node id to drain, in the reply to its next heartbeat.
// It fails if the node is not live, or if checkInstance refuses that process.
func (r *Registry) RequestDrain(now time.Duration, id string, checkInstance func(instance uint64) error) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	entry := r.nodes[id]
	if entry == nil || !entry.Live || now-entry.ReceivedAt >= LivenessTimeout { // an isolated registry expires no node
		return protocol.Errorf(protocol.CodeUnavailable, "node %q sends no heartbeats to this coordinator", id)
	} else if err := checkInstance(entry.Instance); err != nil {
		return err
	}
	entry.drainRequested = true
	return nil
}

// IsComplete reports whether every live node has had time to send a heartbeat.
func (r *Registry) IsComplete() bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.complete
}

// ListReports returns every node's last report, ordered by ID. Callers must not
// modify the slices and maps of a Load.
func (r *Registry) ListReports() []Report {
	r.mutex.Lock()
	reports := make([]Report, 0, len(r.nodes))
	for _, entry := range r.nodes {
		reports = append(reports, entry.Report)
	}
	r.mutex.Unlock()
	slices.SortFunc(reports, func(a, b Report) int { return cmp.Compare(a.ID, b.ID) })
	return reports
}
