package e2e

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/chromedp/cdproto/browser"
	"github.com/chromedp/chromedp"

	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/localcluster"
	"tuvalo.example/spectator/internal/testing/mediatest"
	"tuvalo.example/spectator/internal/testing/testcluster"
	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

// replaySite is a tab on the pages of a cluster in which a match is interrupted after 2 s without an encoder.
type replaySite struct {
	browserSite
	cluster           *testcluster.Cluster
	downloadDirectory string
}

// The subtests share a browser and a cluster. Each also passes alone.
func TestBrowserReplayPages(t *testing.T) {
	runInParallel(t, browserCoreCount)
	first := startBrowser(t)
	c := testcluster.Start(t, localcluster.Spec{
		Archives: 3, ConfigureNode: withFlags(cluster.RoleCoordinator, "--abandon-timeout=2s"),
	})
	video := mediatest.EncodePattern(t, 301, replayX264Options+"-g 60")
	for _, subtest := range []struct {
		name  string
		check func(*replaySite)
	}{
		{"DownloadAndLink", checkDownloadAndLink},
		{"VP8Download", checkVP8Download},
		{"DownloadInParts", checkDownloadInParts},
		{"LongFile", checkLongFile},
		{"Rewind", checkRewind},
		{"UpcomingMatch", checkUpcomingReplay},
		{"CancelledAndDeletedMatches", checkMatchesWithoutReplay},
	} {
		t.Run(subtest.name, func(t *testing.T) {
			tab := (&browserTab{t: t, ctx: first.ctx}).openTab()
			site := replaySite{browserSite{browserTab: tab, url: c.CoordinatorURLs()[0], video: video}, c, t.TempDir()}
			site.runActions(chromedp.EmulateViewport(1280, 900))
			testenv.Must(chromedp.Call(tab.ctx, browser.SetDownloadBehavior, browser.SetDownloadBehaviorParams{
				Behavior: browser.SetDownloadBehaviorBehaviorAllow, DownloadPath: site.downloadDirectory,
			}))(t)
			subtest.check(&site)
		})
	}
}

// requireDownload waits for a file with the pictures of video, and removes it.
func (s *replaySite) requireDownload(name string, expected []string) {
	s.t.Helper()
	path := filepath.Join(s.downloadDirectory, name)
	testenv.WaitUntil(s.t, testcluster.Timeout, func() error {
		_, err := os.Stat(path)
		return err
	})
	if actual := mediatest.DecodeInput(s.t, "-i "+path); !slices.Equal(actual, expected) {
		s.t.Errorf("the %d pictures of %s differ from the %d expected", len(actual), name, len(expected))
	}
	testenv.RequireNoError(s.t, os.Remove(path))
}

func checkDownloadAndLink(s *replaySite) {
	publisher, pictures := saveEpoch(s.t, s.cluster, "final", s.video, 0), mediatest.DecodePictures(s.t, s.video)
	s.openPage("/replay?match=final&t=0:07")
	s.runScript("player.pause()")
	s.waitUntil("player.state === 'paused' && player.statistics.endSeconds === 10")
	s.clickElement("download")
	s.requireDownload("final.mp4", pictures) // with the last GOP, which is not listed yet
	testenv.RequireNoError(s.t, publisher.Finish(testcluster.NewContext(s.t)))
	s.waitUntil("!player.statistics.isLive")
	s.clickElement("download")
	s.requireDownload("final.mp4", pictures)

	s.runScript("navigator.clipboard.writeText = async (text) => { window.copiedText = text; }; player.seek(3.5)")
	s.waitUntil("player.currentTime === 3.5")
	s.clickElement("document.getElementById('copy-link')")
	s.waitUntil("window.copiedText === %q", s.url+"/replay?match=final&t=3")
	// The click precedes the seek's picture, and the button's new label must not move its neighbor.
	s.runScript(`const button = document.getElementById('copy-link');
		player.seek(6);
		await null;
		button.click();
		await null;
		window.copyWidth = button.offsetWidth`)
	s.waitUntil("copiedText.endsWith('&t=6') && document.getElementById('copy-link').textContent.startsWith('Copy')")
	s.waitUntil("document.getElementById('copy-link').offsetWidth === copyWidth")
	s.runScript("for (const type of ['input', 'pointercancel']) %s.dispatchEvent(new Event(type)); player.seek(1)", selectPart("position"))
	s.waitUntil("%s.valueAsNumber === 1", selectPart("position"))
	// Only a pause or a seek changes the address, so it still has t=1.
	s.runScript(`player.play();
		await new Promise((resolve) => player.addEventListener('frame', () => player.currentTime > 2 && resolve()));
		Object.defineProperty(player, 'position', { value: player.position });
		Object.defineProperty(player, 'state', { value: 'playing' })`)
	s.runBeforePages("addEventListener('frame', () => { window.startSeconds ??= player.currentTime; }, true)")
	s.runActions(chromedp.Reload())
	s.waitUntil("window.startSeconds > 2")
	s.runActions(chromedp.EmulateViewport(360, 740))
	s.waitUntilOnScreen("download")
	s.waitUntilOnScreen("player")
}

