package isobmff

import "time"

// maxAudioError is how far a packet may be from its timestamp before the track is corrected.
// A lower limit would turn the jitter of timestamps into audible corrections.
const maxAudioError = 20 * time.Millisecond

// audioTimeline places packets on a gapless track. Players take their clock from the decoded samples and
// ignore an audio track's timestamps, so a hole would make the sound precede the pictures from then on.
type audioTimeline struct {
	*AudioFormat
	// endTicks is where the next packet starts.
	endTicks int64
	// isAligned is true if a published packet ends at endTicks.
	isAligned bool
}

// addSilence extends the track by the silent packets that end by timestamp, and returns their number.
func (t *audioTimeline) addSilence(timestamp time.Duration) int64 {
	return t.addSilentPackets((t.convertToTicks(timestamp) - t.endTicks) / t.silenceTicks)
}

func (t *audioTimeline) addSilentPackets(count int64) int64 {
	if count <= 0 {
		return 0
	}
	t.endTicks, t.isAligned = t.endTicks+count*t.silenceTicks, false
	return count
}

// addPacket returns the number of silent packets that precede sample, and its duration.
// That is 0 if the track must omit it, because earlier packets already cover its time.
func (t *audioTimeline) addPacket(sample *Sample) (silenceCount, packetTicks int64) {
	tolerance := t.silenceTicks / 2
	if t.isAligned {
		tolerance = max(t.convertToTicks(maxAudioError), t.silenceTicks*3/5)
	}
	lead := t.convertToTicks(sample.Timestamp) - t.endTicks
	if packetTicks = t.getPacketTicks(sample); packetTicks == 0 || lead < -tolerance {
		t.isAligned = false
		return 0, 0
	} else if lead > tolerance {
		silenceCount = t.addSilentPackets((lead + t.silenceTicks/2) / t.silenceTicks)
	}
	t.endTicks, t.isAligned = t.endTicks+packetTicks, true
	return silenceCount, packetTicks
}
