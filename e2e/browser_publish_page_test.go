package e2e

import (
	"context"
	"fmt"
	"regexp"
	"testing"

	"github.com/chromedp/cdproto/page"
	"github.com/chromedp/chromedp"

	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/localcluster"
	"tuvalo.example/spectator/internal/testing/testcluster"
	"tuvalo.example/spectator/internal/testing/testenv"
)

// publishPage is a tab on /publish. Its match has the name of the subtest.
type publishPage struct {
	*browserTab
	cluster *testcluster.Cluster
	match   string
}

// The subtests share a browser and a cluster. Each also passes alone.
func TestBrowserPublishPage(t *testing.T) {
	runInParallel(t, browserCoreCount)
	browser, c := startBrowser(t), testcluster.Start(t, localcluster.Spec{Archives: 3})
	for _, subtest := range []struct {
		name  string
		check func(*publishPage)
	}{
		{"LeaveAndContinue", checkLeavingAndContinuing},
		{"OperatorEnd", checkEndByOperator},
		{"EndInOutage", checkEndDuringOutage},
	} {
		t.Run(subtest.name, func(t *testing.T) {
			p := &publishPage{(&browserTab{t: t, ctx: browser.ctx}).openTab(), c, subtest.name}
			p.runActions(
				chromedp.EmulateViewport(1280, 900),
				chromedp.Navigate(c.CoordinatorURLs()[0]+"/publish?match="+p.match),
			)
			p.clickElement("start")
			p.waitForText("status", "Live.")
			p.waitUntil("%s > 0", selectMetric("Frames saved"))
			subtest.check(p)
		})
	}
}

// selectMetric returns a JavaScript expression for the number that has this label.
func selectMetric(label string) string {
	return fmt.Sprintf("Number([...document.querySelectorAll('dt')].find(({ textContent }) => textContent === %q)"+
		".nextSibling.textContent.replace(',', ''))", label)
}

// answerLeaveDialog runs script, and requires that the browser asks whether to leave the page.
func (p *publishPage) answerLeaveDialog(script string, leaves bool) {
	p.t.Helper()
	ctx, cancel := context.WithTimeout(p.ctx, testcluster.Timeout)
	defer cancel()
	dialogs := chromedp.Events(ctx, page.JavascriptDialogOpening)
	p.runScript("setTimeout(() => %s, 50)", script)
	for dialog, err := range dialogs {
		if err != nil || dialog.Type != page.DialogTypeBeforeunload {
			break
		}
		testenv.Must(
			chromedp.Call(ctx, page.HandleJavaScriptDialog, page.HandleJavaScriptDialogParams{Accept: leaves}),
		)(
			p.t,
		)
		return
	}
	p.t.Fatalf("%s opened no beforeunload dialog", script)
}

func checkLeavingAndContinuing(p *publishPage) {
	p.answerLeaveDialog("document.querySelector('.brand').click()", false)
	p.waitForText("status", "Live.")
	p.answerLeaveDialog("location.reload()", true)
	p.waitUntil("!start.disabled")
	waitForMatchInfo(p.t, p.cluster, p.match, isStalled)

	p.clickElement("start")
	p.waitForText("error", "already has a recording")
	if info := getMatchInfo(p.t, p.cluster, p.match); info.Epoch != 1 {
		p.t.Fatalf("match = %+v, expected epoch 1 until the user agrees to continue it", info)
	}
	p.clickElement("error.querySelector('button')")
	p.waitForText("status", "Live.")
	p.clickElement("finish")
	p.waitForText("status", "has ended, and every frame of this broadcast is saved")
	if info := getMatchInfo(p.t, p.cluster, p.match); info.Epoch != 2 {
		p.t.Errorf("match = %+v, expected epoch 2", info)
	}
	p.runActions(chromedp.Reload()) // a dialog would block it
}

func checkEndByOperator(p *publishPage) {
	testenv.Must(p.cluster.RunCommand(p.t, "end", "--match="+p.match))(p.t)
	p.waitForText("error", "An operator has ended this match")
	p.waitForText("status", "Not publishing.")
	p.runActions(chromedp.Reload())
}

func checkEndDuringOutage(p *publishPage) {
	// This shortens the 30 s for which finish waits, and counts how often they pass.
	p.runScript(`const setRealTimeout = setTimeout;
		window.timeoutCount = 0;
		window.setTimeout = (callback, delayMs, ...rest) => delayMs === 30000
			? setRealTimeout(() => { timeoutCount++; callback(); }, 200) : setRealTimeout(callback, delayMs, ...rest)`)
	archives := p.cluster.ListNodes(cluster.RoleArchive)
	for _, archive := range archives {
		archive.Kill()
	}
	p.waitForText("error", "not being saved")
	p.waitUntil("%s > %s + 10", selectMetric("Frames encoded"), selectMetric("Frames saved"))
	p.clickElement("finish")
	p.waitUntil("timeoutCount >= 2")
	p.waitForText("status", "not saved yet")
	text := testenv.Must(evaluateScript[string](p.browserTab, "document.body.innerText"))(p.t)
	if regexp.MustCompile(`127\.0\.0\.1|archive-\d`).MatchString(text) {
		p.t.Errorf("the page names an internal node: %s", text)
	}
	p.answerLeaveDialog("location.reload()", false)

	for _, archive := range archives {
		testenv.RequireNoError(p.t, archive.Start())
	}
	p.waitForText("status", "has ended, and every frame is saved")
	frameCount := 0
	for _, count := range countReplayedFrames(p.t, p.cluster, p.match) {
		frameCount += count
	}
	p.waitUntil("%s === %d && error.hidden", selectMetric("Frames encoded"), frameCount)
}

func TestBrowserPublishPageCountsUnsavedFrames(t *testing.T) {
	runInParallel(t, browserCoreCount)
	tab, c := startBrowser(t), testcluster.Start(t, localcluster.Spec{})
	tab.runActions(
		chromedp.EmulateViewport(1280, 900),
		chromedp.Navigate(c.CoordinatorURLs()[0]+"/publish?match=final"),
	)
	tab.clickElement("start")
	tab.waitUntil("%s > 1", selectMetric("Frames encoded"))
	tab.clickElement("finish")
	tab.waitUntil("%s.test(document.getElementById('status').textContent)",
		`/^final has ended\. (\d+) of \1 frames were not saved\.$/`)
	tab.runActions(chromedp.Navigate(c.CoordinatorURLs()[0] + "/watch?match=final"))
	tab.waitUntil("player.state === 'ended' && %s.hidden && document.getElementById('replay-link').hidden", selectPart("action"))
}