func checkVP8Download(s *replaySite) {
	video := mediatest.EncodePattern(s.t, 40, mediatest.TwoLayerVP8)
	testenv.RequireNoError(s.t, saveEpoch(s.t, s.cluster, "vp8", video, 0).Finish(testcluster.NewContext(s.t)))
	s.openPage("/replay?match=vp8")
	s.clickElement("download")
	s.requireDownload("vp8.webm", mediatest.DecodePictures(s.t, video))

	s.openPage("/v1/matches/vp8/recording.mp4")
	s.waitUntil("document.contentType === 'text/html' && document.body.innerText.includes('VP8')")
	s.clickElement("document.links[0]")
	s.requireDownload("vp8.webm", mediatest.DecodePictures(s.t, video))
}

// checkDownloadInParts continues a match with another codec, as a second browser does.
func checkDownloadInParts(s *replaySite) {
	continuation := mediatest.EncodePattern(s.t, 40, mediatest.TwoLayerVP8)
	saveEpoch(s.t, s.cluster, "parts", s.video, 0).Close()
	testenv.RequireNoError(s.t, saveEpoch(s.t, s.cluster, "parts", continuation, 0).Finish(testcluster.NewContext(s.t)))
	baseURL := fetchReplayURLs(s.t, s.cluster, "parts")[0]
	waitForBody(s.t, s.cluster, baseURL+"media.m3u8", func(body string) bool { return strings.HasSuffix(body, "#EXT-X-ENDLIST\n") })
	s.openPage("/replay?match=parts")
	s.clickElement("download")
	for index, video := range [][]byte{s.video, continuation} {
		s.clickElement(fmt.Sprintf("error.querySelectorAll('button')[%d]", index))
		s.requireDownload([]string{"parts.mp4", "parts.webm"}[index], mediatest.DecodePictures(s.t, video))
	}
}

// checkLongFile counts reads instead of time: the first byte and the index of a file must need no segment.
func checkLongFile(s *replaySite) {
	const loadMetric = "tuvalo_replay_segment_loads_total"
	options := "-vf setpts=30*PTS -r 1 -c:v libx264 -preset ultrafast -bf 0 -g 2 -qp 45 -f matroska"
	video, relay := mediatest.EncodePattern(s.t, 3600, options), s.cluster.FindNode("relay-0")
	testenv.RequireNoError(s.t, saveEpoch(s.t, s.cluster, "hour", video, 0).Finish(testcluster.NewContext(s.t)))
	address := fetchReplayURLs(s.t, s.cluster, "hour")[0] + "recording.mp4"
	loadCount := readUnlabeledMetric(s.t, relay, loadMetric)
	s.openGame(s.url, http.NewServeMux())
	s.runScript(`for (const range of ['bytes=0-99', 'bytes=-100']) {
		const response = await fetch(%q, {headers: {range}, cache: 'no-store'});
		if ((await response.bytes()).length !== 100) throw new Error(range);
	}`, address)
	if count := readUnlabeledMetric(s.t, relay, loadMetric) - loadCount; count != 0 {
		s.t.Errorf("the relay loaded %v segments for the start and the end of the file", count)
	}
	s.runScript(`window.video = Object.assign(document.createElement('video'), {crossOrigin: 'anonymous', src: %q});
		video.currentTime = 3590`, address)
	s.waitUntil("video.duration === 3600 && video.currentTime === 3590 && video.readyState >= video.HAVE_CURRENT_DATA")
}

