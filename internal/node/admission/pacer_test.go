package admission

import (
	"sync"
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
