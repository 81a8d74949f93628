package publication

import (
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"tuvalo.example/spectator/internal/testing/bench/link"
	"tuvalo.example/spectator/internal/testing/tcplink"
)

var uplinkSeedCount = flag.Uint64("seeds", 12, "number of random uplinks in each test")

const (
	// fastRateKbps is the payload rate of a link that has 1.5 times the stream's bitrate.
	fastRateKbps = 1.5 * modelBitrateKbps * tcplink.SegmentSize / 1500
	// recoveryTime after an uplink fault, viewers must get every frame again.
	recoveryTime = 3 * time.Second
)

func drawMillis(random *rand.Rand, low, high int) time.Duration {
	return time.Duration(low+random.IntN(high-low)) * time.Millisecond
}

// runOnRandomUplinks calls test with fast links that have one step, which ends when the fault should begin.
func runOnRandomUplinks(t *testing.T, test func(*testing.T, *rand.Rand, tcplink.Config)) {
	for seed := range *uplinkSeedCount {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 0))
			profile := link.NewConstant(fastRateKbps*(1+random.ExpFloat64()/2), drawMillis(random, 10, 250), drawMillis(random, 50, 400))
			profile.Steps[0].Duration = drawMillis(random, 8000, 10_000)
			config := tcplink.Config{Profile: profile, Algorithm: []tcplink.Algorithm{tcplink.BBR, tcplink.Cubic}[seed%2], Seed: seed}
			t.Logf("%+v", config)
			test(t, random, config)
		})
	}
}

// requirePresented returns the highest age at the root of the frames captured after start, which the viewer must all have.
func (m *uplinkModel) requirePresented(start time.Duration) (maxAge time.Duration) {
	m.T.Helper()
	for index, captureTime := range slices.Backward(m.captureTimes) {
		age, isPresented := m.presentedAges[uint32(index+1)]
		if captureTime < start {
			break
		} else if !isPresented {
			m.T.Fatalf("the viewer lacks the frame of %v; expected all from %v. Origins: %v", captureTime, start, m.activatedNodes)
		}
		maxAge = max(maxAge, age)
	}
	return maxAge
}

func (m *uplinkModel) endMatch(timeout time.Duration) error {
	m.T.Helper()
	m.session.End(m.Now)
	if m.runUntil(m.Now + timeout); len(m.finishErrors) != 1 {
		m.T.Fatalf("the end is unconfirmed after %v, with %d of %d frames saved", timeout, m.session.savedThrough, len(m.captureTimes))
	}
	return m.finishErrors[0]
}

func TestViewersRecoverFromAnUplinkFaultAndEveryFrameIsSaved(t *testing.T) {
	runOnRandomUplinks(t, func(t *testing.T, random *rand.Rand, config tcplink.Config) {
		normal := config.Profile.Steps[0]
		fault := link.Step{Duration: drawMillis(random, 500, 10_000), RateKbps: float64(random.IntN(2) * (300 + random.IntN(1700)))}
		config.Profile.Steps = []link.Step{normal, fault, {Duration: time.Hour, RateKbps: normal.RateKbps}}
		t.Logf("fault %+v", fault)
		m, faultEnd := newUplinkModel(t, config), normal.Duration+fault.Duration
		m.runUntil(faultEnd + 10*time.Second)
		for m.Now < faultEnd+10*time.Second+4*fault.Duration && int(m.session.savedThrough) < len(m.captureTimes)-modelFrameRate {
			m.runUntil(m.Now + time.Second)
		}
		if err := m.endMatch(5 * time.Second); err != nil {
			t.Fatal(err)
		}
		m.requirePresented(faultEnd + recoveryTime)
		t.Logf("activations %d, sent bytes %.3f of the encoded, highest age during backfill %v",
			len(m.activatedNodes), float64(m.sentBytes)/float64(m.encodedBytes), m.requirePresented(faultEnd+3*recoveryTime))
	})
}

func TestOriginFaultCostsNoFrameOnALimitedUplink(t *testing.T) {
	runOnRandomUplinks(t, func(t *testing.T, random *rand.Rand, config tcplink.Config) {
		m, faultAt := newUplinkModel(t, config), config.Profile.Steps[0].Duration
		m.runUntil(faultAt)
		origin, moveCount := m.origins[m.session.active.endpoint.Node], len(m.activatedNodes)
		fault := []*bool{&origin.isDead, &origin.isPaused, &origin.isPartitioned}[config.Seed%3]
		*fault = true
		m.runUntil(faultAt + drawMillis(random, 1000, 5000))
		*fault = false
		m.runUntil(faultAt + 10*time.Second)
		if err := m.endMatch(2 * time.Second); err != nil || len(m.activatedNodes) != moveCount+1 {
			t.Errorf("finished with %v after activating %v; expected one move", err, m.activatedNodes)
		}
		t.Logf("highest age %v", m.requirePresented(faultAt-2*time.Second))
	})
}

func newHomeUplink(t *testing.T, steps ...link.Step) *uplinkModel {
	steps = slices.Concat([]link.Step{{Duration: 5 * time.Second, RateKbps: 3860}}, steps, []link.Step{{Duration: time.Hour, RateKbps: 3860}})
	return newUplinkModel(t, tcplink.Config{Profile: link.Profile{Steps: steps, RTT: 40 * time.Millisecond, Queue: 200 * time.Millisecond}})
}

func TestOwnQueueCausesNoMove(t *testing.T) {
	m := newHomeUplink(t, link.Step{Duration: 3 * time.Second, RateKbps: 965})
	if m.runUntil(15 * time.Second); len(m.activatedNodes) != 1 || len(m.connectionErrors) != 0 {
		t.Errorf("activated %v and reported %q", m.activatedNodes, m.connectionErrors)
	}
}

func TestOutageIsReportedAndBackfillDoesNotDelayLiveFrames(t *testing.T) {
	m := newHomeUplink(t, link.Step{Duration: 20 * time.Second})
	m.ignoresKeyframeRequests = true
	if m.runUntil(8 * time.Second); len(m.connectionErrors) != 1 || m.connectionErrors[0] == "" {
		t.Errorf("reported %q after 3 s of the outage", m.connectionErrors)
	}
	m.runUntil(45 * time.Second)
	if err := m.endMatch(15 * time.Second); err != nil || !slices.Equal(m.connectionErrors[1:], []string{""}) {
		t.Errorf("finished with %v after reporting %q", err, m.connectionErrors)
	}
	if age := m.requirePresented(35 * time.Second); age > 600*time.Millisecond {
		t.Errorf("a live frame took %v during the backfill", age)
	}
}

func TestUplinkBelowTheBitrateStaysLiveAndReportsItsGaps(t *testing.T) {
	const duration = 5 * time.Minute
	m := newHomeUplink(t, link.Step{Duration: duration, RateKbps: 2000})
	m.runUntil(duration)
	unsaved, _ := errors.AsType[*UnsavedError](m.endMatch(time.Minute))
	t.Logf("%d frames presented; %v", len(m.presentedAges), unsaved)
	if unsaved == nil || unsaved.UnsavedCount > unsaved.FrameCount/10 || len(m.presentedAges) < len(m.captureTimes)/2 {
		t.Error("expected gaps of at most a tenth of the frames, and half of them presented")
	}
}
