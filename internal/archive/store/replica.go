package store

import (
	"tuvalo.example/spectator/internal/archive/nodeapi"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/node/clock"
)

// GetReplica returns the node's answer about match. It has every frame that has got a vote in a ledger that it shows as fenced.
func (s *Store) GetReplica(match cluster.MatchKey) (replica nodeapi.Replica, err error) {
	member := s.GetMember() // first, because the records of the start precede it
	replica = nodeapi.Replica{Node: member.Node, Process: member.Process, Disk: member.Disk, IsStarting: member.Process == ""}
	s.mutex.RLock()
	replica.Summary, err = s.readSummary(match)
	replica.Summary.Ledgers, replica.Resumed = s.getLedgers(match, &replica.Summary), s.resumptions[match]
	replica.HasLateCopies = s.lateCopies[match]
	replica.Released, replica.IsReleaseUnknown = s.arrivals.findReleased(clock.Now(), match, &replica.Summary)
	s.mutex.RUnlock()
	replica.LastFrames = replica.Summary.TakeIndexTimes()
	if err == nil && !replica.IsStarting {
		replica.StoppedVoters = s.listStoppedVoters(replica.Summary.Ledgers.Open)
		err = s.setLegacyVotes(match, &replica)
	}
	return replica, err
}
