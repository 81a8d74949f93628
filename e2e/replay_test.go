package e2e

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"tuvalo.example/spectator/client"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/localcluster"
	"tuvalo.example/spectator/internal/media"
	"tuvalo.example/spectator/internal/netio/httpapi"
	"tuvalo.example/spectator/internal/testing/mediatest"
	"tuvalo.example/spectator/internal/testing/testcluster"
	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

const replayX264Options = "-c:v libx264 -preset ultrafast -bf 0 -sc_threshold 0 -f h264 "

// saveEpoch publishes a video file as the next epoch of match, without pacing, and waits until it is saved.
func saveEpoch(t *testing.T, c *testcluster.Cluster, match string, video []byte, delay time.Duration) (publisher *client.Publisher) {
	t.Helper()
	var savedCount atomic.Uint32
	var frameCount uint32
	testenv.RequireNoError(t, media.ReadFrames(bytes.NewReader(video), media.ReadOptions{OnWarning: func(string) {}, OnFrame: func(frame media.Frame) (err error) {
		if frameCount++; publisher == nil {
			testenv.WaitUntil(t, testcluster.Timeout, func() error { // until the previous encoder counts as absent
				publisher, err = c.Client.Publish(t.Context(), match, client.PublishOptions{Config: frame.Config, OnSaved: func(saved protocol.Saved) { savedCount.Store(saved.Last) }})
				return err
			})
			t.Cleanup(publisher.Close)
		}
		_, err = publisher.WriteFrame(client.EncodedFrame{Kind: frame.Kind, Timestamp: delay + frame.Timestamp, Payload: frame.Payload})
		return err
	}}))
	testenv.WaitUntil(t, testcluster.Timeout, func() error {
		if count := savedCount.Load(); count < frameCount {
			return fmt.Errorf("%d of %d frames are saved", count, frameCount)
		}
		return nil
	})
	return publisher
}

// fetchDuration returns when the last frame of a match at 30 fps ends.
func fetchDuration(t *testing.T, c *testcluster.Cluster, match string) time.Duration {
	t.Helper()
	reader := testenv.Must(c.Client.Replay(t.Context(), match, client.ReplayOptions{}))(t)
	defer reader.Close()
	return reader.Info().End.Duration() + time.Second/30
}

func fetchReplayURLs(t *testing.T, c *testcluster.Cluster, match string) []string {
	t.Helper()
	var ticket protocol.ReplayTicket
	testenv.RequireNoError(t, c.Client.Call(t.Context(), http.MethodGet, "/v1/matches/"+match+"/replay-ticket", match, &ticket))
	return ticket.URLs
}

// fetchResource sends no token. headers alternates names and values.
func fetchResource(t *testing.T, c *testcluster.Cluster, address string, headers ...string) (status int, header http.Header, body string) {
	t.Helper()
	request := testenv.Must(http.NewRequestWithContext(testcluster.NewContext(t), http.MethodGet, address, nil))(t)
	for pair := range slices.Chunk(headers, 2) {
		request.Header.Set(pair[0], pair[1])
	}
	request.Close = true
	response := testenv.Must(httpapi.NewClient(c.ClientTLS).Do(request))(t)
	defer response.Body.Close()
	return response.StatusCode, response.Header, string(testenv.Must(io.ReadAll(response.Body))(t))
}

func waitForBody(t *testing.T, c *testcluster.Cluster, address string, isExpected func(string) bool) {
	t.Helper()
	testenv.WaitUntil(t, testcluster.Timeout, func() error {
		if _, _, body := fetchResource(t, c, address); !isExpected(body) {
			return fmt.Errorf("%s is %.500q", address, body)
		}
		return nil
	})
}

