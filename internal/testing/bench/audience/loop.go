package audience

import (
	"container/heap"
	"context"
	"sync"
	"time"

	"tuvalo.example/spectator/internal/node/prefetch"
	"tuvalo.example/spectator/internal/session/subscription"
	"tuvalo.example/spectator/internal/testing/bench/checker"
	"tuvalo.example/spectator/internal/testing/bench/population"
)

const (
	// pollInterval is the resolution with which viewers write to their sockets.
	pollInterval = time.Millisecond
	// completionQueueSize only needs to cover one tick; further senders wait.
	completionQueueSize = 1024
)

// loop runs a share of the viewers. Its goroutine owns every field but completions.
type loop struct {
	*worker
	// lifetime ends when the loop does, and cancels its tasks.
	lifetime    context.Context
	tasks       sync.WaitGroup
	completions chan func()

	poller      *poller
	connections map[int]*connection  // by descriptor
	arrivals    []*population.Viewer // not yet joined, in order of arrival
	viewers     viewerHeap

	buffers          buffers
	readyConnections []readyConnection // scratch memory of readSockets

	result checker.Result
	lag    lagMeter
}

type readyConnection struct {
	*connection
	hasHangUpEvent bool
}

func (l *loop) run(ctx context.Context, w *worker) (err error) {
	if l.poller, err = newPoller(); err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	l.worker, l.lifetime = w, ctx
	l.completions, l.connections = make(chan func(), completionQueueSize), map[int]*connection{}
	l.result.Groups = make([]checker.GroupCounters, len(w.Scenario.Viewers))
	defer l.releaseResources()
	defer cancel()

	var polledAt time.Duration
	for len(l.arrivals)+len(l.viewers) > 0 && ctx.Err() == nil {
		if len(l.viewers) == 0 {
			polledAt = max(polledAt, l.arrivals[0].GetArrivalTime())
			select {
			case <-ctx.Done():
			case <-time.After(polledAt - l.getRunTime()):
			}
		}
		now := l.getRunTime()
		l.lag.addInterval(now, now-polledAt)
		l.result.PollIntervals.Add(now - polledAt)
		polledAt = now
		l.runTick(now)
		time.Sleep(now + pollInterval - l.getRunTime())
	}
	return ctx.Err()
}

func (l *loop) runTick(now time.Duration) {
	l.readSockets()
	for range len(l.completions) {
		(<-l.completions)()
	}
	for ; len(l.arrivals) > 0 && l.arrivals[0].GetArrivalTime() <= now; l.arrivals = l.arrivals[1:] {
		heap.Push(&l.viewers, newViewer(l, l.arrivals[0]))
	}
	for len(l.viewers) > 0 && l.viewers[0].wakeAt <= now {
		v := l.viewers[0].viewer
		if v.advanceTo(now); now >= v.plan.LeaveAt {
			heap.Pop(&l.viewers)
			v.leaveMatch()
		}
		l.rescheduleViewer(v)
	}
}

// readSockets reads the sockets that have new input.
func (l *loop) readSockets() {
	ready := l.readyConnections[:0]
	l.poller.pollSockets(len(l.connections), func(descriptor int, hungUp bool) {
		ready = append(ready, readyConnection{l.connections[descriptor], hungUp})
	})
	for index, c := range ready {
		prefetchConnections(ready[index:])
		c.handleReadable(l.getRunTime(), c.hasHangUpEvent)
		l.rescheduleViewer(c.viewer)
	}
	clear(ready)
	l.readyConnections = ready
}

// prefetchConnections starts to load the state of the next three connections, which has left the cache since
// their previous frame. Each call follows a connection's pointers one step further.
func prefetchConnections(ready []readyConnection) {
	if len(ready) > 2 {
		prefetch.LoadValue(ready[2].connection)
	}
	for _, c := range ready[:min(len(ready), 2)] {
		prefetch.LoadValue(c.socket)
		prefetch.LoadValue(c.viewer)
	}
	v := ready[0].viewer
	prefetch.LoadValue(v.recorder)
	prefetch.LoadValue(v.plan)
	if session, ok := v.session.(*subscription.Session); ok {
		prefetch.LoadValue(session)
	}
}

func (l *loop) rescheduleViewer(v *viewer) {
	if wakeAt := v.getWakeTime(); !v.hasLeft && wakeAt != l.viewers[v.heapIndex].wakeAt {
		l.viewers[v.heapIndex].wakeAt = wakeAt
		heap.Fix(&l.viewers, v.heapIndex)
	}
}

// startTask runs a blocking task for v in its own goroutine, and then the function
// that it returns in the loop, even if v has left.
func (l *loop) startTask(v *viewer, task func() (complete func(now time.Duration))) {
	l.tasks.Go(func() {
		complete := task()
		l.completions <- func() {
			complete(l.getRunTime())
			l.rescheduleViewer(v)
		}
	})
}

func (l *loop) releaseResources() {
	for _, entry := range l.viewers {
		entry.viewer.leaveMatch()
	}
	go func() {
		l.tasks.Wait()
		close(l.completions)
	}()
	for complete := range l.completions {
		complete()
	}
	l.poller.close()
}

// viewerHeap implements heap.Interface, ordered by wakeAt.
type viewerHeap []heapEntry

// heapEntry holds the key itself, so that a comparison loads no viewer into the cache.
type heapEntry struct {
	wakeAt time.Duration
	viewer *viewer
}

func (h viewerHeap) Len() int           { return len(h) }
func (h viewerHeap) Less(i, j int) bool { return h[i].wakeAt < h[j].wakeAt }

func (h viewerHeap) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].viewer.heapIndex, h[j].viewer.heapIndex = i, j
}

func (h *viewerHeap) Push(element any) {
	v := element.(*viewer)
	v.heapIndex, *h = len(*h), append(*h, heapEntry{viewer: v})
}

func (h *viewerHeap) Pop() any {
	last := len(*h) - 1
	v := (*h)[last].viewer
	(*h)[last], *h = heapEntry{}, (*h)[:last]
	return v
}
