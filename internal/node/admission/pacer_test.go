package admission

import (
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestPacerSharesItsRateAndAppliesAChangeToWaitingCallers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const callerCount, byteRate = 10, 100 * PacerChunkSize
		pacer, start := NewPacer(), time.Now()
		pacer.SetRate(byteRate)
		var callers sync.WaitGroup
		for range callerCount {
			callers.Go(func() {
				err := pacer.Wait(t.Context(), 3*byteRate/callerCount)
				if elapsed := time.Since(start); err != nil || (elapsed-2*time.Second).Abs() > 150*time.Millisecond {
					t.Errorf("a caller finished after %v with error %v; expected 2 s", elapsed, err)
				}
			})
		}
		time.Sleep(time.Second)
		pacer.SetRate(2 * byteRate)
		callers.Wait()
	})
}

func TestPacerFailsTheCallersThatWouldWaitTooLong(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pacer, start := NewPacer(), time.Now()
		var callers sync.WaitGroup
		var failedCount atomic.Int64
		for range 100 {
			callers.Go(func() {
				if errors.Is(pacer.Wait(t.Context(), PacerChunkSize), ErrNothingSpare) {
					failedCount.Add(1)
				}
			})
		}
		if callers.Wait(); failedCount.Load() < 90 || failedCount.Load() > 96 || time.Since(start) > 2*maxPacerWait {
			t.Errorf("%d of 100 callers failed within %v at four chunks per second", failedCount.Load(), time.Since(start))
		}
	})
}
