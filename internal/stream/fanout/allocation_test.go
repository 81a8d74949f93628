// Under the race detector, sync.Pool discards the buffers of crypto/tls at random.

//go:build !race

package fanout

import (
	"runtime"
	"slices"
	"sync"
	"testing"
	"time"

	"tuvalo.example/spectator/internal/netio/rawsocket"
	"tuvalo.example/spectator/internal/node/clock"
	"tuvalo.example/spectator/protocol"
)

// The session's clock is constant, because it reads no Ack and would withhold frames after about a second.
func TestFramesAndHeartbeatsOverTLSDoNotAllocate(t *testing.T) {
	requireEqual(t, "allocations per frame", countAllocationsPerFrame(newFixture(t, Config{}, true), 0, sync.OnceValue(clock.Now)), 0)
}

// This test uses no TLS, because tls.Conn.Read allocates two small objects for an Ack.
func TestAcksDoNotAllocate(t *testing.T) {
	requireEqual(t, "allocations per frame", countAllocationsPerFrame(newFixture(t, Config{}, false), rawsocket.Readable, clock.Now), 0)
}

// countAllocationsPerFrame returns a median, which excludes the growth of buffers and
// the allocations of other goroutines.
func countAllocationsPerFrame(f *fixture, events rawsocket.Readiness, readClock func() time.Duration) uint64 {
	m := f.newManualSession()
	counts := make([]uint64, 51)
	for index := range counts {
		// All frames together fit in the window that the scheduler allows before an Ack.
		id := f.appendFrame(getFrameKind(index, 60), 100)
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		m.run(readClock(), m.workspace, events)
		m.lastOutputTime -= protocol.HeartbeatInterval
		m.run(readClock(), m.workspace, 0)
		runtime.ReadMemStats(&after)
		counts[index] = after.Mallocs - before.Mallocs
		requireEqual(f.t, "frame", m.client.readFrame().FrameID, id)
		readUntil[*protocol.Heartbeat](m.client)
	}
	slices.Sort(counts)
	return counts[len(counts)/2]
}
