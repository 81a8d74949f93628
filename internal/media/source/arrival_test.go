package source

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/bluenviron/gortmplib/pkg/message"

	"tuvalo.example/spectator/client"
	"tuvalo.example/spectator/internal/media/container"
	"tuvalo.example/spectator/internal/testing/mediatest"
	"tuvalo.example/spectator/internal/testing/rtmptest"
	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

// publishedFrame has times since the start of the stream.
type publishedFrame struct {
	client.EncodedFrame
	sendTime, age time.Duration
}

// publishStream passes each tag to a Stream no sooner than its arrival time, on virtual time.
func publishStream(
	t *testing.T, tags []container.FLVTag, maxByteCount int, getArrivalTime func(decodeTime time.Duration) time.Duration,
) (frames []publishedFrame) {
	synctest.Test(t, func(t *testing.T) {
		startTime := time.Now()
		readTag := func() (tag container.FLVTag, err error) {
			if len(tags) == 0 {
				return tag, io.EOF
			}
			tag, tags = tags[0], tags[1:]
			time.Sleep(getArrivalTime(time.Duration(tag.Milliseconds)*time.Millisecond) - time.Since(startTime))
			return tag, nil
		}
		source := testenv.Must(OpenStream(t.Context(), "stream", Stream{
			Demux: func(options container.Options, handle func(container.Packet) error) error {
				return container.ReadFLVTags(readTag, options, handle)
			},
			Stop: func() {}, MaxQueuedBytes: maxByteCount, OnWarning: func(message string) { t.Log(message) },
		}))(t)
		defer source.Close()
		var publisher recordingPublisher
		if err := CopyFrames(t.Context(), &publisher, source, 0, func(*protocol.Frame) {
			frame := publisher.frames[len(frames)]
			frames = append(frames, publishedFrame{frame, time.Since(startTime), time.Since(frame.CapturedAt)})
		}); !errors.Is(err, ErrPipeClosed) {
			t.Fatal(err)
		}
	})
	return frames
}

func convertTags(tags []mediatest.FLVTag) (converted []container.FLVTag) {
	for _, tag := range tags {
		converted = append(converted, container.FLVTag{
			IsVideo: tag.Type == mediatest.FLVVideo, Milliseconds: tag.Timestamp.Round(time.Millisecond).Milliseconds(), Body: []byte(tag.Body),
		})
	}
	return converted
}

// The queue holds about 3 s, and the backlog of 8 s arrives at ten times its rate.
func TestStreamReturnsToTheLiveEdgeAfterABacklogThatExceedsItsQueue(t *testing.T) {
	const second, maxByteCount = time.Second, 2500
	for name, getDelayedTime := range map[string]func(at time.Duration) time.Duration{
		"after a steady delay":     func(at time.Duration) time.Duration { return min(at+8*second, 16*second+(at-8*second)/10) },
		"after the first keyframe": func(at time.Duration) time.Duration { return 8*second + at/10 },
	} {
		outageStart := map[string]time.Duration{"after a steady delay": 5 * second}[name]
		frames := publishStream(t, convertTags(mediatest.ListFLVTags(40*second)), maxByteCount, func(at time.Duration) time.Duration {
			if at <= outageStart {
				return at
			}
			return max(at, getDelayedTime(at))
		})
		if last := frames[len(frames)-1]; last.sendTime-last.Timestamp > 10*time.Millisecond {
			t.Errorf("%s: the frame with timestamp %v was sent at %v", name, last.Timestamp, last.sendTime)
		}
	}
}

// encodeWithPause returns 12 s of H.264 with B-frames that lack the pictures of pause.
func encodeWithPause(t *testing.T, frameRate, gopLength int, pauseStart, pause time.Duration, hasAudio bool) (tags []container.FLVTag) {
	content := mediatest.RunFFmpeg(t, nil, fmt.Sprintf(`-f lavfi -i testsrc2=s=32x32:r=%d:d=12 -vf select=not(between(t\,%f\,%f)) `+
		"-vsync passthrough -pix_fmt yuv420p -threads 1 -c:v libx264 -preset veryfast -g %d -x264-params b-adapt=0:scenecut=0 -f flv -",
		frameRate, pauseStart.Seconds(), (pauseStart+pause).Seconds(), gopLength))
	for _, next := range rtmptest.SplitFLV(content) {
		if next.Type == message.TypeVideo {
			tags = append(tags, container.FLVTag{IsVideo: true, Milliseconds: int64(next.Timestamp), Body: next.Body})
		}
	}
	if hasAudio {
		audio := convertTags(mediatest.ListFLVTags(12 * time.Second))
		tags = append(tags, slices.DeleteFunc(audio, func(tag container.FLVTag) bool { return tag.IsVideo })...)
	}
	slices.SortStableFunc(tags, func(a, b container.FLVTag) int { return cmp.Compare(a.Milliseconds, b.Milliseconds) })
	return tags
}

