package media

import (
	"bytes"
	"io"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"tuvalo.example/spectator/internal/testing/mediatest"
)

// readLiveTracks passes each tag to ReadFrames at the result of getArrivalTime, on virtual time.
func readLiveTracks(
	t *testing.T, tags []mediatest.FLVTag, getArrivalTime func(index int) time.Duration,
) (video, audio []Frame, warnings string) {
	synctest.Test(t, func(t *testing.T) {
		input, output := io.Pipe()
		defer input.Close()
		go func() {
			defer output.Close()
			startTime, content := time.Now(), []byte(mediatest.FLVHeader)
			for index, tag := range tags {
				time.Sleep(getArrivalTime(index) - time.Since(startTime))
				_, _ = output.Write(mediatest.AppendFLVTag(content, tag.Type, tag.Timestamp, tag.Body)) // fails only after ReadFrames has
				content = nil
			}
		}()
		video, audio, warnings = readTracks(t, input)
	})
	return video, audio, warnings
}

// requireCaptureTimes requires that each of the tags after the audio's configuration is a frame with its capture time.
func requireCaptureTimes(t *testing.T, tags []mediatest.FLVTag, video, audio []Frame) {
	t.Helper()
	if len(video)+len(audio) != len(tags)-1 {
		t.Fatalf("read %d of %d frames", len(video)+len(audio), len(tags)-1)
	}
	for _, frame := range slices.Concat(video, audio) {
		if expected := mediatest.GetCaptureTime(frame.Payload); (frame.Timestamp - expected).Abs() > 25*time.Millisecond {
			t.Fatalf("a frame of kind %v has timestamp %v; expected %v", frame.Kind, frame.Timestamp, expected)
		}
	}
}

func omitTags(tags []mediatest.FLVTag, start, end time.Duration, tagTypes ...byte) []mediatest.FLVTag {
	return slices.DeleteFunc(tags, func(tag mediatest.FLVTag) bool {
		return slices.Contains(tagTypes, tag.Type) && start <= tag.CaptureTime && tag.CaptureTime < end
	})
}

// The latency rises to 1.8 s, and falls to 0 while the encoder drops frames.
func TestFramesDroppedInCongestionKeepAllTimestamps(t *testing.T) {
	const dropStart, dropEnd = 12 * time.Second, 17 * time.Second
	for _, droppedTypes := range [][]byte{{mediatest.FLVVideo}, {mediatest.FLVVideo, mediatest.FLVAudio}} {
		for _, audioDelay := range []time.Duration{0, 300 * time.Millisecond, -300 * time.Millisecond, 1500 * time.Millisecond} {
			// With an initialLatency, no earlier frame has had the latency of those after the drop.
			for _, initialLatency := range []time.Duration{0, 3 * time.Second}[:3-len(droppedTypes)] {
				tags := omitTags(mediatest.ListFLVTags(25*time.Second), dropStart, dropEnd, droppedTypes...)
				mediatest.SortFLVTags(tags, audioDelay)
				video, audio, _ := readLiveTracks(t, tags, func(index int) time.Duration {
					sendTime := tags[index].CaptureTime
					if tags[index].Type == mediatest.FLVAudio && index > 0 {
						sendTime += audioDelay
					}
					return max(sendTime, initialLatency+min(sendTime, dropStart)*115/100)
				})
				requireCaptureTimes(t, tags, video, audio)
			}
		}
	}
}

func TestLeadingAudioDoesNotConfirmAStepOfTheVideo(t *testing.T) {
	const audioLead, stepTime, step = 800 * time.Millisecond, 4400 * time.Millisecond, 1600 * time.Millisecond
	tags := mediatest.ListFLVTags(12 * time.Second)
	mediatest.SortFLVTags(tags, -audioLead)
	for index, tag := range tags {
		if tag.Type == mediatest.FLVVideo && tag.CaptureTime >= stepTime {
			tags[index].Timestamp += step
		}
	}
	video, audio, _ := readLiveTracks(t, tags, func(index int) time.Duration {
		if tags[index].Type == mediatest.FLVVideo {
			return tags[index].CaptureTime + audioLead
		}
		return tags[index].CaptureTime
	})
	requireCaptureTimes(t, tags, video, audio)
}

