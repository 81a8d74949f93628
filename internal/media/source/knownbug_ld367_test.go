//go:build knownbugs

package source

import (
	"cmp"
	"fmt"
	"slices"
	"testing"
	"time"

	"tuvalo.example/spectator/internal/testing/knownbug"
	"tuvalo.example/spectator/internal/testing/mediatest"
)

// All timestamps are correct, and each picture is sent videoDelay after its audio. The uplink's latency rises
// to maxLatency until dropStart, and the encoder then drops the pictures before the keyframe at dropEnd.
func TestKnownBugLD367LowFrameRateWithEarlyAudioLosesPicturesAfterCongestion(t *testing.T) {
	const duration, pictureInterval, keyframeInterval = 20 * time.Second, 250 * time.Millisecond, 2 * time.Second
	const videoDelay, maxLatency = 1600 * time.Millisecond, 3600 * time.Millisecond
	const congestionStart, dropStart, dropEnd = time.Second, 6250 * time.Millisecond, 12 * time.Second
	tags := deleteTags(mediatest.ListFLVTags(duration), mediatest.FLVVideo, 0, duration)
	audioCount := len(tags)
	for timestamp := time.Duration(0); timestamp < duration; timestamp += pictureInterval {
		tag := mediatest.FLVTag{Type: mediatest.FLVVideo, CaptureTime: timestamp, Timestamp: timestamp, Body: mediatest.FLVDeltaFrame}
		if timestamp%keyframeInterval == 0 {
			tag.Body = mediatest.FLVKeyframe
		}
		tags = append(tags, tag)
	}
	tags = deleteTags(tags, mediatest.FLVVideo, dropStart, dropEnd)
	getSendTime := func(tag mediatest.FLVTag) time.Duration {
		if tag.Type == mediatest.FLVVideo {
			return tag.CaptureTime + videoDelay
		}
		return tag.CaptureTime
	}
	slices.SortStableFunc(tags, func(a, b mediatest.FLVTag) int { return cmp.Compare(getSendTime(a), getSendTime(b)) })
	var nextIndex int
	frames := publishStream(t, convertTags(tags), maxQueuedBytes, func(time.Duration) time.Duration {
		sendTime := getSendTime(tags[nextIndex])
		nextIndex++
		congestedTime := min(sendTime, dropStart)
		latencyRatio := max(congestedTime-congestionStart, 0).Seconds() / (dropStart - congestionStart).Seconds()
		return max(sendTime, congestedTime+time.Duration(latencyRatio*float64(maxLatency)))
	})
	pictures := slices.DeleteFunc(frames, func(frame publishedFrame) bool { return !frame.Kind.IsVideo() })
	var failures []string
	if missingCount := len(tags) - audioCount - len(pictures); missingCount != 0 {
		failures = append(failures, fmt.Sprintf("%d pictures are missing", missingCount))
	}
	knownbug.Bug{ID: "LD367", Symptom: `^8 pictures are missing$`}.ExpectFailures(t, failures)
}
