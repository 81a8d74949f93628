package store

import (
	"tuvalo.example/spectator/internal/archive/record"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/protocol"
)

// addFreshFrame records a frame that the encoder has sent since this process started, if the trust of match waits for one.
func (s *Store) addFreshFrame(match cluster.MatchKey, id protocol.FrameID) {
	s.trustMutex.Lock()
	defer s.trustMutex.Unlock()
	if _, isAwaited := s.freshFrames[match]; isAwaited {
		s.freshFrames[match] = id
	}
}

// HasResumed reports whether the encoder of match has continued since this process started, and held lacks
// no frame up to its last. No vote from before the start can then be lost, whatever an absent peer holds.
func (s *Store) HasResumed(match *cluster.MatchRecord, held *record.Summary) bool {
	s.trustMutex.Lock()
	fresh := s.freshFrames[match.Key()]
	s.trustMutex.Unlock()
	current := held.GetEpoch(match.Epoch)
	isOpen := !match.IsFinished() && held.GetLastEpoch() == match.Epoch && held.SealedEpoch < match.Epoch
	// A recovered record may lack epochs.
	if !isOpen || match.RecoveredVersion != 0 || held.HasLostFrames() || fresh.Epoch != match.Epoch || !current.Frames.Contains(fresh.Sequence) {
		return false
	}
	for epoch := uint32(1); epoch < match.Epoch; epoch++ {
		if len(held.GetEpoch(epoch).ListUnproven()) > 0 {
			return false
		}
	}
	return len(current.Frames) == 1 && current.Frames[0].First == 1
}
