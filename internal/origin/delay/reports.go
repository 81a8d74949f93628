package delay

import (
	"context"
	"errors"
	"sync"
	"time"

	"tuvalo.example/spectator/internal/archive/nodeapi"
	"tuvalo.example/spectator/internal/node/clock"
	"tuvalo.example/spectator/protocol"
)

// maxPromptExchange is the longest request whose reported ages count as accurate. A node that was paused takes them for newer.
const maxPromptExchange = 500 * time.Millisecond

// reportCursor says which of the publisher's arrivals one process of an archive node has got.
type reportCursor struct {
	process string
	through protocol.FrameID
	// wasLate is true if the previous exchange exceeded maxPromptExchange. Its arrivals are repeated once.
	wasLate bool
}

// noteArrival records the times of a publisher's frame. It requires the mutex.
func (l *Line) noteArrival(now time.Duration, frame *protocol.FrameHeader) {
	position := nodeapi.Position{FrameID: frame.FrameID, LastTimestamp: protocol.ToMicroseconds(frame.Timestamp)}
	index, _ := l.arrivals.Find(frame.FrameID)
	var previous protocol.FrameID
	if index > 0 {
		if previous = l.arrivals[index-1].FrameID; previous.Epoch == frame.Epoch {
			position.LastTimestamp = max(position.LastTimestamp, l.arrivals[index-1].LastTimestamp)
		}
	}
	for _, cursor := range l.cursors {
		if cursor.through.Compare(frame.FrameID) >= 0 { // a backfill
			cursor.through = previous
		}
	}
	l.arrivals.Add(nodeapi.ArrivalTime{Position: position, ArrivedAt: now, CapturedAt: min(max(frame.CaptureTime, now-protocol.MaxDelay), now)})
	l.arrivals.Trim(now, l.queue.delay)
}

// exchangeArrivals tells replicas the times of the publisher's frames, and returns theirs of the frames after a position that
// are due within readAhead. Each answer is valid by itself, so it fails only without any.
func (l *Line) exchangeArrivals(ctx context.Context, replicas []nodeapi.Replica, after protocol.FrameID) (nodeapi.ArrivalLog, error) {
	var group sync.WaitGroup
	var mutex sync.Mutex
	var bounds nodeapi.ArrivalLog
	var failures []error
	for _, replica := range replicas {
		group.Go(func() {
			query := nodeapi.ArrivalsQuery{Match: l.key, After: after, MinAge: protocol.ToMicroseconds(l.key.GetDelay() - readAhead)}
			sentAt := clock.Now()
			var start protocol.FrameID
			start, query.Reported = l.takeUnreported(sentAt, &replica)
			response := <-nodeapi.CallNodes[[]nodeapi.Arrival](ctx, l.Archive, []string{replica.Node}, nodeapi.ArrivalsPath, query)
			receivedAt := clock.Now()
			l.finishReport(replica.Node, start, response.Err != nil, receivedAt-sentAt > maxPromptExchange)
			mutex.Lock()
			defer mutex.Unlock()
			if bounds.AddArrivals(receivedAt, response.Body); response.Err != nil {
				failures = append(failures, response.Err)
			}
		})
	}
	if group.Wait(); len(failures) < len(replicas) {
		failures = nil
	}
	return bounds, errors.Join(failures...)
}

// takeUnreported advances the cursor of replica from start. A new process gets every arrival again.
func (l *Line) takeUnreported(now time.Duration, replica *nodeapi.Replica) (start protocol.FrameID, arrivals []nodeapi.Arrival) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	cursor := l.cursors[replica.Node]
	if cursor == nil || cursor.process != replica.Process {
		cursor = &reportCursor{process: replica.Process}
		l.cursors[replica.Node] = cursor
	}
	start = cursor.through
	unreported := l.arrivals.ListAfter(start)
	for _, entry := range unreported[:min(len(unreported), nodeapi.MaxArrivalCount)] {
		arrivals, cursor.through = append(arrivals, entry.ToArrival(now)), entry.FrameID
	}
	return start, arrivals
}

// finishReport returns the cursor of node to start if its arrivals must be repeated.
func (l *Line) finishReport(node string, start protocol.FrameID, hasFailed, isLate bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	cursor := l.cursors[node]
	if cursor.wasLate = !hasFailed && isLate && !cursor.wasLate; (hasFailed || cursor.wasLate) && start.Compare(cursor.through) < 0 {
		cursor.through = start
	}
}
