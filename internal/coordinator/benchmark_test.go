package coordinator

import (
	"fmt"
	"net/http"
	"sync/atomic"
	"testing"

	"golang.org/x/sync/errgroup"

	"tuvalo.example/spectator/internal/localcluster"
	"tuvalo.example/spectator/internal/testing/testenv"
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
