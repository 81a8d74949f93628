package e2e

import (
	"fmt"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/chromedp/cdproto/cdp"
	"github.com/chromedp/cdproto/page"
	"github.com/chromedp/chromedp"

	"tuvalo.example/spectator/internal/auth"
	"tuvalo.example/spectator/internal/localcluster"
	"tuvalo.example/spectator/internal/testing/testenv"
)

const (
	// smallMatchKbps gives a small picture, which is cheap to decode and compare.
	smallMatchKbps = 400
	fullMatchKbps  = 2500
)

func TestBrowserPlaysThroughRelayKillAndPause(t *testing.T) {
	runInParallel(t, browserCoreCount)
	m := startBrowserMatch(t, localcluster.Spec{Relays: 3, Archives: 3}, smallMatchKbps)
	m.embedPlayer()
	for _, injectFault := range []func(*localcluster.Node){
		func(relay *localcluster.Node) { relay.Kill() },
		func(relay *localcluster.Node) { testenv.RequireNoError(t, relay.Pause()) },
	} {
		relay := m.findCurrentRelay()
		injectFault(relay)
		m.waitUntil("player.statistics.relay !== %q", relay.ID)
		m.waitForPictures(45)
	}
	m.endMatch()
	m.waitUntil("player.state === 'ended' && getMessage() === 'The match has ended.'")
	m.checkLivePictures()

	// A paused replay shows exactly the frame at the position, which here is in mid-GOP.
	m.runScript("player.pause(); player.toggleAttribute('replay')")
	m.waitUntil("records.length === 1")
	m.runScript("player.seek(1.49)")
	m.waitUntil("records.length === 2 && player.currentTime === 1.5")
	m.runScript("player.seek(9999)")
	m.waitUntil("player.state === 'ended' && player.currentTime === player.statistics.endSeconds")
	for _, picture := range m.takePictures() {
		m.requireExactPixels(picture)
	}
}

func TestBrowserPlaysOverThrottledLink(t *testing.T) {
	runInParallel(t, browserCoreCount)
	m := startBrowserMatch(t, localcluster.Spec{}, fullMatchKbps)
	weakCoordinator := startWeakLink(t, testenv.Must(m.cluster.Client.GetTicket(t.Context(), "final"))(t))
	m.runScript("await embedPlayer(%q, {match: 'final', coordinators: %q})", m.coordinatorURL, weakCoordinator)
	m.waitForPictures(45)
	m.waitUntil("player.statistics.level !== 'full'")
	if m.checkLivePictures() == 0 {
		t.Error("no frame was skipped on a link below the bitrate")
	}
}

func TestBrowserReportsTooSlowLinkAndRecovers(t *testing.T) {
	runInParallel(t, browserCoreCount)
	m := startBrowserMatch(t, localcluster.Spec{}, fullMatchKbps)
	m.runScript("await embedPlayer(%q, {match: 'final', 'simulate-kbps': 100})", m.coordinatorURL)
	m.waitUntil("player.state === 'too_slow' && getMessage().includes('too slow')")
	m.runScript("player.removeAttribute('simulate-kbps')")
	m.waitForPictures(10)
	m.checkLivePictures()
}

func TestBrowserWithSlowDecoderIsSentFewerFrames(t *testing.T) {
	runInParallel(t, browserCoreCount)
	m := startBrowserMatch(t, localcluster.Spec{}, fullMatchKbps)
	m.runScript("preloadInWorkers('/slow-decoder.js')")
	m.embedPlayer()
	// If the relay sent every frame, all pictures after about the 30th would be stale.
	m.waitForPictures(35)
	m.waitUntil("player.statistics.level !== 'full'")
	m.checkLivePictures()
}

func TestBrowserDrawsNothingStaleAfterBlockedOrHiddenPage(t *testing.T) {
	runInParallel(t, browserCoreCount)
	m := startBrowserMatch(t, localcluster.Spec{}, smallMatchKbps)
	m.embedPlayer()
	m.runScript("blockPage(3000)")
	m.waitUntil("player.statistics.staleCount > 0")
	m.waitForPictures(15)

	m.openTab(chromedp.WithNewWindow(false))
	m.waitUntil("document.hidden && player.state === 'paused' && player.statistics.bitrateKbps === 0")
	testenv.Must(chromedp.Call(m.ctx, page.BringToFront, cdp.Empty{}))(t)
	m.waitForPictures(15)
	m.checkLivePictures()
}