func TestFFmpegDecodesPlaylistAndMP4ToThePublishedPictures(t *testing.T) {
	runInParallel(t, clusterCoreCount)
	c := testcluster.Start(t, localcluster.Spec{Relays: 2, Archives: 3})
	for match, test := range map[string]struct {
		options                string
		frameCount, epochCount int
	}{
		"h264":     {replayX264Options + "-g 45", 100, 2},
		"long-gop": {replayX264Options + "-g 1000", 300, 1},
		"vp9":      {strings.Replace(mediatest.TwoLayerVP8, "libvpx", "libvpx-vp9", 1), 70, 1},
	} {
		video := mediatest.EncodePattern(t, test.frameCount, test.options)
		for range test.epochCount - 1 {
			saveEpoch(t, c, match, video, 0).Close()
		}
		testenv.RequireNoError(t, saveEpoch(t, c, match, video, 0).Finish(testcluster.NewContext(t)))
		address, path := c.CoordinatorURLs()[0]+"/v1/matches/"+match, filepath.Join(t.TempDir(), "final.mp4")
		testenv.Must(c.RunCommand(t, "replay", "--match="+match, "--output="+path))(t)
		expected := slices.Repeat(mediatest.DecodePictures(t, video), test.epochCount)
		for input, expectedDuration := range map[string]time.Duration{
			// With persistent connections, ffmpeg logs an error for each further relay. A playlist omits the pause between epochs.
			"-http_persistent 0 -i " + address + "/index.m3u8": time.Duration(len(expected)) * time.Second / 30,
			"-i " + address + "/recording.mp4":                 fetchDuration(t, c, match),
			"-i " + path:                                       fetchDuration(t, c, match),
		} {
			if actual := mediatest.DecodeInput(t, input); !slices.Equal(actual, expected) {
				t.Errorf("the %d pictures of %s differ from the %d published", len(actual), input, len(expected))
			}
			if duration := mediatest.ProbeDuration(t, input); (duration - expectedDuration).Abs() > time.Millisecond {
				t.Errorf("%s lasts %v; expected %v", input, duration, expectedDuration)
			}
		}
		if match == "h264" && !slices.Equal(mediatest.DecodeInput(t, "-i "+address+"/recording.mp4?from=2s&to=2510ms"), expected[45:76]) {
			t.Error("the file from 2s to 2510ms does not hold the frames from the keyframe at 1.5 s to 2.5 s")
		}
	}
}

func TestSegmentsAreSharedByCachesUntilTheMatchIsDeleted(t *testing.T) {
	runInParallel(t, clusterCoreCount)
	c := testcluster.Start(t, localcluster.Spec{Relays: 2, Archives: 3, TLS: true})
	publisher := saveEpoch(t, c, "final", mediatest.EncodePattern(t, 70, replayX264Options+"-g 30"), 0)
	urls := fetchReplayURLs(t, c, "final")
	_, _, live := fetchResource(t, c, urls[0]+"media.m3u8")
	if strings.Count(live, ".m4s") != 2 || strings.Contains(live, "ENDLIST") {
		t.Fatalf("the playlist of a live match with two complete GOPs is:\n%s", live)
	}
	name := live[strings.LastIndex(live, ",\n")+2 : len(live)-1]
	status, header, segment := fetchResource(t, c, urls[0]+name)
	if status != http.StatusOK || header.Get("Cache-Control") != "public, max-age=600, immutable" || header.Get("Access-Control-Allow-Origin") != "*" {
		t.Errorf("a segment has status %d and headers %v", status, header)
	}
	if status, _, part := fetchResource(t, c, urls[1]+name, "Range", "bytes=10-"); status != http.StatusPartialContent || part != segment[10:] {
		t.Errorf("a range from the other relay has status %d and %d of %d bytes", status, len(part), len(segment))
	}
	for address, expected := range map[string]int{
		urls[1] + name: http.StatusNotModified, urls[0] + "1-1-70-1.m4s": http.StatusServiceUnavailable, urls[0] + "x": http.StatusBadRequest,
		strings.TrimSuffix(urls[0], "/") + "A/" + name: http.StatusUnauthorized, c.CoordinatorURLs()[0] + "/v1/matches/final/index.m3u8": http.StatusUnauthorized,
	} {
		if status, header, _ := fetchResource(t, c, address, "If-None-Match", header.Get("ETag")); status != expected || status >= 400 && header.Get("Cache-Control") != "no-store" {
			t.Errorf("%s has status %d and headers %v; expected %d", address, status, header, expected)
		}
	}
	testenv.RequireNoError(t, publisher.Finish(testcluster.NewContext(t)))
	waitForBody(t, c, urls[0]+"media.m3u8", func(body string) bool {
		return strings.HasPrefix(body, live) && strings.HasSuffix(body, "#EXT-X-ENDLIST\n")
	})
	testenv.RequireNoError(t, c.Client.DeleteMatch(t.Context(), "final"))
	waitForBody(t, c, urls[0]+name, func(body string) bool { return strings.Contains(body, "was deleted") })
}

