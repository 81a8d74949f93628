// Package cluster holds the data types that nodes exchange about each other and
// about matches. It does no I/O.
package cluster

import (
	"time"

	"tuvalo.example/spectator/protocol"
)

// Role is a node's job.
type Role string

// Node roles.
const (
	RoleCoordinator Role = "coordinator"
	RoleOrigin      Role = "origin"
	RoleRelay       Role = "relay"
	RoleArchive     Role = "archive"
	RoleIngest      Role = "ingest"
)

// Roles lists every role. It is read-only.
var Roles = []Role{RoleCoordinator, RoleOrigin, RoleRelay, RoleArchive, RoleIngest}

// IsStateless is true for the roles whose nodes no record names, so that they can be forgotten.
func (r Role) IsStateless() bool { return r == RoleRelay || r == RoleIngest }

// Node is one process of the cluster. Its URLs are http or https, without a path. An ingest
// node has one listener besides its admin one, whose rtmp or rtmps URL is both PublicURL and InternalURL.
type Node struct {
	ID          string   `json:"id"`
	Role        Role     `json:"role"`
	PublicURL   string   `json:"public_url,omitempty"`
	InternalURL string   `json:"internal_url"`
	AdminURL    string   `json:"admin_url,omitempty"`
	Cluster     Identity `json:"cluster,omitempty"`
	// Site is the node's --site, such as a region or a rack. It may be empty.
	Site string `json:"site,omitempty"`
	// Live is true while the coordinator receives the node's heartbeats.
	Live     bool `json:"live"`
	Draining bool `json:"draining,omitempty"`
	// Stalling is true while the node's host keeps withholding CPU time, and for 30 s after that.
	Stalling bool `json:"stalling,omitempty"`
}

// IsAvailable reports whether the node may be given new work.
func (n Node) IsAvailable() bool { return n.Live && !n.Draining }

// View is an immutable snapshot of the membership. It includes nodes that are
// not live, with their last addresses.
type View struct {
	Nodes map[string]Node `json:"nodes"`
	// RelayFanout is the number of children per relay.
	RelayFanout int `json:"relay_fanout"`
}

// OriginCount is the number of origins of a match: one active, one standby.
const OriginCount = 2

// MaxEpochOriginCount keeps a route with the longest node IDs within auth.MaxTokenSize.
const MaxEpochOriginCount = 16

// Assignment binds an epoch of a match to nodes. Signed, it is a publisher's
// grant or a viewer's route.
type Assignment struct {
	Match         string                `json:"match"`
	Epoch         uint32                `json:"epoch"`
	TimestampBase protocol.Microseconds `json:"timestamp_base_us"`
	Origins       []string              `json:"origins"`
	ReplicaSet
	// Incarnation is empty for a match in segment format 1. Use Key.
	Incarnation MatchKey `json:"incarnation,omitempty"`
	// Nonce is random for each epoch. If the coordinators lose their data and grant an
	// epoch twice, archive nodes refuse the second grant by it.
	Nonce uint32 `json:"nonce,omitempty"`
	// OriginInstances identify the processes of Origins that were reporting before the epoch
	// was granted. Routes omit them.
	OriginInstances []uint64 `json:"origin_instances,omitempty"`
	// ScheduledKbps is the bitrate that relays reserve for a viewer until they know the encoder's.
	ScheduledKbps int `json:"scheduled_kbps,omitempty"`
}

// DeletedRecordLimit is how many of the latest deleted matches keep their IDs.
const DeletedRecordLimit = 10_000

