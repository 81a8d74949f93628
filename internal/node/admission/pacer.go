package admission

import (
	"context"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"tuvalo.example/spectator/protocol"
)

const (
	// PacerChunkSize is the most that one caller of a Pacer takes before the next has its turn.
	PacerChunkSize = 64 << 10
	// minPacerRate lets responses in progress end, and refusals leave, on a node that has nothing to spare.
	minPacerRate = 4 * PacerChunkSize
	// pacerBurstTime is how long paced work may occupy a resource that it has not used lately.
	pacerBurstTime = 10 * time.Millisecond
	// maxPacerWait ends a response that only trickles, so that its client moves to another node.
	maxPacerWait = time.Second
)

// ErrNothingSpare is the error of paced work that has waited too long.
var ErrNothingSpare = protocol.Errorf(protocol.CodeOverloaded, "this node has no spare capacity; try another")

// Pacer shares a changing byte rate equally among its callers. It is safe for concurrent use.
type Pacer struct {
	limiter *rate.Limiter
	// Only the holder of turn has a reservation, so a new rate applies to all others at once.
	turn         *semaphore.Weighted
	waitingCount atomic.Int64
}

// NewPacer returns a pacer with the lowest rate.
func NewPacer() *Pacer {
	return &Pacer{limiter: rate.NewLimiter(minPacerRate, PacerChunkSize), turn: semaphore.NewWeighted(1)}
}

// SetRate sets the bytes per second, which must be finite.
func (p *Pacer) SetRate(byteRate float64) {
	p.limiter.SetLimit(rate.Limit(max(byteRate, minPacerRate)))
	p.limiter.SetBurst(max(int(byteRate*pacerBurstTime.Seconds()), PacerChunkSize))
}

// Wait returns when byteCount bytes have been granted. It fails with ErrNothingSpare, or when ctx ends.
func (p *Pacer) Wait(ctx context.Context, byteCount int) (err error) {
	for ; byteCount > 0 && err == nil; byteCount -= PacerChunkSize {
		err = p.waitForChunk(ctx, min(byteCount, PacerChunkSize))
	}
	return err
}

func (p *Pacer) waitForChunk(ctx context.Context, size int) error {
	if p.waitingCount.Load() == 0 && p.limiter.AllowN(time.Now(), size) {
		return nil
	}
	p.waitingCount.Add(1)
	defer p.waitingCount.Add(-1)
	turnContext, cancel := context.WithTimeoutCause(ctx, maxPacerWait, ErrNothingSpare)
	defer cancel()
	if p.turn.Acquire(turnContext, 1) != nil {
		return context.Cause(turnContext)
	}
	defer p.turn.Release(1)
	return p.limiter.WaitN(ctx, size)
}
