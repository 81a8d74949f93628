package playback

import (
	"math"
	"slices"
	"sort"
	"time"

	"tuvalo.example/spectator/protocol"
)

const (
	// A longer time between two pictures is a freeze.
	freezeMs = 500
	// maxSyncErrorMs is the most by which a picture may precede or follow its sound.
	maxSyncErrorMs = 45
)

// Trace is what probe.js observed. Times are milliseconds since the navigation, and timestamps are the match's.
type Trace struct {
	NavigationUnixMs float64 `json:"navigation_unix_ms"`
	// CaptureOriginMs is the capture time of timestamp 0.
	CaptureOriginMs float64 `json:"capture_origin_ms"`
	// StartMs is the time of the first picture or sound.
	StartMs float64 `json:"start_ms"`
	EndMs   float64 `json:"end_ms"`
	// StepsMs has the time of each step of the join.
	StepsMs  map[string]float64 `json:"steps_ms"`
	Arrivals []Arrival          `json:"arrivals"`
	Pictures []Event            `json:"pictures"`
	Sounds   []Sound            `json:"sounds"`
}

// Event says when the media with a timestamp arrived, was drawn or was heard.
type Event struct {
	TimeMs      float64 `json:"time_ms"`
	TimestampMs float64 `json:"timestamp_ms"`
}

// Arrival is a chunk.
type Arrival struct {
	Event
	Kind       protocol.FrameKind `json:"kind"`
	Size       int                `json:"size"`
	IsComplete bool               `json:"is_complete"`
}

// Sound is a block of samples that the player scheduled.
type Sound struct {
	Event
	// ContextTimeMs is its exact start on the audio device's clock.
	ContextTimeMs float64 `json:"context_time_ms"`
	DurationMs    float64 `json:"duration_ms"`
}

// Figures summarizes a Trace. A figure without a sample is 0.
type Figures struct {
	FirstPictureMs float64            `json:"first_picture_ms"`
	StepsMs        map[string]float64 `json:"steps_ms"`
	FrameRate      float64            `json:"frame_rate"`
	// FrozenRatio is the share of the time in gaps of over freezeMs between two pictures.
	FrozenRatio  float64 `json:"frozen_ratio"`
	LongestGapMs float64 `json:"longest_gap_ms"`
	// UnevennessP95Ms compares the time between two pictures with the difference of their timestamps.
	UnevennessP95Ms float64 `json:"unevenness_p95_ms"`
	// DelayMs and AddedDelayMs are the mean times to a picture's drawing, from its capture and from its arrival.
	DelayMs      float64 `json:"delay_ms"`
	AddedDelayMs float64 `json:"added_delay_ms"`
	MaxDelayMs   float64 `json:"max_delay_ms"`
	// SyncErrorMaxMs is the longest time between the drawing of a picture and its sound, in either order.
	// UnsyncedCount pictures exceeded maxSyncErrorMs.
	SyncErrorMaxMs float64 `json:"sync_error_max_ms"`
	UnsyncedCount  int     `json:"unsynced_count"`
	// SilenceMs is the sum of the gaps in the sound.
	SilenceMs float64 `json:"silence_ms"`
}

func convertToMs(duration time.Duration) float64 { return duration.Seconds() * 1000 }

// ComputeFigures leaves the first warmup out of all figures but those of the join, MaxDelayMs and synchronization.
func (t *Trace) ComputeFigures(warmup time.Duration) Figures {
	figures := Figures{StepsMs: t.StepsMs}
	startMs := t.StartMs + convertToMs(warmup)
	if len(t.Pictures) > 0 {
		figures.FirstPictureMs = t.Pictures[0].TimeMs
	}
	t.measureMotion(&figures, startMs)
	t.measureDelay(&figures, startMs)
	t.measureSound(&figures, startMs)
	return figures
}

func (t *Trace) measureMotion(figures *Figures, startMs float64) {
	var errorsMs []float64
	var previous Event
	addGap := func(endMs float64) {
		figures.LongestGapMs = max(figures.LongestGapMs, endMs-previous.TimeMs)
		if endMs-previous.TimeMs > freezeMs {
			figures.FrozenRatio += (endMs - max(previous.TimeMs, startMs)) / (t.EndMs - startMs)
		}
	}
	for index, picture := range t.Pictures {
		if picture.TimeMs > startMs && index > 0 {
			errorsMs = append(errorsMs, math.Abs(picture.TimeMs-previous.TimeMs-picture.TimestampMs+previous.TimestampMs))
		}
		if picture.TimeMs > startMs {
			figures.FrameRate += 1000 / (t.EndMs - startMs)
			addGap(picture.TimeMs)
		}
		previous = picture
	}
	addGap(t.EndMs)
	if slices.Sort(errorsMs); len(errorsMs) > 0 {
		figures.UnevennessP95Ms = errorsMs[len(errorsMs)*95/100]
	}
}

func (t *Trace) measureDelay(figures *Figures, startMs float64) {
	arrivalTimesMs := map[float64]float64{}
	for _, arrival := range t.Arrivals {
		if arrival.IsComplete && arrival.Kind.IsVideo() {
			arrivalTimesMs[arrival.TimestampMs] = arrival.TimeMs
		}
	}
	count := 0.0
	for _, picture := range t.Pictures {
		delayMs := picture.TimeMs - t.CaptureOriginMs - picture.TimestampMs
		figures.MaxDelayMs = max(figures.MaxDelayMs, delayMs)
		// The worker may not have reported the last arrivals.
		if arrivalMs, ok := arrivalTimesMs[picture.TimestampMs]; ok && picture.TimeMs > startMs {
			count++
			figures.DelayMs += (delayMs - figures.DelayMs) / count
			figures.AddedDelayMs += (picture.TimeMs - arrivalMs - figures.AddedDelayMs) / count
		}
	}
}

func (t *Trace) measureSound(figures *Figures, startMs float64) {
	for index := 1; index < len(t.Sounds); index++ {
		if previous, sound := t.Sounds[index-1], t.Sounds[index]; sound.TimeMs > startMs {
			figures.SilenceMs += max(sound.ContextTimeMs-previous.ContextTimeMs-previous.DurationMs, 0)
		}
	}
	// The first picture only fills the empty screen.
	for _, picture := range t.Pictures[min(1, len(t.Pictures)):] {
		index := sort.Search(len(t.Sounds), func(index int) bool { return t.Sounds[index].TimestampMs > picture.TimestampMs })
		if index == 0 {
			continue
		}
		// A block stands for up to two blocks of faster sound. Beyond that, the picture's sound was not played.
		sound := t.Sounds[index-1]
		if offsetMs := picture.TimestampMs - sound.TimestampMs; offsetMs < 2*sound.DurationMs {
			errorMs := math.Abs(sound.TimeMs + offsetMs - picture.TimeMs)
			if figures.SyncErrorMaxMs = max(figures.SyncErrorMaxMs, errorMs); errorMs > maxSyncErrorMs {
				figures.UnsyncedCount++
			}
		}
	}
}
