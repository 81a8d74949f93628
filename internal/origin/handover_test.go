package origin

import (
	"testing"
	"time"

	"tuvalo.example/spectator/internal/node/utilization"
)

func TestStallingOriginAsksEachEncoderToMoveInTurn(t *testing.T) {
	const encoderCount, step = 80, requestCycle / 80
	for host, expectedCount := range map[utilization.HostStatus]int{
		{WithheldShare: 0.5, IsStalling: true}: encoderCount, {WithheldShare: 0.25, IsStalling: true}: 0, {WithheldShare: 0.9}: 0,
	} {
		var h handover
		h.update(0, host, 0, 0)
		asked := map[time.Duration]bool{}
		for now := time.Duration(0); now < requestCycle; now += step {
			askedCount := 0
			for phase := time.Duration(0); phase < requestCycle; phase += step {
				if h.getPreference(now, phase, true).RequestsMove {
					asked[phase], askedCount = true, askedCount+1
				}
			}
			if askedCount > encoderCount/8 {
				t.Fatalf("%d of %d encoders are asked at once", askedCount, encoderCount)
			}
		}
		if len(asked) != expectedCount {
			t.Errorf("with %+v, %d encoders were asked; expected %d", host, len(asked), expectedCount)
		}
	}
}

func TestStandbyWithoutRoomIsBusy(t *testing.T) {
	var h handover
	for index, step := range []struct {
		now, sharedLag     time.Duration
		load               float64
		isStalling, isBusy bool
	}{
		{load: 0.9},
		{isStalling: true, isBusy: true},
		{now: time.Second, load: 1, isBusy: true},
		{now: 2 * time.Second, isBusy: true},
		{now: 3 * time.Second},
		{now: 4 * time.Second, sharedLag: maxSharedLag, isBusy: true},
	} {
		h.update(step.now, utilization.HostStatus{IsStalling: step.isStalling}, step.load, step.sharedLag)
		if isBusy := h.getPreference(step.now, 0, false).IsBusy; isBusy != step.isBusy {
			t.Errorf("step %d: IsBusy = %t", index, isBusy)
		}
	}
}

func TestStandbyWithItsWeightedShareIsBusy(t *testing.T) {
	var h handover
	for _, step := range []struct {
		activeCount, handoverLimit int
		isBusy                     bool
	}{{12, 13, false}, {13, 13, true}, {13, 0, false}} {
		h.limitMatches(step.activeCount, step.handoverLimit)
		if isBusy := h.getPreference(0, 0, false).IsBusy; isBusy != step.isBusy {
			t.Errorf("with %+v, IsBusy = %t", step, isBusy)
		}
	}
}
