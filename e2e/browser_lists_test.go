package e2e

import (
	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"tuvalo.example/spectator/internal/testing/testcluster"
)

const cardTitles = "[...document.querySelectorAll('.card h2')].map(({ textContent }) => textContent).join()"

func checkFeaturedMatch(s *browserSite) {
	s.openPage("/")
	s.waitUntil(cardTitles + " === 'silent,final' && player.state === 'playing' && player.getAttribute('match') === 'final'")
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
}

func checkCardOrder(s *browserSite) {
	s.openPage("/")
	s.waitUntil("matches.children.length === 2")
	s.runScript("window.card = matches.lastChild; card.focus()")
	match, _ := evaluateScript[string](s.browserTab, "card.querySelector('h2').textContent")
	for range 10 {
		testcluster.StartViewer(s.t, s.match.cluster.Client, match)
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

	s.openPage("/")
	s.enterText("search", "FINAL ")
	s.waitUntil(cardTitles + " === 'final,semifinal'")
	s.openPage("/")
	s.enterText("search", "semi")
	s.runActions(chromedp.KeyEvent(kb.Enter))
	s.waitUntil("location.href === %q", s.url+"/replay?match=semifinal")
}
