package e2e

import (
	"fmt"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"tuvalo.example/spectator/client"
	"tuvalo.example/spectator/internal/localcluster"
	"tuvalo.example/spectator/internal/testing/mediatest"
	"tuvalo.example/spectator/internal/testing/testcluster"
	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

// saveClip is saveEpoch for a clip.
func saveClip(t *testing.T, c *testcluster.Cluster, match string, clip *mediatest.Clip) (publisher *client.Publisher) {
	t.Helper()
	var savedCount atomic.Uint32
	options := client.PublishOptions{Config: clip.Config, OnSaved: func(saved protocol.Saved) { savedCount.Store(saved.Last) }}
	testenv.WaitUntil(t, testcluster.Timeout, func() (err error) { // until the previous encoder counts as absent
		publisher, err = c.Client.Publish(t.Context(), match, options)
		return err
	})
	t.Cleanup(publisher.Close)
	for _, frame := range clip.Frames {
		testenv.Must(publisher.WriteFrame(client.EncodedFrame{
			Kind: frame.Kind, Timestamp: frame.Timestamp, PresentationOffset: frame.PresentationOffset, Payload: frame.Payload,
		}))(t)
	}
	testenv.WaitUntil(t, testcluster.Timeout, func() error {
		if count := int(savedCount.Load()); count < len(clip.Frames) {
			return fmt.Errorf("%d of %d frames are saved", count, len(clip.Frames))
		}
		return nil
	})
	return publisher
}

// saveClips publishes each clip as an epoch, and returns the last publisher and all pictures.
func saveClips(t *testing.T, c *testcluster.Cluster, match string, clips ...*mediatest.Clip) (publisher *client.Publisher, pictures []string) {
	t.Helper()
	for _, clip := range clips {
		if publisher != nil {
			publisher.Close()
		}
		publisher, pictures = saveClip(t, c, match, clip), append(pictures, clip.Pictures...)
	}
	return publisher, pictures
}

// insertPause delays the frames of clip from start on.
func insertPause(clip *mediatest.Clip, start, duration time.Duration) *mediatest.Clip {
	paused := *clip
	paused.Frames = slices.Clone(clip.Frames)
	for index := range paused.Frames {
		if paused.Frames[index].Timestamp >= start {
			paused.Frames[index].Timestamp += duration
		}
	}
	return &paused
}

func requirePictures(t *testing.T, input string, expected []string) {
	t.Helper()
	if actual := mediatest.DecodeInput(t, input+" -an"); !slices.Equal(actual, expected) {
		t.Errorf("the %d pictures of %s differ from the %d published", len(actual), input, len(expected))
	}
}

func TestExportsKeepSoundAndBFramesInSync(t *testing.T) {
	runInParallel(t, clusterCoreCount)
	c := testcluster.Start(t, localcluster.Spec{Archives: 3})
	opus, silent := mediatest.EncodeClip(t, 3, "-bf 0 -g 30", mediatest.Opus), mediatest.EncodeClip(t, 3, "-bf 0 -g 30", mediatest.Sound{})
	for match, test := range map[string]struct {
		clips     []*mediatest.Clip
		beepCount int
	}{
		"obs":         {[]*mediatest.Clip{mediatest.EncodeClip(t, 13, "-bf 3 -g 1000", mediatest.AAC)}, 13},
		"epochs":      {[]*mediatest.Clip{opus, silent, insertPause(opus, 1800*time.Millisecond, 3*time.Minute)}, 6},
		"later-sound": {[]*mediatest.Clip{silent, opus}, 3},
	} {
		publisher, pictures := saveClips(t, c, match, test.clips...)
		address, path := c.CoordinatorURLs()[0]+"/v1/matches/"+match, filepath.Join(t.TempDir(), "final.mp4")
		status, _, growing := fetchResource(t, c, address+"/recording.mp4")
		if !test.clips[0].Config.HasAudio() {
			if status != http.StatusBadRequest || !strings.Contains(growing, "epoch 2 adds sound") {
				t.Errorf("a growing file that would lack the sound has status %d: %.200s", status, growing)
			}
			requirePictures(t, "-i "+address+"/recording.mp4?to=2999ms", silent.Pictures)
		} else {
			requirePictures(t, "-i "+address+"/recording.mp4", pictures)
			mediatest.RequireSync(t, "-i "+address+"/recording.mp4", test.beepCount)
			mediatest.RequireSync(t, "-i "+address+"/recording.mp4?from=200ms&to=1900ms", 2)
		}
		testenv.RequireNoError(t, publisher.Finish(testcluster.NewContext(t)))
		baseURL := fetchReplayURLs(t, c, match)[0]
		waitForBody(t, c, baseURL+"media.m3u8", func(body string) bool { return strings.HasSuffix(body, "#EXT-X-ENDLIST\n") })
		testenv.Must(c.RunCommand(t, "replay", "--match="+match, "--output="+path))(t)
		for _, input := range []string{"-http_persistent 0 -i " + address + "/index.m3u8", "-i " + address + "/recording.mp4", "-i " + path} {
			requirePictures(t, input, pictures)
			mediatest.RequireSync(t, input, test.beepCount)
		}
		requirePictures(t, "-i "+baseURL+"media.m3u8", pictures)
		_, header, annexB := fetchResource(t, c, baseURL+"recording")
		if !strings.Contains(header.Get(protocol.WarningHeader), "no sound") || !slices.Equal(mediatest.DecodeFile(t, []byte(annexB)), pictures) {
			t.Errorf("the Annex B file of %s has other pictures, or the warning %q", match, header.Get(protocol.WarningHeader))
		}
	}
	mediatest.RequireSync(t, "-i "+c.CoordinatorURLs()[0]+"/v1/matches/epochs/recording.mp4?from=1s&to=2900ms", 2)
	requireHLSSyncWithDrift(t, c)
}

// requireHLSSyncWithDrift publishes packets whose timestamps advance 1.5% faster than their samples, and plays
// those of the playlist back to back, as browsers do.
func requireHLSSyncWithDrift(t *testing.T, c *testcluster.Cluster) {
	sound := mediatest.Opus
	sound.Options, sound.PacketSize = sound.Options+" -frame_duration 10", 480
	clip := mediatest.EncodeClip(t, 8, "-bf 0 -g 30", sound)
	for index := range clip.Frames {
		clip.Frames[index].Timestamp = (clip.Frames[index].Timestamp * 1015 / 1000).Truncate(time.Microsecond)
	}
	testenv.RequireNoError(t, saveClip(t, c, "drift", clip).Finish(testcluster.NewContext(t)))
	playlistURL, path := fetchReplayURLs(t, c, "drift")[0]+"media.m3u8", filepath.Join(t.TempDir(), "drift.mp4")
	waitForBody(t, c, playlistURL, func(body string) bool { return strings.HasSuffix(body, "#EXT-X-ENDLIST\n") })
	mediatest.RunFFmpeg(t, nil, "-http_persistent 0 -i "+playlistURL+" -c copy "+path)
	mediatest.RequireSync(t, "-i "+path, 8)
}
