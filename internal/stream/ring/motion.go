package ring

import (
	"time"

	"tuvalo.example/spectator/protocol"
)

const (
	// A picture of more than defaultPixelCount is assumed to need proportionally more than defaultBitrateKbps.
	defaultPixelCount = 1280 * 720
	// A picture moves while its delta frames have minMovingByteRate, at any resolution.
	minMovingByteRate = defaultBitrateKbps * BytesPerKilobit / 16.0
	// ByteRate is that of a moving picture once minSettledShare of its window moved, and the window has minSettledSeconds.
	minSettledShare   = 0.9
	minSettledSeconds = 2
)

// motionEstimate finds the rate that an epoch without a configured bitrate needs while its picture moves.
// A still picture says nothing about that rate, so it is assumed until the picture has moved.
type motionEstimate struct {
	// maxMovingRate is the highest ByteRate of a moving picture, or 0.
	assumedRate, maxMovingRate float64
	// These decay with the sums of statistics.
	deltaBytes, movingSeconds float64
}

func newMotionEstimate(config *protocol.StreamConfig) motionEstimate {
	return motionEstimate{assumedRate: defaultBitrateKbps * BytesPerKilobit * max(float64(config.Width*config.Height)/defaultPixelCount, 1)}
}

// addFrame takes a video frame. windowSeconds is the decayed sum of all intervals.
func (m *motionEstimate) addFrame(frame *Frame, interval time.Duration, windowSeconds float64) {
	if frame.Kind != protocol.Keyframe {
		m.deltaBytes += float64(frame.MessageBytes)
	}
	if m.deltaBytes >= minMovingByteRate*windowSeconds {
		m.movingSeconds += interval.Seconds()
	}
}

// updateByteRate takes the present ByteRate. Its result is at most assumedRate, so that one peak of a
// variable bitrate does not raise the reservations for the rest of the epoch.
func (m *motionEstimate) updateByteRate(windowSeconds, byteRate float64) (movingByteRate float64) {
	if windowSeconds >= minSettledSeconds && m.movingSeconds >= minSettledShare*windowSeconds {
		m.maxMovingRate = max(m.maxMovingRate, byteRate)
	}
	if m.maxMovingRate == 0 {
		return m.assumedRate
	}
	return min(m.maxMovingRate, m.assumedRate)
}
