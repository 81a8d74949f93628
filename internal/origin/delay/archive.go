package delay

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"tuvalo.example/spectator/internal/archive/nodeapi"
	"tuvalo.example/spectator/internal/archive/record"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/node/clock"
	"tuvalo.example/spectator/internal/node/wait"
	"tuvalo.example/spectator/protocol"
)

const (
	// readAhead is how long before its release a frame is read. It outlasts the timeouts of two requests.
	readAhead = 2*nodeapi.ResponseTimeout + maxPollInterval
	// A line asks the archive nodes at least minPollCount times per delay.
	maxPollInterval = time.Second
	minPollCount    = 4
	// subscriberCheckInterval bounds the wait of a match's first subscriber for the first poll.
	subscriberCheckInterval = 50 * time.Millisecond
	// maxUntimedCount is how many frames without an arrival are read before one that has it. It covers protocol.MaxFrameAge.
	maxUntimedCount = 256
)

// listSequences returns the frames whose release bounds determine, by epoch.
func listSequences(bounds nodeapi.ArrivalLog) map[uint32]cluster.RangeSet {
	sequences := map[uint32]cluster.RangeSet{}
	for _, bound := range bounds {
		first := max(bound.Sequence, maxUntimedCount+1) - maxUntimedCount
		sequences[bound.Epoch] = sequences[bound.Epoch].Add(cluster.Range{First: first, Last: bound.Sequence})
	}
	return sequences
}

// estimateCapture takes a frame of listSequences. Only arrivedAt decides its release. A frame without a bound
// of its own gets an earlier captureTime from its timestamp, so that a backlog does not pass for fresh.
func estimateCapture(bounds nodeapi.ArrivalLog, frame *protocol.FrameHeader) (captureTime, arrivedAt time.Duration) {
	index, found := bounds.Find(frame.FrameID)
	bound := &bounds[index]
	if captureTime = min(bound.CapturedAt, bound.ArrivedAt); !found {
		captureTime -= max(bound.LastTimestamp.Duration()-frame.Timestamp, 0)
	}
	return captureTime, bound.ArrivedAt
}

// followArchive polls the archive nodes while output has subscribers or the queue is not empty, until ctx ends.
func (l *Line) followArchive(ctx context.Context, output Output) {
	var pollAt time.Duration
	for hasFailed, hadSubscribers := false, false; wait.Sleep(ctx, subscriberCheckInterval) == nil; {
		now, hasSubscribers := clock.Now(), output.SubscriberCount() > 0
		if hasSubscribers && !hadSubscribers || now >= pollAt && (hasSubscribers || !l.IsEmpty()) {
			pollAt, hadSubscribers = now+min(l.key.GetDelay()/minPollCount, maxPollInterval), hasSubscribers
			err := l.pollArchive(ctx, hasSubscribers)
			if err != nil && !hasFailed && ctx.Err() == nil {
				l.Logger.Warn("cannot read a delayed match from the archive", "match", l.key.Name(), "error", err)
			}
			hasFailed = err != nil
		}
	}
}

// pollArchive applies a deletion or an end, and exchanges the arrivals. With readsFrames, it also adds the stored
// frames that are due within readAhead, and that the queue lacks.
func (l *Line) pollArchive(ctx context.Context, readsFrames bool) error {
	l.mutex.Lock()
	match, released := l.match, l.queue.released
	l.mutex.Unlock()
	if len(match.Archives) == 0 || released == cluster.FinalFloor {
		return nil
	}
	recording := l.Archive.QueryRecording(ctx, &match)
	var decision cluster.Decision
	l.updateQueue(func(now time.Duration) {
		l.match = cluster.MergeRecords(recording.Match, l.match)
		if decision = l.match.Decision; recording.IsDeleted {
			l.queue.discard()
		} else if l.match.IsFinished() { // no encoder sends the End of a request
			l.queue.addEnd(now, protocol.End{Last: protocol.FrameID{Epoch: l.match.Epoch, Sequence: l.match.LastSequence}})
		}
	})
	if recording.IsDeleted || len(recording.Replicas) == 0 {
		return recording.Err
	}
	if !readsFrames {
		released = cluster.FinalFloor // asks for no arrival
	}
	bounds, err := l.exchangeArrivals(ctx, recording.Replicas, released)
	l.updateQueue(func(time.Duration) { l.queue.correctCaptureTimes(bounds) })
	sequences, stored, failures := listSequences(bounds), nodeapi.MergeSummaries(recording.Replicas), []error{err}
	for _, number := range slices.Sorted(maps.Keys(sequences)) {
		if epoch := stored.GetEpoch(number); epoch.Descriptor != nil {
			epoch.Frames = epoch.Frames.Intersect(sequences[number])
			if number < decision.Floor.Epoch { // a replaced encoder's unsaved frames can be younger than the bounds of the next epoch
				epoch.Frames = epoch.Frames.Intersect(decision.GetEpoch(number).ListEligible())
			}
			failures = append(failures, l.readEpoch(ctx, recording.Replicas, &epoch, bounds))
		}
	}
	return errors.Join(failures...)
}

// readEpoch adds those of the frames of epoch that the queue lacks.
func (l *Line) readEpoch(ctx context.Context, replicas []nodeapi.Replica, epoch *record.EpochSummary, bounds nodeapi.ArrivalLog) error {
	l.mutex.Lock()
	missing := l.queue.selectMissing(epoch.Epoch, epoch.Frames)
	l.mutex.Unlock()
	if len(missing) == 0 {
		return nil
	}
	config := epoch.Descriptor.Config
	config.Broadcast = l.key.BroadcastSuffix()
	query := nodeapi.FramesQuery{Match: l.key, Epoch: epoch.Epoch, Range: missing[0], LaterRanges: missing[1:]}
	return l.Archive.ReadFrames(ctx, replicas, query, func(stored *record.Record) error {
		var arrivedAt time.Duration
		stored.CaptureTime, arrivedAt = estimateCapture(bounds, &stored.FrameHeader)
		l.updateQueue(func(time.Duration) { l.queue.addFrame(&stored.Frame, &config, arrivedAt) })
		return nil
	})
}