// The option -re of ffmpeg 5.1 sends each frame at the timestamp of the previous one.
func TestPauseIsKeptIfTheSenderWaitsAfterEachFrame(t *testing.T) {
	for _, pause := range []time.Duration{1400 * time.Millisecond, 3 * time.Second, 9 * time.Second} {
		tags := omitTags(mediatest.ListFLVTags(20*time.Second), time.Nanosecond, time.Hour, mediatest.FLVAudio)
		tags = omitTags(omitTags(tags, 4*time.Second, 4*time.Second+pause, mediatest.FLVVideo), 14*time.Second, 17*time.Second, mediatest.FLVVideo)
		video, audio, _ := readLiveTracks(t, tags, func(index int) time.Duration { return tags[max(index-1, 0)].Timestamp })
		requireCaptureTimes(t, tags, video, audio)
	}
}

func TestTracksWhoseClocksStartApartAreJoined(t *testing.T) {
	for _, shiftedType := range []byte{mediatest.FLVVideo, mediatest.FLVAudio} {
		for _, shift := range []time.Duration{15 * time.Second, time.Hour} {
			tags := mediatest.ListFLVTags(20 * time.Second)
			for index := range tags {
				if tags[index].Type == shiftedType {
					tags[index].Timestamp += shift
				}
			}
			video, audio, _ := readLiveTracks(t, tags, func(index int) time.Duration { return tags[index].CaptureTime })
			requireCaptureTimes(t, tags, video, audio)
			video, audio, _ = readTracks(t, bytes.NewReader(mediatest.BuildFLV(tags)))
			requireCaptureTimes(t, tags, video, audio)
		}
	}
}

func TestAudioThatStartsBeforeTheVideoKeepsItsTimestamps(t *testing.T) {
	const videoStart = 15 * time.Second
	for audioEnd, hasAudio := range map[time.Duration]bool{5 * time.Second: false, 20 * time.Second: true} {
		tags := omitTags(omitTags(mediatest.ListFLVTags(20*time.Second), 0, videoStart, mediatest.FLVVideo), audioEnd, time.Hour, mediatest.FLVAudio)
		video, audio, _ := readTracks(t, bytes.NewReader(mediatest.BuildFLV(tags)))
		if syncError := measureSyncError(video, audio); syncError > time.Millisecond || (len(audio) > 0) != hasAudio {
			t.Errorf("with audio until %v, read %d packets that are %v from the video", audioEnd, len(audio), syncError)
		}
	}
}

func TestOverlappingAudioOfConcatenatedTransportStreamsIsSkipped(t *testing.T) {
	t.Parallel()
	content := encodeBeep(t, "-af apad=pad_dur=2.5 -c:a aac -ar 44100 -f mpegts")
	video, audio, _ := readTracks(t, bytes.NewBuffer(slices.Concat(content, content, content)))
	expectedEnd := video[120].Timestamp + 4500*time.Millisecond
	if end := audio[len(audio)-1].Timestamp; (end - expectedEnd).Abs() > 50*time.Millisecond {
		t.Errorf("the audio ends at %v; expected %v", end, expectedEnd)
	}
}

func TestBFramesAtALowFrameRateAreAccepted(t *testing.T) {
	t.Parallel()
	for _, frameRate := range []string{"1", "2"} {
		content := mediatest.RunFFmpeg(t, nil, "-f lavfi -i testsrc2=s=64x64:r="+frameRate+" -frames:v 12 -pix_fmt yuv420p -c:v libx264 -f flv -")
		if video, _, _ := readTracks(t, bytes.NewReader(content)); len(video) != 12 {
			t.Errorf("read %d of 12 pictures at %s frames per second", len(video), frameRate)
		}
	}
}
