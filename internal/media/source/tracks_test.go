package source

import (
	"bytes"
	"errors"
	"io"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"tuvalo.example/spectator/client"
	"tuvalo.example/spectator/internal/testing/mediatest"
	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

type publishedEpoch struct {
	config protocol.StreamConfig
	frames []client.EncodedFrame
	// maxDelay is the longest time from a frame's capture to its sending, after the first 3 s.
	maxDelay time.Duration
}

// publishTags reads tags as a recording or as a live input, and checks each epoch by the publisher's rules.
func publishTags(t *testing.T, tags []mediatest.FLVTag, isLive bool) (epochs []publishedEpoch, warnings string) {
	synctest.Test(t, func(t *testing.T) {
		startTime, input := time.Now(), io.NopCloser(bytes.NewReader(mediatest.BuildFLV(tags)))
		if isLive {
			reader, writer := io.Pipe()
			go mediatest.WriteLiveFLV(writer, tags)
			input = reader
		}
		source := testenv.Must(openInput(t.Context(), "input", input, InputOptions{OnWarning: func(message string) {
			warnings += message + "\n"
		}}))(t)
		defer source.Close()
		err := ErrConfigChanged
		for errors.Is(err, ErrConfigChanged) {
			var publisher recordingPublisher
			epoch := publishedEpoch{config: source.GetOptions().Config}
			err = CopyFrames(t.Context(), &publisher, source, 0, func(frame *protocol.Frame) {
				if captureTime := mediatest.GetCaptureTime(frame.Payload); captureTime > 3*time.Second {
					epoch.maxDelay = max(epoch.maxDelay, time.Since(startTime)-captureTime)
				}
			})
			epoch.frames = publisher.frames
			epochs = append(epochs, epoch)
		}
		testenv.RequireNoError(t, err)
	})
	for _, epoch := range epochs {
		latest := map[bool]time.Duration{false: -1, true: -1}
		for index, frame := range epoch.frames {
			isVideo := frame.Kind.IsVideo()
			if frame.Timestamp <= latest[isVideo] || frame.Timestamp < latest[!isVideo]-protocol.MaxTrackSkew ||
				index == 0 && frame.Kind != protocol.Keyframe || !isVideo && !epoch.config.HasAudio() {
				t.Fatalf("a publisher refuses frame %d, %+v, after the timestamps %v", index, frame, latest)
			}
			latest[isVideo] = frame.Timestamp
		}
	}
	return epochs, warnings
}

func (e *publishedEpoch) isInterleaved() bool {
	return slices.IsSortedFunc(e.frames, func(a, b client.EncodedFrame) int { return int(a.Timestamp - b.Timestamp) })
}

func TestRecordingIsInterleavedByTimestamp(t *testing.T) {
	for _, audioDelay := range []time.Duration{0, 30 * time.Second, -30 * time.Second, -time.Hour} {
		tags := mediatest.ListFLVTags(100 * time.Second)
		mediatest.SortFLVTags(tags, audioDelay)
		epochs, warnings := publishTags(t, tags, false)
		if len(epochs) != 1 || len(epochs[0].frames) != len(tags)-1 || !epochs[0].isInterleaved() || warnings != "" {
			t.Errorf("with the audio %v later, %d of %d frames were sent; warnings %q", audioDelay, len(epochs[0].frames), len(tags)-1, warnings)
		}
	}
}

func TestTracksThatAreMinutesApartKeepTheVideoInBoundedMemory(t *testing.T) {
	const duration = 300 * time.Second
	for _, audioDelay := range []time.Duration{time.Hour, -time.Hour} {
		tags := mediatest.ListFLVTags(duration)
		mediatest.SortFLVTags(tags, audioDelay)
		epochs, warnings := publishTags(t, tags, false)
		video := slices.DeleteFunc(epochs[0].frames, func(frame client.EncodedFrame) bool { return !frame.Kind.IsVideo() })
		if len(video) != 25*int(duration.Seconds()) || !strings.Contains(warnings, "interleave its tracks") {
			t.Errorf("with the audio %v later, %d pictures were sent; warnings %q", audioDelay, len(video), warnings)
		}
	}
}

func deleteTags(tags []mediatest.FLVTag, tagType byte, start, end time.Duration) []mediatest.FLVTag {
	return slices.DeleteFunc(tags, func(tag mediatest.FLVTag) bool {
		return tag.Type == tagType && start <= tag.CaptureTime && tag.CaptureTime < end
	})
}

func TestLiveTrackIsNotDelayedWhileTheOtherPauses(t *testing.T) {
	for _, tagType := range []byte{mediatest.FLVAudio, mediatest.FLVVideo} {
		tags := deleteTags(mediatest.ListFLVTags(30*time.Second), tagType, 10*time.Second, 20*time.Second)
		epochs, _ := publishTags(t, tags, true)
		if len(epochs) != 1 || len(epochs[0].frames) != len(tags)-1 || epochs[0].maxDelay > time.Millisecond {
			t.Errorf("without tags of type %d, %d of %d frames were sent, up to %v late",
				tagType, len(epochs[0].frames), len(tags)-1, epochs[0].maxDelay)
		}
	}
}

func TestLiveVideoThatStallsBehindItsAudioContinuesAtAKeyframe(t *testing.T) {
	tags := mediatest.ListFLVTags(20 * time.Second)
	for index, tag := range tags {
		if tag.Type == mediatest.FLVVideo && tag.CaptureTime > 5*time.Second {
			tags[index].CaptureTime = max(tag.CaptureTime, 10500*time.Millisecond)
		}
	}
	mediatest.SortFLVTags(tags, 0)
	epochs, warnings := publishTags(t, tags, true)
	index := slices.IndexFunc(epochs[0].frames, func(frame client.EncodedFrame) bool {
		return frame.Kind.IsVideo() && frame.Timestamp > 5*time.Second
	})
	if next := epochs[0].frames[index]; next.Kind != protocol.Keyframe || next.Timestamp != 9*time.Second || !strings.Contains(warnings, "video is skipped") {
		t.Errorf("the video continues with %+v; warnings %q", next, warnings)
	}
}

func TestNewAudioFormatStartsAnEpochAtTheNextKeyframe(t *testing.T) {
	const changeTime = 5500 * time.Millisecond
	for _, startsLate := range []bool{false, true} {
		tags := mediatest.ListFLVTags(10 * time.Second)
		if startsLate {
			tags = deleteTags(tags, mediatest.FLVAudio, 0, changeTime)
		}
		index := slices.IndexFunc(tags, func(tag mediatest.FLVTag) bool { return tag.CaptureTime > changeTime })
		tags = slices.Insert(tags, index, mediatest.FLVTag{Type: mediatest.FLVAudio, Body: mediatest.FLVAACConfig48000})
		epochs, warnings := publishTags(t, tags, true)
		if len(epochs) != 2 || epochs[0].config.HasAudio() == startsLate || epochs[1].config.Audio.SampleRate != 48000 {
			t.Fatalf("startsLate %v: %d epochs, of which the first has %+v", startsLate, len(epochs), epochs[0].config)
		}
		frames := epochs[1].frames
		if start := mediatest.GetCaptureTime(frames[0].Payload); start != 6*time.Second || len(frames) < 100+170 ||
			!strings.Contains(warnings, "audio is skipped until a new epoch") {
			t.Errorf("startsLate %v: the second epoch has %d frames from %v; warnings %q", startsLate, len(frames), start, warnings)
		}
	}
}

func TestBFramesAfterAStreamWithoutThemNeedANewEpoch(t *testing.T) {
	const options = "-s 64x64 -c:v libx264 -f flv -bf "
	content := slices.Concat(mediatest.EncodePattern(t, 10, options+"0"), mediatest.EncodePattern(t, 10, options+"3"), mediatest.EncodePattern(t, 10, options+"0"))
	synctest.Test(t, func(t *testing.T) {
		source := testenv.Must(openContent(t.Context(), t, content, nil))(t)
		defer source.Close()
		var first, second recordingPublisher
		if err := CopyFrames(t.Context(), &first, source, 0, func(*protocol.Frame) {}); !errors.Is(err, ErrConfigChanged) || source.PostponeConfigChange() {
			t.Fatalf("after %d frames the error is %v; expected a change that cannot be postponed", len(first.frames), err)
		}
		testenv.RequireNoError(t, CopyFrames(t.Context(), &second, source, 0, func(*protocol.Frame) {}))
		if depth := source.GetOptions().Config.ReorderDepth; depth != 2 || len(first.frames) != 10 || len(second.frames) != 20 ||
			second.frames[0].Timestamp != 0 || second.frames[0].PresentationOffset <= 0 {
			t.Errorf("the epochs have %d and %d frames, and the second has depth %d", len(first.frames), len(second.frames), depth)
		}
	})
}