// MatchRecord is the coordinators' durable record of a match.
type MatchRecord struct {
	Assignment
	// RecordVersion increases with each write by a coordinator. It is 0 in the records of releases without ledgers.
	RecordVersion uint64 `json:"record_version,omitempty"`
	// Decision covers the ledgers through Ledgers.DecidedThrough.
	Decision  Decision            `json:"decision,omitzero"`
	State     protocol.MatchState `json:"state"`
	StartedAt time.Time           `json:"started_at"`
	EndedAt   time.Time           `json:"ended_at,omitzero"`
	// Title and StartsAt come from the match's protocol.Schedule.
	Title    string    `json:"title,omitempty"`
	StartsAt time.Time `json:"starts_at,omitzero"`
	// ScheduleVersion orders the changes of a schedule. Unlike RecordVersion it is at least the Unix time in milliseconds,
	// so it does not repeat after a rollback of etcd. It is 0 from the start on.
	ScheduleVersion int64 `json:"schedule_version,omitempty"`
	// ScheduledDelay is the spectator delay of the schedule. From the start on, the key has it.
	ScheduledDelay protocol.Milliseconds `json:"scheduled_delay_ms,omitempty"`
	// DelayVersion is the ScheduleVersion of the last change that named a delay. Other changes keep the delay.
	DelayVersion int64 `json:"delay_version,omitempty"`
	// ReleasedEnd equals EndedAt once the spectator delay has passed since then. See IsEndWithheld.
	ReleasedEnd time.Time `json:"released_end,omitzero"`
	// IsInterruptionSettled qualifies ReleasedEnd: the delay had also passed since the decision, so every decided frame is released.
	IsInterruptionSettled bool `json:"interruption_settled,omitempty"`
	// FormerOrigins of a delayed match were in earlier epochs, the latest last. See HideUnreleased.
	FormerOrigins []string `json:"former_origins,omitempty"`
	// IsStartsAtUnknown marks a record that was rebuilt from nodes that held no copy of it.
	IsStartsAtUnknown bool `json:"starts_at_unknown,omitempty"`
	// IsStartInferred marks a started record whose schedule and StartedAt come from no copy that had started.
	IsStartInferred bool `json:"start_inferred,omitempty"`
	// LegacyDisks holds prefixes of the disk IDs that Archives had when a release without ledgers started the match.
	// The first decision clears it.
	LegacyDisks []string `json:"archive_disks,omitempty"`
	// LegacyInterruptedAt is the EndedAt with which such a release left the match, also once it has resumed.
	// The first decision clears it.
	LegacyInterruptedAt time.Time `json:"legacy_interrupted_at,omitzero"`
	// LastSequence is the frame that the encoder's End named, or 0 without one.
	LastSequence uint32 `json:"last_sequence,omitempty"`
	// Abandoned marks a match that ended because its encoder did not return. It
	// becomes live again if an encoder publishes it.
	Abandoned bool `json:"abandoned,omitempty"`
	// Stalled is protocol.MatchInfo.Stalled. It is not stored, and is set only in the reply to a node's lookup.
	Stalled bool `json:"stalled,omitempty"`
	// Duration is the length of an ended match's recording, or 0 until an audit has measured it.
	Duration protocol.Microseconds `json:"duration_us,omitempty"`
	// KeepVersion increases with each request that sets or clears IsKept, so the higher of two values is the later.
	KeepVersion uint32 `json:"keep_version,omitempty"`
	// IsDeletionImported marks a deleted record whose other fields may be older than the deletion. A tombstone has none.
	IsDeletionImported bool `json:"deletion_imported,omitempty"`
	// Object is set once the object store has the frames.
	Object StoredObject `json:"object,omitzero"`
}

// IsKept reports whether an operator has exempted the match from retention.
func (m *MatchRecord) IsKept() bool { return m.KeepVersion%2 == 1 }

// Describe returns what the API shows of the record.
func (m *MatchRecord) Describe() protocol.MatchInfo {
	info := protocol.MatchInfo{
		Match: m.Match, State: m.State, Abandoned: m.Abandoned, Epoch: m.Epoch, Title: m.Title,
		StartsAt: m.StartsAt, StartedAt: m.StartedAt, EndedAt: m.EndedAt, Delay: m.GetDelay(),
		Kept: m.IsKept() && m.State != protocol.MatchDeleted, Stale: m.IsDeletionImported,
	}
	if m.State == protocol.MatchEnded {
		info.Duration = m.Duration
	}
	info.Unrecorded = (m.State == protocol.MatchLive || m.State == protocol.MatchEnded) && m.CheckRecorded() != nil
	return info
}

