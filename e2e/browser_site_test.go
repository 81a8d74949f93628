package e2e

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"slices"
	"testing"
	"time"

	"github.com/chromedp/cdproto/input"
	"github.com/chromedp/cdproto/page"
	"github.com/chromedp/chromedp"

	"tuvalo.example/spectator/internal/localcluster"
	"tuvalo.example/spectator/internal/testing/mediatest"
	"tuvalo.example/spectator/internal/testing/testcluster"
	"tuvalo.example/spectator/internal/testing/testenv"
)

// browserSite is a tab on the pages, behind a proxy's path prefix. Its cluster has the
// live match "final", the finished match "recorded" of 10 s, and "silent", whose encoder has left.
type browserSite struct {
	*browserTab
	match *browserMatch
	url   string
	video []byte
}

// The subtests share a browser and a cluster. Each also passes alone.
func TestBrowserSite(t *testing.T) {
	runInParallel(t, browserCoreCount)
	// Without the back/forward cache, a page must restore its own state.
	m := startBrowserMatch(t, localcluster.Spec{Archives: 3}, smallMatchKbps, chromedp.Flag("disable-back-forward-cache", true))
	site := browserSite{m.browserTab, m, startPrefixProxy(t, m.coordinatorURL), mediatest.EncodePattern(t, 301, replayX264Options+"-g 60")}
	site.saveMatch("recorded")
	saveEpoch(t, m.cluster, "silent", site.video, 0).Close()
	for _, subtest := range []struct {
		name  string
		check func(*browserSite)
	}{
		{"FeaturedMatch", checkFeaturedMatch}, // before "final" has the most viewers
		{"PhoneLayouts", checkPhoneLayouts},
		{"CardOrder", checkCardOrder},
		{"SearchAndBack", checkSearchAndBack},
		{"NaturalSize", checkNaturalSize},
		{"Properties", checkProperties},
		{"SelfHosting", checkSelfHosting},
		{"MoveToAnotherDocument", checkMoveToAnotherDocument},
		{"TokenSnippet", checkTokenSnippet},
		{"ClusterLayout", checkClusterLayout},
		{"LiveControls", checkLiveControls},
		{"ReplayControls", checkReplayControls},
		{"Firefox", checkFirefoxPlayback},
		{"MatchEnd", checkMatchEnd}, // ends "final"
		{"Package", checkPackage},
		{"Publish", checkPublishPage},
	} {
		t.Run(subtest.name, func(t *testing.T) {
			site.browserTab = (&browserTab{t: t, ctx: m.ctx}).openTab()
			site.runActions(chromedp.EmulateViewport(1280, 900))
			subtest.check(&site)
		})
	}
}

// startPrefixProxy returns a URL that ends in /live. A request outside it fails the test.
func startPrefixProxy(t *testing.T, coordinatorURL string) string {
	proxy, mux := httputil.NewSingleHostReverseProxy(testenv.Must(url.Parse(coordinatorURL))(t)), http.NewServeMux()
	proxy.ErrorHandler = func(w http.ResponseWriter, _ *http.Request, _ error) { w.WriteHeader(http.StatusBadGateway) }
	mux.Handle("/live/", http.StripPrefix("/live", proxy))
	mux.HandleFunc("/", func(_ http.ResponseWriter, request *http.Request) {
		t.Errorf("the request for %s lacks the path prefix", request.URL)
	})
	server := httptest.NewServer(mux)
	t.Cleanup(server.Close)
	return server.URL + "/live"
}

func (s *browserSite) openPage(path string) {
	s.t.Helper()
	s.runActions(chromedp.Navigate(s.url + path))
}

// runBeforePages runs script at the start of every later page of this tab.
func (b *browserTab) runBeforePages(script string) {
	b.t.Helper()
	parameters := page.AddScriptToEvaluateOnNewDocumentParams{Source: "{" + script + "}"}
	testenv.Must(chromedp.Call(b.ctx, page.AddScriptToEvaluateOnNewDocument, parameters))(b.t)
}

func (s *browserSite) saveMatch(match string) {
	testenv.RequireNoError(s.t, saveEpoch(s.t, s.match.cluster, match, s.video, 0).Finish(testcluster.NewContext(s.t)))
}

// selectPart returns a JavaScript expression for a part of the element "player".
func selectPart(name string) string {
	return fmt.Sprintf("player.shadowRoot.querySelector('[part=%s]')", name)
}

// waitUntilOnScreen waits until all of a JavaScript expression's element is in the viewport.
func (b *browserTab) waitUntilOnScreen(element string) {
	b.t.Helper()
	b.waitUntil("(({ top, left, bottom, right, height }) => height > 0 && top >= 0 && left >= 0 && bottom <= innerHeight + 1 && right <= innerWidth)"+
		"(%s.getBoundingClientRect())", element)
}

func (b *browserTab) findCenter(element string) (x, y float64) {
	b.t.Helper()
	b.waitUntilOnScreen(element)
	box := testenv.Must(evaluateScript[map[string]float64](b, element+".getBoundingClientRect().toJSON()"))(b.t)
	return box["x"] + box["width"]/2, box["y"] + box["height"]/2
}

func (b *browserTab) clickElement(element string, options ...chromedp.MouseOption) {
	b.t.Helper()
	x, y := b.findCenter(element)
	b.runActions(chromedp.MouseEvent(input.DispatchMouseEventTypeMouseMoved, x, y), chromedp.MouseClickXY(x, y, options...))
}

// tapElement sets the events' timestamps, so that tapCount taps form one gesture however late they are delivered.
func (b *browserTab) tapElement(element string, tapCount int) {
	b.t.Helper()
	const eventInterval = 50 * time.Millisecond
	x, y := b.findCenter(element)
	events := slices.Repeat([]input.DispatchTouchEventParams{
		{Type: input.DispatchTouchEventTypeTouchStart, TouchPoints: []*input.TouchPoint{{X: x, Y: y}}},
		{Type: input.DispatchTouchEventTypeTouchEnd, TouchPoints: []*input.TouchPoint{}},
	}, tapCount)
	endTime := time.Now()
	for index, event := range events {
		eventTime := endTime.Add(time.Duration(index+1-len(events)) * eventInterval)
		event.Timestamp = input.TimeSinceEpoch(float64(eventTime.UnixMilli()) / 1000)
		testenv.Must(chromedp.Call(b.ctx, input.DispatchTouchEvent, event))(b.t)
	}
}

// enterText replaces the text of the input with this ID, as pasting does.
func (b *browserTab) enterText(id, text string) {
	b.t.Helper()
	b.runScript("const input = document.getElementById(%q); input.focus(); input.select()", id)
	testenv.Must(chromedp.Call(b.ctx, input.InsertText, input.InsertTextParams{Text: text}))(b.t)
}
