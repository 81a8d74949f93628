package e2e

import (
	"errors"
	"io"
	"net/http"
	"testing"

	"github.com/chromedp/chromedp"

	"tuvalo.example/spectator/client"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/localcluster"
	"tuvalo.example/spectator/internal/testing/testcluster"
	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

func TestBrowserPublishesCanvasThatPlaysAndReplays(t *testing.T) {
	runInParallel(t, browserCoreCount)
	game, c := startBrowser(t), testcluster.Start(t, localcluster.Spec{Origins: 2, Archives: 3})
	viewer, coordinatorURL := game.openTab(), c.CoordinatorURLs()[0]
	game.openGame(coordinatorURL, http.NewServeMux())
	viewer.openGame(coordinatorURL, http.NewServeMux())

	// The only periodic keyframe has expired when the viewer joins, so it plays only if the encoder obeys a request.
	game.runScript("await publishGame(%q, {match: 'canvas', bitrateKbps: 1000, keyframeIntervalMs: 3600000})", coordinatorURL)
	game.waitUntil("publisher.statistics.savedCount > 70")
	viewer.runScript("await embedPlayer(%q, {match: 'canvas', 'max-layer': 0})", coordinatorURL)
	viewer.waitForPictures(10)

	origin := testenv.Must(evaluateScript[string](game, "publisher.statistics.origin"))(t)
	c.FindNode(origin).Kill()
	game.waitUntil("publisher.statistics.origin !== %q", origin)
	viewer.waitForPictures(20)
	game.runScript("await publisher.finish()")
	viewer.waitUntil("player.state === 'ended'")
	live := viewer.takePictures()

	counts := countReplayedFrames(t, c, "canvas")
	frameCount := counts[protocol.Keyframe] + counts[protocol.T0] + counts[protocol.T1]
	game.waitUntil("publisher.statistics.frameCount === %d && publisher.statistics.savedCount === %[1]d", frameCount)
	if counts[protocol.T1] < frameCount/3 {
		t.Errorf("frame counts by kind are %v; expected about half in T1", counts)
	}

	viewer.runScript("player.toggleAttribute('replay'); player.seek(%f)", live[0].Timestamp.Duration().Seconds())
	viewer.waitUntil("player.state === 'ended' && records.length > 0")
	compareWithReplay(t, live, viewer.takePictures())
}

func countReplayedFrames(t *testing.T, c *testcluster.Cluster, match string) map[protocol.FrameKind]int {
	reader := testenv.Must(c.Client.Replay(testcluster.NewContext(t), match, client.ReplayOptions{Audio: true}))(t)
	defer reader.Close()
	counts := map[protocol.FrameKind]int{}
	for {
		frame, err := reader.ReadFrame()
		if errors.Is(err, io.EOF) {
			return counts
		}
		testenv.RequireNoError(t, err)
		counts[frame.Kind]++
	}
}

// compareWithReplay requires that the base layer alone shows the game's counter, and
// the same pixels as a decode of both layers.
func compareWithReplay(t *testing.T, live, replayed []drawnPicture) {
	replayedByTimestamp := map[protocol.Microseconds]drawnPicture{}
	for _, picture := range replayed {
		replayedByTimestamp[picture.Timestamp] = picture
	}
	previousCounter, comparedCount := 0, 0
	for _, picture := range live {
		if picture.Counter <= previousCounter {
			t.Fatalf("the picture at %d shows counter %d after %d", picture.Timestamp, picture.Counter, previousCounter)
		}
		previousCounter = picture.Counter
		if other, ok := replayedByTimestamp[picture.Timestamp]; ok {
			if comparedCount++; other.Hash != picture.Hash {
				t.Fatalf("the live and replayed pictures at %d differ", picture.Timestamp)
			}
		}
	}
	if comparedCount == 0 {
		t.Errorf("none of %d live pictures is among the %d replayed", len(live), len(replayed))
	}
}

func TestBrowserPublisherLowersBitrateForStrugglingAudience(t *testing.T) {
	runInParallel(t, browserCoreCount)
	game, c := startBrowser(t), testcluster.Start(t, localcluster.Spec{})
	coordinatorURL := c.CoordinatorURLs()[0]
	game.openGame(coordinatorURL, http.NewServeMux())
	game.runScript(`await publishGame(%q, {match: 'canvas', codec: 'vp8', bitrateKbps: 1000});
		await embedPlayer(%[1]q, {match: 'canvas', 'simulate-kbps': 400})`, coordinatorURL)
	game.waitUntil("encoderBitrate < 1000000 && encoderBitrate === publisher.statistics.targetKbps * 1000")
	game.waitForPictures(5)
}

func checkPublishPage(s *browserSite) {
	const frameCount = "Number(document.querySelector('dd').textContent.replace(',', ''))"
	s.runActions(chromedp.EmulateViewport(390, 720))
	s.openPage("/publish")
	s.enterText("match", "Café")
	s.clickElement("start")
	s.waitForText("error", "cannot contain “é”")
	s.waitUntilOnScreen("error")
	s.enterText("match", "cafe")
	s.runActions(chromedp.Reload())
	s.waitUntil("match.value === 'cafe'")

	// The second click of each double click follows the first one's effect.
	clickTwice := func(button, expectedStatus string) {
		s.t.Helper()
		x, y := s.findCenter(button)
		for range 2 {
			s.runActions(chromedp.MouseClickXY(x, y))
			s.waitForText("status", expectedStatus)
		}
	}
	clickTwice("start", "Live.")
	for _, step := range []struct {
		signalNode     func(*localcluster.Node) error
		expectedStatus string
	}{{(*localcluster.Node).Pause, "Disconnected"}, {(*localcluster.Node).Resume, "Live."}} {
		for _, origin := range s.match.cluster.ListNodes(cluster.RoleOrigin) {
			testenv.RequireNoError(s.t, step.signalNode(origin))
		}
		s.waitForText("status", step.expectedStatus)
	}
	clickTwice("finish", "cafe has ended")

	s.clickElement("start")
	s.waitForText("status", "Live.")
	s.waitUntil(frameCount + " > 0") // the page shows no number until its next update
	s.openTab(chromedp.WithNewWindow(false))
	s.waitUntil("document.hidden")
	// The test browser does not throttle a hidden page's timers, so the page must do without them.
	s.runScript("window.setTimeout = () => 0; window.hiddenAtCount = " + frameCount)
	s.waitUntil(frameCount + " > hiddenAtCount + 45")
}
