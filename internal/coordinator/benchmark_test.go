package coordinator

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"runtime"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"tuvalo.example/spectator/internal/coordinator/store"
	"tuvalo.example/spectator/internal/localcluster"
	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

const benchmarkMatchCount = 2000

var benchmarkSpec = localcluster.Spec{Coordinators: 3, Origins: 12, Relays: 120, Archives: 18, TLS: true}

// startMatchesConcurrently requests benchmarkMatchCount grants at once.
func (f *fixture) startMatchesConcurrently(batchIndex int) {
	var group errgroup.Group
	for index := range benchmarkMatchCount {
		group.Go(func() error {
			return f.callAPI(index%3, http.MethodPost, fmt.Sprintf("/v1/matches/m-%d-%d/publish", batchIndex, index), nil)
		})
	}
	testenv.RequireNoError(f.t, group.Wait())
}

// BenchmarkGrantBurst times 2,000 simultaneous grants over HTTPS.
func BenchmarkGrantBurst(b *testing.B) {
	f := startFixture(b, benchmarkSpec, Config{})
	for batchIndex := 0; b.Loop(); batchIndex++ {
		f.startMatchesConcurrently(batchIndex)
	}
}

// BenchmarkJoin requests tickets over HTTPS with tokens. The clients share the
// process, and so the cores, with the three coordinators.
func BenchmarkJoin(b *testing.B) {
	f := startFixture(b, benchmarkSpec, Config{})
	f.startMatchesConcurrently(0)
	for _, reconnect := range []bool{false, true} {
		b.Run(fmt.Sprint("reconnect=", reconnect), func(b *testing.B) {
			f.httpClient.Transport.(*http.Transport).DisableKeepAlives = reconnect
			var counter atomic.Int64
			b.SetParallelism(8)
			b.RunParallel(func(iterations *testing.PB) {
				for iterations.Next() {
					index := int(counter.Add(1))
					if err := f.callAPI(index%3, http.MethodPost, fmt.Sprintf("/v1/matches/m-0-%d/watch", index%benchmarkMatchCount), nil); err != nil {
						b.Error(err)
						return
					}
				}
			})
			b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "joins/s")
		})
	}
}

// BenchmarkHistoryScan times an archive node's listing of all ended matches, and
// reports what each costs the coordinator in heap and disk.
func BenchmarkHistoryScan(b *testing.B) {
	for _, matchCount := range []int{30_000, 300_000} {
		b.Run(fmt.Sprint(matchCount), func(b *testing.B) {
			f := startFixture(b, singleSpec, Config{})
			template, heapBefore := store.Match{MatchRecord: f.getRecord(0, f.startMatch(0, "a").Match)}, measureLiveHeap()
			template.State, template.EndedAt = protocol.MatchEnded, time.Now()
			var group errgroup.Group
			group.SetLimit(1000)
			for index := range matchCount {
				match := template
				match.Match = fmt.Sprintf("ranked-%012d", index)
				group.Go(func() error { _, err := f.lastStore.PutMatch(b.Context(), match); return err })
			}
			testenv.RequireNoError(b, group.Wait())
			for b.Loop() {
				for after := "a"; after != ""; {
					page, err := f.agents["archive-0"].ListArchiveMatches(b.Context(), "archive-0", after)
					testenv.RequireNoError(b, err)
					after = page.Next
				}
			}
			database := testenv.Must(os.Stat(filepath.Join(f.coordinators[0].DataDirectory, "etcd/member/snap/db")))(b)
			b.ReportMetric((measureLiveHeap()-heapBefore)/float64(matchCount), "heap-B/match")
			b.ReportMetric(float64(database.Size())/float64(matchCount), "disk-B/match")
		})
	}
}

func measureLiveHeap() float64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return float64(stats.HeapAlloc)
}
