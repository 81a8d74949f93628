package e2e

import (
	"net/url"
	"path/filepath"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"tuvalo.example/spectator/internal/auth"
	"tuvalo.example/spectator/internal/localcluster"
	"tuvalo.example/spectator/internal/testing/testcluster"
	"tuvalo.example/spectator/internal/testing/testenv"
)

// waitForText waits until an element contains text and the page needs no horizontal scrolling.
func (b *browserTab) waitForText(id, text string) {
	b.t.Helper()
	b.waitUntil("document.getElementById(%q)?.textContent.includes(%q) && document.documentElement.scrollWidth <= innerWidth", id, text)
}

func TestBrowserPagesWorkOnAPhoneWithTokens(t *testing.T) {
	runInParallel(t, browserCoreCount)
	m := startBrowserMatch(t, localcluster.Spec{Archives: 3, TLS: true}, smallMatchKbps)
	token := testenv.Must(m.cluster.MintToken(auth.ScopeAdmin, auth.AnyMatch))(t)
	openPage := func(path string) { m.runActions(chromedp.Navigate(m.coordinatorURL + path)) }
	clickElement := func(selector string) { m.runScript("setTimeout(() => document.querySelector(%q).click())", selector) }
	enterToken := func(text string) {
		m.runScript("document.getElementById('open-token').click()")
		m.enterText("token", text)
		m.runActions(chromedp.KeyEvent(kb.Enter))
	}

	m.runActions(chromedp.EmulateViewport(360, 740))
	openPage("/")
	m.waitForText("error", "Enter a token")
	enterToken("abc")
	m.waitForText("token-error", "not a token")
	const tokenMark = "getComputedStyle(document.getElementById('open-token'), '::after').content"
	const isRefusalShown = "!document.getElementById('token-refusal').hidden"
	enterToken(token[:strings.LastIndex(token, ".")] + ".AAAA")
	m.waitUntil("%s.includes('!') && %s", tokenMark, isRefusalShown)
	enterToken("Bearer " + token)
	m.waitUntil("%s.includes('✓') && !(%s)", tokenMark, isRefusalShown)
	m.waitForText("token-state", "admin for all matches")
	m.waitForText("metrics", "relay-0")
	clickElement(".card")
	m.waitForText("state", "Live")
	clickElement("#remove-token")
	m.waitForText("player", "Enter a token")
	enterToken(testenv.Must(m.cluster.MintToken(auth.ScopeWatch, "other"))(t))
	m.waitUntil("player.error?.code === 'forbidden' && %s.includes('!')", tokenMark)
	enterToken(token)
	m.waitForText("state", "Live")

	m.waitUntil("!document.getElementById('replay-link').hidden")
	watchToken := testenv.Must(m.cluster.MintToken(auth.ScopeWatch, "final"))(t)
	m.runScript("sessionStorage.setItem('tuvalo-token', %q)", watchToken)
	m.runActions(chromedp.Reload())
	m.waitUntil("player.state === 'playing' && document.getElementById('replay-link').hidden")
	checkRestrictedPages(m, watchToken)

	m.runScript("sessionStorage.clear()")
	openPage("/compare#token=" + token)
	m.waitForText("fast-metrics", " ms")
	m.waitForText("slow-metrics", " ms")
	m.waitUntil("location.hash === ''")

	clusterPage := m.openTab()
	clusterPage.runActions(chromedp.EmulateViewport(360, 740), chromedp.Navigate(m.coordinatorURL+"/cluster#token="+token))
	clusterPage.waitUntil("document.querySelector('.tree li li')?.textContent.includes('relay-0')")
	clusterPage.waitForText("archives", "archive-2")
	clusterPage.runScript("document.getElementById('remove-token').click()")
	clusterPage.waitForText("error", "tuvalo token --scope admin")
	clusterPage.waitUntil("report.hidden && !/(relay|archive)-\\d|final/.test(report.textContent)")
	clusterPage.waitUntil("health.textContent === 'Unknown'")

	longMatch := strings.Repeat("w", 128)
	openPage("/publish?match=" + longMatch)
	clickElement("#start")
	m.waitUntil("Number(document.querySelector('dd').textContent) > 15")
	enterToken(token)                               // the broadcast continues
	m.waitUntil("watch.relList.contains('opener')") // or the new tab would lack the token
	clickElement("#finish")
	m.waitForText("status", "every frame is saved")
	openPage("/")
	m.waitUntil("document.getElementById('show-ended').click() || document.querySelector('.card[href^=\"replay\"]')")
	m.waitForText("matches", longMatch)
	clickElement(".card")
	m.waitUntil("window.player?.state === 'ended'")
	m.runScript("player.pause(); const position = player.shadowRoot.querySelector('[part=position]'); position.value = 0.2; position.dispatchEvent(new Event('change'))")
	m.waitUntil("player.state === 'paused' && player.currentTime >= 0.2 && player.currentTime < player.statistics.endSeconds")

	checkLinksFollowTheScope(m)

	const markup = `<img id="injected" src="/icon.svg">`
	openPage("/watch?match=" + url.QueryEscape(markup))
	m.waitForText("title", markup)
	m.waitUntil("player.state === 'error' && !window.injected && !player.shadowRoot.querySelector('img')")
	for name, content := range m.cluster.ReadLogs(t) {
		if strings.Contains(content, token) {
			t.Errorf("%s contains the token", name)
		}
	}
}

