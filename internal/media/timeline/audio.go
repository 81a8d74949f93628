package timeline

import (
	"math"
	"time"

	"tuvalo.example/spectator/protocol"
)

const (
	// Audio follows its own sample count, which is more exact than timestamps. It returns to those if it is
	// over maxAudioError from them for maxErrorCount packets in a row, or once over maxAudioJitter.
	maxAudioError, maxErrorCount, maxAudioJitter = 0.015, 10, 0.1
	// After an irregular step, an offset fits if it puts the packet within these distances of the tracks' positions.
	maxAudioLead, maxAudioOverlap = 0.5, 1
	// A packet that no offset fits waits for maxAudioWait of video, or for maxAudioGap if it is just early.
	maxAudioWait, maxAudioGap = 2, 10
	maxTrackSkew              = float64(protocol.MaxTrackSkew / time.Second)
)

// AudioOutput is the time of one audio packet on the timeline.
type AudioOutput struct {
	Seconds float64
	// IsDropped is true if the packet overlaps the previous one.
	IsDropped bool
	// IsReplaced is true if the timestamps have jumped, and those of the video have not.
	IsReplaced bool
}

type audioTrack struct {
	pending   []audioPacket
	arrival   float64 // of the latest packet
	isStarted bool
	// videoSeconds is the video's latest output when the latest packet arrived.
	videoSeconds float64
	// end is that of the latest packet that was not dropped.
	end float64
	// offset is that of the video when the audio's timestamps last changed their course.
	offset   float64
	previous audioPacket // the latest with a timestamp
	// errorCount counts the consecutive packets that are early, or if it is negative, late.
	errorCount int
	// waitStart is the video's position when the oldest pending packet began to wait, if isWaiting.
	waitStart float64
	isWaiting bool
}

type audioPacket struct {
	Input
	duration float64
}

// AddAudio appends a packet. arrival is that of AddVideo.
func (t *Timeline) AddAudio(input Input, arrival, duration float64) {
	t.audio.pending, t.audio.arrival = append(t.audio.pending, audioPacket{input, duration}), arrival
	t.audio.videoSeconds = t.seconds
}

// MapAudio is MapVideo for audio. After an irregular step, a packet waits until the video has made that step too,
// and takes the video's offset.
func (t *Timeline) MapAudio(isForced bool) (output AudioOutput, isReady bool) {
	a := &t.audio
	if len(a.pending) == 0 {
		return AudioOutput{}, false
	}
	packet := a.pending[0]
	isRepeat := a.isStarted && packet.TimeBase == a.previous.TimeBase && math.Abs(packet.Seconds-a.previous.Seconds) < maxTick
	switch {
	case !packet.HasTimestamp && a.errorCount <= -maxErrorCount: // it follows a dropped packet, and may overlap too
		packet.Input = a.previous.Input
		packet.Seconds += a.previous.duration
		output = a.followOffset(packet)
	case !packet.HasTimestamp || isRepeat:
		output = AudioOutput{Seconds: a.end, IsDropped: !a.isStarted}
	case a.isStarted && math.Abs(packet.Seconds+a.offset-a.end) <= maxAudioJitter:
		output = a.followOffset(packet)
	default:
		var isReplaced bool
		if isReplaced, isReady = t.chooseAudioOffset(isForced); !isReady {
			return AudioOutput{}, false
		}
		if !a.isStarted {
			a.isStarted, a.end = true, packet.Seconds+a.offset
		}
		a.errorCount = int(math.Copysign(maxErrorCount, packet.Seconds+a.offset-a.end))
		output = a.followOffset(packet)
		output.IsReplaced = isReplaced
	}
	if !output.IsDropped {
		a.end = output.Seconds + packet.duration
	}
	a.pending, a.isWaiting = a.pending[1:], false
	return output, true
}

