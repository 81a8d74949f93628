package e2e

import (
	"fmt"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"

	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/localcluster"
	"tuvalo.example/spectator/internal/testing/testcluster"
	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

// operatorFixture is a cluster with the match "final", and its /cluster page.
type operatorFixture struct {
	*browserTab
	*testcluster.Cluster
	publisher *localcluster.Process
}

func startOperatorFixture(t *testing.T, spec localcluster.Spec) *operatorFixture {
	runInParallel(t, clusterCoreCount)
	f := &operatorFixture{browserTab: startBrowser(t), Cluster: testcluster.Start(t, spec)}
	f.publisher = f.StartMatch(t, "final")
	f.runActions(chromedp.EmulateViewport(390, 720), chromedp.Navigate(f.CoordinatorURLs()[0]+"/cluster"))
	return f
}

// waitForReport waits for text in the element id, on the first screen, and in tuvalo status.
func (f *operatorFixture) waitForReport(id, text string) {
	f.t.Helper()
	f.waitForText(id, text)
	f.waitUntil("document.getElementById(%q).getBoundingClientRect().bottom <= innerHeight", id)
	waitForOutput(f.t, f.Cluster, text, "status")
}

func (f *operatorFixture) waitForQuality(isExpected func(*protocol.Quality) bool) {
	f.t.Helper()
	testenv.WaitUntil(f.t, testcluster.Timeout, func() error {
		if quality := testenv.Must(f.Client.ListMatches(f.t.Context(), protocol.MatchLive))(f.t)[0].Quality; !isExpected(quality) {
			return fmt.Errorf("unexpected quality %+v", quality)
		}
		return nil
	})
}

func TestClusterPageReportsFullRestartedAndLostRelays(t *testing.T) {
	f := startOperatorFixture(t, localcluster.Spec{Relays: 2, ConfigureNode: func(node *localcluster.NodeSpec) {
		if node.Role == cluster.RoleRelay {
			node.ID = []string{"relay-2", "relay-19"}[node.Index] // their order as text is the opposite
			node.Arguments = []string{"--max-viewers=1"}
		}
	}})
	relays := f.ListNodes(cluster.RoleRelay)
	relays[0].Kill()
	f.waitForReport("problems", "Down: relay-2")
	f.waitForText("watching", "Degraded1 of 2 relays accept viewers.")
	testcluster.StartViewer(t, f.Client, "final")

	testenv.RequireNoError(t, relays[0].Start())
	waitForOutput(t, f.Cluster, "ago: relay-2", "status")
	relays[0].Kill() // too briefly to count as down
	testenv.RequireNoError(t, relays[0].Start())
	f.waitForReport("problems", "Restarted 2 times")
	f.waitUntil(`/^relay-19full.*relay-2` + readyPattern + `/.test(document.getElementById('relays').textContent)`)

	testcluster.StartViewer(t, f.Client, "final")
	f.waitForReport("watching", "Every relay refuses new viewers.")
	f.waitForReport("problems", "Refusing new work: relay-2, relay-19")

	relays[0].Kill()
	relays[1].Kill()
	f.waitForReport("watching", "Nobody can watch")
	f.waitForText("watching", "Outage")
	f.waitForText("metrics", "Viewers–Relay egress–")
}

func TestClusterPageReportsQualityAndASilentEncoder(t *testing.T) {
	f := startOperatorFixture(t, localcluster.Spec{})
	f.waitForText("quality", "Frame rate–")
	f.waitForQuality(func(quality *protocol.Quality) bool { return quality == nil })
	testcluster.StartViewer(t, f.Client, "final")
	f.waitForQuality(func(quality *protocol.Quality) bool { return quality != nil && quality.FirstFrameMillis != nil })
	f.waitForQuality(func(quality *protocol.Quality) bool {
		return quality != nil && quality.FrameRate > 25 && quality.FrameRate < 33 && quality.Levels[protocol.LevelFull] > 0.5
	})
	f.waitForText("trees", " fps")
	f.waitForText("watching", "Healthy")

	testenv.RequireNoError(t, f.publisher.Pause())
	f.waitForReport("watching", "Stalled: no video from the encoder in 1 of 1 live matches: final.")
	f.waitForQuality(func(quality *protocol.Quality) bool { return quality != nil && quality.FrozenRatio > 0.2 })
	testenv.RequireNoError(t, f.publisher.Resume())
	waitForOutput(t, f.Cluster, "Watching: ok", "status")
	testenv.WaitUntil(t, testcluster.Timeout, func() error {
		exposition := fetchExposition(t, f.FindNode("relay-0"))
		for _, name := range []string{"frame_rate", "freeze_seconds", "first_frame_seconds"} {
			if _, count, found := strings.Cut(exposition, "tuvalo_viewer_"+name+"_count "); !found || count[0] == '0' {
				return fmt.Errorf("histogram %s has no sample", name)
			}
		}
		return nil
	})
}

func TestClusterPageReportsUnsavedFramesAndStaleData(t *testing.T) {
	f := startOperatorFixture(t, localcluster.Spec{Archives: 3})
	f.waitForReport("saving", "3 of 3 archive nodes accept frames.")
	f.FindNode("archive-0").Kill()
	f.FindNode("archive-1").Kill()
	f.waitForReport("saving", "Frames are not saved in 1 of 1 live matches: final.")
	f.waitForText("health", "Outage")

	coordinator := f.FindNode("coordinator-0")
	coordinator.Kill()
	f.waitForText("stale", "Stale: last updated")
	f.waitForText("health", "Unknown")
	testenv.RequireNoError(t, coordinator.Start())
	f.waitForReport("problems", "ago: coordinator-0")
	f.waitUntil("!document.querySelector('#report.stale')")
}
