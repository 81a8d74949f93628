package e2e

import (
	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"tuvalo.example/spectator/internal/testing/testcluster"
	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

const cardTitles = "[...document.querySelectorAll('.card h2')].map(({ textContent }) => textContent).join()"

// rankSilentFirst makes later pages of this tab see 1,000 viewers for "silent" and none for other
// matches, until the page sets window.usesRealCounts.
func (s *browserSite) rankSilentFirst() {
	s.runBeforePages(`const { json } = Response.prototype;
		Response.prototype.json = async function rankSilentFirst() {
			const body = await json.call(this);
			if (window.usesRealCounts) return body;
			for (const info of body.matches ?? []) info.viewer_count = info.match === 'silent' ? 1000 : 0;
			return body;
		}`)
}

func checkFeaturedMatch(s *browserSite) {
	s.openPage("/")
	s.waitUntil(cardTitles + " === 'silent,final' && player.state === 'playing' && player.getAttribute('match') === 'final'")
	s.waitUntil("[...document.querySelectorAll('.card .badge')].map(({ textContent }) => textContent).join() === 'Stalled,Live'")

	// A new visitor is never offered the stalled match, although it comes first.
	s.rankSilentFirst()
	s.runBeforePages(`window.featuredMatches = new Set();
		new MutationObserver(() => featuredMatches.add(player.getAttribute('match')))
			.observe(document, { subtree: true, attributeFilter: ['match'] })`)
	s.openPage("/")
	s.waitUntil(cardTitles + " === 'silent,final' && player.state === 'playing'")
	s.waitUntil("[...featuredMatches].join() === 'final'")
	s.openPage("/watch?match=silent")
	s.waitForText("state", "Stalled")
}

func checkPhoneLayouts(s *browserSite) {
	for path, elements := range map[string][]string{
		"/":                      {"player", "document.querySelector('.card h2')"},
		"/?q=rec":                {"document.querySelector('.card')"},
		"/watch?match=final":     {"player"},
		"/replay?match=recorded": {"player", selectPart("position")},
		"/compare?match=final":   {"document.getElementById('slow-player')", "rate"},
		"/publish":               {"game", "start"},
		"/cluster":               {"document.querySelector('h1')"},
	} {
		s.openPage(path)
		for _, size := range [][2]int64{{844, 390}, {390, 720}} {
			s.runActions(chromedp.EmulateViewport(size[0], size[1]))
			s.waitUntil("innerWidth === %d && document.documentElement.scrollWidth <= innerWidth", size[0])
			for _, element := range elements {
				s.waitUntilOnScreen(element)
			}
		}
	}

	for _, path := range []string{"/watch?match=final", "/replay?match=final"} {
		s.openPage(path)
		s.runActions(chromedp.EmulateViewport(750, 342))
		s.waitUntilOnScreen("player")
	}
	s.runActions(chromedp.EmulateViewport(320, 568))
	s.waitUntil("%s.checkVisibility()", selectPart("live"))
	s.waitUntil("(%s.textContent = '1:02:03 / 1:02:10') && %s.getBoundingClientRect().right <= player.getBoundingClientRect().right",
		selectPart("time"), selectPart("fullscreen"))
	s.runActions(chromedp.EmulateViewport(390, 720))

	// The timeline is as easy to hit as a button, and covers none.
	s.openPage("/replay?match=recorded")
	s.waitUntil("%[1]s.offsetHeight >= 44 && %[1]s.getBoundingClientRect().bottom <= %[2]s.getBoundingClientRect().top",
		selectPart("position"), selectPart("play"))
	// The strip shows all four seconds that its legend promises.
	s.openPage("/compare?match=final")
	s.waitUntil("[...document.querySelectorAll('.timeline')]" +
		".map((strip) => getComputedStyle(strip).objectFit).join() === 'fill,fill'")
}

func checkCardOrder(s *browserSite) {
	// The coordinator may still count a viewer of an earlier subtest, which would decide the initial order.
	s.rankSilentFirst()
	s.openPage("/")
	s.waitUntil(cardTitles + " === 'silent,final'")
	s.runScript("window.card = matches.lastChild; card.focus(); window.usesRealCounts = true")
	for range 10 {
		testcluster.StartViewer(s.t, s.match.cluster.Client, "final")
	}
	s.waitUntil(`/\d\d viewers/.test(card.textContent) && matches.lastChild === card && document.activeElement === card`)
}

func checkSearchAndBack(s *browserSite) {
	s.runActions(chromedp.EmulateViewport(390, 300))
	s.openPage("/")
	s.clickElement("document.getElementById('show-ended')")
	s.waitUntil(cardTitles + " === 'recorded'")
	s.saveMatch("semifinal")
	s.waitUntil(cardTitles + " === 'semifinal,recorded'")
	s.runScript("scrollTo(0, 100)")
	s.clickElement("matches.lastChild")
	s.waitForText("title", "recorded")
	s.runScript("setTimeout(() => history.back())")
	s.waitUntil(cardTitles + " === 'semifinal,recorded' && scrollY === 100 && performance.getEntriesByType('navigation')[0].type === 'back_forward'")

	s.runScript(`const input = document.getElementById('ended-before');
		input.value = '2020-01-01T00:00';
		input.dispatchEvent(new Event('change'))`)
	s.waitForText("summary", "No match finished in this time range")
	s.waitUntil("location.search.includes('ended_before=2020')")
	s.enterText("search", "semi")
	s.waitForText("summary", "No match was found")
	// The list now lacks both recordings, so only the search of IDs can find one.
	s.runScript(`const fetchAny = fetch;
		window.fetch = async (url, options) => url.includes('state=ended') ? Response.json({ matches: [] }) : fetchAny(url, options);
		Object.assign(document.getElementById('ended-before'), { value: '' }).dispatchEvent(new Event('change'))`)
	s.waitUntil(cardTitles + " === 'semifinal'")

	s.openPage("/")
	s.enterText("search", "FINAL ")
	s.waitUntil(cardTitles + " === 'final,semifinal'")
	const title = "São Paulo–Łódź: Weißes Café, round 2"
	err := s.match.cluster.Client.ScheduleMatch(s.t.Context(), "cup_b", protocol.Schedule{Title: title})
	testenv.RequireNoError(s.t, err)
	s.openPage("/")
	for _, query := range []string{
		"sao paulo lodz", "saopaulo", "WEISSES CAFE\u0301", "lodz, sao", "round-2", "Cup B",
	} {
		s.enterText("search", query)
		s.waitUntil(cardTitles+" === %q", title)
	}
	s.enterText("search", "semi final")
	s.waitUntil(cardTitles + " === 'semifinal'")
	s.enterText("search", "lodz 3")
	s.waitForText("summary", "No match was found")

	s.openPage("/")
	s.enterText("search", "semi")
	s.runActions(chromedp.KeyEvent(kb.Enter))
	s.waitUntil("location.href === %q", s.url+"/replay?match=semifinal")
}