func (a *audioTrack) followOffset(packet audioPacket) AudioOutput {
	a.previous = packet
	switch deviation := packet.Seconds + a.offset - a.end; {
	case deviation > maxAudioError:
		a.errorCount = max(a.errorCount, 0) + 1
	case deviation < -maxAudioError:
		a.errorCount = min(a.errorCount, 0) - 1
	default:
		a.errorCount = 0
	}
	if a.errorCount >= maxErrorCount {
		a.errorCount = 0
		return AudioOutput{Seconds: packet.Seconds + a.offset}
	}
	return AudioOutput{Seconds: a.end, IsDropped: a.errorCount <= -maxErrorCount}
}

// chooseAudioOffset sets the offset for the oldest pending packet, which does not continue the previous one.
func (t *Timeline) chooseAudioOffset(isForced bool) (isReplaced, isReady bool) {
	a, packet := &t.audio, t.audio.pending[0]
	position := max(t.seconds, a.arrival-t.minLatency) // a live input advances while its picture is still
	earliest, isVideoPending := min(a.end, t.seconds)-maxAudioOverlap, len(t.pending) > 0
	if isVideoPending { // its offset may still change
		earliest = a.end - maxAudioJitter
	}
	fits := func(offset, maxLead float64) bool {
		isTooEarly := a.isStarted && packet.Seconds+offset < earliest || !a.isStarted && t.isAudioClockBehind(offset)
		return packet.Seconds+offset <= position+maxLead && !isTooEarly
	}
	if !a.isWaiting {
		a.waitStart, a.isWaiting = position, true
	}
	hasVideoOffset := t.hasOffset && packet.TimeBase <= t.groups[t.current].TimeBase
	// A later packet with a lower timestamp shows that this one is wrong.
	isEarly := hasVideoOffset && fits(t.offset, maxAudioGap) && packet.Seconds <= a.getLatestSeconds()
	switch {
	case hasVideoOffset && fits(t.offset, maxAudioLead), isEarly && isForced:
		a.offset = t.offset
	case a.isStarted && packet.TimeBase == a.previous.TimeBase && fits(a.offset, maxAudioLead):
	case !isForced && (isEarly || isVideoPending || position < a.waitStart+maxAudioWait):
		return false, false
	case a.isStarted && a.end > a.waitStart-maxAudioWait:
		a.offset, isReplaced = a.end-packet.Seconds, true
	default:
		a.offset, isReplaced = a.waitStart-packet.Seconds, true
	}
	return isReplaced, true
}

// isAudioClockBehind reports whether the first packets precede the video at offset, and stay behind it
// although both tracks keep arriving. Audio that merely starts before the video catches up, or ends.
func (t *Timeline) isAudioClockBehind(offset float64) bool {
	a := &t.audio
	return a.pending[0].Seconds+offset < -maxTrackSkew && a.getLatestSeconds()+offset < t.seconds-maxTrackSkew &&
		a.videoSeconds >= t.seconds-maxAudioOverlap
}

// getLatestSeconds returns the last timestamp of a pending packet. The first of them has one.
func (a *audioTrack) getLatestSeconds() float64 {
	index := len(a.pending) - 1
	for !a.pending[index].HasTimestamp {
		index--
	}
	return a.pending[index].Seconds
}

// isPauseWithAudio reports whether the audio has continued during the step to frame. It allows for audio that
// was behind the video before the step.
func (t *Timeline) isPauseWithAudio(frame *pendingFrame) bool {
	current := &t.groups[t.current]
	return t.audio.isStarted && !frame.isRepeat && !current.isBaseChanged && current.step > 0 &&
		frame.Seconds+t.offset <= t.audio.end+maxAudioOverlap+min(max(-current.audioLead, 0), maxTrackSkew)
}

// IsAheadOfAudio reports whether the input has audio, and that has yet to come near the output time seconds.
func (t *Timeline) IsAheadOfAudio(seconds float64) bool {
	return t.audio.isStarted && seconds > t.audio.end+maxAudioLead
}
