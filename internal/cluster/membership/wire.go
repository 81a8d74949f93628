// Package membership tells every node which other nodes exist and are live.
//
// Each node's Agent sends heartbeats to every coordinator's Registry, outside
// consensus. The replies carry the changes to that registry, and the agent
// merges them: a node is live if any coordinator that answers is in contact with it.
package membership

import (
	"time"

	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/cluster/revocation"
	"tuvalo.example/spectator/protocol"
)

const (
	// HeartbeatInterval is the time between a node's heartbeats to one coordinator.
	HeartbeatInterval = time.Second
	// LivenessTimeout tolerates two lost heartbeats. Failover does not wait for
	// it, because subscribers detect silence themselves.
	LivenessTimeout = 3500 * time.Millisecond
)

// Paths on a coordinator's internal listener.
const (
	HeartbeatPath = "/internal/v1/heartbeat"
	MatchesPath   = "/internal/v1/matches"
)

// StartedParameter of GET MatchesPath/{match} says that the caller knows that the match has started.
const StartedParameter = "started"

// Version identifies a state of one registry. Revisions are comparable only
// within a generation, which changes when the registry restarts or forgets a node.
type Version struct {
	Generation uint64 `json:"generation"`
	Revision   uint64 `json:"revision"`
}

// Heartbeat is the body of POST HeartbeatPath.
type Heartbeat struct {
	// NodeStatus has Live false in the last heartbeat of a process.
	cluster.NodeStatus
	// Instance is random for each process. A coordinator that checks no cluster.Version requires it under another
	// name, and so registers no node of a later version.
	Instance uint64 `json:"process_id"`
	// Sequence counts the process's heartbeats to this coordinator.
	Sequence uint64 `json:"sequence,omitempty"`
	// MatchDifference, if set, replaces Load.Matches.
	MatchDifference *MatchDifference `json:"match_difference,omitempty"`
	// Known is the Version of the last reply from this coordinator.
	Known Version `json:"known"`
	// WasDelayed is true if the previous heartbeat to this coordinator was answered late or timed out.
	WasDelayed bool `json:"was_delayed,omitempty"`
	// IsStarting is true while the start of the sender's role can still fail, for example on the lock of its data directory.
	IsStarting bool `json:"is_starting,omitempty"`
	// TokenKeys are the IDs of the keys with which the node verifies tokens.
	TokenKeys []string `json:"token_keys,omitempty"`
	// JoinedCluster is the identity of the coordinator that last answered this process.
	JoinedCluster cluster.Identity `json:"joined_cluster,omitempty"`
	// Installation is the last HeartbeatReply.Installation that this process received.
	Installation string `json:"installation,omitempty"`
	// RevocationVersion is that of the sender's revocation.List, or empty if it has none.
	RevocationVersion string `json:"revocation_version,omitempty"`
}

// HeartbeatReply answers a Heartbeat.
type HeartbeatReply struct {
	Version Version `json:"version"`
	// Sequence repeats that of the heartbeat, to permit a MatchDifference from it.
	Sequence uint64 `json:"sequence,omitempty"`
	// Nodes changed after Heartbeat.Known. For another generation they are all nodes.
	Nodes []cluster.Node `json:"nodes,omitempty"`
	// SilentIDs are the live nodes without a heartbeat for LivenessTimeout, which a registry keeps while it may be
	// the cause. Only coordinators get them, because they can be many just when the registry is overloaded.
	SilentIDs []string `json:"silent_ids,omitempty"`
	// Complete is false until every live node has had time to reach the registry.
	Complete       bool `json:"complete"`
	RelayFanout    int  `json:"relay_fanout"`
	DrainRequested bool `json:"drain_requested,omitempty"`
	// HandoverLimit is the count of matches from which an origin takes none from a stalling one. 0 is no limit.
	HandoverLimit int `json:"handover_limit,omitempty"`
	// MissingTokenKeys are the keys that the node needs to be ready, beyond Heartbeat.TokenKeys.
	MissingTokenKeys []string `json:"missing_token_keys,omitempty"`
	// Identities are those of a cluster without credentials, the coordinator's own first.
	Identities []cluster.Identity `json:"identities,omitempty"`
	// Installation identifies the coordinators' data in a cluster without credentials and --cluster-id.
	Installation string `json:"installation,omitempty"`
	// Revocations updates a relay's list from Heartbeat.RevocationVersion.
	Revocations *revocation.Update `json:"revocations,omitempty"`
}

// MatchReply answers GET MatchesPath/{match}.
type MatchReply struct {
	Record cluster.MatchRecord `json:"record"`
	Route  string              `json:"route"`
	// MayBeStale is true if the coordinator has no quorum, so the others may have changed the record.
	MayBeStale bool `json:"may_be_stale,omitempty"`
}

// EndRequest is the body of POST MatchesPath/{match}/end.
type EndRequest struct {
	Key              cluster.MatchKey `json:"key"`
	protocol.FrameID                  // the last frame
	// IsUnrecorded says that the origin knows no archive nodes of the match, and has saved nothing.
	IsUnrecorded bool `json:"unrecorded,omitempty"`
}

// VerifyRequest is the body of POST MatchesPath/{match}/verify.
type VerifyRequest struct {
	Key   cluster.MatchKey `json:"key"`
	Epoch uint32           `json:"epoch"`
}

// RelayList is the body of POST MatchesPath/{match}/departed-relays, and of its reply.
type RelayList struct {
	Relays []string `json:"relays"`
}

// MatchPage answers GET MatchesPath?archive=&after=.
type MatchPage struct {
	Records []cluster.MatchRecord `json:"records"`
	Next    string                `json:"next,omitempty"`
	// LogEnds are those that the archive node is known to have reported.
	LogEnds []cluster.LogEnd `json:"log_ends,omitempty"`
	// ArchiveNodes and RemovedArchiveNodes are set in a page of a backup.
	ArchiveNodes        []string `json:"archive_nodes,omitempty"`
	RemovedArchiveNodes []string `json:"removed_archive_nodes,omitempty"`
	// ArchiveDisks has the last known LogEnd.Disk of those nodes.
	ArchiveDisks map[string]string `json:"archive_disks,omitempty"`
}
