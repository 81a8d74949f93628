// Package hls holds the rules of RFC 8216 on which relays, archive nodes and coordinators must agree.
package hls

import "time"

// Each relay cuts segments by itself, and viewers move between relays, so a change of these
// values breaks replays during an upgrade.
const (
	// TargetDuration is that of every playlist. It must not change, and a live match's longest
	// GOP is unknown. It holds x264's default GOP of 250 frames down to 24 frames/s.
	TargetDuration = 10 * time.Second
	// MaxSegmentDuration rounds to TargetDuration, also with one more frame.
	MaxSegmentDuration = TargetDuration + 450*time.Millisecond
	// MaxSegmentFrameCount bounds the memory of a segment of an epoch without audio.
	MaxSegmentFrameCount = 256
	// MaxInterleavedFrameCount bounds the frames of both tracks in a segment of an epoch with audio.
	MaxInterleavedFrameCount = 2048

	// AudioParameter, with the value "true", asks for the media playlist that has an audio track although the
	// first epoch has none. Players cannot add a track within a playlist, and a live one cannot change its past.
	AudioParameter = "audio"
)

// StartsSegment reports whether a keyframe is the first of its second, given the timestamp of the one before it.
func StartsSegment(previous, timestamp time.Duration) bool {
	return timestamp/time.Second > previous/time.Second
}

// SegmentSize is what a bit rate needs of a segment.
type SegmentSize struct {
	Duration  time.Duration
	ByteCount int64
}

func (s *SegmentSize) add(other SegmentSize) {
	s.Duration += other.Duration
	s.ByteCount += other.ByteCount
}

func (s *SegmentSize) getBitrate() int64 {
	return int64(8 * float64(s.ByteCount) / max(s.Duration, time.Microsecond).Seconds())
}

// MeasureBitrates returns the peak and the average segment bit rate of section 4.1, in bit/s. The peak is
// the highest rate of consecutive segments that last 0.5 to 1.5 target durations, and at least the average.
func MeasureBitrates(segments []SegmentSize) (peak, average int64) {
	var total SegmentSize
	for first := range segments {
		total.add(segments[first])
		var window SegmentSize
		for _, segment := range segments[first:] {
			window.add(segment)
			if window.Duration > TargetDuration*3/2 {
				break
			} else if window.Duration >= TargetDuration/2 {
				peak = max(peak, window.getBitrate())
			}
		}
	}
	return max(peak, total.getBitrate()), total.getBitrate()
}