// CheckRecorded returns a CodeUnknownMatch error if the match has no recording.
func (m *MatchRecord) CheckRecorded() error {
	switch {
	case m.State == protocol.MatchDeleted:
		return protocol.Errorf(protocol.CodeUnknownMatch, "match %q was deleted", m.Match)
	case m.State == protocol.MatchScheduled:
		return protocol.Errorf(protocol.CodeUnknownMatch, "match %q has not started", m.Match)
	case len(m.Archives) == 0 && !m.IsStored():
		return protocol.Errorf(protocol.CodeUnknownMatch, "match %q was published without archive nodes", m.Match)
	}
	return nil
}

// Load is what a node reports about itself with each heartbeat.
type Load struct {
	// Utilization is the used fraction of the node's scarcest resource. At 1 it
	// has no capacity for new work.
	Utilization  float64           `json:"utilization"`
	CoreCount    int               `json:"core_count,omitempty"`
	ViewerCount  int               `json:"viewer_count,omitempty"`
	IngressBytes uint64            `json:"ingress_bytes,omitempty"`
	EgressBytes  uint64            `json:"egress_bytes,omitempty"`
	Drops        map[string]uint64 `json:"drops,omitempty"` // frames not sent, by reason
	Matches      []MatchLoad       `json:"matches,omitempty"`
	Archive      *ArchiveHealth    `json:"archive,omitempty"`
	// ObjectStore is reported by the coordinators and archive nodes that have one.
	ObjectStore *ObjectStoreHealth `json:"object_store,omitempty"`
	// ArchiveLinks is reported by origins, by the ID of the archive node.
	ArchiveLinks map[string]ArchiveLink `json:"archive_links,omitempty"`
	// ComparedArchives are the archive nodes of which a coordinator knows that etcd has all their matches.
	ComparedArchives []string `json:"compared_archives,omitempty"`
	// SpareByteRate is how many more bytes per second of replays a relay could send.
	SpareByteRate int64 `json:"spare_bytes_per_second,omitempty"`
	// WithheldPercent is the recent share of the time in which the host did not run the node.
	WithheldPercent int `json:"withheld_cpu_percent,omitempty"`
	// WallTime is the node's clock at the heartbeat.
	WallTime time.Time `json:"wall_time,omitzero"`
	// Version is the release of the node's program.
	Version string `json:"version,omitempty"`
	// UptimeMillis is the age of the process on a monotonic clock.
	UptimeMillis int64 `json:"uptime_ms,omitempty"`
	// Full is true while new viewers are refused. Overloaded is also true while a relay sheds viewers.
	Full       bool `json:"full,omitempty"`
	Overloaded bool `json:"overloaded,omitempty"`
	// Standbys counts the standbys that a relay has reserved capacity, by the relay that carries
	// their viewers' frames. The key is empty for clients that do not name it.
	Standbys map[string]int `json:"standbys,omitempty"`
}

// MatchLoad is a relay's, origin's or ingest node's part in one match.
type MatchLoad struct {
	Match       string `json:"match"`
	ViewerCount int    `json:"viewer_count,omitempty"`
	// FrozenViewerCount of a relay's viewers get no video now, although their links are not known to be slow.
	FrozenViewerCount int `json:"frozen_viewer_count,omitempty"`
	// Key is reported by origins.
	Key MatchKey `json:"key,omitempty"`
	// Parent is the node from which a relay last received a frame.
	Parent string               `json:"parent,omitempty"`
	State  protocol.SourceState `json:"state,omitempty"`
	// LastTimestamp is that of a relay's newest frame, unless the match has ended. Only heartbeats have it.
	LastTimestamp protocol.Microseconds `json:"last_timestamp_us,omitempty"`
	// Publishing is true on the origin that receives the match's frames.
	Publishing bool `json:"publishing,omitempty"`
	// Silent is true on an origin that has learned of no new frame for protocol.StallTimeout.
	Silent bool `json:"silent,omitempty"`
	// Unsaved qualifies Publishing: the archive does not accept the frames.
	Unsaved bool `json:"unsaved,omitempty"`
	// Archives are the nodes to which the publishing origin sends the frames.
	Archives []string `json:"archives,omitempty"`
	// AbandonedThrough is the last frame above the floor that the publishing origin knows will never be saved,
	// once every earlier one is saved or abandoned too. Only heartbeats have it.
	AbandonedThrough protocol.FrameID `json:"abandoned_through,omitzero"`
	// Ledger is the last one that the publishing origin knows.
	Ledger LedgerID `json:"ledger,omitzero"`
	// AwaitsLedger is true while the publishing origin has an unsaved frame or End, and Ledger is a closing one.
	AwaitsLedger bool `json:"awaits_ledger,omitempty"`
	// Viewing covers a relay's own viewers in the last ten seconds. Only heartbeats have it.
	Viewing *Viewing `json:"viewing,omitempty"`
	// Warnings are an ingest node's, about the encoder's settings.
	Warnings []string `json:"warnings,omitempty"`
}

