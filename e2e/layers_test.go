package e2e

import (
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"tuvalo.example/spectator/internal/localcluster"
	"tuvalo.example/spectator/internal/testing/mediatest"
	"tuvalo.example/spectator/internal/testing/testcluster"
	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

func TestBrowserPublishesThreeLayersThatPlayInEverySubset(t *testing.T) {
	runInParallel(t, browserCoreCount)
	game, c := startBrowser(t), testcluster.Start(t, localcluster.Spec{Archives: 3})
	viewer, coordinatorURL := game.openTab(), c.CoordinatorURLs()[0]
	game.openGame(coordinatorURL, http.NewServeMux())
	viewer.openGame(coordinatorURL, http.NewServeMux())
	game.runScript("await publishGame(%q, {match: 'canvas', bitrateKbps: 1000, keyframeIntervalMs: 1000, temporalLayers: 3})", coordinatorURL)

	var live []drawnPicture
	for maxLayer, expectedLayers := range []string{"0", "0,1", "0,1,2"} {
		viewer.runScript(`await embedPlayer(%q, {match: 'canvas', 'max-layer': %d}); records.length = 0; window.layers = new Set();
			player.addEventListener('frame', ({ detail }) => layers.add(detail.layer))`, coordinatorURL, maxLayer)
		viewer.waitUntil("records.length >= 10 && [...layers].sort().join() === %q", expectedLayers)
		// A joiner starts at a keyframe, which may precede the previous viewer's last picture.
		live = append(live, slices.DeleteFunc(viewer.takePictures(), func(picture drawnPicture) bool {
			return len(live) > 0 && picture.Timestamp <= live[len(live)-1].Timestamp
		})...)
	}
	game.runScript("await publisher.finish()")
	viewer.waitUntil("player.state === 'ended'")
	viewer.runScript("records.length = 0; layers.clear(); player.toggleAttribute('replay'); player.seek(%f)", live[0].Timestamp.Duration().Seconds())
	viewer.waitUntil("player.state === 'ended' && records.length > 0 && layers.size === 3")
	compareWithReplay(t, live, viewer.takePictures())
}

func TestFileWithThreeLayersIsWholeInEveryExport(t *testing.T) {
	runInParallel(t, clusterCoreCount)
	content := mediatest.EncodePattern(t, 60, strings.Replace(mediatest.ThreeLayerVP8, "libvpx", "libvpx-vp9", 1))
	expected := mediatest.DecodePictures(t, content)
	c := testcluster.Start(t, localcluster.Spec{Archives: 3})
	testenv.Must(c.RunCommand(t, "publish", "--match", "final", "--input", writeVideoInput(t, content), "--temporal-layers", "3"))(t)
	if counts := countReplayedFrames(t, c, "final"); counts[protocol.T1] != 14 || counts[protocol.T2] != 30 {
		t.Errorf("the replay's counts by kind are %v; expected 14 T1 and 30 T2 frames", counts)
	}
	picturesByExport := map[string][]string{}
	for _, name := range []string{"replay.ivf", "replay.mp4"} {
		path := filepath.Join(t.TempDir(), name)
		testenv.Must(c.RunCommand(t, "replay", "--match", "final", "--output", path))(t)
		picturesByExport[name] = mediatest.DecodeInput(t, "-i "+path)
	}
	address := c.CoordinatorURLs()[0] + "/v1/matches/final"
	waitForBody(t, c, fetchReplayURLs(t, c, "final")[0]+"media.m3u8", func(body string) bool { return strings.HasSuffix(body, "#EXT-X-ENDLIST\n") })
	picturesByExport["recording.mp4"] = mediatest.DecodeInput(t, "-i "+address+"/recording.mp4")
	picturesByExport["HLS"] = mediatest.DecodeInput(t, "-http_persistent 0 -i "+address+"/index.m3u8")
	for name, actual := range picturesByExport {
		if !slices.Equal(actual, expected) {
			t.Errorf("the %d pictures of %s differ from the source's %d", len(actual), name, len(expected))
		}
	}
}
