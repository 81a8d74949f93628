package e2e

import (
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"tuvalo.example/spectator/internal/localcluster"
	"tuvalo.example/spectator/internal/testing/mediatest"
	"tuvalo.example/spectator/internal/testing/testcluster"
	"tuvalo.example/spectator/internal/testing/testenv"
)

// The player, live and in a replay, and the recording's MP4 must show what Chromium shows of the input.
func TestBrowserShowsTheContainersAspectRatioAndRotation(t *testing.T) {
	runInParallel(t, browserCoreCount)
	const corners = "-f lavfi -i color=blue:s=128x64:r=15:d=30," +
		"drawbox=0:0:64:32:red:fill,drawbox=64:0:64:32:lime:fill -pix_fmt yuv420p -g 5 -threads 1 "
	directory := t.TempDir()
	encode := func(encodeOptions, muxOptions string) []byte {
		path := filepath.Join(directory, "encoded")
		mediatest.RunFFmpeg(
			t,
			mediatest.RunFFmpeg(t, nil, corners+encodeOptions+" -f nut -"),
			"-i - -c copy -y "+muxOptions+" "+path,
		)
		return testenv.Must(os.ReadFile(path))(t)
	}
	h264 := encode("-c:v libx264 -bf 0", "-aspect 3 -f mp4 -movflags faststart")
	inputs := map[string]struct {
		content  []byte
		expected string
	}{
		"stretched":  {encode("-c:v libvpx-vp9 -deadline realtime", "-aspect 1 -f webm"), "1.0 100 010 001 001"},
		"rotated":    {mediatest.SetMP4Matrix(h264, [4]float64{0, 1, -1, 0}), "0.3 001 100 001 010"},
		"transposed": {mediatest.SetMP4Matrix(h264, [4]float64{0, 1, 1, 0}), "0.3 100 001 010 001"},
	}
	tab, c := startBrowser(t), testcluster.Start(t, localcluster.Spec{Archives: 3})
	mux, coordinatorURL := http.NewServeMux(), c.CoordinatorURLs()[0]
	mux.Handle("/inputs/", http.StripPrefix("/inputs", http.FileServer(http.Dir(directory))))
	tab.openGame(coordinatorURL, mux)
	tab.runScript("Object.assign(window, await import('./geometry.js'))")
	for match, input := range inputs {
		requireImage := func(name, script string) {
			if actual := testenv.Must(evaluateScript[string](tab, script))(t); actual != input.expected {
				t.Errorf("%s: %s shows %s, expected %s", match, name, actual, input.expected)
			}
		}
		path := filepath.Join(directory, match)
		testenv.RequireNoError(t, os.WriteFile(path, input.content, 0o600))
		requireImage("the input", "describeVideo('inputs/"+match+"')")
		publisher := c.StartMatch(t, match, "--input", path)
		for name, attributes := range map[string]string{"the live player": "", "the replay": "replay: ''"} {
			tab.runScript(
				"await embedPlayer(%q, {match: %q, %s}); records.length = 0",
				coordinatorURL,
				match,
				attributes,
			)
			tab.waitForPictures(2)
			requireImage(
				name,
				"(canvas => describeImage(canvas, canvas.width, canvas.height))("+selectPart("canvas")+")",
			)
		}
		testenv.RequireNoError(t, publisher.Stop(testcluster.NewContext(t)))
		testenv.Must(c.RunCommand(t, "replay", "--match", match, "--output", path+".mp4"))(t)
		requireImage("the MP4", "describeVideo('inputs/"+match+".mp4')")
	}
}
