package checker

import (
	"time"

	"tuvalo.example/spectator/internal/testing/bench/population"
)

// trackPresentation counts the presented audio frames, or the events, that were captured from start until the loss horizon.
type trackPresentation struct {
	hasStart bool
	start    time.Duration
	count    int
	// earlyTimes are the capture times of the frames presented before start was known. Audio may overtake the first picture.
	earlyTimes []time.Duration
}

func (r *Recorder) recordAudio(receipt *Receipt) {
	if receipt.ArrivedAt-receipt.CapturedAt > maxFrameAge {
		r.checkStaleArrival(receipt)
	}
	if receipt.Presented {
		r.countFrame(&r.audio, receipt.CapturedAt)
	}
}

func (r *Recorder) countFrame(a *trackPresentation, capturedAt time.Duration) {
	if !a.hasStart {
		a.earlyTimes = append(a.earlyTimes, capturedAt)
	} else if a.start <= capturedAt && capturedAt < getLossHorizon(r.viewer) {
		a.count++
	}
}

// startAudioCount rounds start up to a whole millisecond, so that exact and truncated capture times compare with it alike.
func (r *Recorder) startAudioCount(start time.Duration) {
	for _, track := range []*trackPresentation{&r.audio, &r.events} {
		earlyTimes := track.earlyTimes
		*track = trackPresentation{hasStart: true, start: start.Truncate(time.Millisecond) + time.Millisecond}
		for _, capturedAt := range earlyTimes {
			r.countFrame(track, capturedAt)
		}
	}
}

func (j *judge) countAudio(match *timeline, viewer *population.Viewer, record *ViewerRecord) {
	times := match.audioCaptureTimes
	expectedCount := countTimesBefore(times, getLossHorizon(viewer)) - countTimesBefore(times, record.AudioStart)
	if report := j.verdict.ViewerGroups[viewer.Group.Name]; record.HasAudioStart && expectedCount > 0 {
		report.AudioFramesExpected += expectedCount
		report.AudioFramesMissed += max(expectedCount-record.AudioPresentedCount, 0)
		report.AudioMissedRatio = float64(report.AudioFramesMissed) / float64(report.AudioFramesExpected)
	}
}
