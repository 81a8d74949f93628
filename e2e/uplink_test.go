package e2e

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/localcluster"
	"tuvalo.example/spectator/internal/testing/bench/kernellink"
	"tuvalo.example/spectator/internal/testing/bench/link"
	"tuvalo.example/spectator/internal/testing/linktest"
	"tuvalo.example/spectator/internal/testing/testcluster"
	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

func TestDistantBrowserPublishesThroughAnUplinkDipAndAnOutage(t *testing.T) {
	runInParallel(t, browserCoreCount)
	linktest.RunIsolated(t, func() {
		game, c := startBrowser(t), testcluster.Start(t, localcluster.Spec{Origins: 2, Archives: 3})
		game.openGame(c.CoordinatorURLs()[0], http.NewServeMux())
		profile := link.Profile{RTT: 250 * time.Millisecond, Queue: 200 * time.Millisecond, Steps: []link.Step{
			{Duration: 6 * time.Second, RateKbps: 1600}, {Duration: 3 * time.Second, RateKbps: 400},
			{Duration: 7 * time.Second, RateKbps: 1600}, {Duration: 3 * time.Second}, {Duration: time.Hour, RateKbps: 1600},
		}}
		origins, dipEnd := c.ListNodes(cluster.RoleOrigin), time.Now().Add(profile.Steps[0].Duration+profile.Steps[1].Duration)
		linktest.ShapePorts(t, kernellink.Config{Profile: profile, IsUplink: true}, origins[0].Public.Port, origins[1].Public.Port)
		game.runScript(`await publishGame(%q, {match: 'canvas', bitrateKbps: 1000});
			window.reasons = [];
			publisher.addEventListener('connectionerror', ({ detail }) => reasons.push(detail.reason))`, c.CoordinatorURLs()[0])
		viewer := testcluster.StartViewer(t, c.Client, "canvas")
		requireLiveFrames := func(fault string) {
			before, after := viewer.WaitForFrames(t, 30), viewer.WaitForFrames(t, 30)
			if t.Logf("%d frames missed after the %s", before, fault); after != before {
				t.Errorf("the viewer missed %d further frames after the %s", after-before, fault)
			}
		}

		time.Sleep(time.Until(dipEnd.Add(2 * time.Second)))
		requireLiveFrames("dip")
		game.waitUntil("reasons[0] && reasons.at(-1) === ''")
		time.Sleep(time.Second)
		requireLiveFrames("outage")
		game.runScript("await publisher.finish()")
		counts := countReplayedFrames(t, c, "canvas")
		game.waitUntil("publisher.statistics.frameCount === %d", counts[protocol.Keyframe]+counts[protocol.T0]+counts[protocol.T1])
	})
}

func TestPublisherWarnsAndFindsItsOriginAtANewAddress(t *testing.T) {
	runInParallel(t, clusterCoreCount)
	c := testcluster.Start(t, localcluster.Spec{Archives: 3, ConfigureNode: func(node *localcluster.NodeSpec) {
		if node.Role == cluster.RoleOrigin {
			node.Arguments = []string{"--public-listen=127.0.0.1:0"} // each start gets another port
		}
	}})
	publisher, origin := c.StartMatch(t, "final"), c.FindNode("origin-0")
	viewer := testcluster.StartViewer(t, c.Client, "final")
	waitForOutput := func(expected string) {
		testenv.WaitUntil(t, testcluster.Timeout, func() error {
			if output := readText(t, publisher.LogPath); !strings.Contains(output, expected) {
				return fmt.Errorf("tuvalo publish printed %q; expected %q", output, expected)
			}
			return nil
		})
	}
	origin.Kill()
	waitForOutput("warning: no frame reaches an origin")
	testenv.RequireNoError(t, origin.Start())
	waitForOutput("frames reach an origin again")
	viewer.WaitForFrames(t, 30)
	testenv.RequireNoError(t, publisher.Stop(testcluster.NewContext(t))) // fails unless every frame is saved
}

// The coordinators hear both origins throughout, so only the publisher can know that it needs a third.
func TestPublisherGetsAThirdOriginIfOneIsUnreachableAndTheOtherIsNearlyBlocked(t *testing.T) {
	runInParallel(t, clusterCoreCount)
	linktest.RunIsolated(t, func() {
		c := testcluster.Start(t, localcluster.Spec{Origins: 3, Archives: 3})
		for id, rateKbps := range map[string]float64{"origin-0": 60, "origin-1": 0} {
			profile := link.Profile{RTT: 10 * time.Millisecond, Queue: 50 * time.Millisecond, Steps: []link.Step{
				{Duration: 4 * time.Second, RateKbps: 8000}, {Duration: time.Hour, RateKbps: rateKbps},
			}}
			linktest.ShapePorts(t, kernellink.Config{Profile: profile, IsUplink: true}, c.FindNode(id).Public.Port)
		}
		publisher := c.StartMatch(t, "final", "--bitrate-kbps=1500")
		testenv.WaitUntil(t, testcluster.Timeout, func() error {
			if output := readText(t, publisher.LogPath); !strings.Contains(output, "the active origin is origin-2") {
				return fmt.Errorf("tuvalo publish printed %q; expected a move to origin-2", output)
			}
			return nil
		})
		testcluster.StartViewer(t, c.Client, "final").WaitForFrames(t, 30)
		testenv.RequireNoError(t, publisher.Stop(testcluster.NewContext(t))) // fails unless every frame is saved
	})
}

func TestPublisherLeavesAnOriginWhosePathIsSlow(t *testing.T) {
	runInParallel(t, clusterCoreCount)
	linktest.RunIsolated(t, func() {
		c := testcluster.Start(t, localcluster.Spec{Origins: 2, Archives: 3})
		profile := link.Profile{RTT: 10 * time.Millisecond, Queue: 50 * time.Millisecond, Steps: []link.Step{
			{Duration: 4 * time.Second, RateKbps: 8000}, {Duration: time.Hour, RateKbps: 800},
		}}
		linktest.ShapePorts(t, kernellink.Config{Profile: profile, IsUplink: true}, c.FindNode("origin-0").Public.Port)
		publisher := c.StartMatch(t, "final", "--bitrate-kbps=2500")
		viewer := testcluster.StartViewer(t, c.Client, "final")
		testenv.WaitUntil(t, testcluster.Timeout, func() error {
			if output := readText(t, publisher.LogPath); !strings.Contains(output, "the active origin is origin-1") {
				return fmt.Errorf("tuvalo publish printed %q; expected a move to origin-1", output)
			}
			return nil
		})
		t.Logf("the viewer missed %d frames", viewer.WaitForFrames(t, 30))
		testenv.RequireNoError(t, publisher.Stop(testcluster.NewContext(t))) // fails unless every frame is saved
	})
}