func TestReplaysGetOnlyTheEgressThatLiveViewersLeave(t *testing.T) {
	runInParallel(t, clusterCoreCount)
	c := testcluster.Start(t, localcluster.Spec{Archives: 3, ConfigureNode: func(node *localcluster.NodeSpec) {
		if node.Role == cluster.RoleRelay {
			node.Environment = []string{"TUVALO_MAX_EGRESS_MBPS=2"}
		}
	}})
	testenv.RequireNoError(t, saveEpoch(t, c, "final", mediatest.EncodePattern(t, 2, replayX264Options), 0).Finish(testcluster.NewContext(t)))
	address, publisher := fetchReplayURLs(t, c, "final")[0]+"media.m3u8", c.StartMatch(t, "live", "--bitrate-kbps=2500")
	testcluster.StartViewer(t, c.Client, "live").WaitForFrames(t, 1)
	waitForBody(t, c, address, func(body string) bool { return strings.Contains(body, "no capacity left for replays") })
	testenv.RequireNoError(t, publisher.Stop(testcluster.NewContext(t)))
	waitForBody(t, c, address, func(body string) bool { return strings.HasPrefix(body, "#EXTM3U") })
}

func TestKeptMatchSurvivesRetentionAndTheLossOfTheCoordinators(t *testing.T) {
	runInParallel(t, clusterCoreCount)
	c := testcluster.Start(t, localcluster.Spec{Archives: 3, ConfigureNode: func(node *localcluster.NodeSpec) {
		if node.Role == cluster.RoleArchive {
			node.Environment = []string{"TUVALO_RETENTION_AGE=1ms"}
		}
	}})
	video := mediatest.EncodePattern(t, 31, replayX264Options)
	final := saveEpoch(t, c, "final", video, 0)
	testenv.Must(c.RunCommand(t, "keep", "--match=final"))(t)
	testenv.RequireNoError(t, final.Finish(testcluster.NewContext(t)))
	wipeCoordinators(t, c)
	testenv.RequireNoError(t, c.Start(testcluster.NewContext(t)))
	testenv.RequireNoError(t, saveEpoch(t, c, "later", video, 0).Finish(testcluster.NewContext(t)))
	waitForOutput(t, c, "was deleted", "replay", "--match=later", "--output="+filepath.Join(t.TempDir(), "later.mp4"))
	testenv.WaitUntil(t, testcluster.Timeout, func() error {
		matches, err := c.Client.ListMatches(t.Context(), protocol.MatchEnded)
		if len(matches) != 1 || !matches[0].Kept || matches[0].Duration.Duration().Round(time.Millisecond) != time.Second {
			return fmt.Errorf("the ended matches are %+v; expected the kept final of 1 s: %w", matches, err)
		}
		return nil
	})
	testenv.Must(c.RunCommand(t, "keep", "--match=final", "--cancel"))(t)
	waitForMatchCount(t, c, 0)
}
