package consensus

import (
	"cmp"
	"slices"
	"time"
)

const (
	// absentPeerTimeout is how long two members wait for the third before they
	// form a quorum from their own disks.
	absentPeerTimeout = 3 * time.Second
	// peerElectionTimeout is how long the excluded member waits for the other two
	// to elect a leader, unless its vote could lose entries.
	peerElectionTimeout = 10 * time.Second
)

// memberState is what a coordinator tells a peer that is starting.
type memberState struct {
	URL string `json:"url"`
	// Joined is true if the data directory was ever part of a quorum.
	Joined    bool `json:"joined"`
	HasLeader bool `json:"has_leader"`
	// Joining is true while etcd starts with a new identity. As the second member, that takes 7 s.
	Joining bool `json:"joining"`
	// Removed is true if the cluster has removed the identity on disk, which therefore cannot vote.
	Removed       bool `json:"removed"`
	LogUnreadable bool `json:"log_unreadable"`
	Defragmenting bool `json:"defragmenting"`
	// LogTerm and LogIndex locate the last entry on disk. They are 0 without a
	// log, and while HasLeader is true.
	LogTerm  uint64 `json:"log_term"`
	LogIndex uint64 `json:"log_index"`
	// AppliedIndex is an entry that is on disk. It is 0 unless HasLeader is true.
	AppliedIndex uint64 `json:"applied_index"`
	// MemberCount is the size of the cluster when etcd last ran in this process, or 0.
	MemberCount int `json:"-"`
	// Copied and PeerIndexes come from the history.
	Copied      bool              `json:"copied"`
	PeerIndexes map[string]uint64 `json:"peer_indexes"`
}

func (s memberState) hasLog() bool { return s.LogIndex > 0 }

func (s memberState) canVote() bool { return s.HasLeader || s.Joining || s.hasLog() && !s.Removed }

// compareLogs is raft's order of logs.
func compareLogs(a, b memberState) int {
	return cmp.Or(cmp.Compare(a.LogTerm, b.LogTerm), cmp.Compare(a.LogIndex, b.LogIndex))
}

// isSoleVoter reports whether no quorum can ever form although self has every committed
// entry. That follows the loss of one disk while another member changes its identity. It also
// follows a crash of the second member during its join: in a cluster of two, each has every committed entry.
func isSoleVoter(self memberState, peers []memberState) bool {
	lostDiskCount := 0
	for _, peer := range peers {
		if peer.canVote() || compareLogs(peer, self) > 0 {
			return false
		}
		if !peer.Joined || peer.LogUnreadable {
			lostDiskCount++
		}
	}
	hasEveryEntry := lostDiskCount <= 1 || self.MemberCount == 2
	return self.hasLog() && !self.Removed && len(peers) == replicatedMemberCount-1 && hasEveryEntry
}

// isRestored reports whether s has a copied directory, or lacks entries that one of members has seen it hold.
func (s memberState) isRestored(members []memberState) bool {
	return s.Copied || s.hasLog() && slices.ContainsFunc(members, func(other memberState) bool { return s.LogIndex < other.PeerIndexes[s.URL] })
}

func hasRestoredDisk(self memberState, peers []memberState) bool {
	members := append([]memberState{self}, peers...)
	return slices.ContainsFunc(members, func(member memberState) bool { return member.isRestored(members) })
}

// isExcludedFromElection reports whether self stays out while both peers can vote. Any two
// running members can elect a leader, so only one runs beside the one with the newest log.
func isExcludedFromElection(self memberState, peers []memberState, elapsed time.Duration) bool {
	members := append([]memberState{self}, peers...)
	slices.SortFunc(members, func(a, b memberState) int { return cmp.Or(compareLogs(a, b), cmp.Compare(a.URL, b.URL)) })
	oldest, middle, newest := members[0], members[1], members[2]
	excluded := oldest
	if middle.isRestored(members) && !oldest.isRestored(members) {
		excluded = middle // the oldest may be running already
	}
	canLoseEntries := excluded.isRestored(members) && compareLogs(middle, newest) < 0
	return excluded.URL == self.URL && (canLoseEntries || elapsed < peerElectionTimeout)
}

// peerTimer measures the elapsed argument of chooseStartAction.
type peerTimer struct {
	start        time.Time
	maxPeerCount int
}

// measureElapsed restarts when a further peer answers, because no election with that peer was possible before.
func (t *peerTimer) measureElapsed(peerCount int) time.Duration {
	if peerCount == 0 || peerCount > t.maxPeerCount {
		t.start, t.maxPeerCount = time.Now(), peerCount
	}
	return time.Since(t.start)
}

type startAction string

const (
	actionWait      startAction = "wait"
	actionBootstrap startAction = "bootstrap" // form a new cluster
	actionResume    startAction = "resume"    // vote with the log on disk
	actionRejoin    startAction = "rejoin"    // discard the disk and join as a new member
	actionRecover   startAction = "recover"   // become the only member, so that the others can rejoin
)

// chooseStartAction decides how a member starts, from the peers that answered
// out of peerCount, after it has waited for elapsed.
//
// A restored snapshot looks like a restart, and raft is unsafe with a member that
// forgot entries or votes. So a disk is used only if no quorum can form without it, and
// one that is known to be restored only if every peer can contribute its log.
func chooseStartAction(self memberState, peers []memberState, peerCount int, elapsed time.Duration) startAction {
	joinedCount, logCount := 0, 0
	for _, peer := range peers {
		if peer.HasLeader {
			return actionRejoin
		}
		if peer.Joined {
			joinedCount++
		}
		if peer.canVote() {
			logCount++
		}
	}
	allPeersNew := len(peers) == peerCount && joinedCount == 0
	switch {
	case self.Removed:
		return actionWait
	case isSoleVoter(self, peers):
		return actionRecover
	case allPeersNew && self.hasLog():
		return actionResume
	case allPeersNew:
		return actionBootstrap
	case !self.hasLog() || logCount == 0,
		len(peers) < peerCount && (elapsed < absentPeerTimeout || hasRestoredDisk(self, peers)),
		logCount == replicatedMemberCount-1 && isExcludedFromElection(self, peers, elapsed):
		return actionWait
	}
	return actionResume
}
