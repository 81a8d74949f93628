package consensus

import (
	"cmp"
	"time"
)

const (
	// absentPeerTimeout is how long two members wait for the third before they
	// form a quorum from their own disks.
	absentPeerTimeout = 3 * time.Second
	// peerElectionTimeout is how long the member with the oldest log waits for the
	// other two to elect a leader.
	peerElectionTimeout = 10 * time.Second
)

// memberState is what a coordinator tells a peer that is starting.
type memberState struct {
	URL string `json:"url"`
	// Joined is true if the data directory was ever part of a quorum.
	Joined    bool `json:"joined"`
	HasLeader bool `json:"has_leader"`
	// LogTerm and LogIndex locate the last entry on disk. They are 0 without a
	// log, and while HasLeader is true.
	LogTerm  uint64 `json:"log_term"`
	LogIndex uint64 `json:"log_index"`
}

func (s memberState) hasLog() bool { return s.LogIndex > 0 }

// compareLogs is raft's order of logs, made total by the URL.
func compareLogs(a, b memberState) int {
	return cmp.Or(cmp.Compare(a.LogTerm, b.LogTerm), cmp.Compare(a.LogIndex, b.LogIndex), cmp.Compare(a.URL, b.URL))
}

type startAction string

const (
	actionWait      startAction = "wait"
	actionBootstrap startAction = "bootstrap" // form a new cluster
	actionResume    startAction = "resume"    // vote with the log on disk
	actionRejoin    startAction = "rejoin"    // discard the disk and join as a new member
)

// chooseStartAction decides how a member starts, from the peers that answered
// out of peerCount, after it has waited for elapsed.
//
// A restored snapshot looks like a restart, and raft is unsafe with a member that
// forgot entries or votes. So a disk is used only if no quorum can form without it.
func chooseStartAction(self memberState, peers []memberState, peerCount int, elapsed time.Duration) startAction {
	joinedCount, logCount, newerLogCount := 0, 0, 0
	for _, peer := range peers {
		if peer.HasLeader {
			return actionRejoin
		}
		if peer.Joined {
			joinedCount++
		}
		if peer.hasLog() {
			logCount++
		}
		if compareLogs(peer, self) > 0 {
			newerLogCount++
		}
	}
	allPeersNew := len(peers) == peerCount && joinedCount == 0
	switch {
	case allPeersNew && self.hasLog():
		return actionResume
	case allPeersNew:
		return actionBootstrap
	case !self.hasLog() || logCount == 0,
		len(peers) < peerCount && elapsed < absentPeerTimeout,
		newerLogCount == peerCount && elapsed < peerElectionTimeout:
		return actionWait
	}
	return actionResume
}