// ArchiveHealth is the state of an archive node's disk.
type ArchiveHealth struct {
	StoredBytes uint64 `json:"stored_bytes"`
	FreeBytes   uint64 `json:"free_bytes"`
	// RepairBacklog is the number of matches not yet reconciled with peers.
	RepairBacklog int       `json:"repair_backlog"`
	Error         string    `json:"error,omitempty"`
	Retention     Retention `json:"retention,omitzero"`
	LogEnd        LogEnd    `json:"log_end,omitzero"`
	// Process and Disk are those of a Member. They are empty until the node knows whether its disk has lost records.
	Process string `json:"process,omitempty"`
	Disk    string `json:"disk,omitempty"`
}

// NodeStatus is a node with its last report.
type NodeStatus struct {
	Node
	// Observation is set only in a Status.
	Observation
	Ready bool `json:"ready"`
	Load  Load `json:"load"`
	// Decommissioning is true for an archive node whose matches move to other nodes.
	Decommissioning bool `json:"decommissioning,omitempty"`
	// SlowLagMillis is the node's result of FindSlowNodes, or 0. Coordinators set it.
	SlowLagMillis int64 `json:"slow_lag_ms,omitempty"`
	// IsUnconfirmed marks a live node of which no coordinator has a recent heartbeat. Each coordinator sets it for itself.
	IsUnconfirmed bool `json:"-"`
}

// Status answers GET /v1/status.
type Status struct {
	Health    Health       `json:"health"`
	HasQuorum bool         `json:"has_quorum"`
	Nodes     []NodeStatus `json:"nodes"`
	// Incomplete is true until the coordinator has had time to get a heartbeat from every live node.
	Incomplete bool `json:"incomplete,omitempty"`
	// Replication is nil while it is unknown.
	Replication *ReplicationStatus `json:"replication"`
	// EtcdFull is true while etcd is at its quota, so that no match can start or end.
	EtcdFull bool `json:"etcd_full,omitempty"`
	// ImportingFrom lists the live archive nodes that may still hold matches without a record.
	ImportingFrom []string         `json:"importing_from,omitempty"`
	TokenKeys     []TokenKeyStatus `json:"token_keys,omitempty"`
	// Audience is nil while no relay reports.
	Audience *Audience `json:"audience,omitempty"`
	// Quality covers all viewers, and is nil if there are none. MatchQuality has the matches with viewers.
	Quality      *protocol.Quality            `json:"quality,omitempty"`
	MatchQuality map[string]*protocol.Quality `json:"match_quality,omitempty"`
}

// TokenKeyStatus describes a key that some live node has in its token.pub.
type TokenKeyStatus struct {
	ID string `json:"id"`
	// MissingOn holds the IDs of the live nodes that lack it.
	MissingOn []string `json:"missing_on,omitempty"`
}

// RestoreResult answers POST /v1/restore.
type RestoreResult struct {
	RestoredCount int `json:"restored_count"`
	// ExistingCount counts the records that the coordinators had already.
	ExistingCount int `json:"existing_count"`
	// DeletedCount counts the records whose matches were deleted after the backup.
	DeletedCount int `json:"deleted_count"`
}
