package isobmff

import (
	"encoding/binary"
	"time"

	"tuvalo.example/spectator/protocol"
)

// GaplessTrack is the audioTimeline of another container. Its methods pass each packet of the track to
// writePacket, with the time at which it starts.
type GaplessTrack struct{ timeline audioTimeline }

// NewGaplessTrack returns an empty track that starts at time 0.
func (f *AudioFormat) NewGaplessTrack() *GaplessTrack {
	return &GaplessTrack{audioTimeline{AudioFormat: f}}
}

// AddPacket fills the hole before a packet with silence. It omits a packet whose time is already covered.
func (t *GaplessTrack) AddPacket(timestamp time.Duration, packet []byte, writePacket func(time.Duration, []byte)) {
	sample := DescribeSample("", &protocol.Frame{FrameHeader: protocol.FrameHeader{Kind: protocol.Audio, Timestamp: timestamp}, Payload: packet})
	silenceCount, packetTicks := t.timeline.addPacket(&sample)
	startTicks := t.timeline.endTicks - packetTicks
	if t.writeSilence(silenceCount, startTicks, writePacket); packetTicks > 0 {
		writePacket(t.timeline.convertToDuration(startTicks), packet)
	}
}

// AddSilence extends the track by the silent packets that end by timestamp.
func (t *GaplessTrack) AddSilence(timestamp time.Duration, writePacket func(time.Duration, []byte)) {
	count := t.timeline.addSilence(timestamp)
	t.writeSilence(count, t.timeline.endTicks, writePacket)
}

func (t *GaplessTrack) writeSilence(count, endTicks int64, writePacket func(time.Duration, []byte)) {
	for ; count > 0; count-- {
		writePacket(t.timeline.convertToDuration(endTicks-count*t.timeline.silenceTicks), t.timeline.silence)
	}
}

// EncodeOpusHead returns the header of RFC 7845, section 5.1, without a pre-skip. The track must be Opus.
func (t *GaplessTrack) EncodeOpusHead() []byte {
	opus := t.timeline.opus
	head := append([]byte("OpusHead\x01"), opus.OutputChannelCount, 0, 0)
	head = binary.LittleEndian.AppendUint32(head, opus.InputSampleRate)
	head = append(binary.LittleEndian.AppendUint16(head, uint16(opus.OutputGain)), opus.ChannelMappingFamily)
	if opus.ChannelMappingFamily != 0 {
		head = append(append(head, opus.StreamCount, opus.CoupledCount), opus.ChannelMapping...)
	}
	return head
}
