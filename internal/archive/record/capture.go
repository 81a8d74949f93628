package record

import "tuvalo.example/spectator/protocol"

// CaptureBound says that no frame up to Frame was captured after UnixTime.
type CaptureBound struct {
	Frame    protocol.FrameID `json:"frame"`
	UnixTime int64            `json:"unix_time"`
}

func (m *Manifest) getLatestCaptureBound() CaptureBound {
	if len(m.CaptureBounds) == 0 {
		return CaptureBound{}
	}
	return m.CaptureBounds[len(m.CaptureBounds)-1]
}

// SetIndexTime sets the IndexedAt of the epoch of frame, if frame is about to become its last.
func (s *Summary) SetIndexTime(frame protocol.FrameID, indexedAt int64) {
	if epoch := s.EnsureEpoch(frame.Epoch); frame.Sequence > epoch.Frames.GetLast() {
		epoch.IndexedAt = indexedAt
	}
}

// TakeIndexTimes removes each IndexedAt from s, and returns them.
func (s *Summary) TakeIndexTimes() (lastFrames []CaptureBound) {
	for index, epoch := range s.Epochs {
		if epoch.IndexedAt != 0 {
			last := protocol.FrameID{Epoch: epoch.Epoch, Sequence: epoch.Frames.GetLast()}
			lastFrames, s.Epochs[index].IndexedAt = append(lastFrames, CaptureBound{last, epoch.IndexedAt}), 0
		}
	}
	return lastFrames
}
