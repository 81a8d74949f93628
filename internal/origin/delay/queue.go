// Package delay applies a match's spectator delay on an origin. Each origin of the match releases every frame to its
// subscribers, from the publisher or else from the archive, so the loss of one origin needs no refill.
// All times are monotonic. See journal/decisions/spectator-delay.md.
package delay

import (
	"math"
	"slices"
	"time"

	"tuvalo.example/spectator/internal/archive/nodeapi"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/protocol"
)

const (
	// never is the deadline of an empty queue.
	never = time.Duration(math.MaxInt64)
	// idleTimeout without a release makes the output protocol.StateConnecting, as a silent encoder does without a delay.
	idleTimeout = 700 * time.Millisecond
	// entryOverhead approximates the memory of an entry beyond its payload.
	entryOverhead = 128
)

// Output is the stream of the spectators. *fanout.Stream implements it.
type Output interface {
	SetConfig(config protocol.StreamConfig)
	Append(frame *protocol.Frame) bool
	SetState(state protocol.SourceState)
	End(end protocol.End)
	SubscriberCount() int
}

// entry is a frame that waits. Its CaptureTime is already shifted by the delay.
type entry struct {
	protocol.Frame
	config    *protocol.StreamConfig
	releaseAt time.Duration
}

func getMemorySize(frame *protocol.Frame) int64 { return int64(cap(frame.Payload) + entryOverhead) }

// queue releases frames in the order of their IDs, whatever the order in which it gets them. It does no I/O.
type queue struct {
	delay  time.Duration
	output Output

	entries   []*entry // by frame ID
	byteCount int64
	released  protocol.FrameID
	idleAt    time.Duration

	// end follows the last entry, at endAt or later. endAt is never while no End waits.
	end   protocol.End
	endAt time.Duration
}

func newQueue(delay time.Duration, output Output) *queue {
	return &queue{delay: delay, output: output, idleAt: never, endAt: never}
}

func (q *queue) findEntry(id protocol.FrameID) (index int, found bool) {
	return slices.BinarySearchFunc(q.entries, id, func(e *entry, id protocol.FrameID) int { return e.Compare(id) })
}

// selectMissing returns those of the sequences of epoch that addFrame would take.
func (q *queue) selectMissing(epoch uint32, sequences cluster.RangeSet) cluster.RangeSet {
	var queued cluster.RangeSet
	index, _ := q.findEntry(protocol.FrameID{Epoch: epoch})
	for _, e := range q.entries[index:] {
		if e.Compare(protocol.FrameID{Epoch: epoch, Sequence: sequences.GetLast()}) > 0 {
			break
		}
		queued = queued.Add(cluster.Range{First: e.Sequence, Last: e.Sequence})
	}
	return sequences.Intersect(cluster.ListAboveFloor(epoch, q.released)).Subtract(queued)
}

// addFrame keeps the payload of frame, which some node had received by arrivedAt. A publisher's CaptureTime
// decides no release, because it may be wrong. A frame was published before its successors, so it never holds them back.
func (q *queue) addFrame(frame *protocol.Frame, config *protocol.StreamConfig, arrivedAt time.Duration) {
	index, found := q.findEntry(frame.FrameID)
	if found || frame.Compare(q.released) <= 0 {
		return
	}
	added := &entry{Frame: *frame, config: config, releaseAt: arrivedAt + q.delay}
	if index < len(q.entries) && q.entries[index].Epoch == added.Epoch {
		added.releaseAt = min(added.releaseAt, q.entries[index].releaseAt)
	}
	added.CaptureTime = min(frame.CaptureTime+q.delay, added.releaseAt)
	for _, earlier := range slices.Backward(q.entries[:index]) {
		if earlier.Epoch != added.Epoch || earlier.releaseAt <= added.releaseAt {
			break
		}
		earlier.releaseAt, earlier.CaptureTime = added.releaseAt, min(earlier.CaptureTime, added.releaseAt)
	}
	q.entries, q.byteCount = slices.Insert(q.entries, index, added), q.byteCount+getMemorySize(frame)
}

// correctCaptureTimes applies the captures that the archive nodes have learned since the frames were read.
func (q *queue) correctCaptureTimes(bounds nodeapi.ArrivalLog) {
	for _, bound := range bounds {
		if index, found := q.findEntry(bound.FrameID); found {
			q.entries[index].CaptureTime = min(q.entries[index].CaptureTime, bound.CapturedAt+q.delay)
		}
	}
}

// addEnd takes an End that was confirmed by now. A repetition does not postpone it.
func (q *queue) addEnd(now time.Duration, end protocol.End) {
	if q.end.Last.Epoch == 0 {
		q.end, q.endAt = end, now+q.delay
	}
}

// discard ends the output at once, and takes no further frame.
func (q *queue) discard() {
	q.output.End(protocol.End{Last: q.released})
	q.entries, q.byteCount, q.released, q.endAt = nil, 0, cluster.FinalFloor, never
}

// releaseDue passes on whatever is due, and returns the time of the next call.
func (q *queue) releaseDue(now time.Duration) (deadline time.Duration) {
	for len(q.entries) > 0 && q.entries[0].releaseAt <= now {
		due := q.entries[0]
		q.entries[0], q.entries = nil, q.entries[1:]
		if due.Epoch != q.released.Epoch {
			q.output.SetConfig(*due.config)
		}
		q.output.Append(&due.Frame)
		if q.idleAt == never {
			q.output.SetState(protocol.StateHealthy)
		}
		q.released, q.idleAt = due.FrameID, now+idleTimeout
		q.byteCount -= getMemorySize(&due.Frame)
	}
	if now >= q.idleAt {
		q.idleAt = never
		q.output.SetState(protocol.StateConnecting)
	}
	if len(q.entries) > 0 {
		return min(q.entries[0].releaseAt, q.idleAt)
	} else if now >= q.endAt {
		q.endAt = never
		q.output.End(q.end)
	}
	return min(q.endAt, q.idleAt)
}

func (q *queue) isEmpty() bool { return len(q.entries) == 0 && q.endAt == never }
