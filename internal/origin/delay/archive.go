package delay

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sort"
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

// captureBound says that no frame up to a position was captured after time, on this process's clock.
type captureBound struct {
	nodeapi.Position
	time time.Duration
}

// captureBounds increase in position, and do not decrease in time.
type captureBounds []captureBound

// mergeBounds keeps, for each position, the earliest time that any bound implies.
func mergeBounds(bounds []captureBound) captureBounds {
	slices.SortFunc(bounds, func(a, b captureBound) int { return a.Compare(b.FrameID) })
	for index := len(bounds) - 2; index >= 0; index-- {
		bounds[index].time = min(bounds[index].time, bounds[index+1].time)
	}
	return bounds
}

// listSequences returns the frames whose release b determines, by epoch.
func (b captureBounds) listSequences() map[uint32]cluster.RangeSet {
	sequences := map[uint32]cluster.RangeSet{}
	for _, bound := range b {
		first := max(bound.Sequence, maxUntimedCount+1) - maxUntimedCount
		sequences[bound.Epoch] = sequences[bound.Epoch].Add(cluster.Range{First: first, Last: bound.Sequence})
	}
	return sequences
}

// estimateCapture takes a frame of listSequences. Only arrivedAt decides its release. A frame that arrived
// after its successors gets an earlier captureTime from its timestamp, so that a backlog does not pass for fresh.
func (b captureBounds) estimateCapture(frame *protocol.FrameHeader) (captureTime, arrivedAt time.Duration) {
	bound := b[sort.Search(len(b), func(index int) bool { return b[index].Compare(frame.FrameID) >= 0 })]
	if bound.FrameID == frame.FrameID {
		return bound.time, bound.time
	}
	return bound.time - max(bound.LastTimestamp.Duration()-frame.Timestamp, 0), bound.time
}

// followArchive reads ahead while output has subscribers, until ctx ends.
func (l *Line) followArchive(ctx context.Context, output Output) {
	var pollAt time.Duration
	for hasFailed := false; wait.Sleep(ctx, subscriberCheckInterval) == nil; {
		if now := clock.Now(); now >= pollAt && output.SubscriberCount() > 0 {
			pollAt = now + min(l.key.GetDelay()/minPollCount, maxPollInterval)
			err := l.readMissingFrames(ctx)
			if err != nil && !hasFailed && ctx.Err() == nil {
				l.Logger.Warn("cannot read a delayed match from the archive", "match", l.key.Name(), "error", err)
			}
			hasFailed = err != nil
		}
	}
}

// readMissingFrames adds the stored frames that are due within readAhead, and that the queue lacks.
func (l *Line) readMissingFrames(ctx context.Context) error {
	l.mutex.Lock()
	match, released := l.match, l.queue.released
	l.mutex.Unlock()
	if len(match.Archives) == 0 || released == cluster.FinalFloor {
		return nil
	}
	recording := l.Archive.QueryRecording(ctx, &match)
	l.updateQueue(func(time.Duration) {
		if l.match = cluster.MergeRecords(recording.Match, l.match); recording.IsDeleted {
			l.queue.discard()
		}
	})
	if recording.IsDeleted || len(recording.Replicas) == 0 {
		return recording.Err
	}
	bounds, stored := l.fetchBounds(ctx, recording.Replicas, released), nodeapi.MergeSummaries(recording.Replicas)
	sequences := bounds.listSequences()
	var failures []error
	for _, number := range slices.Sorted(maps.Keys(sequences)) {
		if epoch := stored.GetEpoch(number); epoch.Descriptor != nil {
			epoch.Frames = epoch.Frames.Intersect(sequences[number])
			failures = append(failures, l.readEpoch(ctx, recording.Replicas, &epoch, bounds))
		}
	}
	return errors.Join(failures...)
}

// fetchBounds ignores the nodes that fail, because each answer is valid by itself.
func (l *Line) fetchBounds(ctx context.Context, replicas []nodeapi.Replica, after protocol.FrameID) captureBounds {
	nodes := make([]string, len(replicas))
	for index := range replicas {
		nodes[index] = replicas[index].Node
	}
	query := nodeapi.ArrivalsQuery{Match: l.key, After: after, MinAge: protocol.ToMicroseconds(l.key.GetDelay() - readAhead)}
	responses := nodeapi.CallNodes[[]nodeapi.Arrival](ctx, l.Archive, nodes, nodeapi.ArrivalsPath, query)
	var bounds []captureBound
	for range nodes {
		response := <-responses
		receivedAt := clock.Now() // the ages count from an earlier time, so the transfer can only postpone a release
		for _, arrival := range response.Body {
			bounds = append(bounds, captureBound{arrival.Position, receivedAt - arrival.Age.Duration()})
		}
	}
	return mergeBounds(bounds)
}

// readEpoch adds those of the frames of epoch that the queue lacks.
func (l *Line) readEpoch(ctx context.Context, replicas []nodeapi.Replica, epoch *record.EpochSummary, bounds captureBounds) error {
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
		stored.CaptureTime, arrivedAt = bounds.estimateCapture(&stored.FrameHeader)
		l.updateQueue(func(time.Duration) { l.queue.addFrame(&stored.Frame, &config, arrivedAt) })
		return nil
	})
}
