package delay

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"tuvalo.example/spectator/internal/archive/nodeapi"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/node/clock"
	"tuvalo.example/spectator/protocol"
)

// Config is what the lines of one origin share.
type Config struct {
	Budget  *Budget
	Archive *nodeapi.Client
	Logger  *slog.Logger
}

// Line is the delay line of one match. It is safe for concurrent use.
type Line struct {
	Config
	key    cluster.MatchKey
	cancel context.CancelFunc

	mutex sync.Mutex // guards the fields below
	queue *queue
	timer *time.Timer
	// reservedBytes covers the publisher's frames. Those that were read ahead from the archive may exceed it.
	reservedBytes int64
	// match names the archive nodes.
	match    cluster.MatchRecord
	isClosed bool
	// arrivals holds the times of the publisher's frames, and cursors how many of them each archive node has got.
	arrivals nodeapi.ArrivalLog
	cursors  map[string]*reportCursor
}

// NewLine returns the line of the match with key, which has a delay. The caller must close it.
func NewLine(config Config, key cluster.MatchKey, output Output) *Line {
	ctx, cancel := context.WithCancel(context.Background())
	l := &Line{Config: config, key: key, cancel: cancel, queue: newQueue(key.GetDelay(), output), cursors: map[string]*reportCursor{}}
	l.match.Match, l.match.Incarnation, l.match.State = key.Name(), key, protocol.MatchLive
	l.timer = time.AfterFunc(never, func() { l.updateQueue(func(time.Duration) {}) })
	go l.followArchive(ctx, output)
	return l
}

// updateQueue calls change with the mutex, and then releases what is due. It does nothing after Close.
func (l *Line) updateQueue(change func(now time.Duration)) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if now := clock.Now(); !l.isClosed {
		change(now)
		l.timer.Reset(l.queue.releaseDue(now) - now)
	}
}

// AddReplicaSet tells the line where the match is saved.
func (l *Line) AddReplicaSet(set cluster.ReplicaSet) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(l.match.Archives) == 0 || set.Version > l.match.Version {
		set.Ledgers = l.match.Ledgers
		l.match.ReplicaSet = set
	}
}

// Reserve returns a CodeOverloaded error if the budget has no capacity for a stream with config.
func (l *Line) Reserve(config *protocol.StreamConfig) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	byteCount := EstimateMemory(l.queue.delay, config)
	if l.Budget.resize(&l.reservedBytes, max(byteCount, l.reservedBytes)) {
		return nil
	}
	return protocol.Errorf(protocol.CodeOverloaded,
		"a delay of %v needs %d MiB, and this origin has %d MiB left of its --delay-memory-mib %d",
		l.queue.delay, byteCount>>20+1, (l.Budget.limit-l.Budget.GetReservedBytes())>>20, l.Budget.limit>>20)
}

// TrimReservation returns the unused memory to the budget, while the match has no encoder.
func (l *Line) TrimReservation() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.Budget.resize(&l.reservedBytes, min(l.queue.byteCount, l.reservedBytes))
}

// AddFrame keeps a publisher's frame, whose payload must not change. One that does not fit is later read from the archive.
func (l *Line) AddFrame(frame *protocol.Frame, config *protocol.StreamConfig) {
	l.updateQueue(func(now time.Duration) {
		l.noteArrival(now, &frame.FrameHeader)
		byteCount := l.queue.byteCount + getMemorySize(frame)
		if byteCount <= l.reservedBytes || l.Budget.resize(&l.reservedBytes, byteCount) {
			l.queue.addFrame(frame, config, now)
		}
	})
}

// End passes end on after the delay.
func (l *Line) End(end protocol.End) {
	l.updateQueue(func(now time.Duration) { l.queue.addEnd(now, end) })
}

// IsEmpty reports whether neither a frame nor an End waits.
func (l *Line) IsEmpty() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.queue.isEmpty()
}

// Close drops whatever waits.
func (l *Line) Close() {
	l.cancel()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.isClosed = true
	l.timer.Stop()
	l.Budget.resize(&l.reservedBytes, 0)
}
