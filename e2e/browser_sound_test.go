package e2e

import (
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"tuvalo.example/spectator/client"
	"tuvalo.example/spectator/internal/localcluster"
	"tuvalo.example/spectator/internal/testing/mediatest"
	"tuvalo.example/spectator/internal/testing/testcluster"
	"tuvalo.example/spectator/internal/testing/testenv"
)

// embedProbedPlayer embeds a player with controls, whose flashes and beeps testdata/browser/sound.js records.
func (b *browserTab) embedProbedPlayer(coordinatorURL string) {
	b.t.Helper()
	b.runActions(chromedp.EmulateViewport(800, 600))
	b.runScript("await import('/sound.js'); await embedPlayer(%q, {match: 'final', controls: ''}); recordFlashes(player)", coordinatorURL)
}

// waitForSynchronizedBeats waits until two flashes in a row are within 45 ms of their beeps.
// A busy host delays single pictures, whereas a wrong offset affects every one.
func (b *browserTab) waitForSynchronizedBeats() {
	b.t.Helper()
	b.runScript("clearBeats()")
	b.waitUntil("getBeepDelaysMs().some((delayMs, index, all) => Math.max(Math.abs(delayMs), Math.abs(all[index + 1])) <= 45)")
	b.t.Logf("beeps followed their flashes by %.0f ms", testenv.Must(evaluateScript[[]float64](b, "getBeepDelaysMs()"))(b.t))
}

func TestBrowserPlaysTheSoundOfACanvasGame(t *testing.T) {
	runInParallel(t, browserCoreCount)
	game, c := startBrowser(t), testcluster.Start(t, localcluster.Spec{Relays: 2, Archives: 3})
	viewer, coordinatorURL := game.openTab(), c.CoordinatorURLs()[0]
	game.openGame(coordinatorURL, http.NewServeMux())
	game.runActions(chromedp.MouseClickXY(1, 1)) // lets the game's AudioContext run
	game.runScript("await import('/sound.js'); await publishBeats(%q, {match: 'final', bitrateKbps: 300})", coordinatorURL)
	viewer.openGame(coordinatorURL, http.NewServeMux())
	viewer.embedProbedPlayer(coordinatorURL)
	waitForAudioState := func(state, buttonName string) {
		t.Helper()
		viewer.waitUntil("player.state === 'playing' && player.audioState === %q && %s.ariaLabel === %q", state, selectPart("mute"), buttonName)
	}

	waitForAudioState("muted", "Unmute")
	viewer.clickElement("player")
	waitForAudioState("on", "Mute")
	viewer.waitForSynchronizedBeats()
	c.FindNode(testenv.Must(evaluateScript[string](viewer, "player.statistics.relay"))(t)).Kill()
	viewer.waitUntil("player.statistics.connectionCount > 1")
	viewer.waitForSynchronizedBeats()

	viewer.runActions(chromedp.KeyEvent(kb.ArrowDown + "m"))
	waitForAudioState("muted", "Unmute")
	viewer.clickElement(selectPart("mute"))
	waitForAudioState("on", "Mute")
	viewer.waitUntil("player.volume === 0.95 && %s.ariaValueText === '95%%'", selectPart("volume"))

	viewer.runScript("player.toggleAttribute('replay'); player.seek(1.5)")
	viewer.waitUntil("player.statistics?.endSeconds")
	viewer.waitForSynchronizedBeats()

	viewer.runScript("preloadInWorkers('/no-audio-decoder.js'); player.toggleAttribute('replay')")
	waitForAudioState("unavailable", "This browser cannot play the sound")
	viewer.waitForPictures(10)
	game.runScript("await publisher.finish()")
	viewer.waitUntil("player.state === 'ended'")
}

func TestBrowserPlaysAACAndBFrames(t *testing.T) {
	runInParallel(t, browserCoreCount)
	sound := mediatest.AAC
	sound.Options += " -frag_duration 1000000" // on a pipe, ffmpeg cannot write the size of a long fragment
	clip := mediatest.EncodeClip(t, 90, "-g 60 -bf 3 -b_strategy 0", sound)
	viewer, c := startBrowser(t), testcluster.Start(t, localcluster.Spec{Archives: 3})
	viewer.openGame(c.CoordinatorURLs()[0], http.NewServeMux())
	publisher := testenv.Must(c.Client.Publish(testcluster.NewContext(t), "final", client.PublishOptions{Config: clip.Config}))(t)
	var group sync.WaitGroup
	t.Cleanup(publisher.Close)
	t.Cleanup(group.Wait)
	group.Go(func() { writeClip(t, publisher, clip) })

	viewer.embedProbedPlayer(c.CoordinatorURLs()[0])
	viewer.runScript("window.timestamps = []; player.addEventListener('frame', ({ detail }) => timestamps.push(detail.picture.timestamp))")
	viewer.waitUntil("player.audioState === 'muted'")
	viewer.clickElement(selectPart("mute"))
	// Three pyramids of B-frames without a missing picture.
	const hasEveryPicture = "timestamps.some((timestamp, index) => timestamps[index + 12] - timestamp < 401000)"
	for _, script := range []string{"", "player.toggleAttribute('replay'); player.seek(0.7)"} {
		viewer.runScript("%s; await 0; records.length = timestamps.length = 0", script)
		viewer.waitForSynchronizedBeats()
		viewer.waitUntil(hasEveryPicture)
		viewer.takePictures()
	}
}

// writeClip publishes clip in real time, until the test ends.
func writeClip(t *testing.T, publisher *client.Publisher, clip *mediatest.Clip) {
	startTime := time.Now()
	for _, frame := range clip.Frames {
		select {
		case <-t.Context().Done():
			return
		case <-time.After(time.Until(startTime.Add(frame.Timestamp))):
		}
		if _, err := publisher.WriteFrame(client.EncodedFrame{
			Kind: frame.Kind, Timestamp: frame.Timestamp, PresentationOffset: frame.PresentationOffset, Payload: frame.Payload,
		}); err != nil {
			t.Error(err)
			return
		}
	}
}
