package fanout

import (
	"testing"
	"time"

	"tuvalo.example/spectator/protocol"
)

// simulatePacer runs pacer once per heartbeat interval from the resume until end, for
// a viewer whose next frame has initialAge. It returns the age of the last frame sent.
func simulatePacer(pacer catchUpPacer, initialAge, end time.Duration, isInStorm bool) (age time.Duration) {
	captureTime := -initialAge
	for now := time.Duration(0); now <= end; now += protocol.HeartbeatInterval {
		pacer.update(now, isInStorm)
		for isHeld := false; !isHeld && captureTime <= now; captureTime += testFrameInterval {
			age = now - captureTime
			isHeld = pacer.holdAfterFrame(age)
		}
	}
	return age
}

func TestPacerHoldsOnlyARecentResumerDuringAStorm(t *testing.T) {
	const age, end = 500 * time.Millisecond, 3 * protocol.HeartbeatInterval
	const gain = 4 * testFrameInterval // at most one frame in each run
	for name, test := range map[string]struct{ actual, least, most time.Duration }{
		"storm":             {simulatePacer(newCatchUpPacer(resumingViewer), age, end, true), age - gain, age},
		"above maxHeldAge":  {simulatePacer(newCatchUpPacer(resumingViewer), 2*maxHeldAge, end, true), maxHeldAge - gain, maxHeldAge},
		"after maxHoldTime": {simulatePacer(newCatchUpPacer(resumingViewer), age, maxHoldTime, true), 0, testFrameInterval},
		"no storm":          {simulatePacer(newCatchUpPacer(resumingViewer), age, 0, false), 0, testFrameInterval},
		"new viewer":        {simulatePacer(newCatchUpPacer(newViewer), age, 0, true), 0, testFrameInterval},
	} {
		if test.actual < test.least || test.actual > test.most {
			t.Errorf("%s: the frame age is %v; expected %v to %v", name, test.actual, test.least, test.most)
		}
	}
}

func TestResumerIsUrgentWhileFrozenOrFarBehindForALimitedTime(t *testing.T) {
	pacer := newCatchUpPacer(resumingViewer)
	getState := func() [2]bool { return [2]bool{pacer.isUrgent(), pacer.isHolding()} }
	urgent, holding := [2]bool{true, false}, [2]bool{false, true}
	pacer.update(0, true)
	requireEqual(t, "state before the first frame", getState(), urgent)
	pacer.holdAfterFrame(maxHeldAge)
	requireEqual(t, "state at maxHeldAge", getState(), holding)
	pacer.holdAfterFrame(maxHeldAge + 1)
	requireEqual(t, "state above maxHeldAge", getState(), urgent)
	pacer.update(protocol.MaxFrameAge, true)
	requireEqual(t, "state after MaxFrameAge", getState(), [2]bool{})
}

func TestResumerGetsEveryFrameAndAnswerDuringAStorm(t *testing.T) {
	f := newFixture(t, Config{}, true)
	for range stormHandshakesPerCore*len(f.engine.workspaces) + 1 {
		f.connect(Viewers)
	}
	waitForValue(t, "isInStorm", true, f.engine.isInStorm)
	f.appendFrame(protocol.Keyframe, 500)
	c := f.subscribe(Viewers, protocol.Subscribe{Cursor: f.cursor})
	for first := uint32(2); first < 14; first += 4 {
		for range 4 {
			f.appendFrame(protocol.T0, 500)
		}
		c.expectFrames(first, first+3)
		c.exchangePing()
	}
}

func TestNewViewerIsUrgentUntilItsFramesAreYoung(t *testing.T) {
	pacer := newCatchUpPacer(newViewer)
	pacer.update(0, false)
	pacer.holdAfterFrame(2 * maxHeldAge)
	requireEqual(t, "isUrgent after an old frame", pacer.isUrgent(), true)
	pacer.holdAfterFrame(maxHeldAge / 2)
	requireEqual(t, "isUrgent after a young frame", pacer.isUrgent(), false)
}