func TestBrowserRecoversFromDecoderErrors(t *testing.T) {
	runInParallel(t, browserCoreCount)
	m := startBrowserMatch(t, localcluster.Spec{}, smallMatchKbps)
	m.runScript("preloadInWorkers('/failing-decoder.js')")
	m.embedPlayer()
	m.waitUntil("player.statistics.decoderErrorCount >= 2")
	m.waitForPictures(15)
	m.checkLivePictures()
}

func TestBrowserRefreshesTokensAndExplainsRefusals(t *testing.T) {
	runInParallel(t, browserCoreCount)
	const tokenLifetime = 4 * time.Second
	m := startBrowserMatch(t, localcluster.Spec{Relays: 2, TLS: true}, smallMatchKbps)
	var tokenCount atomic.Int64
	backend := http.NewServeMux()
	backend.HandleFunc("/token/{match}", func(w http.ResponseWriter, request *http.Request) {
		if tokenCount.Add(1) == 1 {
			http.Error(w, "the first request fails", http.StatusServiceUnavailable)
		} else if token, err := m.cluster.Minter.Mint(auth.ScopeWatch, request.PathValue("match"), tokenLifetime); err == nil {
			fmt.Fprintln(w, token)
		}
	})
	m.openGame(m.coordinatorURL, backend)
	m.runScript(`window.tokenCount = 0;
		await embedPlayer(%q, {match: 'final'}, async (match) => {
			const response = await fetch('/token/' + match);
			if (!response.ok) throw new Error(response.statusText);
			tokenCount++;
			return response.text();
		})`, m.coordinatorURL)
	m.waitForPictures(15)
	time.Sleep(tokenLifetime)
	m.waitUntil("tokenCount >= 3")
	relay := m.findCurrentRelay()
	relay.Kill()
	m.waitUntil("player.statistics.relay !== %q", relay.ID)
	m.waitForPictures(15)
	m.checkLivePictures()

	// A token function that is set after a refusal first hangs, and then returns an error page and an empty body.
	token := testenv.Must(m.cluster.MintToken(auth.ScopeWatch, "final"))(t)
	for _, setToken := range []string{
		"player.setAttribute('token', %q)",
		"const results = [new Promise(() => {}), '<h1>502 Bad Gateway</h1>', '']; player.token = () => results.shift() ?? %q",
	} {
		m.runScript("await embedPlayer(%q, {match: 'final'})", m.coordinatorURL)
		m.waitUntil("player.error?.code === 'unauthorized'")
		m.runScript(setToken, token)
		m.waitUntil("player.state === 'playing'")
	}

	otherToken := testenv.Must(m.cluster.MintToken(auth.ScopeWatch, "other"))(t)
	// The function is called again after `forbidden`, and after each refusal that follows an accepted token.
	m.runScript(`window.tokens = [%[1]q, %[2]q, %[2]q, '', %[2]q, %[2]q, %[1]q, %[2]q];
		await embedPlayer(%[3]q, {match: 'other'}, () => tokens.shift() ?? %[2]q)`, token, otherToken, m.coordinatorURL)
	m.waitUntil("tokens.length === 0 && player.state === 'not_found'")

	for _, refusal := range []struct{ setup, match, token, code, message, cause string }{
		{"", "final", "", "unauthorized", "Sign in again", "token"},
		{"", "final", otherToken, "forbidden", "do not have access", "other"},
		{"", "other", otherToken, "unknown_match", "does not exist", "other"},
		{"", "../status", otherToken, "bad_request", "match ID", "../status"},
		{"delete window.VideoDecoder", "other", otherToken, "unsupported_browser", "current version", "WebCodecs"},
	} {
		m.runScript("%s; await embedPlayer(%q, {match: %q, token: %q, 'no-wait': ''})", refusal.setup, m.coordinatorURL, refusal.match, refusal.token)
		m.waitUntil("window.errorCode === %q && getMessage().includes(%q) && errorMessage.includes(%q) && !getMessage().includes(%[3]q)",
			refusal.code, refusal.message, refusal.cause)
	}
}
