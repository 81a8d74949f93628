package nodeapi

import (
	"slices"
	"time"

	"tuvalo.example/spectator/protocol"
)

// ArrivalTime is an Arrival on this process's monotonic clock. Both times are upper bounds.
type ArrivalTime struct {
	Position
	ArrivedAt, CapturedAt time.Duration
	IsUntimed             bool
}

// IsExpired reports whether the frame is too old for live delivery.
func (t *ArrivalTime) IsExpired(now, delay time.Duration) bool {
	return now-t.ArrivedAt > delay+protocol.MaxFrameAge
}

// ToArrival returns the ages at now.
func (t *ArrivalTime) ToArrival(now time.Duration) Arrival {
	arrival := Arrival{Position: t.Position, Age: protocol.ToMicroseconds(now - t.ArrivedAt), IsUntimed: t.IsUntimed}
	if t.CapturedAt < t.ArrivedAt {
		arrival.CaptureAge = protocol.ToMicroseconds(now - t.CapturedAt)
	}
	return arrival
}

// ArrivalLog holds the earliest known times of a delayed match's frames. Its positions increase, and ArrivedAt does not decrease.
type ArrivalLog []ArrivalTime

// Find returns the index of the first entry that is not before id.
func (l ArrivalLog) Find(id protocol.FrameID) (index int, found bool) {
	return slices.BinarySearchFunc(l, id, func(entry ArrivalTime, id protocol.FrameID) int { return entry.Compare(id) })
}

// ListAfter returns the entries that follow id.
func (l ArrivalLog) ListAfter(id protocol.FrameID) ArrivalLog {
	index, found := l.Find(id)
	if found {
		index++
	}
	return l[index:]
}

// Add merges added, which also bounds the arrival of every earlier frame.
func (l *ArrivalLog) Add(added ArrivalTime) {
	index, found := l.Find(added.FrameID)
	if !found {
		*l = slices.Insert(*l, index, added)
	}
	entries := *l
	entry := &entries[index]
	entry.LastTimestamp, entry.IsUntimed = max(entry.LastTimestamp, added.LastTimestamp), entry.IsUntimed && added.IsUntimed
	entry.ArrivedAt, entry.CapturedAt = min(entry.ArrivedAt, added.ArrivedAt), min(entry.CapturedAt, added.CapturedAt)
	if index+1 < len(entries) {
		entry.ArrivedAt = min(entry.ArrivedAt, entries[index+1].ArrivedAt)
	}
	for earlier := index - 1; earlier >= 0 && entries[earlier].ArrivedAt > entry.ArrivedAt; earlier-- {
		entries[earlier].ArrivedAt = entry.ArrivedAt
	}
}

// AddArrivals takes ages that were received at now. They count from an earlier time, so the transfer can only postpone a release.
func (l *ArrivalLog) AddArrivals(now time.Duration, arrivals []Arrival) {
	for _, arrival := range arrivals {
		l.Add(ArrivalTime{
			Position: arrival.Position, IsUntimed: arrival.IsUntimed,
			ArrivedAt: now - arrival.Age.Duration(), CapturedAt: now - max(arrival.Age, arrival.CaptureAge).Duration(),
		})
	}
}

// Trim removes the expired entries but the last, which says how far the match is released.
func (l *ArrivalLog) Trim(now, delay time.Duration) {
	for len(*l) > 1 && (*l)[1].IsExpired(now, delay) {
		*l = (*l)[1:]
	}
}
