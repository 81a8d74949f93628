package audience

import (
	"runtime"
	"runtime/debug"
	"time"
)

const (
	// Below gcPercent, a reconnection storm starts collections that take the relays' cores.
	gcPercent = 600
	// quietInterval without a dial ends a burst of handshakes.
	quietInterval = 500 * time.Millisecond
)

// prepareForStorms keeps costs that separate browsers would not have out of a reconnection
// storm, until the caller calls stop. See journal/decisions/reconnection-storm.md.
func (w *worker) prepareForStorms() (stop func()) {
	viewerCount := w.Scenario.CountViewers() / w.WorkerCount
	previousGCPercent := debug.SetGCPercent(gcPercent)
	stopped := make(chan struct{})
	go w.collectAfterBursts(stopped, viewerCount)
	return func() {
		close(stopped)
		debug.SetGCPercent(previousGCPercent)
	}
}

// collectAfterBursts collects garbage when half of viewerCount have dialed and dialing
// has ended. The next storm then reuses resident memory and starts no collection.
func (w *worker) collectAfterBursts(stopped <-chan struct{}, viewerCount int) {
	var previousCount int64
	for {
		select {
		case <-stopped:
			return
		case <-time.After(quietInterval):
		}
		if previousCount > int64(viewerCount/2) && w.dialCount.CompareAndSwap(previousCount, 0) {
			runtime.GC()
		}
		previousCount = w.dialCount.Load()
	}
}
