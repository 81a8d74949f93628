package cluster

import (
	"math"
	"time"

	"tuvalo.example/spectator/protocol"
)

// Viewing holds sums over a set of viewers. Its size does not depend on their number.
type Viewing struct {
	// LevelMillis is the viewing time at each of protocol.DeliveryLevels.
	LevelMillis  [len(protocol.DeliveryLevels)]int64 `json:"level_ms"`
	FrameCount   int64                               `json:"frames,omitempty"`
	FreezeCount  int64                               `json:"freezes,omitempty"`
	FrozenMillis int64                               `json:"frozen_ms,omitempty"`
	// NoVideoMillis is the part of FrozenMillis that was at protocol.LevelFull. LevelMillis omits it.
	NoVideoMillis int64 `json:"no_video_ms,omitempty"`
	// JoinMicros is the total time to the first frame of JoinCount viewers.
	JoinCount  int64 `json:"joins,omitempty"`
	JoinMicros int64 `json:"join_us,omitempty"`
}

// Add adds the sums of other.
func (v *Viewing) Add(other *Viewing) {
	for index, millis := range other.LevelMillis {
		v.LevelMillis[index] += millis
	}
	v.FrameCount += other.FrameCount
	v.FreezeCount += other.FreezeCount
	v.FrozenMillis += other.FrozenMillis
	v.NoVideoMillis += other.NoVideoMillis
	v.JoinCount += other.JoinCount
	v.JoinMicros += other.JoinMicros
}

// ComputeQuality returns the means, or nil if there is no viewing time.
func (v *Viewing) ComputeQuality() *protocol.Quality {
	totalMillis := v.NoVideoMillis
	for _, millis := range v.LevelMillis {
		totalMillis += millis
	}
	if totalMillis <= 0 {
		return nil
	}
	total := time.Duration(totalMillis) * time.Millisecond
	quality := &protocol.Quality{
		FrameRate: float64(v.FrameCount) / total.Seconds(), FreezesPerMinute: float64(v.FreezeCount) / total.Minutes(),
		// A freeze may have begun before the oldest sample.
		FrozenRatio: min(float64(v.FrozenMillis)/float64(totalMillis), 1), Levels: map[protocol.DeliveryLevel]float64{},
		NoVideoRatio: float64(v.NoVideoMillis) / float64(totalMillis),
	}
	for index, millis := range v.LevelMillis {
		if millis > 0 {
			quality.Levels[protocol.DeliveryLevels[index]] = float64(millis) / float64(totalMillis)
		}
	}
	if v.JoinCount > 0 {
		quality.FirstFrameMillis = new(float64(v.JoinMicros/v.JoinCount) / float64(time.Millisecond/time.Microsecond))
	}
	// Further digits are noise, and would be a third of a snapshot.
	for level, share := range quality.Levels {
		quality.Levels[level] = roundMean(share)
	}
	for _, mean := range []*float64{&quality.FrameRate, &quality.FreezesPerMinute, &quality.FrozenRatio, &quality.NoVideoRatio} {
		*mean = roundMean(*mean)
	}
	return quality
}

func roundMean(mean float64) float64 {
	const scale = 1e4
	return math.Round(mean*scale) / scale
}
