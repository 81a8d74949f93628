package record

import (
	"slices"
	"time"

	"tuvalo.example/spectator/protocol"
)

const (
	// captureBoundInterval is below the least time from a token's expiry to the capture limit of its replay URL.
	captureBoundInterval = 3 * time.Minute
	// maxCaptureBoundCount covers the longest lifetime of a replay URL.
	maxCaptureBoundCount = int(7*time.Hour/captureBoundInterval) + 1
)

// CaptureBound says that no frame up to Frame was captured after UnixTime.
type CaptureBound struct {
	Frame    protocol.FrameID `json:"frame"`
	UnixTime int64            `json:"unix_time"`
}

// AddCaptureBound records that last has been captured by now, if a bound is due. Unlike
// a node's times of indexing, these bounds survive a crash and a repair.
func (m *Manifest) AddCaptureBound(last protocol.FrameID, now time.Time) {
	latest := m.getLatestCaptureBound()
	dueAt := time.Unix(max(latest.UnixTime, m.StartedAt.Unix()), 0).Add(captureBoundInterval)
	if m.StartedAt.IsZero() || now.Before(dueAt) && !m.IsOfEarlierRelease() || last.Compare(latest.Frame) <= 0 {
		return
	}
	kept := m.CaptureBounds[max(len(m.CaptureBounds)+1-maxCaptureBoundCount, 0):]
	m.CaptureBounds = append(slices.Clip(kept), CaptureBound{last, now.Unix() + 1})
}

// IsOfEarlierRelease reports whether the match neither began nor was seen unfinished after release 3c65ee8.
// The first sweep that finds it unfinished makes this false for good, by adding a capture bound.
func (m *Manifest) IsOfEarlierRelease() bool { return len(m.Disks) == 0 && len(m.CaptureBounds) == 0 }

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