func checkRewind(s *replaySite) {
	// The live epoch follows 50 s of video.
	saveEpoch(s.t, s.cluster, "long", slices.Repeat(s.video, 5), 0).Close()
	publisher := s.cluster.StartMatch(s.t, "long", "--bitrate-kbps=300")
	s.openPage("/watch?match=long")
	s.runScript(`window.linkErrors = [];
		player.addEventListener('frame', () => {
			const seconds = new URL(document.getElementById('replay-link').href).searchParams.get('t');
			linkErrors.push(seconds - Math.max(Math.floor(player.currentTime) - 15, 0));
		})`)
	s.waitUntil("player.currentTime > 52 && linkErrors.length > 60")
	s.waitUntil("linkErrors.every((seconds) => seconds === 0)")
	s.clickElement("document.getElementById('replay-link')")
	const recordStart = "player.addEventListener('frame', () => { window.startSeconds ??= player.currentTime; })"
	s.waitUntil("location.pathname === '/replay' && window.player?.currentTime > 0")
	s.runScript(recordStart)
	s.waitUntil("startSeconds > 30")

	// The button of an embedded player rewinds too.
	s.openPage("/watch?match=long")
	s.runScript("const copy = player.cloneNode(); player.replaceWith(copy)")
	s.waitUntil("player.currentTime > 52")
	publisher.Kill()
	s.waitUntil("player.state === 'interrupted'")
	s.runScript("window.liveSeconds = player.currentTime; %s", recordStart)
	s.clickElement(selectPart("action"))
	s.waitUntil("player.hasAttribute('replay') && Math.abs(liveSeconds - 15 - window.startSeconds) < 2")
	s.runScript("player.seek(liveSeconds - 0.5)")
	s.waitUntil("player.state === 'ended'")
}

func checkUpcomingReplay(s *replaySite) {
	testenv.RequireNoError(s.t, s.cluster.Client.ScheduleMatch(s.t.Context(), "upcoming", protocol.Schedule{}))
	s.openPage("/replay?match=upcoming")
	showsUpcoming := selectPart("text") + ".textContent.includes('has not started') && !download.checkVisibility()"
	s.waitUntil("player.state === 'scheduled' && %s", showsUpcoming)
	s.runScript("player.setAttribute('no-wait', '')")
	s.waitUntil("player.error?.code === 'unknown_match' && %s", showsUpcoming)
	s.runScript("player.removeAttribute('no-wait')")
	s.waitUntil("player.state === 'scheduled'")
	saveEpoch(s.t, s.cluster, "upcoming", s.video, 0)
	s.waitUntil("player.state === 'playing'")
}

func checkMatchesWithoutReplay(s *replaySite) {
	admin := s.cluster.Client
	requireNoReplay := func() {
		s.t.Helper()
		s.waitUntil("%s.textContent.includes('cancelled or deleted')", selectPart("text"))
		s.waitUntil("![%s, document.querySelector('#replay-link, #download')].some((offer) => offer.checkVisibility())",
			selectPart("action"))
	}
	testenv.RequireNoError(s.t, admin.ScheduleMatch(s.t.Context(), "cancelled", protocol.Schedule{}))
	// This shortens the interval between the page's requests for the schedule.
	s.runBeforePages(`const setRealTimeout = setTimeout;
		window.setTimeout = (callback, delayMs, ...rest) => setRealTimeout(callback, delayMs > 15000 ? 200 : delayMs, ...rest)`)
	s.openPage("/watch?match=cancelled")
	s.waitUntil("player.state === 'scheduled' && document.getElementById('replay-link').hidden")
	s.runActions(chromedp.KeyEvent(" "))
	testenv.RequireNoError(s.t, admin.ScheduleMatch(s.t.Context(), "cancelled", protocol.Schedule{Title: "Postponed"}))
	s.waitUntil("title.textContent === 'Postponed' && !player.paused")
	testenv.RequireNoError(s.t, admin.EndMatch(s.t.Context(), "cancelled"))
	requireNoReplay()
	s.runActions(chromedp.KeyEvent("k"))
	s.waitUntil("location.pathname === '/watch' && player.state === 'ended'")

	testenv.RequireNoError(s.t, saveEpoch(s.t, s.cluster, "deleted", s.video, 0).Finish(testcluster.NewContext(s.t)))
	s.openPage("/watch?match=deleted")
	s.waitUntil("%s.textContent === 'Watch the replay'", selectPart("action"))
	s.waitUntil("!document.getElementById('replay-link').hidden")
	testenv.RequireNoError(s.t, admin.DeleteMatch(s.t.Context(), "deleted"))
	for _, page := range []string{"/watch", "/replay"} {
		s.openPage(page + "?match=deleted")
		requireNoReplay()
	}
}
