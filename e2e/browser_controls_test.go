package e2e

import (
	"net/http"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"
)

// doubleTapTimeout exceeds the longest interval at which Chromium joins two taps.
const doubleTapTimeout = 600 * time.Millisecond

func checkNaturalSize(s *browserSite) {
	s.openGame(s.url+"/", http.NewServeMux())
	s.runScript("await embedPlayer(%q, {match: 'final'}); document.body.style.display = 'inline-block'", s.url)
	s.waitUntil("player.state === 'playing' && player.offsetWidth === 640 && player.offsetHeight === 360 && %s.hidden", selectPart("controls"))
	s.runActions(chromedp.EmulateViewport(336, 720))
	s.waitUntil("player.offsetWidth === 320 && player.offsetHeight === 180")
}

func checkLiveControls(s *browserSite) {
	waitForState := func(state, buttonName string) {
		s.t.Helper()
		s.waitUntil("player.state === %q && %s.ariaLabel === %q", state, selectPart("play"), buttonName)
	}
	s.openPage("/replay?match=final")
	s.clickElement(selectPart("live"))
	s.waitUntil("location.href === %q && embed.textContent.includes(%q)", s.url+"/watch?match=final", s.url+"/player.js")
	waitForState("playing", "Pause")
	s.runActions(chromedp.KeyEvent(" "))
	waitForState("paused", "Play")
	s.clickElement("player")
	waitForState("playing", "Pause")

	s.clickElement(selectPart("fullscreen"))
	s.waitUntil("document.fullscreenElement === player && %s.ariaLabel === 'Exit full screen'", selectPart("fullscreen"))
	s.runActions(chromedp.KeyEvent(" "))
	waitForState("paused", "Play")
	s.clickElement(selectPart("play"))
	waitForState("playing", "Pause")
	s.clickElement(selectPart("play"))
	waitForState("paused", "Play")
	s.waitUntil("document.fullscreenElement === player")
	s.runActions(chromedp.KeyEvent("kf"))
	waitForState("playing", "Pause")
	s.waitUntil("!document.fullscreenElement")

	s.runActions(chromedp.EmulateViewport(390, 720, chromedp.EmulateTouch))
	s.waitUntil("%s.classList.contains('inactive')", selectPart("controls"))
	s.runScript("window.pausedAfterTaps = []; player.onclick = () => pausedAfterTaps.push(player.hasAttribute('paused'))")
	s.tapElement("player", 2)
	s.waitUntil("document.fullscreenElement === player && pausedAfterTaps.length === 2 && !player.paused")
	s.runActions(chromedp.KeyEvent("f"))

	s.waitUntil("!document.fullscreenElement && %s.classList.contains('inactive')", selectPart("controls"))
	s.runScript("pausedAfterTaps = []")
	s.tapElement("player", 1)
	time.Sleep(doubleTapTimeout)
	s.tapElement("player", 1)
	s.waitUntil("pausedAfterTaps.join() === 'false,true' && !document.fullscreenElement")
}

func checkReplayControls(s *browserSite) {
	s.openPage("/replay?match=recorded")
	s.runActions(chromedp.KeyEvent("k"))
	s.waitUntil("player.state === 'paused'")
	s.clickElement("player")
	s.clickElement("player", chromedp.ClickCount(2))
	s.waitUntil("document.fullscreenElement === player && player.state === 'paused'")
	// The second key precedes the first seek's picture.
	s.runActions(chromedp.KeyEvent("2" + kb.ArrowRight))
	s.waitUntil("player.currentTime === 7 && location.search.endsWith('&t=7') && %s.ariaValueText === '0:07 of 0:10'", selectPart("position"))
	s.clickElement(selectPart("position"))
	s.waitUntil("Math.round(player.currentTime) === 5")
	s.runActions(chromedp.KeyEvent(kb.Home))
	s.waitUntil("player.currentTime === 0")
	s.runActions(chromedp.KeyEvent(kb.End))
	s.waitUntil("player.state === 'ended' && %s.textContent === 'Watch again'", selectPart("action"))
	s.clickElement(selectPart("action"))
	s.waitUntil("player.state === 'playing' && player.currentTime < 9")
}

// checkMatchEnd ends the match of an embedded player and of the comparison page.
func checkMatchEnd(s *browserSite) {
	game := s.openTab()
	game.openGame(s.url+"/", http.NewServeMux())
	game.runActions(chromedp.EmulateViewport(1280, 900))
	game.runScript("await embedPlayer(%q, {match: 'final', controls: ''})", s.url)
	game.waitForPictures(1)
	front := s.openTab()
	front.runActions(chromedp.Navigate(s.url + "/"))
	front.waitUntil("player.match === 'final' && player.state === 'playing'")
	front.runScript("player.focus()")
	front.runActions(chromedp.KeyEvent("f"))
	front.waitUntil("document.fullscreenElement === player")
	const hasBars = "document.getElementById('slow-timeline').getContext('2d').getImageData(900, 70, 300, 1).data.some(Boolean)"
	s.openPage("/compare?match=final")
	s.waitUntil(hasBars)
	s.runScript("document.getElementById('slow-player').setAttribute('simulate-kbps', 1)")
	s.waitUntil("!" + hasBars)

	s.match.cluster.StartMatch(s.t, "next")
	s.match.endMatch()
	s.waitUntilOnScreen("document.getElementById('next-match')")
	s.waitForText("notice-text", "final has ended")
	s.waitForText("title", "final")
	s.clickElement("document.getElementById('next-match')")
	s.waitUntil("title.textContent === 'next' && document.getElementById('fast-player').state === 'playing' && notice.hidden")

	front.waitUntil(cardTitles + ".includes('next') && player.match === 'final' && player.state === 'ended'")
	front.runScript("await document.exitFullscreen()")
	front.waitUntil("player.match === 'next'")

	game.waitUntil("%s.textContent === 'Watch the replay'", selectPart("action"))
	game.clickElement(selectPart("action"))
	game.waitUntil("player.state === 'playing' && player.statistics.endSeconds > 0")
	game.runScript("player.setAttribute('match', 'next')")
	game.waitUntil("player.statistics?.relay && !player.hasAttribute('replay')")
}
