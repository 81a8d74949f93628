package e2e

import (
	"testing"

	"github.com/chromedp/chromedp"

	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/localcluster"
	"tuvalo.example/spectator/internal/testing/testcluster"
	"tuvalo.example/spectator/internal/testing/testenv"
)

func TestBrowserFollowsAMatchFromBeforeItExistsToItsEnd(t *testing.T) {
	runInParallel(t, browserCoreCount)
	const title = `Café <img id="injected" src="icon.svg">`
	c := testcluster.Start(t, localcluster.Spec{ConfigureNode: withFlags(cluster.RoleCoordinator, "--abandon-timeout=2s")})
	list := startBrowser(t)
	watch := list.openTab()
	watch.runActions(chromedp.Navigate(c.CoordinatorURLs()[0] + "/watch?match=final"))
	watch.waitUntil("player.state === 'not_found'")
	watch.runScript("player.setAttribute('no-wait', '')")
	watch.waitUntil("player.error?.code === 'unknown_match'")
	watch.runScript("player.removeAttribute('no-wait')")
	watch.waitUntil("player.state === 'not_found'")

	const scheduleScript = `const body = JSON.stringify({ title: %q, %s: new Date(2031, 2, 1, 19, 30) });
		window.reply = await (await fetch('/v1/matches/final/schedule', { method: 'POST', body })).json()`
	watch.runScript(scheduleScript, title, "startsAt")
	watch.waitUntil("reply.code === 'bad_request' && /startsAt.*starts_at/.test(reply.message)")
	watch.runScript(scheduleScript, title, "starts_at")
	list.runActions(chromedp.EmulateViewport(360, 740), chromedp.Navigate(c.CoordinatorURLs()[0]+"/?q=café"))
	list.waitForText("matches", title)
	list.waitForText("matches", "Upcoming")
	watch.waitUntil("player.state === 'scheduled'")
	watch.waitForText("title", title)
	watch.waitUntil(`/Starts Mar 1, 7:30\sPM/.test(document.body.innerText)`)
	watch.runActions(chromedp.EmulateViewport(390, 720, chromedp.EmulateTouch))
	watch.runScript("player.onclick = () => { window.wasTapped = true; }")
	watch.tapElement(selectPart("text"), 1)
	watch.waitUntil("window.wasTapped && !player.paused")

	publisher := c.StartMatch(t, "final", "--bitrate-kbps=300")
	watch.waitUntil("player.state === 'playing' && !document.body.innerText.includes('Starts')")
	publisher.Kill()
	watch.waitUntil("player.state === 'interrupted' && player.shadowRoot.textContent.includes('interrupted')")
	// Without archive nodes, waiting for saves would keep a restarted encoder out.
	_, err := c.RunCommand(t, "publish", "--match=final", "--duration=500ms", "--keep-open", "--save-timeout=1h")
	testenv.RequireErrorContains(t, err, "not saved")
	c.StartMatch(t, "final", "--bitrate-kbps=300")
	watch.runScript("await new Promise((resolve) => player.addEventListener('frame', ({detail}) => detail.epoch > 2 && resolve()))")
	watch.waitUntil("player.state === 'playing'")
	testenv.RequireNoError(t, c.Client.EndMatch(t.Context(), "final"))
	watch.waitUntil("player.state === 'ended' && !window.injected")
}
