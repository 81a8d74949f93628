package e2e

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"os"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"tuvalo.example/spectator/internal/localcluster"
	"tuvalo.example/spectator/internal/testing/mediatest"
	"tuvalo.example/spectator/internal/testing/testcluster"
	"tuvalo.example/spectator/internal/testing/testenv"
)

// exportPlayback is a case of testdata/browser/exports.js, with the result that the page must report.
type exportPlayback struct {
	Player, URL  string
	PictureCount int
	HasSound     bool
	Error        string
}

// serveExports saves matches with sound, B-frames, several epochs and a long pause. It returns their
// cases for the files and for each HLS player, and a channel for the page's results.
func serveExports(t *testing.T, mux *http.ServeMux, players ...string) (cases []exportPlayback, results <-chan []exportPlayback) {
	for name, path := range map[string]string{"/shaka.js": shakaPath, "/hls.js": "../node_modules/hls.js/dist/hls.mjs"} {
		if _, err := os.Stat(path); err != nil && !testenv.IsCI() {
			t.Skipf("%s is missing; run npm ci", path)
		}
		mux.HandleFunc(name, func(w http.ResponseWriter, request *http.Request) { http.ServeFile(w, request, path) })
	}
	runInParallel(t, browserCoreCount)
	c := testcluster.Start(t, localcluster.Spec{Archives: 3})
	obs, silent := mediatest.EncodeClip(t, 2, "-bf 3 -g 30", mediatest.AAC), mediatest.EncodeClip(t, 2, "-bf 0", mediatest.Sound{})
	opus := mediatest.EncodeClip(t, 2, "-bf 0", mediatest.Opus)
	for match, clips := range map[string][]*mediatest.Clip{
		"obs": {obs, obs}, "epochs": {silent, opus, silent},
		"pause": {insertPause(silent, time.Second, 3*time.Minute)}, "pause-with-sound": {insertPause(opus, time.Second, 3*time.Minute)},
	} {
		publisher, pictures := saveClips(t, c, match, clips...)
		testenv.RequireNoError(t, publisher.Finish(testcluster.NewContext(t)))
		baseURL := fetchReplayURLs(t, c, match)[0]
		playback := exportPlayback{Player: "native", URL: baseURL + "recording.mp4", PictureCount: len(pictures), HasSound: match != "pause"}
		if len(clips) > 1 { // a file keeps the pause
			cases = append(cases, playback)
		}
		for _, playback.Player = range players {
			playback.URL = c.CoordinatorURLs()[0] + "/v1/matches/" + match + "/index.m3u8"
			cases = append(cases, playback)
		}
	}
	vp8 := mediatest.EncodeVP8Clip(t, 2, mediatest.Opus)
	publisher, pictures := saveClips(t, c, "vp8", vp8, vp8)
	testenv.RequireNoError(t, publisher.Finish(testcluster.NewContext(t)))
	cases = append(cases, exportPlayback{
		Player: "native", URL: fetchReplayURLs(t, c, "vp8")[0] + "recording.webm", PictureCount: len(pictures), HasSound: true,
	})
	posted := make(chan []exportPlayback, 1)
	mux.HandleFunc("/cases", func(w http.ResponseWriter, _ *http.Request) { _ = json.NewEncoder(w).Encode(cases) })
	mux.HandleFunc("POST /results", func(_ http.ResponseWriter, request *http.Request) {
		var actual []exportPlayback
		_ = json.NewDecoder(request.Body).Decode(&actual) // the test compares the length
		posted <- actual
	})
	return cases, posted
}

// checkExportPlayback requires that each case has played to its end, and with isCountExact that it had every picture.
func checkExportPlayback(t *testing.T, cases, results []exportPlayback, isCountExact bool) {
	if len(results) != len(cases) {
		t.Fatalf("the page reported %d of %d cases", len(results), len(cases))
	}
	for index, actual := range results {
		expected := cases[index]
		if actual.Error != "" || actual.HasSound != expected.HasSound || isCountExact && actual.PictureCount < expected.PictureCount {
			t.Errorf("%+v was played as %+v", expected, actual)
		}
	}
}

func TestChromiumPlaysEveryPictureOfTheExports(t *testing.T) {
	mux := http.NewServeMux()
	cases, results := serveExports(t, mux, "native", "hls.js", "shaka")
	mux.Handle("/", http.FileServer(http.Dir("testdata/browser")))
	server := httptest.NewServer(mux)
	t.Cleanup(server.Close)
	browser := startBrowser(t)
	browser.runActions(chromedp.Navigate(server.URL + "/exports.html"))
	browser.waitUntil("window.report")
	checkExportPlayback(t, cases, <-results, true)
}

// Firefox does not count the pictures that it skips when it is late.
func TestFirefoxPlaysTheExportsWithSoundToTheirEnd(t *testing.T) {
	mux := http.NewServeMux()
	cases, results := serveExports(t, mux, "hls.js")
	runFirefox(t, mux, "/exports.html")
	checkExportPlayback(t, cases, <-results, false)
}
