//go:build knownbugs

package media

import (
	"cmp"
	"fmt"
	"slices"
	"testing"
	"time"

	"tuvalo.example/spectator/internal/testing/knownbug"
	"tuvalo.example/spectator/internal/testing/mediatest"
)

// All timestamps are correct. The video arrives videoDelay after its audio until dropStart, and without a delay from dropEnd.
func TestKnownBugWA381VideoThatCatchesUpByDroppingPicturesStaysOutOfSync(t *testing.T) {
	const videoDelay, dropStart, dropEnd = 1500 * time.Millisecond, 6 * time.Second, 10 * time.Second
	getArrivalTime := func(tag mediatest.FLVTag) time.Duration {
		if tag.Type == mediatest.FLVVideo && tag.CaptureTime < dropStart {
			return tag.CaptureTime + videoDelay
		}
		return tag.CaptureTime
	}
	tags := omitTags(mediatest.ListFLVTags(16*time.Second), dropStart, dropEnd, mediatest.FLVVideo)
	slices.SortStableFunc(tags, func(a, b mediatest.FLVTag) int { return cmp.Compare(getArrivalTime(a), getArrivalTime(b)) })
	video, audio, _ := readLiveTracks(t, tags, func(index int) time.Duration { return getArrivalTime(tags[index]) })
	var failures []string
	if syncError := measureSyncError(video[len(video)-1:], audio[len(audio)-1:]); syncError > 25*time.Millisecond {
		failures = append(failures, fmt.Sprintf("the tracks end %v out of sync", syncError.Round(100*time.Millisecond)))
	}
	knownbug.Bug{ID: "WA381", Symptom: `^the tracks end 1\.5s out of sync$`}.ExpectFailures(t, failures)
}
