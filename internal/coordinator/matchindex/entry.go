package matchindex

import (
	"slices"
	"time"

	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/protocol"
)

// class groups the records that the same lists show.
type class uint8

const (
	classUnlisted class = iota
	classScheduled
	classLive
	classWithheld // see cluster.MatchRecord.IsEndWithheld
	classFinished
	classInterrupted
	classDeleted
	classCount
)

var classesByState = map[protocol.MatchState][]class{
	protocol.MatchScheduled:   {classScheduled},
	protocol.MatchLive:        {classLive, classWithheld},
	protocol.MatchEnded:       {classFinished, classInterrupted},
	protocol.MatchInterrupted: {classInterrupted},
	protocol.MatchDeleted:     {classDeleted},
}

// NodeSet is the part of a cluster.ReplicaSet by which records are counted. It is immutable.
type NodeSet struct {
	// Archives and Holders are as in cluster.ReplicaSet, and Retired are its RetiredArchives.
	Archives, Holders, Retired []string
	name                       string
	// number identifies the set among those of its Index.
	number int64
}

// IsStoring reports whether node may store a record of the matches.
func (n *NodeSet) IsStoring(node string) bool {
	return slices.Contains(n.Holders, node) || slices.Contains(n.Retired, node)
}

// Entry outlines one revision of a record. Two that one Snapshot returns for the same record are equal.
type Entry struct {
	ID       string
	Key      cluster.MatchKey
	Revision int64
	// Fingerprint is 0 unless the record is settled and confirmed.
	Fingerprint uint64
	// Nodes has its lists once an Index has the entry, and is then shared by all entries with those nodes.
	Nodes *NodeSet

	endedAt  int64 // in Unix microseconds
	uptime   time.Duration
	shard    uint16
	class    class
	isExempt bool // from retention
	// isImported and uptime are as in Source.
	isImported bool
}

// Source is what the store knows of a record.
type Source struct {
	*cluster.MatchRecord
	Revision    int64
	IsConfirmed bool
	// EndUptime and IsEndImported order the end for retention. An imported end counts by its wall-clock time.
	EndUptime     time.Duration
	IsEndImported bool
}

// NewEntry keeps no reference to source.
func NewEntry(source Source) *Entry {
	entry := &Entry{
		ID: source.Match, Key: source.Key(), Revision: source.Revision, Nodes: &NodeSet{name: formatNodeSet(&source.ReplicaSet)},
		endedAt: max(source.EndedAt.UnixMicro(), 0), uptime: source.EndUptime, shard: uint16(source.Key().GetShard()),
		isExempt: source.IsKept() || len(source.Archives) == 0, isImported: source.IsEndImported,
	}
	switch classes := classesByState[source.State]; {
	case !source.IsConfirmed || len(classes) == 0:
		return entry
	case source.IsEndWithheld():
		entry.class = classWithheld
	case source.State == protocol.MatchEnded && source.Abandoned:
		entry.class = classInterrupted
	default:
		entry.class = classes[0]
	}
	entry.Fingerprint = source.ComputeFingerprint()
	return entry
}

// GetShard returns Key.GetShard().
func (e *Entry) GetShard() int { return int(e.shard) }

func (e *Entry) hasEnded() bool { return e.class == classFinished || e.class == classInterrupted }

// isUnsettled reports whether digests cannot show that the record needs no work. One that has ended without archive nodes needs none.
func (e *Entry) isUnsettled() bool {
	return e.Fingerprint == 0 && e.class != classDeleted && (!e.hasEnded() || len(e.Nodes.Holders) > 0)
}

// isMoving reports whether a settled record has a retiring node, or too few nodes.
func (e *Entry) isMoving() bool {
	return e.Fingerprint != 0 && (len(e.Nodes.Archives) < replicaCount || len(e.Nodes.Holders) > len(e.Nodes.Archives))
}
