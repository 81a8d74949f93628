package fanout

import (
	"testing"
	"time"

	"tuvalo.example/spectator/internal/stream/overload"
	"tuvalo.example/spectator/protocol"
)

// occupyCPU reserves most of the engine's core, and reports that it has been in use.
func occupyCPU(engine *VirtualEngine) {
	const viewerCount = 700
	for range viewerCount {
		_ = engine.Controller.Admit(new(overload.Reservation), overload.ChildRelay, overload.DefaultByteRate)
	}
	for now := overload.CPUInterval; now < 5*time.Second; now += overload.CPUInterval {
		engine.Controller.UpdateCPU(now, overload.CPUSample{Elapsed: overload.CPUInterval, BusyShare: 0.7, Work: overload.Work{
			overload.Writes: 2 * viewerCount, overload.Bytes: viewerCount * overload.DefaultByteRate / 4,
		}})
	}
}

func TestOnlyABusyNodeHoldsFramesAndSaysSo(t *testing.T) {
	const frameInterval = 33 * time.Millisecond
	idle, busy := countWrites(nil, frameInterval, func(*VirtualEngine) {}), countWrites(nil, frameInterval, occupyCPU)
	if idle.writeCount < 150 || busy.writeCount < 49 || busy.writeCount > 52 {
		t.Errorf("151 frames took %d writes on an idle node and %d on a busy one; expected all and a third",
			idle.writeCount, busy.writeCount)
	}
	requireEqual(t, "an idle node's Delivery.Busy", idle.isBusy, false)
	requireEqual(t, "a busy node's Delivery.Busy", busy.isBusy, true)
}

func TestBusyNodeSendsHeartbeatsAndAudioWithoutVideo(t *testing.T) {
	socket := countWrites([]protocol.Track{protocol.TrackAudio}, time.Hour, occupyCPU)
	if minCount := int(5 * time.Second / maxPlannedSilence); socket.writeCount < minCount || socket.audioFrameCount < 242 {
		t.Errorf("a viewer had %+v in 5 s; expected at least %d writes and 242 audio frames", socket, minCount)
	}
}
