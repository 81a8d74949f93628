package e2e

import (
	"testing"

	"github.com/chromedp/chromedp"

	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/localcluster"
	"tuvalo.example/spectator/internal/testing/testcluster"
	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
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

	testenv.RequireNoError(t, c.Client.ScheduleMatch(t.Context(), "final", protocol.Schedule{Title: title}))
	list.runActions(chromedp.EmulateViewport(360, 740), chromedp.Navigate(c.CoordinatorURLs()[0]+"/?q=café"))
	list.waitForText("matches", title)
	list.waitForText("matches", "Upcoming")
	watch.waitUntil("player.state === 'scheduled'")
	watch.waitForText("title", title)

	publisher := c.StartMatch(t, "final", "--bitrate-kbps=300")
	watch.waitUntil("player.state === 'playing'")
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