func TestBrowserThatChecksCertificates(t *testing.T) {
	runInParallel(t, browserCoreCount)
	browser, binary, directory := startBrowser(t, chromedp.Flag("ignore-certificate-errors", false)), testenv.BuildBinary(t, "tuvalo"), t.TempDir()
	acceptCertificate := func(pageURL string) {
		browser.runScript("setTimeout(() => location.assign(%q))", pageURL)
		browser.waitUntil("document.getElementById('proceed-link') && document.readyState === 'complete'")
		browser.runScript("setTimeout(() => document.getElementById('proceed-link').click())")
		browser.waitUntil("location.protocol === 'https:'")
	}

	// In tuvalo up, the exception for the page covers the relays.
	credentials := filepath.Join(directory, "tuvalo-credentials")
	testenv.RequireNoError(t, auth.CreateCredentials(credentials, []string{"127.0.0.1"}))
	up := launchUp(t, binary, t.TempDir(), "--credentials="+credentials, "--matches=1", "--relays=1")
	acceptCertificate(up.url + "/#token=" + strings.TrimSpace(runInDirectory(t, directory, binary, "token", "--scope=watch", "--match=*")))
	browser.waitUntil("player.state === 'playing'")

	// Where a relay has another certificate, the player says so and links to it.
	c := testcluster.Start(t, localcluster.Spec{TLS: true})
	c.StartMatch(t, "final")
	watchURL := c.CoordinatorURLs()[0] + "/watch?match=final#token=" + testenv.Must(c.MintToken(auth.ScopeWatch, "final"))(t)
	acceptCertificate(watchURL)
	browser.waitUntil("player.state === 'unreachable' && %s.textContent.includes('certificate') && !player.shadowRoot.textContent.includes('1006')", selectPart("text"))
	acceptCertificate(testenv.Must(evaluateScript[string](browser, "player.querySelector('a').href"))(t))
	browser.runActions(chromedp.Navigate(watchURL))
	browser.waitUntil("player.state === 'playing'")
}

// checkLinksFollowTheScope needs a finished match. The pages must offer no link that the token cannot open.
func checkLinksFollowTheScope(m *browserMatch) {
	openPage := func(path string, scope auth.Scope) {
		m.runActions(chromedp.Navigate(m.coordinatorURL + path + "#token=" + testenv.Must(m.cluster.MintToken(scope, auth.AnyMatch))(m.t)))
	}
	m.runActions(chromedp.EmulateViewport(320, 568))
	openPage("/?state=ended", auth.ScopeWatch)
	m.waitUntil(`document.querySelector('.card[href^="watch"] .badge')?.textContent === 'Ended'`)
	// The accepted token's mark must not move its button into another row.
	m.waitUntil("(({ dataset, offsetTop }) => dataset.verdict === 'accepted' && offsetTop < 30)(document.getElementById('open-token'))")

	openPage("/publish?match=publish-only", auth.ScopePublish)
	m.waitUntil("!start.disabled")
	m.runScript("start.click()")
	m.waitForText("status", "Live.")
	m.waitUntil("watch.hidden")
	m.runScript("finish.click()")
	m.waitForText("status", "has ended")
	m.waitUntil("replay.hidden")
}
