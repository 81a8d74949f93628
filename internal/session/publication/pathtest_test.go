package publication

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"tuvalo.example/spectator/internal/testing/bench/link"
	"tuvalo.example/spectator/internal/testing/tcplink"
	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

// addSlowStep returns config with a step of 3 s at rateKbps, and the end of that step.
func addSlowStep(config tcplink.Config, rateKbps int) (_ tcplink.Config, end time.Duration) {
	normal, slow := config.Profile.Steps[0], link.Step{Duration: 3 * time.Second, RateKbps: float64(rateKbps)}
	config.Profile.Steps = []link.Step{normal, slow, {Duration: time.Hour, RateKbps: normal.RateKbps}}
	return config, normal.Duration + slow.Duration
}

func TestSlowPathToTheActiveOriginCostsNoFrame(t *testing.T) {
	runOnRandomUplinks(t, func(t *testing.T, random *rand.Rand, config tcplink.Config) {
		config.Profile.RTT = min(config.Profile.RTT, 150*time.Millisecond)
		slow, end := addSlowStep(config, random.IntN(2)*(250+random.IntN(750)))
		m := newUplinkModel(t, config)
		m.origins[testGrant.Origins[0].Node].path = tcplink.New(slow)
		m.runUntil(end + 3*time.Second)
		if err := m.endMatch(2 * time.Second); err != nil || len(m.activatedNodes) != 2 {
			t.Errorf("finished with %v after activating %v; expected one move", err, m.activatedNodes)
		}
		m.requirePresented(5 * time.Second)
	})
}

func TestSlowUplinkWithFairQueueingCausesNoMove(t *testing.T) {
	profile := link.NewConstant(8000, 40*time.Millisecond, 50*time.Millisecond)
	profile.Steps[0].Duration = 5 * time.Second
	for _, rateKbps := range []int{800, 1200, 1600} {
		slow, end := addSlowStep(tcplink.Config{Profile: profile}, rateKbps)
		m := newUplinkModel(t, slow)
		m.sparseFlows = tcplink.New(slow)
		if m.runUntil(end); len(m.activatedNodes) != 1 || m.session.pathTest.slowUplinkUntil == 0 {
			t.Errorf("at %d kbit/s, activated %v; expected a test that finds the slow uplink", rateKbps, m.activatedNodes)
		}
	}
}

func TestFailedOriginAndBlockedPathToTheOtherCostNoFrame(t *testing.T) {
	const faultAt = 5 * time.Second
	profile := link.NewConstant(8000, 20*time.Millisecond, 50*time.Millisecond)
	profile.Steps[0].Duration = faultAt
	blocked, end := addSlowStep(tcplink.Config{Profile: profile}, 200)
	for name, test := range map[string]struct {
		failedNode, blockedNode string
		isPause                 bool
	}{
		"active killed": {"a", "b", false}, "active paused": {"a", "b", true},
		"standby killed": {"b", "a", false}, "standby paused": {"b", "a", true},
	} {
		t.Run(name, func(t *testing.T) {
			m := newUplinkModel(t, tcplink.Config{Profile: profile})
			m.origins[test.blockedNode].path = tcplink.New(blocked)
			m.runUntil(faultAt)
			m.origins[test.failedNode].isPaused, m.origins[test.failedNode].isDead = test.isPause, !test.isPause
			for m.lookupCount == 0 && m.Now < end {
				m.runUntil(m.Now + modelStep)
			}
			if nodes := m.session.ListUnreachableOrigins(m.Now); !slices.Equal(nodes, []string{test.failedNode}) {
				t.Fatalf("the request for origins names %q; expected only %q", nodes, test.failedNode)
			}
			m.startOrigin("c")
			m.session.addOrigin(protocol.Endpoint{Node: "c"})
			m.runUntil(end + 3*time.Second)
			testenv.RequireNoError(t, m.endMatch(2*time.Second))
			m.requirePresented(faultAt - time.Second)
		})
	}
}
