package e2e

import (
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"tuvalo.example/spectator/internal/localcluster"
	"tuvalo.example/spectator/internal/testing/mediatest"
	"tuvalo.example/spectator/internal/testing/testcluster"
	"tuvalo.example/spectator/internal/testing/testenv"
)

const shakaPath = "../node_modules/shaka-player/dist/shaka-player.compiled.js"

// serveStandardPlayers starts the match that testdata/browser/standard-players.js plays, and returns its page's path.
func serveStandardPlayers(t *testing.T, mux *http.ServeMux) string {
	if _, err := os.Stat(shakaPath); err != nil && !testenv.IsCI() {
		t.Skip("Shaka Player is missing; run npm ci")
	}
	runInParallel(t, browserCoreCount)
	c := testcluster.Start(t, localcluster.Spec{Relays: 2, Archives: 3})
	// Noise makes the file too large for a browser to load with its first request.
	video := mediatest.EncodePattern(t, 300, "-vf noise=alls=60:allf=t "+replayX264Options+"-g 60 -qp 15")
	publisher, epochCount := saveEpoch(t, c, "final", video, 0), 1
	mux.HandleFunc("POST /continue", func(http.ResponseWriter, *http.Request) {
		publisher.Close()
		publisher = saveEpoch(t, c, "final", video, 0)
		epochCount++
		if epochCount == 3 {
			testenv.RequireNoError(t, publisher.Finish(testcluster.NewContext(t)))
		}
		for _, baseURL := range fetchReplayURLs(t, c, "final") {
			waitForBody(t, c, baseURL+"media.m3u8", func(body string) bool {
				return strings.Count(body, ".m4s") >= 5*epochCount-1 && strings.Contains(body, "ENDLIST") == (epochCount == 3)
			})
		}
		time.Sleep(time.Second) // the max-age of what the browser has cached
	})
	mux.HandleFunc("/shaka.js", func(w http.ResponseWriter, request *http.Request) {
		http.ServeFile(w, request, shakaPath)
	})
	return "/standard-players.html#" + strings.Replace(c.CoordinatorURLs()[0], "127.0.0.1", "localhost", 1)
}

func TestChromiumPlaysAGrowingMatchWithStandardPlayers(t *testing.T) {
	mux := http.NewServeMux()
	path := serveStandardPlayers(t, mux)
	mux.Handle("/", http.FileServer(http.Dir("testdata/browser")))
	server := httptest.NewServer(mux)
	t.Cleanup(server.Close)
	browser := startBrowser(t)
	browser.runActions(chromedp.Navigate(server.URL + path))
	browser.waitUntil("window.report")
	if failure := testenv.Must(evaluateScript[string](browser, "report.error ?? ''"))(t); failure != "" {
		t.Error(failure)
	}
}

func TestFirefoxPlaysAGrowingMatchWithStandardPlayers(t *testing.T) {
	mux := http.NewServeMux()
	if report := runFirefox(t, mux, serveStandardPlayers(t, mux)); report.Error != "" {
		t.Error(report.Error)
	}
}
