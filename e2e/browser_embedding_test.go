package e2e

import (
	"fmt"
	"net/http"
	"net/http/httptest"

	"github.com/chromedp/chromedp"

	"tuvalo.example/spectator/internal/testing/testenv"
)

// checkMoveToAnotherDocument moves a replay into a frame's document, as a page does for picture-in-picture.
func checkMoveToAnotherDocument(s *browserSite) {
	s.openGame(s.url+"/", http.NewServeMux())
	s.runScript("await embedPlayer(%q, {match: 'recorded', replay: '', paused: '', controls: ''}); player.seek(3)", s.url)
	s.waitUntil("player.state === 'paused' && player.currentTime === 3")
	s.runScript(`states.length = 0;
		Object.defineProperty(document, 'hidden', { value: true });
		document.body.appendChild(document.createElement('iframe')).contentDocument.body.append(player);
		player.play()`)
	s.waitUntil("player.currentTime > 3.2 && !states.includes('connecting') && %s.offsetWidth === player.offsetWidth", selectPart("canvas"))
	s.runScript("document.body.append(player)")
	s.waitUntil("['paused', 'ended'].includes(player.state) && player.shadowRoot.adoptedStyleSheets.length === 1")
	s.runScript("player.remove()")
	s.waitUntil("player.state === 'idle'")
}

// checkRestrictedPages needs credentials, because a cluster without them refuses the origin of a sandboxed page.
func checkRestrictedPages(m *browserMatch, token string) {
	const page = `<tuvalo-player id="player" match="final" token="%s" coordinators="%s"></tuvalo-player><script type="module">
		import '%[3]s/player.js';
		import { startFrameTimer } from '%[3]s/publisher.js';
		for (const count of [1, 2]) await startFrameTimer(() => { window.timerCount = Math.max(window.timerCount ?? 0, count); });
	</script>`
	mux := http.NewServeMux()
	mux.HandleFunc("/sources/", func(w http.ResponseWriter, request *http.Request) {
		w.Header().Set("Access-Control-Allow-Origin", "*")
		http.StripPrefix("/sources", http.FileServer(http.Dir("../web/static"))).ServeHTTP(w, request)
	})
	server := httptest.NewServer(mux)
	defer server.Close()
	tab := m.openTab()
	for index, moduleURL := range []string{m.coordinatorURL, "/sources"} {
		path := fmt.Sprint("/page-", index)
		mux.HandleFunc(path, func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set("Content-Type", "text/html")
			w.Header().Set("Content-Security-Policy",
				"sandbox allow-scripts; require-trusted-types-for 'script'; trusted-types tuvalo-player tuvalo-timer")
			_, err := fmt.Fprintf(w, page, token, m.coordinatorURL, moduleURL)
			testenv.RequireNoError(m.t, err)
		})
		tab.runActions(chromedp.Navigate(server.URL + path))
		tab.waitUntil("origin === 'null' && player.statistics?.presentedCount > 5 && window.timerCount === 2")
	}
	tab.runActions(chromedp.Navigate("about:blank"))
}