// requireSourceTimes requires every picture of tags, and all audio but its first 100 ms, at its presentation time.
func requireSourceTimes(t *testing.T, tags []container.FLVTag, frames []publishedFrame) {
	t.Helper()
	var expected, actual []time.Duration
	var audioCount int
	for _, tag := range tags {
		if tag.IsVideo && tag.Body[1] == 1 {
			expected = append(expected, time.Duration(tag.Milliseconds+int64(tag.Body[3])<<8+int64(tag.Body[4]))*time.Millisecond)
		} else if !tag.IsVideo && tag.Milliseconds > 100 {
			audioCount++
		}
	}
	shift := frames[slices.IndexFunc(frames, func(frame publishedFrame) bool { return frame.Kind.IsVideo() })].PresentationOffset - expected[0]
	for _, frame := range frames {
		if frame.Kind.IsVideo() {
			actual = append(actual, frame.Timestamp+frame.PresentationOffset-shift)
		} else if audioCount--; (frame.Timestamp - shift - mediatest.GetCaptureTime(frame.Payload)).Abs() > 2*time.Millisecond {
			t.Fatalf("the packet of %v has timestamp %v", mediatest.GetCaptureTime(frame.Payload), frame.Timestamp-shift)
		}
	}
	if !slices.EqualFunc(actual, expected, func(a, b time.Duration) bool { return (a - b).Abs() <= 2*time.Millisecond }) || audioCount > 0 {
		t.Fatalf("%d audio packets are missing, and %d of %d pictures are presented at %v; expected %v",
			audioCount, len(actual), len(expected), actual, expected)
	}
}

func TestPauseAmongBFramesCostsNoPicture(t *testing.T) {
	t.Parallel()
	for position := range 6 { // within the pyramid, and before a keyframe
		for _, hasAudio := range []bool{false, true} {
			tags := encodeWithPause(t, 25, 106, 4*time.Second+time.Duration(position)*frameInterval, 3*time.Second, hasAudio)
			frames := publishStream(t, tags, maxQueuedBytes, func(at time.Duration) time.Duration { return at })
			requireSourceTimes(t, tags, frames)
			if oldest := slices.MaxFunc(frames, func(a, b publishedFrame) int { return cmp.Compare(a.age, b.age) }); oldest.age > protocol.MaxFrameAge*3/4 {
				t.Errorf("at position %d, the frame with timestamp %v has an age of %v", position, oldest.Timestamp, oldest.age)
			}
		}
	}
}

// Each input has correct timestamps and a pause. Its uplink stalls once, and is slow for some seconds.
func TestEveryFrameOfAGeneratedStreamIsPublishedAtItsTime(t *testing.T) {
	t.Parallel()
	frameRates := []int{1, 2, 5, 12, 25, 60, 120, 240}
	for _, seed := range []uint64{0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 12, 13, 49, 66, 80} {
		random := rand.New(rand.NewPCG(seed, 1))
		drawDuration := func(limit time.Duration) time.Duration { return time.Duration(random.Int64N(int64(limit))) }
		frameRate, hasAudio := frameRates[seed%8], seed%16 < 12
		tags := encodeWithPause(t, frameRate, 4+random.IntN(4*frameRate), 3*time.Second+drawDuration(3*time.Second), drawDuration(5*time.Second), hasAudio)
		for variant := range 8 {
			stallStart, stall := drawDuration(10*time.Second), drawDuration(4*time.Second)
			slowStart, slowDuration := drawDuration(5*time.Second), drawDuration(6*time.Second)
			t.Run(fmt.Sprintf("seed %d, variant %d", seed, variant), func(t *testing.T) {
				requireSourceTimes(t, tags, publishStream(t, tags, maxQueuedBytes, func(at time.Duration) time.Duration {
					arrivalTime := max(at, min(at+(at-slowStart)/4, slowStart+slowDuration*5/4))
					if at > stallStart {
						return max(arrivalTime, stallStart+stall)
					}
					return arrivalTime
				}))
			})
		}
	}
}

func TestPanicWhileReadingAStreamIsItsError(t *testing.T) {
	var warnings string
	_, err := OpenStream(t.Context(), "stream", Stream{
		Demux: func(container.Options, func(container.Packet) error) error { panic("test panic") },
		Stop:  func() {}, MaxQueuedBytes: maxQueuedBytes, OnWarning: func(message string) { warnings += message },
	})
	if testenv.RequireErrorContains(t, err, "could not be parsed"); !strings.Contains(warnings, "test panic") {
		t.Errorf("the warnings are %q", warnings)
	}
}

// The option -re of ffmpeg 5.1 sends each tag at the decode time of the previous one.
func TestBFramesAtALowFrameRateCostNoPictureIfTheSenderWaitsAfterEachTag(t *testing.T) {
	t.Parallel()
	for _, frameRate := range []int{1, 2} {
		tags := encodeWithPause(t, frameRate, 4, time.Minute, 0, true)
		var previousTime time.Duration
		requireSourceTimes(t, tags, publishStream(t, tags, maxQueuedBytes, func(at time.Duration) (arrivalTime time.Duration) {
			arrivalTime, previousTime = previousTime, at
			return arrivalTime
		}))
	}
}
