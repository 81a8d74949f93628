package ring

import (
	"cmp"
	"time"

	"tuvalo.example/spectator/protocol"
)

const (
	// BytesPerKilobit converts kbit/s to bytes per second.
	BytesPerKilobit = 125

	// rateWindow is the time constant of the statistics. With a keyframe of 8 mean
	// frames every 2 s, Snapshot.ByteRate ripples by about 4%.
	rateWindow = 4 * time.Second
	// maxFrameInterval keeps an encoder's pause out of the rates.
	maxFrameInterval = 250 * time.Millisecond
	// maxArrivalRateRatio bounds Snapshot.ByteRate by the rate at which bytes arrive, whatever the timestamps say.
	maxArrivalRateRatio = 1.25
	// frameIntervalMemory is the number of frames over which Snapshot.FrameInterval is averaged.
	frameIntervalMemory = 32
	// A frame that arrives older than maxTimelyAge counts as part of a backlog. If all frames
	// of maxCatchUpTime do, their age is the delay of the encoder and the path.
	maxTimelyAge   = 500 * time.Millisecond
	maxCatchUpTime = protocol.MaxFrameAge
	// defaultBitrateKbps applies to an epoch's first frame if StreamConfig has no bitrate.
	defaultBitrateKbps = 2500
)

// statistics holds exponentially decayed sums over one epoch. Its time is the
// frames' timestamps, not their arrival, so a backfill does not look like a burst.
type statistics struct {
	hasFrame            bool
	lastTimestamp       time.Duration
	seconds, totalBytes float64
	// arrivalSeconds is seconds by the frames' AppendTime.
	arrivalSeconds   float64
	lastAppendTime   time.Duration
	t1Bytes, t1Count float64
	motion           motionEstimate
	// catchUpStart is when the current run of frames older than maxTimelyAge began, if isDelayed.
	catchUpStart time.Duration
	isDelayed    bool
}

// updateSnapshot sets the statistics of next, to which a video frame is about to be appended.
func (s *statistics) updateSnapshot(next *Snapshot, frame *Frame) {
	if s.hasFrame {
		interval := s.addFrame(frame)
		next.FrameInterval = cmp.Or(next.FrameInterval, interval)
		next.FrameInterval += (interval - next.FrameInterval) / frameIntervalMemory
	} else {
		s.hasFrame, s.lastTimestamp, s.lastAppendTime = true, frame.Timestamp, frame.AppendTime
	}
	next.ByteRate = s.totalBytes / max(s.seconds, s.arrivalSeconds/maxArrivalRateRatio)
	next.MovingByteRate = s.motion.updateByteRate(s.seconds, next.ByteRate)
	if !s.isDelayed {
		s.catchUpStart = frame.AppendTime
	}
	s.isDelayed = frame.AppendTime-frame.CaptureTime > maxTimelyAge
	next.IsCatchingUp = s.isDelayed && frame.AppendTime < s.catchUpStart+maxCatchUpTime
	if frame.Kind == protocol.Keyframe || next.EndIndex() == 0 {
		next.GOPStart = frame.CaptureTime
	}
	if !frame.Kind.IsBase() {
		s.t1Bytes, s.t1Count = s.t1Bytes+float64(frame.MessageBytes), s.t1Count+1
		next.MeanT1Bytes = s.t1Bytes / s.t1Count
	}
	if frame.Kind == protocol.Keyframe && frame.Config.KeyframeIntervalMillis == 0 && frame.Epoch == next.Keyframe.Epoch {
		// A requested keyframe shortens one GOP, so the estimate falls slowly.
		next.KeyframeInterval = max(frame.Timestamp-next.Keyframe.Timestamp, next.KeyframeInterval*3/4)
	}
}

// startEpoch takes the first frame of an epoch in any track.
func (s *statistics) startEpoch(next *Snapshot, frame *Frame) {
	kbps, weight := frame.Config.BitrateKbps, rateWindow
	if kbps == 0 {
		kbps, weight = defaultBitrateKbps, time.Millisecond
	}
	totalBytes := float64(kbps) * BytesPerKilobit * weight.Seconds()
	*s = statistics{seconds: weight.Seconds(), arrivalSeconds: weight.Seconds(), totalBytes: totalBytes}
	next.ByteRate, s.motion = totalBytes/s.seconds, newMotionEstimate(frame.Config)
	next.MovingByteRate = s.motion.assumedRate
	next.KeyframeInterval = time.Duration(frame.Config.KeyframeIntervalMillis) * time.Millisecond
}

// addFrame returns the time since the previous frame.
func (s *statistics) addFrame(frame *Frame) (interval time.Duration) {
	interval = min(max(frame.Timestamp-s.lastTimestamp, time.Millisecond), maxFrameInterval)
	decay := 1 - float64(interval)/float64(rateWindow)
	for _, sum := range [...]*float64{&s.seconds, &s.arrivalSeconds, &s.totalBytes, &s.t1Bytes, &s.t1Count, &s.motion.deltaBytes, &s.motion.movingSeconds} {
		*sum *= decay
	}
	size := float64(frame.MessageBytes)
	s.lastTimestamp, s.seconds, s.totalBytes = frame.Timestamp, s.seconds+interval.Seconds(), s.totalBytes+size
	s.arrivalSeconds += min(frame.AppendTime-s.lastAppendTime, maxFrameInterval).Seconds()
	s.lastAppendTime = frame.AppendTime
	s.motion.addFrame(frame, interval, s.seconds)
	return interval
}

// audioStatistics holds exponentially decayed sums over the audio of one epoch.
type audioStatistics struct {
	lastTimestamp       time.Duration
	seconds, totalBytes float64
}

// startEpoch returns the configured byte rate, which has the weight of one second.
func (s *audioStatistics) startEpoch(config *protocol.StreamConfig) (byteRate float64) {
	*s = audioStatistics{seconds: 1, totalBytes: float64(config.Audio.BitrateKbps) * BytesPerKilobit}
	return s.totalBytes
}

func (s *audioStatistics) addFrame(frame *Frame) (byteRate float64) {
	interval := min(max(frame.Timestamp-s.lastTimestamp, time.Second/protocol.MaxAudioFrameRate), maxFrameInterval)
	decay := 1 - float64(interval)/float64(rateWindow)
	s.seconds, s.totalBytes = decay*s.seconds+interval.Seconds(), decay*s.totalBytes+float64(frame.MessageBytes)
	s.lastTimestamp = frame.Timestamp
	return s.totalBytes / s.seconds
}
