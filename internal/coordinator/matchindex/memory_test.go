package matchindex

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"runtime/metrics"
	"testing"
	"time"

	"tuvalo.example/spectator/internal/testing/inventorytest"
)

func newSettledEntry(random *rand.Rand, index int) *Entry {
	id := fmt.Sprintf("%016x-%d", random.Uint64(), index)
	match, _ := inventorytest.NewSettledMatch(id, time.Unix(int64(1+index), 0), 1, nodeIDs[:3]...)
	return NewEntry(Source{MatchRecord: &match, IsConfirmed: true, EndUptime: time.Duration(index)})
}

// fillIndex uses Put, as a coordinator does that has run since the first match.
func fillIndex(matchCount int) *Index {
	random, index := rand.New(rand.NewPCG(1, 2)), NewBuilder().Build()
	for number := range matchCount {
		index.Put(newSettledEntry(random, number))
	}
	return index
}

// readLiveHeap returns the bytes in use, and those of them that the garbage collector scans.
func readLiveHeap() (liveBytes, scannedBytes float64) {
	runtime.GC()
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/heap:bytes"}}
	metrics.Read(samples)
	return float64(samples[0].Value.Uint64()), float64(samples[1].Value.Uint64())
}

func TestGarbageCollectorScansFewBytesOfAnIndex(t *testing.T) {
	const matchCount, maxScannedBytes = 10_000, 32
	_, before := readLiveHeap()
	index := fillIndex(matchCount)
	if _, after := readLiveHeap(); (after-before)/matchCount > maxScannedBytes {
		t.Errorf("it scans %.0f bytes for each match; expected at most %d", (after-before)/matchCount, maxScannedBytes)
	}
	runtime.KeepAlive(index)
}

func BenchmarkGarbageCollection(b *testing.B) {
	const matchCount = 300_000
	index := fillIndex(matchCount)
	liveBytes, scannedBytes := readLiveHeap()
	for b.Loop() {
		runtime.GC()
	}
	b.ReportMetric(liveBytes/matchCount, "live-B/match")
	b.ReportMetric(scannedBytes/matchCount, "scanned-B/match")
	runtime.KeepAlive(index)
}

func BenchmarkReplacement(b *testing.B) {
	const matchCount = 100_000
	index, entry := fillIndex(matchCount), newSettledEntry(rand.New(rand.NewPCG(3, 4)), matchCount)
	for b.ReportAllocs(); b.Loop(); {
		index.Put(new(*entry))
	}
}
