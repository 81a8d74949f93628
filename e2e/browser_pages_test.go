package e2e

import (
	"net/url"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"

	"tuvalo.example/spectator/internal/auth"
	"tuvalo.example/spectator/internal/localcluster"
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

	m.runActions(chromedp.EmulateViewport(360, 740))
	openPage("/")
	m.waitForText("error", "Enter a token")
	m.runScript("document.getElementById('open-token').click(); document.getElementById('token').value = %q", token)
	clickElement("dialog .primary")
	m.waitForText("metrics", "relay-0")
	clickElement(".card")
	m.waitForText("state", "Live")

	m.runScript("sessionStorage.clear()")
	openPage("/compare#token=" + token)
	m.waitForText("fast-metrics", " ms")
	m.waitForText("slow-metrics", " ms")
	m.waitUntil("location.hash === ''")

	clusterPage := m.openTab()
	clusterPage.runActions(chromedp.EmulateViewport(360, 740), chromedp.Navigate(m.coordinatorURL+"/cluster#token="+token))
	clusterPage.waitUntil("document.querySelector('.tree li li')?.textContent.includes('relay-0')")
	clusterPage.waitForText("archives", "archive-2")

	longMatch := strings.Repeat("w", 128)
	openPage("/publish?match=" + longMatch)
	clickElement("#start")
	m.waitUntil("Number(document.querySelector('dd').textContent) > 15")
	clickElement("#finish")
	m.waitForText("status", "every frame is saved")
	openPage("/")
	m.waitUntil("document.getElementById('show-ended').click() || document.querySelector('.card[href^=\"replay\"]')")
	m.waitForText("matches", longMatch)
	clickElement(".card")
	m.waitUntil("window.player?.state === 'ended'")
	m.runScript("player.pause(); const position = player.shadowRoot.querySelector('input'); position.value = 0.2; position.dispatchEvent(new Event('change'))")
	m.waitUntil("player.state === 'paused' && player.currentTime >= 0.2 && player.currentTime < player.statistics.endSeconds")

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
