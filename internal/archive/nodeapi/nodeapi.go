// Package nodeapi defines the internal HTTP API of an archive node, and its client.
package nodeapi

import (
	"time"

	"tuvalo.example/spectator/internal/archive/record"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/protocol"
)

const (
	// ReplicaCount is the number of nodes that vote on a match.
	ReplicaCount = 3
	// Quorum is the number of them that must hold a saved record.
	Quorum = cluster.QuorumSize

	// MaxBatchSize is the most matches in one request or page. It keeps a response well within ResponseTimeout.
	MaxBatchSize = 1000
	// MaxKeyframeCount is the most keyframes in one page.
	MaxKeyframeCount = 16384
	// MaxChecksumCount is the most checksums in one response.
	MaxChecksumCount = 65536
	// MaxRequestSize exceeds a request for MaxBatchSize matches without decisions. A batch of records must be split by size.
	MaxRequestSize = 4 << 20

	// NodeParameter is the query parameter that names the node for which a request is meant.
	// A replacement at the same address must not answer for its predecessor.
	NodeParameter = "node"

	// AppendPath upgrades to AppendProtocol: the origin sends records, and the node
	// sends one Receipt per line.
	AppendPath = "/v2/archive/append"
	// AppendProtocol is the value of the Upgrade header on AppendPath.
	AppendProtocol = "tuvalo-archive.v1"
	// ReplicasPath maps a list of ReplicaQuery to a list of Replica.
	ReplicasPath = "/v2/archive/replicas"
	// MergePath maps a list of MergeRequest to each Replica as it is once the markers are durable. Deletions use it.
	MergePath = "/v2/archive/merge"
	// RecordsPath maps a list of cluster.MatchRecord to each Replica as it is once the node has merged the record.
	// That fences every ledger but the last.
	RecordsPath = "/v2/archive/records"
	// InventoryPath maps an InventoryQuery to an InventoryPage.
	InventoryPath = "/v2/archive/inventory"
	// KeyframePath maps a KeyframeQuery to the sequence of the last keyframe at or before it, or to 0.
	KeyframePath = "/v2/archive/keyframe"
	// KeyframeListPath maps a KeyframeQuery to the first MaxKeyframeCount of record.Keyframe at or after its Timestamp.
	KeyframeListPath = "/v2/archive/keyframes"
	// DigestsPath maps a DigestQuery to one digest for each of its sets. It fails unless the node has all their checksums.
	DigestsPath = "/v2/archive/digests"
	// ChecksumsPath maps a FramesQuery to the content checksums of its first MaxChecksumCount frames, by sequence.
	ChecksumsPath = "/v2/archive/checksums"
	// FramesPath maps a FramesQuery to consecutive records. The response ends before
	// the first frame that the node cannot read.
	FramesPath = "/v2/archive/frames"

	// ReceiptInterval is the longest that a node stays silent on AppendPath.
	ReceiptInterval = 100 * time.Millisecond
)

// Receipt reports a node's progress on one connection.
type Receipt struct {
	// Node, Process and Disk are those of a cluster.Member, in the first receipt. A node that is starting accepts no connection.
	Node    string `json:"node,omitempty"`
	Process string `json:"process,omitempty"`
	Disk    string `json:"disk,omitempty"`
	// Ledgers holds the node's set for each match for which it differs from the one in the connection's last start.
	// It precedes the verdicts that it affects.
	Ledgers map[cluster.MatchKey]cluster.LedgerSet `json:"ledgers,omitempty"`
	// Verdicts has one entry for each further record, in the order of arrival.
	Verdicts []Verdict `json:"verdicts,omitempty"`
	// States maps the index of a verdict to the state that its record asked for. It lacks one that the node could not read.
	States map[int]*EpochState `json:"states,omitempty"`
	// Error says why the node cannot vote. The node then closes the connection.
	Error string `json:"error,omitempty"`
	// Stall says why verdicts are delayed. The connection and its pending votes stay valid.
	Stall string `json:"stall,omitempty"`
}

// Verdict is a node's answer to one record.
type Verdict uint8

// Verdicts.
const (
	// VerdictSynced is a vote in the last ledger of the connection's latest start of the epoch. The record is durable.
	VerdictSynced Verdict = iota + 1
	// VerdictFenced says that the match is deleted, has a later epoch or another grant of this one, or has another End.
	VerdictFenced
	// VerdictFrameConflict says that the node holds a different frame with the same ID.
	VerdictFrameConflict
	// VerdictFinalGap says that the frame is at or below the floor of the decision, which omits it.
	VerdictFinalGap
	// VerdictTooManyGaps says that the frame would exceed record.MaxRangeCount.
	VerdictTooManyGaps
	// VerdictNotVoter answers a start that the node has stored although it does not vote in the start's last ledger,
	// and each frame or End on which it casts no vote. The origin then repeats the start, with any later ledger.
	VerdictNotVoter
	// VerdictDecided says that the node's decision already has this frame or End, which is therefore saved.
	VerdictDecided
)

