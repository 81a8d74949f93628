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
	maxChange := (max(timestamp-s.start, 0) / shiftSlopeDivisor).Truncate(time.Microsecond)
	return s.previous + min(max(s.target-s.previous, -maxChange), maxChange)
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
