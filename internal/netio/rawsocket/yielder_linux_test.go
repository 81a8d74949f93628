package rawsocket_test

import (
	"os"
	"runtime"
	"slices"
	"sync/atomic"
	"testing"

	"tuvalo.example/spectator/internal/netio/rawsocket"
	"tuvalo.example/spectator/internal/testing/testenv"
)

// This fails if a release of Go no longer polls the network when a goroutine waits for it.
// With runtime.Gosched, each read takes thousands of yields.
func TestYieldLetsAWaitingReaderRun(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	yielder := testenv.Must(rawsocket.NewYielder())(t)
	defer yielder.Close()
	reader, writer, err := os.Pipe()
	testenv.RequireNoError(t, err)
	defer writer.Close()
	var readCount atomic.Int64
	go func() {
		defer reader.Close()
		for buffer := make([]byte, 1); ; readCount.Add(1) {
			if _, err := reader.Read(buffer); err != nil {
				return
			}
		}
	}()
	const writeCount, maxYieldsPerWrite = 100, 10
	yieldCounts := make([]int, writeCount)
	for written := range int64(writeCount) {
		testenv.Must(writer.Write([]byte{0}))(t)
		for ; readCount.Load() <= written; yieldCounts[written]++ {
			yielder.Yield()
		}
	}
	// A read takes any number of yields if the kernel preempts its thread.
	slices.Sort(yieldCounts)
	if p90 := yieldCounts[writeCount*9/10]; p90 > maxYieldsPerWrite {
		t.Errorf("the p90 of the yields per read is %d; expected at most %d", p90, maxYieldsPerWrite)
	}
}
