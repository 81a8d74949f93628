package isobmff

import (
	"slices"
	"time"

	"tuvalo.example/spectator/protocol"
)

const (
	// jitterWindow is the time before a segment boundary whose packets' timestamps are averaged.
	jitterWindow = time.Second
	// silentPacketIndex is the plannedPacket.sampleIndex of inserted silence.
	silentPacketIndex = -1
)

// FindAudioAnchor returns the Segment.AudioAnchor for the consecutive frames that begin with samples. It reads only
// the first GOP, because the first segment can end there and must get the same result.
func FindAudioAnchor(samples []Sample) time.Duration {
	for index, sample := range samples {
		if sample.Kind == protocol.Audio {
			return sample.Timestamp
		} else if sample.Kind == protocol.Keyframe && index > 0 {
			break
		}
	}
	return 0
}

// segmentAudio is the audio track of a Segment, and the shift that keeps the pictures with it.
type segmentAudio struct {
	startTicks int64
	packets    []plannedPacket
	shift      segmentShift
}

type plannedPacket struct {
	sampleIndex int
	ticks       int64
}

// audioBoundary is where one segment's audio track ends and the next one's begins. Browsers play packets back to
// back, so any difference between the two would add up over a match. The segments have no common state, so each
// derives the boundary from the packets before it, and rounds it to whole packets from Segment.AudioAnchor.
type audioBoundary struct {
	ticks int64
	// shift is that of the pictures.
	shift time.Duration
	// isPlaying is false if the last packet ended over protocol.MaxTrackSkew earlier. The earlier segment then
	// fills the hole up to the boundary. Otherwise the next packet's segment fills it.
	isPlaying bool
}

// planAudio fills holes with silence, and omits the packets that do not fit between the segment's boundaries.
func (s *Segment) planAudio() segmentAudio {
	start := s.findAudioBoundary(s.EarlierSamples, s.Start)
	end := s.findAudioBoundary(slices.Concat(s.EarlierSamples, s.Samples), s.End)
	planned := segmentAudio{startTicks: start.ticks, shift: segmentShift{initial: shiftPoint{s.Start, start.shift}}}
	for _, sample := range s.EarlierSamples {
		if sample.Kind.IsVideo() {
			planned.shift.initial.timestamp = max(planned.shift.initial.timestamp, sample.Timestamp+sample.PresentationOffset)
		}
	}
	timeline := audioTimeline{AudioFormat: s.Audio, endTicks: start.ticks, isAligned: start.isPlaying}
	addSilence := func(count int64) {
		silence := []plannedPacket{{silentPacketIndex, s.Audio.silenceTicks}}
		planned.packets = append(planned.packets, slices.Repeat(silence, int(count))...)
	}
	for index := range s.Samples {
		sample := &s.Samples[index]
		if sample.Kind != protocol.Audio || sample.Timestamp < 0 {
			continue
		}
		silenceCount, packetTicks := timeline.addPacket(sample)
		if addSilence(silenceCount); packetTicks > 0 {
			planned.packets = append(planned.packets, plannedPacket{index, packetTicks})
			delayTicks := timeline.endTicks - packetTicks - s.Audio.convertToTicks(sample.Timestamp)
			planned.shift.followAudio(sample.Timestamp, s.Audio.convertToDuration(delayTicks))
		}
	}
	for timeline.endTicks > end.ticks && len(planned.packets) > 0 {
		lastIndex := len(planned.packets) - 1
		planned.packets, timeline.endTicks = planned.packets[:lastIndex], timeline.endTicks-planned.packets[lastIndex].ticks
	}
	for ticks := s.Audio.silenceTicks; ticks >= s.Audio.getMinPacketTicks(); ticks /= 2 {
		for ; timeline.endTicks+ticks <= end.ticks; timeline.endTicks += ticks {
			planned.packets = append(planned.packets, plannedPacket{silentPacketIndex, ticks})
		}
	}
	if s.IsLast {
		addSilence(timeline.addSilence(s.findPresentationEnd()))
		end.shift = 0
	}
	planned.shift.targets = append(planned.shift.targets, shiftPoint{s.End, end.shift})
	return planned
}

// findAudioBoundary returns the boundary after samples, whose pictures end at videoEnd.
func (s *Segment) findAudioBoundary(samples []Sample, videoEnd time.Duration) audioBoundary {
	anchorTicks := s.Audio.convertToTicks(s.AudioAnchor)
	// roundDown returns the lowest such position instead of a negative one.
	roundDown := func(ticks, stepTicks int64) int64 {
		phase := anchorTicks % stepTicks
		return phase + max(ticks-phase, 0)/stepTicks*stepTicks
	}
	endTicks, stepTicks, isFound := s.estimateAudioEnd(samples)
	if !isFound || endTicks < s.Audio.convertToTicks(videoEnd-protocol.MaxTrackSkew) {
		return audioBoundary{ticks: roundDown(s.Audio.convertToTicks(videoEnd), s.Audio.silenceTicks)}
	}
	boundary := audioBoundary{ticks: roundDown(endTicks+stepTicks/2, stepTicks), isPlaying: true}
	if delay := s.Audio.convertToDuration(boundary.ticks - endTicks); delay.Abs() > maxSyncError {
		boundary.shift = delay.Round(time.Microsecond)
	}
	return boundary
}

// estimateAudioEnd returns the end of the last packet of samples, without the jitter of its timestamp.
// stepTicks divides the duration of silence, and those of the packets just before that end.
func (s *Segment) estimateAudioEnd(samples []Sample) (endTicks, stepTicks int64, isFound bool) {
	var spanTicks, deviationSum, packetCount int64
	stepTicks = s.Audio.silenceTicks
	for _, sample := range slices.Backward(samples) {
		if sample.Kind != protocol.Audio {
			continue
		}
		packetTicks := s.Audio.getPacketTicks(&sample)
		spanTicks += packetTicks
		projectedTicks := s.Audio.convertToTicks(sample.Timestamp) + spanTicks
		if packetCount == 0 {
			endTicks = projectedTicks
		} else if deviation := projectedTicks - endTicks; spanTicks > s.Audio.convertToTicks(jitterWindow) ||
			max(deviation, -deviation) > s.Audio.convertToTicks(maxAudioError) {
			break
		}
		deviationSum, packetCount = deviationSum+projectedTicks-endTicks, packetCount+1
		for remainder := packetTicks; remainder > 0; {
			stepTicks, remainder = remainder, stepTicks%remainder
		}
	}
	return endTicks + deviationSum/max(packetCount, 1), stepTicks, packetCount > 0
}