// ReplicaQuery asks what a node holds of a match.
type ReplicaQuery struct {
	Match cluster.MatchKey `json:"match"`
	// OmitLarge lets the node answer with Replica.IsOmitted, so that one match does not delay a batch.
	OmitLarge bool `json:"omit_large,omitempty"`
}

// MergeRequest asks a node to store everything in Markers except its frames.
type MergeRequest struct {
	ReplicaQuery
	Markers record.Summary `json:"markers"`
}

// Replica describes one node's copy of a match.
type Replica struct {
	Node    string         `json:"node"`
	Summary record.Summary `json:"summary"`
	// Process and Disk are those of a cluster.Member.
	Process string `json:"process,omitempty"`
	Disk    string `json:"disk,omitempty"`
	// IsStarting is true, and Process and Disk are empty, until the node knows whether its disk has lost records.
	IsStarting bool `json:"starting,omitempty"`
	// StoppedVoters are earlier processes that vote in open ledgers and have stopped cleanly. The disk has all their votes.
	StoppedVoters []string `json:"stopped_voters,omitempty"`
	// HasLegacyVotes says that the disk holds every vote that the node cast on the match in segment formats 1 and 2.
	HasLegacyVotes bool `json:"has_legacy_votes,omitempty"`
	// IsManifestOnly says that only Summary.Manifest shows HasLegacyVotes, which is then wrong if the match has continued.
	IsManifestOnly bool `json:"manifest_only,omitempty"`
	// Resumed is that of the latest ledger in which this process has voted on a fresh frame, if the match had earlier ones.
	Resumed Resumption `json:"resumed,omitzero"`
	// HasLateCopies says that this process has added a frame since a closing ledger fenced the earlier ones.
	// It is false once the process has learned that those are decided.
	HasLateCopies bool `json:"late_copies,omitempty"`
	// IsUnsynced says that the disk could not store a record on RecordsPath. The process then only fences, in memory.
	IsUnsynced bool `json:"unsynced,omitempty"`
	// IsRemoved marks the empty answer that a coordinator supplies for a node that an operator has removed.
	IsRemoved bool `json:"-"`
	// LastFrames says when the origin received the last frame of each epoch.
	LastFrames []record.CaptureBound `json:"last_frames,omitempty"`
	// Released is the last frame of a delayed match that this process knows to be older than the delay, or zero.
	Released Position `json:"released,omitzero"`
	// IsReleaseUnknown qualifies a zero Released: the process lacks the times of the match's first frames.
	IsReleaseUnknown bool `json:"release_unknown,omitempty"`
	// With HasObjectStore, Summary.Deleted may mean only that the node has released its copy.
	HasObjectStore bool `json:"object_store,omitempty"`
	// IsUncompared marks a result of Recording.ListFallbacks.
	IsUncompared bool `json:"-"`
	// IsOmitted is the only field of the answer to a query with OmitLarge if the summary is large.
	IsOmitted bool `json:"omitted,omitempty"`
}

// KeyframeQuery names a moment of an epoch.
type KeyframeQuery struct {
	Match     cluster.MatchKey      `json:"match"`
	Epoch     uint32                `json:"epoch"`
	Timestamp protocol.Microseconds `json:"timestamp_us"`
	// RequiredFrames makes the query fail unless the node holds them. It may have lost its disk since
	// it reported them, and its answer would then deny their keyframes.
	RequiredFrames record.RangeSet `json:"required_frames,omitempty"`
}

// DigestQuery asks for the digests of sets of frames; see record.HashFrame.
type DigestQuery struct {
	Match cluster.MatchKey  `json:"match"`
	Epoch uint32            `json:"epoch"`
	Sets  []record.RangeSet `json:"sets"`
}

// FramesQuery asks for a range of frames.
type FramesQuery struct {
	Match cluster.MatchKey `json:"match"`
	Epoch uint32           `json:"epoch"`
	record.Range
	// LaterRanges follow Range in a response on FramesPath.
	LaterRanges record.RangeSet `json:"later_ranges,omitempty"`
	// MaxBytes, unless 0, ends a response on FramesPath with the record that reaches this size.
	MaxBytes int `json:"max_bytes,omitempty"`
}

// ListRanges returns all sequences that the query asks for.
func (q *FramesQuery) ListRanges() record.RangeSet {
	return append(record.RangeSet{q.Range}, q.LaterRanges...)
}

// limitTo returns the query up to the first frame that replica lacks. Its node may hold a version that ExcludeConflicts has removed.
func (q *FramesQuery) limitTo(replica *Replica) FramesQuery {
	limited, ranges := *q, q.ListRanges()
	if absent := ranges.Subtract(replica.Summary.GetEpoch(q.Epoch).Frames); len(absent) > 0 && absent[0].First > q.First {
		ranges = ranges.Intersect(cluster.NewRangeSet(q.First, absent[0].First-1))
		limited.Range, limited.LaterRanges = ranges[0], ranges[1:]
	}
	return limited
}
