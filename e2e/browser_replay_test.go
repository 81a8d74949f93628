package e2e

import (
	"net/http"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/localcluster"
	"tuvalo.example/spectator/internal/testing/mediatest"
	"tuvalo.example/spectator/internal/testing/testcluster"
	"tuvalo.example/spectator/internal/testing/testenv"
)

func TestBrowserPlaysAndSeeksHLSAndMP4(t *testing.T) {
	const libraryPath = "../node_modules/hls.js/dist/hls.mjs"
	if _, err := os.Stat(libraryPath); err != nil && !testenv.IsCI() {
		t.Skip("hls.js is missing; run npm ci")
	}
	runInParallel(t, browserCoreCount)
	browser, c, mux := startBrowser(t), testcluster.Start(t, localcluster.Spec{Relays: 2, Archives: 3}), http.NewServeMux()
	video := mediatest.EncodePattern(t, 300, replayX264Options+"-g 60")
	saveEpoch(t, c, "final", video, 0).Close()
	testenv.RequireNoError(t, saveEpoch(t, c, "final", video, 0).Finish(testcluster.NewContext(t)))
	mux.HandleFunc("/hls.js", func(w http.ResponseWriter, request *http.Request) { http.ServeFile(w, request, libraryPath) })
	browser.openGame(c.CoordinatorURLs()[0], mux)
	browser.runScript(`window.video = document.body.appendChild(Object.assign(document.createElement('video'), {muted: true, crossOrigin: 'anonymous'}));
		video.src = %q`, fetchReplayURLs(t, c, "final")[0]+"recording.mp4")
	duration := fetchDuration(t, c, "final")
	playFrom := func(seconds float64) {
		t.Helper()
		browser.waitUntil("video.readyState > 0 && Math.abs(video.duration - %f) < 0.05", duration.Seconds())
		browser.runScript(`video.currentTime = %f;
			await video.play();
			for (let count = 0; count < 10;) {
				const { mediaTime } = await new Promise((resolve) => { video.requestVideoFrameCallback((now, frame) => resolve(frame)); });
				if (mediaTime >= %[1]f) count++;
			}`, seconds)
		browser.waitUntil("video.played.end(video.played.length - 1) - video.played.start(video.played.length - 1) < 9")
	}
	playFrom(0)
	playFrom(15)

	duration = 20 * time.Second // without the pause between the epochs
	browser.runScript(`const { default: Hls } = await import('/hls.js');
		Object.defineProperty(navigator, 'onLine', {value: true}); // with only loopback, hls.js would wait for a network
		window.hls = new Hls({maxMaxBufferLength: 2, maxBufferLength: 2});
		hls.on(Hls.Events.FRAG_LOADED, (event, { frag }) => { window.segmentURL = frag.url; });
		hls.on(Hls.Events.ERROR, (event, { fatal, details }) => { if (fatal) window.errorCode = details; });
		hls.loadSource(%q);
		hls.attachMedia(video)`, c.CoordinatorURLs()[0]+"/v1/matches/final/index.m3u8")
	playFrom(0)
	segmentURL := testenv.Must(evaluateScript[string](browser, "segmentURL"))(t)
	for _, relay := range c.ListNodes(cluster.RoleRelay) {
		if strings.HasPrefix(segmentURL, relay.PublicURL+"/") {
			relay.Kill()
		}
	}
	playFrom(15)
	playFrom(9.9) // across the epochs
	browser.waitUntil("!window.errorCode && new URL(segmentURL).port !== new URL(%q).port", segmentURL)
}

func TestBrowserReplayPageFollowsALiveMatchWithAGap(t *testing.T) {
	runInParallel(t, browserCoreCount)
	browser, c := startBrowser(t), testcluster.Start(t, localcluster.Spec{Relays: 2, Archives: 3})
	video := mediatest.EncodePattern(t, 301, replayX264Options+"-g 60")
	publisher := saveEpoch(t, c, "final", video, 0)
	browser.runActions(chromedp.Navigate(c.CoordinatorURLs()[0] + "/replay?match=final&t=0:07"))
	browser.runScript("for (const part of ['live', 'position', 'gaps']) window[part] = player.shadowRoot.querySelector(`[part=${part}]`)")
	browser.waitUntil("player.currentTime >= 7 && player.statistics.presentedCount < 100 && !live.hidden")
	browser.runScript("player.pause()")

	publisher.Close()
	publisher = saveEpoch(t, c, "final", video, time.Minute)
	browser.waitUntil("position.max > 79 && gaps.children.length === 1 && gaps.firstChild.offsetWidth > gaps.offsetWidth / 2")
	browser.runScript("player.seek(30)")
	browser.waitUntil("player.currentTime === player.statistics.gaps[0].endSeconds")
	browser.runScript("player.seek(player.currentTime - 3)")
	browser.waitUntil("Math.round(player.currentTime) === 7")

	// A browser opens six connections to a server, and paused replays must hold none.
	browser.runScript("window.copies = Array.from({length: 13}, () => document.body.appendChild(Object.assign(player.cloneNode(), {id: ''})))")
	browser.waitUntil("copies.every(({ state }) => state === 'paused')")
	browser.runScript("await fetch('/v1/matches'); copies.forEach((copy) => copy.remove())")

	for index, relay := range c.ListNodes(cluster.RoleRelay) {
		testenv.RequireNoError(t, relay.Pause())
		browser.runScript("player.seek(%d)", 1+78*index) // neither segment is in the browser's cache
		browser.waitUntil("Math.round(player.currentTime) === %d", 1+78*index)
		testenv.RequireNoError(t, relay.Resume())
	}
	testenv.RequireNoError(t, publisher.Finish(testcluster.NewContext(t)))
	browser.runScript("player.play()")
	browser.waitUntil("player.state === 'ended' && live.hidden")
}
