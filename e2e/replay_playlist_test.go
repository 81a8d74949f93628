package e2e

import (
	"fmt"
	"math"
	"net/http"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/localcluster"
	"tuvalo.example/spectator/internal/testing/mediatest"
	"tuvalo.example/spectator/internal/testing/testcluster"
	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

var segmentPattern = regexp.MustCompile(`#EXTINF:(.+),\n(.+)\n`)

func findPlaylistNumber(t *testing.T, playlist, prefix string) float64 {
	t.Helper()
	found := regexp.MustCompile(prefix + `(\d+)`).FindStringSubmatch(playlist)
	if found == nil {
		t.Fatalf("the playlist lacks %s:\n%s", prefix, playlist)
	}
	return testenv.Must(strconv.ParseFloat(found[1], 64))(t)
}

// measurePeakBitrate follows RFC 8216, section 4.1, and checks each duration against section 4.3.3.1.
func measurePeakBitrate(t *testing.T, c *testcluster.Cluster, baseURL string) (peak float64) {
	t.Helper()
	_, _, playlist := fetchResource(t, c, baseURL+"media.m3u8")
	target := findPlaylistNumber(t, playlist, "TARGETDURATION:")
	var durations, sizes []float64
	for _, found := range segmentPattern.FindAllStringSubmatch(playlist, -1) {
		duration := testenv.Must(strconv.ParseFloat(found[1], 64))(t)
		if math.Round(duration) > target {
			t.Errorf("segment %s lasts %v s; the target duration is %v s", found[2], duration, target)
		}
		_, _, segment := fetchResource(t, c, baseURL+found[2])
		durations, sizes = append(durations, duration), append(sizes, float64(len(segment)))
	}
	for first := range durations {
		var duration, size float64
		for last := first; last < len(durations); last++ {
			duration, size = duration+durations[last], size+sizes[last]
			if duration >= target/2 && duration <= target*3/2 {
				peak = max(peak, 8*size/duration)
			}
		}
	}
	return peak
}

func TestPlaylistsDeclareCodecsAndBitrateAndKeepTheirTargetDuration(t *testing.T) {
	runInParallel(t, clusterCoreCount)
	c := testcluster.Start(t, localcluster.Spec{Archives: 3})
	publisher := saveEpoch(t, c, "final", mediatest.EncodePattern(t, 241, replayX264Options+"-g 30 -qp 4"), 0)
	baseURL := fetchReplayURLs(t, c, "final")[0]
	_, header, live := fetchResource(t, c, baseURL+"media.m3u8")
	if actual := header.Get("Cache-Control"); actual != "public, max-age=1" {
		t.Errorf("a live playlist has Cache-Control %q", actual)
	}
	_, header, short := fetchResource(t, c, baseURL+"media.m3u8", "Sec-Fetch-Dest", "video", "Sec-CH-UA", `"Chromium";v="156"`)
	if actual := header.Get("Cache-Control"); actual != "no-store" || findPlaylistNumber(t, short, "TARGETDURATION:") != 1 {
		t.Errorf("Chromium's own player gets Cache-Control %q and:\n%s", actual, short)
	}
	publisher.Close()
	longGOPs := mediatest.EncodePattern(t, 500, replayX264Options+"-g 250 -qp 40")
	testenv.RequireNoError(t, saveEpoch(t, c, "final", longGOPs, 0).Finish(testcluster.NewContext(t)))
	waitForBody(t, c, baseURL+"media.m3u8", func(body string) bool {
		return strings.HasPrefix(body, live) && strings.HasSuffix(body, "#EXT-X-ENDLIST\n")
	})

	_, _, variants := fetchResource(t, c, c.CoordinatorURLs()[0]+"/v1/matches/final/index.m3u8")
	declared, peak := findPlaylistNumber(t, variants, ":BANDWIDTH="), measurePeakBitrate(t, c, baseURL)
	if math.Abs(declared/peak-1) > 0.01 {
		t.Errorf("BANDWIDTH is %.0f; the peak segment bit rate is %.0f", declared, peak)
	}
	if !strings.Contains(variants, `CODECS="avc3.`) || !strings.Contains(variants, "RESOLUTION=320x180") {
		t.Errorf("the multivariant playlist is:\n%s", variants)
	}
	for _, name := range []string{"media.m3u8", "index.json", "recording.mp4"} {
		if _, header, _ := fetchResource(t, c, baseURL+name); header.Get("Cache-Control") != "public, max-age=600" {
			t.Errorf("%s of a finished match has Cache-Control %q", name, header.Get("Cache-Control"))
		}
	}
}

func TestPlaylistOnlyGrowsThroughAnInterruptionAndArchiveFaults(t *testing.T) {
	runInParallel(t, clusterCoreCount)
	c := testcluster.Start(t, localcluster.Spec{
		Relays: 2, Archives: 3, ConfigureNode: withFlags(cluster.RoleCoordinator, "--abandon-timeout=2s"),
	})
	video := mediatest.EncodePattern(t, 70, replayX264Options+"-g 30")
	saveEpoch(t, c, "final", video, 0).Close()
	saveEpoch(t, c, "final", video, 0).Close()
	urls := fetchReplayURLs(t, c, "final")
	testenv.WaitUntil(t, testcluster.Timeout, func() error {
		var info protocol.MatchInfo
		err := c.Client.Call(t.Context(), http.MethodGet, "/v1/matches/final", "final", &info)
		if !info.Abandoned {
			return fmt.Errorf("the match is %+v: %w", info, err)
		}
		return nil
	})
	_, _, interrupted := fetchResource(t, c, urls[0]+"media.m3u8")
	if strings.Count(interrupted, ".m4s") != 5 || strings.Contains(interrupted, "ENDLIST") {
		t.Errorf("the playlist of an interrupted match, whose sixth GOP can still grow, is:\n%s", interrupted)
	}
	expected := slices.Repeat(mediatest.DecodePictures(t, video), 2)
	if actual := mediatest.DecodeInput(t, "-i "+urls[0]+"recording.mp4"); !slices.Equal(actual, expected) {
		t.Errorf("the file of an interrupted match has %d pictures; expected the %d saved", len(actual), len(expected))
	}

	for _, node := range c.ListNodes(cluster.RoleArchive)[1:] {
		node.Kill()
	}
	waitForBody(t, c, urls[0]+"index.json", func(body string) bool { return strings.Contains(body, `"error"`) })
	if _, _, actual := fetchResource(t, c, urls[0]+"media.m3u8"); actual != interrupted {
		t.Errorf("without an archive quorum, the playlist changed to:\n%s", actual)
	}
	if status, _, body := fetchResource(t, c, urls[1]+"media.m3u8"); status != http.StatusServiceUnavailable {
		t.Errorf("a relay that knows no earlier playlist answers %d:\n%s", status, body)
	}

	testenv.RequireNoError(t, c.Start(testcluster.NewContext(t)))
	testenv.RequireNoError(t, saveEpoch(t, c, "final", video, 0).Finish(testcluster.NewContext(t)))
	waitForBody(t, c, urls[0]+"media.m3u8", func(body string) bool {
		return strings.HasPrefix(body, interrupted) && strings.HasSuffix(body, "#EXT-X-ENDLIST\n")
	})
}

func TestReplaysNeedNoCoordinatorOnceTheyHaveAURL(t *testing.T) {
	runInParallel(t, clusterCoreCount)
	c := testcluster.Start(t, localcluster.Spec{Relays: 2, Archives: 3})
	video := mediatest.EncodePattern(t, 60, replayX264Options+"-g 30")
	testenv.RequireNoError(t, saveEpoch(t, c, "final", video, 0).Finish(testcluster.NewContext(t)))
	urls := fetchReplayURLs(t, c, "final")
	_, _, playlist := fetchResource(t, c, urls[0]+"media.m3u8")
	coordinator := c.ListNodes(cluster.RoleCoordinator)[0]
	testenv.RequireNoError(t, coordinator.Pause())
	defer func() { testenv.RequireNoError(t, coordinator.Resume()) }()

	// A request to a paused coordinator takes 4 s. The second relay has never seen the match.
	httpClient := &http.Client{Timeout: 3500 * time.Millisecond}
	for _, baseURL := range urls {
		for _, name := range []string{segmentPattern.FindStringSubmatch(playlist)[2], "recording.mp4", "replay"} {
			response := testenv.Must(httpClient.Get(baseURL + name))(t)
			testenv.RequireNoError(t, response.Body.Close())
			if response.StatusCode != http.StatusOK {
				t.Errorf("%s has status %d", name, response.StatusCode)
			}
		}
	}
}
