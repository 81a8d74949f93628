package isobmff

import "time"

const (
	// maxSyncError is the distance between the tracks at which the pictures follow the sound.
	// It exceeds what audioTimeline leaves with Opus, and with AAC from 22.05 kHz on.
	maxSyncError = 30 * time.Millisecond
	// shiftSlopeDivisor makes a shift change by a third of the time that passes.
	shiftSlopeDivisor = 3
)

// videoShift moves the pictures by as much as audioTimeline has moved the sound. That can correct its track only by whole
// packets, which last 128 ms for AAC at 8 kHz. The shift goes linearly from previous to target after start, so
// that it keeps both the decode order and the presentation order.
type videoShift struct {
	start, previous, target time.Duration
	// lastDecode and lastPresentation are the highest times of any picture, without a shift.
	lastDecode, lastPresentation time.Duration
}

func (s *videoShift) getShift(timestamp time.Duration) time.Duration {
	return limitShift(s.target, s.previous, timestamp-s.start)
}

// limitShift returns the value nearest to shift that can change to or from fixedShift within duration.
func limitShift(shift, fixedShift, duration time.Duration) time.Duration {
	maxChange := (max(duration, 0) / shiftSlopeDivisor).Truncate(time.Microsecond)
	return min(max(shift, fixedShift-maxChange), fixedShift+maxChange)
}

// followAudio takes the time by which the track plays a packet after its timestamp. It lets a change finish first.
func (s *videoShift) followAudio(delay time.Duration) {
	if (delay-s.target).Abs() > maxSyncError && s.getShift(s.lastDecode) == s.target {
		s.start, s.previous, s.target = s.lastPresentation, s.target, delay.Round(time.Microsecond)
	}
}

// shiftPicture returns the decode time and the presentation offset of the next picture in the file.
func (s *videoShift) shiftPicture(timestamp, offset time.Duration) (shiftedTimestamp, shiftedOffset time.Duration) {
	s.lastDecode, s.lastPresentation = timestamp, max(s.lastPresentation, timestamp, timestamp+offset)
	shift := s.getShift(timestamp)
	return timestamp + shift, offset + s.getShift(timestamp+offset) - shift
}

// segmentShift is the videoShift of a Segment. All its packets are known, so a change is complete when the packet
// that needs it plays. The zero value shifts nothing.
type segmentShift struct {
	// initial is the previous segment's final shift, which lasts until its last presentation time.
	initial shiftPoint
	targets []shiftPoint
}

type shiftPoint struct{ timestamp, shift time.Duration }

// followAudio takes the time by which the track plays the packet with timestamp late.
func (s *segmentShift) followAudio(timestamp, delay time.Duration) {
	current := s.initial
	if len(s.targets) > 0 {
		current = s.targets[len(s.targets)-1]
	}
	if (delay - current.shift).Abs() > maxSyncError {
		s.targets = append(s.targets, shiftPoint{timestamp, delay.Round(time.Microsecond)})
	}
}

// shiftTime returns a decode or presentation time in the segment. It keeps their order.
func (s *segmentShift) shiftTime(timestamp time.Duration) time.Duration {
	shift := s.initial.shift
	for _, target := range s.targets {
		shift = limitShift(shift, target.shift, target.timestamp-timestamp)
	}
	return timestamp + limitShift(shift, s.initial.shift, timestamp-s.initial.timestamp)
}
