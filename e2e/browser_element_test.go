package e2e

import (
	"io"
	"net/http"
	"os"
	"regexp"
	"strings"
	"sync/atomic"

	"github.com/chromedp/chromedp"

	"tuvalo.example/spectator/internal/testing/testenv"
)

func checkProperties(s *browserSite) {
	s.openGame(s.url+"/", http.NewServeMux())
	// A framework may assign properties before the module has loaded.
	s.runScript(`window.player = document.body.appendChild(document.createElement('tuvalo-player'));
		Object.assign(player, { match: 'final', coordinators: [%[1]q, %[1]q], paused: true });
		await import(%[1]q + '/player.js')`, s.url)
	s.waitUntil("player.state === 'paused' && player.getAttribute('match') === 'final' && "+
		"player.getAttribute('coordinators') === %q", s.url+" "+s.url)
	s.runScript("player.paused = false; player.coordinators = null")
	s.waitUntil("player.state === 'playing' && !player.paused && player.coordinators.join() === %q", s.url+"/")
	s.runScript("player.setAttribute('paused', ''); player.setAttribute('match', 'silent')")
	s.waitUntil("player.paused === true && player.match === 'silent'")
	s.runScript("player.match = undefined")
	s.waitUntil("player.state === 'idle' && player.match === null")
}

// checkSelfHosting plays from the sources as they are, which a game may host without a bundler.
func checkSelfHosting(s *browserSite) {
	mux := http.NewServeMux()
	mux.Handle("/tuvalo/", http.StripPrefix("/tuvalo", http.FileServer(http.Dir("../web/static"))))
	s.openGame(s.url+"/", mux)
	s.runScript("await embedPlayer('/tuvalo', {match: 'final', coordinators: %q})", s.url)
	s.waitForPictures(1)
}

// checkTokenSnippet runs the first example of the manual against a backend whose first answer never comes.
func checkTokenSnippet(s *browserSite) {
	manual := testenv.Must(os.ReadFile("../docs/browser.md"))(s.t)
	snippet := string(regexp.MustCompile("(?s)```html\n(.*?)```").FindSubmatch(manual)[1])
	mux := http.NewServeMux()
	mux.HandleFunc("/snippet", func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Type", "text/html")
		_, _ = io.WriteString(w, strings.Replace(snippet, "https://spectator.example", s.url, 1))
	})
	var requestCount atomic.Int64
	var wasCancelled atomic.Bool
	mux.HandleFunc("/token/final", func(_ http.ResponseWriter, request *http.Request) {
		if request.Header.Get("Cache-Control") != "no-cache" {
			s.t.Errorf("the token request may be answered from a cache: %v", request.Header)
		}
		if requestCount.Add(1) == 1 {
			select {
			case <-request.Context().Done():
				wasCancelled.Store(true)
			case <-s.t.Context().Done():
			}
		}
	})
	s.openGame(s.url+"/", mux)
	gameURL := testenv.Must(evaluateScript[string](s.browserTab, "location.origin"))(s.t)
	s.runActions(chromedp.Navigate(gameURL + "/snippet"))
	s.waitUntil("document.querySelector('tuvalo-player').state === 'playing'")
	if !wasCancelled.Load() {
		s.t.Errorf("the first of %d token requests is still open", requestCount.Load())
	}
}
