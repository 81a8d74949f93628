package e2e

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"tuvalo.example/spectator/client"
	"tuvalo.example/spectator/internal/auth"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/localcluster"
	"tuvalo.example/spectator/internal/testing/bench/kernellink"
	"tuvalo.example/spectator/internal/testing/bench/link"
	"tuvalo.example/spectator/internal/testing/linktest"
	"tuvalo.example/spectator/internal/testing/testcluster"
	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

func TestDistantBrowserDrawsEveryFrameThroughRelayKillAndPause(t *testing.T) {
	const roundTrip = 250 * time.Millisecond
	// Without a GPU, Chromium needs 7 to 9 ms per picture on an idle host. On a slow host that time would make
	// the page a slow viewer, which is not promised every frame. See journal/bugs/t14-distant-browser-on-busy-cores.md.
	const drawingTimeMs = 9
	runInParallel(t, browserCoreCount)
	linktest.RunIsolated(t, func() {
		m := startBrowserMatch(t, localcluster.Spec{Relays: 3, TLS: true}, fullMatchKbps)
		relays := m.cluster.ListNodes(cluster.RoleRelay)
		linktest.ShapePorts(t, kernellink.Config{Profile: link.NewConstant(20_000, roundTrip, roundTrip)},
			relays[0].Public.Port, relays[1].Public.Port, relays[2].Public.Port)
		m.runScript("setDrawingTime(%d)", drawingTimeMs)
		m.runScript("await embedPlayer(%q, {match: 'final', token: %q})", m.coordinatorURL, testenv.Must(m.cluster.MintToken(auth.ScopeWatch, "final"))(t))
		m.waitUntil("records.length > 0 && player.statistics.delayMs < 600")
		m.takePictures()
		for _, injectFault := range []func(*localcluster.Node){
			func(relay *localcluster.Node) { relay.Kill() },
			func(relay *localcluster.Node) { testenv.RequireNoError(t, relay.Pause()) },
		} {
			waitForStandby(t, relays)
			relay := m.findCurrentRelay()
			injectFault(relay)
			relays = slices.DeleteFunc(relays, func(other *localcluster.Node) bool { return other == relay })
			m.waitUntil("player.statistics.relay !== %q", relay.ID)
			m.waitForPictures(90)
		}
		if skippedCount := m.checkLivePictures(); skippedCount != 0 {
			t.Errorf("%d frames were not drawn", skippedCount)
		}
	})
}

func waitForStandby(t *testing.T, relays []*localcluster.Node) {
	testenv.WaitUntil(t, testcluster.Timeout, func() error {
		for _, relay := range relays {
			if readUnlabeledMetric(t, relay, "tuvalo_fanout_standbys") > 0 {
				return nil
			}
		}
		return fmt.Errorf("none of %d relays has a standby", len(relays))
	})
}

func TestBrowserKeepsOneStateOnCollapsedLink(t *testing.T) {
	runInParallel(t, browserCoreCount)
	m := startBrowserMatch(t, localcluster.Spec{Relays: 2}, fullMatchKbps)
	m.embedPlayer()
	m.runScript("states.length = 0; player.setAttribute('simulate-kbps', 50)")
	start := time.Now()
	m.waitUntil("player.state === 'too_slow'")
	t.Logf("too_slow after %v", time.Since(start))
	m.runScript("states.length = 0; player.setAttribute('simulate-kbps', 300)")
	time.Sleep(6 * time.Second)
	m.runScript("player.removeAttribute('simulate-kbps')")
	m.waitUntil("player.state === 'playing'")
	if states := testenv.Must(evaluateScript[[]string](m.browserTab, "states"))(t); len(states) != 1 {
		t.Errorf("the states after too_slow were %q; expected only playing", states)
	}
}

func TestRefusedViewersAreToldAndJoinWhenThereIsRoom(t *testing.T) {
	runInParallel(t, browserCoreCount)
	m := startBrowserMatch(t, localcluster.Spec{ConfigureNode: func(node *localcluster.NodeSpec) {
		if node.Role == cluster.RoleRelay {
			node.Arguments = []string{"--max-viewers=1"}
		}
	}}, smallMatchKbps)
	first := testcluster.StartViewer(t, m.cluster.Client, "final")
	m.runScript("await embedPlayer(%q, {match: 'final'})", m.coordinatorURL)
	m.waitUntil("player.state === 'full' && getMessage().includes('full')")
	first.Close()
	m.waitUntil("player.state === 'playing'")

	last := testenv.Must(m.cluster.Client.Watch(t.Context(), "final", client.WatchOptions{}))(t)
	defer last.Close()
	testenv.WaitUntil(t, testcluster.Timeout, func() error {
		if status := last.Status(); !status.IsFull {
			return fmt.Errorf("the refused viewer has status %+v", status)
		}
		return nil
	})
	m.runScript("player.remove()")
	if testenv.Must(last.ReadFrame(testcluster.NewContext(t)))(t); last.Status().IsFull {
		t.Error("the viewer has a frame, and still reports a full service")
	}
}

func TestSlowReaderIsSentFewerFramesAndNoStaleOne(t *testing.T) {
	const frameCount, timePerFrame = 130, 60 * time.Millisecond
	runInParallel(t, clusterCoreCount)
	c := testcluster.Start(t, localcluster.Spec{})
	c.StartMatch(t, "final")
	viewer := testenv.Must(c.Client.Watch(t.Context(), "final", client.WatchOptions{}))(t)
	defer viewer.Close()
	var maxAge time.Duration
	for range frameCount {
		maxAge = max(maxAge, time.Since(testenv.Must(viewer.ReadFrame(testcluster.NewContext(t)))(t).CapturedAt))
		time.Sleep(timePerFrame)
	}
	t.Logf("the oldest frame had an age of %v", maxAge)
	if status := viewer.Status(); maxAge > protocol.MaxFrameAge || status.ConnectionCount != 1 {
		t.Errorf("expected no stale frame and one connection; status %+v", status)
	}
}
