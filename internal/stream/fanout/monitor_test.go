package fanout

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"tuvalo.example/spectator/internal/stream/overload"
	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

func TestEngineFollowsAQuotaThatChanges(t *testing.T) {
	var quota atomic.Value
	quota.Store(0.5)
	e, err := New(Config{}, Environment{Metrics: prometheus.NewRegistry(), ReadCoreCount: func() float64 { return quota.Load().(float64) }})
	testenv.RequireNoError(t, err)
	defer e.Close()
	for _, coreCount := range []float64{0.01, 0.5} {
		quota.Store(coreCount)
		waitForValue(t, "whether the quota is 0.01", coreCount == 0.01, func() bool { return e.status.Load().AvailableCoreCount <= 0.01 })
	}
}

func TestLoopsBeyondTheCoresAreNoIdleCores(t *testing.T) {
	pool := loopPool{loops: make([]*loop, 8)}
	pool.idleLoopCount.Store(6)
	for coreCount, expected := range map[int]bool{1: false, 2: false, 3: true, 100: true} {
		pool.setActiveCount(coreCount)
		requireEqual(t, "hasIdleCore", pool.hasIdleCore(), expected)
	}
}

func TestViewerOfADiminishedNodeIsAskedToMoveAndNotShed(t *testing.T) {
	f := newFixture(t, Config{}, false)
	m := f.newManualSession()
	controller := overload.New(overload.Limits{CoreCount: 1})
	f.engine.Controller.Release(&m.reservation)
	testenv.RequireNoError(t, controller.Admit(&m.reservation, overload.NewViewer, 0))
	defer controller.Release(&m.reservation)
	for step, coreCount := range []float64{1, 1e-6} {
		controller.UpdateCPU(time.Duration(step)*overload.CPUInterval, overload.CPUSample{Elapsed: overload.CPUInterval, CoreCount: coreCount})
		requireEqual(t, "whether the state is draining", m.getSourceState(0, f.stream.status.Load()) == protocol.StateDraining, step == 1)
	}
	requireEqual(t, "whether the viewer is shed", m.reservation.IsRevoked(), false)
}

func TestOnlyANearlyFullNodeOrALongQueueMakesTicketsFull(t *testing.T) {
	requireEqual(t, "short queue with capacity", isJoinBacklog(500*time.Millisecond, 0.5), false)
	requireEqual(t, "short queue without capacity", isJoinBacklog(500*time.Millisecond, 0.9), true)
	requireEqual(t, "long queue", isJoinBacklog(time.Second, 0), true)
	requireEqual(t, "no queue", isJoinBacklog(0, 0.9), false)
}

func TestOnlyLongStallsDelayAJoinersFirstFrame(t *testing.T) {
	for stallMillis, expectedMillis := range map[int]int64{0: 0, 200: 0, 300: 200, 400: 400, 900: 900} {
		requireEqual(t, "margin in ms", getJoinStallMargin(time.Duration(stallMillis)*time.Millisecond).Milliseconds(), expectedMillis)
	}
}
