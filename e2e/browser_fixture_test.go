package e2e

import (
	"context"
	"crypto/sha256"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"tuvalo.example/spectator/internal/localcluster"
	"tuvalo.example/spectator/internal/media/source"
	"tuvalo.example/spectator/internal/media/synthetic"
	"tuvalo.example/spectator/internal/testing/browser"
	"tuvalo.example/spectator/internal/testing/testcluster"
	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

// browserTab is a tab of headless Chromium. An uncaught exception or a
// Content-Security-Policy violation in it fails the test.
type browserTab struct {
	t   *testing.T
	ctx context.Context
}

func startBrowser(t *testing.T, options ...chromedp.ExecAllocatorOption) *browserTab {
	defaults := append(browser.GetChromiumOptions(testenv.RequireProgram(t, "chromium")), chromedp.WSURLReadTimeout(testcluster.Timeout))
	allocator, cancel := chromedp.NewExecAllocator(context.Background(), append(defaults, options...)...)
	t.Cleanup(cancel)
	return (&browserTab{t: t, ctx: allocator}).openTab()
}

// openTab opens a new window of the same browser, unless options say otherwise.
func (b *browserTab) openTab(options ...chromedp.ContextOption) *browserTab {
	ctx, cancel := chromedp.NewContext(b.ctx, options...)
	var group sync.WaitGroup
	b.t.Cleanup(func() {
		cancel()
		group.Wait()
	})
	testenv.RequireNoError(b.t, chromedp.Do(ctx))
	messages := chromedp.Console(ctx)
	group.Go(func() {
		for message, err := range messages {
			if err == nil && (message.IsException() || strings.Contains(message.String(), "Content Security Policy")) {
				b.t.Errorf("browser console: %v", message)
			}
		}
	})
	return &browserTab{t: b.t, ctx: ctx}
}

func (b *browserTab) runActions(actions ...chromedp.Action[chromedp.Void]) {
	b.t.Helper()
	ctx, cancel := context.WithTimeout(b.ctx, testcluster.Timeout)
	defer cancel()
	testenv.RequireNoError(b.t, chromedp.Do(ctx, actions...))
}

func evaluateScript[T any](b *browserTab, script string) (T, error) {
	ctx, cancel := context.WithTimeout(b.ctx, testcluster.Timeout)
	defer cancel()
	return chromedp.Run(ctx, chromedp.Evaluate[T](script, chromedp.EvalAwaitPromise))
}

func (b *browserTab) runScript(format string, arguments ...any) {
	b.t.Helper()
	testenv.Must(evaluateScript[bool](b, "(async () => {"+fmt.Sprintf(format, arguments...)+"; return true})()"))(b.t)
}

// waitUntil polls a JavaScript condition.
func (b *browserTab) waitUntil(format string, arguments ...any) {
	b.t.Helper()
	condition := fmt.Sprintf(format, arguments...)
	testenv.WaitUntil(b.t, testcluster.Timeout, func() error {
		if isMet, err := evaluateScript[bool](b, "Boolean("+condition+")"); isMet || err != nil {
			return err
		}
		state, _ := evaluateScript[string](b, "JSON.stringify([window.states, window.errorCode, window.player?.statistics, window.publisher, window.getBeepDelaysMs?.(), document.body.innerText])")
		return fmt.Errorf("%s is false; the page has %s", condition, state)
	})
}

// openGame loads testdata/browser from another site than the cluster's, under the
// Content-Security-Policy that docs/browser.md gives to games.
func (b *browserTab) openGame(coordinatorURL string, mux *http.ServeMux) {
	mux.HandleFunc("/", func(w http.ResponseWriter, request *http.Request) {
		policy := fmt.Sprintf("script-src 'self' %s; worker-src 'self' blob:; style-src 'self'", coordinatorURL)
		w.Header().Set("Content-Security-Policy", policy)
		http.FileServer(http.Dir("testdata/browser")).ServeHTTP(w, request)
	})
	server := httptest.NewServer(mux)
	b.t.Cleanup(server.Close)
	b.runActions(chromedp.Navigate(strings.Replace(server.URL, "127.0.0.1", "localhost", 1)))
}

// drawnPicture is a record of player-probe.js.
type drawnPicture struct {
	Timestamp     protocol.Microseconds
	DrawnAtMillis int64
	DrawingMillis int
	Hash          [sha256.Size]byte
	Counter       int
}

func (b *browserTab) waitForPictures(count int) {
	b.t.Helper()
	b.waitUntil("records.length >= %d", testenv.Must(evaluateScript[int](b, "records.length"))(b.t)+count)
}

// takePictures returns the pictures since the previous call, and requires increasing timestamps.
func (b *browserTab) takePictures() []drawnPicture {
	b.t.Helper()
	pictures := testenv.Must(evaluateScript[[]drawnPicture](b, "Promise.all(records.splice(0))"))(b.t)
	if len(pictures) == 0 {
		b.t.Fatal("no picture was drawn")
	}
	for index, picture := range pictures[1:] {
		if picture.Timestamp <= pictures[index].Timestamp {
			b.t.Fatalf("timestamp %d was drawn after %d", picture.Timestamp, pictures[index].Timestamp)
		}
	}
	return pictures
}

// browserMatch is a cluster with the synthetic match "final", and a game's page that can embed it.
type browserMatch struct {
	*browserTab
	cluster         *testcluster.Cluster
	coordinatorURL  string
	renderer        *synthetic.Encoder
	tagsByTimestamp sync.Map
	endMatch        func()
}

// startBrowserMatch publishes at a fixed bitrate, so that a lone slow viewer stays slow.
func startBrowserMatch(t *testing.T, spec localcluster.Spec, bitrateKbps int, browserOptions ...chromedp.ExecAllocatorOption) *browserMatch {
	m := &browserMatch{browserTab: startBrowser(t, browserOptions...), cluster: testcluster.Start(t, spec)}
	config := synthetic.DefaultConfig("final")
	config.BitrateKbps = bitrateKbps
	m.coordinatorURL, m.renderer = m.cluster.CoordinatorURLs()[0], testenv.Must(synthetic.NewEncoder(config))(t)
	frames := testenv.Must(source.NewSynthetic(config))(t)
	options := frames.GetOptions()
	options.Config.BitrateKbps = 0
	publisher := testenv.Must(m.cluster.Client.Publish(testcluster.NewContext(t), config.Match, options))(t)

	ctx, cancel := context.WithCancel(t.Context())
	var group sync.WaitGroup
	group.Go(func() {
		if err := source.CopyFrames(ctx, publisher, frames, 0, m.recordTag); err != nil {
			t.Error(err)
		}
	})
	t.Cleanup(publisher.Close)
	t.Cleanup(group.Wait)
	m.endMatch = func() {
		cancel()
		group.Wait()
		testenv.RequireNoError(t, publisher.Finish(testcluster.NewContext(t)))
	}
	m.openGame(m.coordinatorURL, http.NewServeMux())
	return m
}

func (m *browserMatch) recordTag(frame *protocol.Frame) {
	if tag, err := synthetic.ParseTag(frame.Payload); err == nil {
		m.tagsByTimestamp.Store(frame.Timestamp, tag)
	}
}

func (m *browserMatch) embedPlayer() {
	m.runScript("await embedPlayer(%q, {match: 'final'})", m.coordinatorURL)
	m.waitForPictures(15)
}

func (m *browserMatch) findCurrentRelay() *localcluster.Node {
	m.waitUntil("player.statistics?.relay")
	return m.cluster.FindNode(testenv.Must(evaluateScript[string](m.browserTab, "player.statistics.relay"))(m.t))
}

func (m *browserMatch) findTag(timestamp protocol.Microseconds) (tag synthetic.Tag) {
	m.t.Helper()
	testenv.WaitUntil(m.t, testcluster.Timeout, func() error {
		value, ok := m.tagsByTimestamp.Load(timestamp.Duration())
		if !ok {
			return fmt.Errorf("no published frame has timestamp %d", timestamp)
		}
		tag = value.(synthetic.Tag)
		return nil
	})
	return tag
}

// requireExactPixels returns the tag of the picture's frame.
func (m *browserMatch) requireExactPixels(picture drawnPicture) synthetic.Tag {
	m.t.Helper()
	tag := m.findTag(picture.Timestamp)
	if picture.Hash != sha256.Sum256(m.renderer.RenderPicture(tag.Sequence)) {
		m.t.Fatalf("the picture of frame %d has the wrong pixels", tag.Sequence)
	}
	return tag
}

// checkLivePictures checks the pixels, order and age of every picture since the
// previous call, and returns how many frames between them were not drawn.
func (m *browserMatch) checkLivePictures() (skippedCount int) {
	m.t.Helper()
	var sequences []uint32
	var maxAge time.Duration
	var drawingMillis int
	for _, picture := range m.takePictures() {
		drawingMillis += picture.DrawingMillis
		tag := m.requireExactPixels(picture)
		sequences = append(sequences, tag.Sequence)
		maxAge = max(maxAge, time.Duration(picture.DrawnAtMillis)*time.Millisecond-tag.CaptureTime)
	}
	if maxAge > protocol.MaxFrameAge {
		m.t.Errorf("a picture was drawn %v after its capture", maxAge)
	}
	skippedCount = int(sequences[len(sequences)-1]-sequences[0]) + 1 - len(sequences)
	m.t.Logf("%d pictures drawn in a mean of %d ms, %d frames skipped, highest age %v",
		len(sequences), drawingMillis/len(sequences), skippedCount, maxAge)
	return skippedCount
}
