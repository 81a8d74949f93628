package isobmff

import (
	"bytes"
	"encoding/binary"
	"errors"
	"time"

	"github.com/Eyevinn/mp4ff/mp4"

	"tuvalo.example/spectator/internal/media/codec"
	"tuvalo.example/spectator/protocol"
)

// EncodeInitialization returns the initialization segment for the segments from keyframe on.
// samples are those of the first. audio is nil for segments without an audio track.
func EncodeInitialization(config protocol.StreamConfig, keyframe []byte, samples []Sample, audio *AudioFormat) ([]byte, error) {
	var meter FrameRateMeter
	for index := range samples {
		meter.AddSample(&samples[index])
	}
	initialization, err := createInitialization(config, keyframe, meter.GetPeak(), audio)
	if err != nil {
		return nil, err
	}
	brands := []string{mp4.BrandCmfc, mp4.BrandIso6}
	if audio != nil {
		brands = brands[1:] // CMAF permits one track
	}
	if codec.FindName(config.Codec) == codec.AV1 {
		brands = append(brands, av1Brand)
	}
	var encoded bytes.Buffer
	err = errors.Join(mp4.NewFtyp(brands[0], 0, brands).Encode(&encoded), initialization.Moov.Encode(&encoded))
	return encoded.Bytes(), err
}

// Segment is a media segment: one fragment, whose decode times are the timestamps, apart from a segmentShift.
type Segment struct {
	// FirstSequence is the fragment's sequence number.
	FirstSequence uint32
	Samples       []Sample
	// The last video sample lasts until End.
	Start, End time.Duration
	// Players join the two sides of a discontinuity, and stall or never end if that leaves a hole in a track.
	// With IsFirst, the first picture is presented from its decode time on. With IsLast, the audio lasts as long as the video.
	IsFirst, IsLast bool
	HasThirdLayer   bool
	// Audio is the format of the audio track. With nil, the segment omits audio samples.
	Audio *AudioFormat
	// EarlierSamples precede Samples without a gap, and tell where the previous segment's audio ends.
	// They should span twice protocol.MaxTrackSkew, as far as such frames exist.
	EarlierSamples []Sample
	// AudioAnchor is a time at which a packet starts, and must be equal for consecutive segments. A packet
	// has its exact timestamp if that is a whole number of packets from it. See FindAudioAnchor.
	AudioAnchor time.Duration
}

// SegmentLayout says where the parts of a Segment go.
type SegmentLayout struct {
	// Size is that of the segment. One box for each event follows, up to SizeWithEvents, and then the data of
	// the other samples that the segment omits, up to BufferSize.
	Size, SizeWithEvents, BufferSize int
	// DataOffsets has the offset of each sample's data.
	DataOffsets []uint32

	header []byte
	// silentPackets has each inserted packet, by its offset after the header.
	silentPackets map[int][]byte
	// eventHeaders has what precedes the data of each event, by the index of its sample.
	eventHeaders map[int][]byte
}

// LayOut puts the video data before the audio data.
func (s *Segment) LayOut() (layout *SegmentLayout, err error) {
	layout = &SegmentLayout{DataOffsets: make([]uint32, len(s.Samples)), eventHeaders: map[int][]byte{}}
	isPlaced := make([]bool, len(s.Samples))
	placeSample := func(index int) {
		layout.DataOffsets[index], isPlaced[index] = uint32(layout.BufferSize), true
		layout.BufferSize += int(s.Samples[index].Size)
	}
	var planned segmentAudio
	if s.Audio != nil {
		planned, layout.silentPackets = s.planAudio(), map[int][]byte{}
	}
	video, audio := s.listVideo(&planned.shift, placeSample), trackRun{trackID: audioTrackID, startTicks: planned.startTicks}
	for _, packet := range planned.packets {
		if packet.sampleIndex == silentPacketIndex {
			silence := s.Audio.getSilence(packet.ticks)
			audio.addAudio(1, len(silence), packet.ticks)
			layout.silentPackets[layout.BufferSize] = silence
			layout.BufferSize += len(silence)
		} else {
			audio.addAudio(1, int(s.Samples[packet.sampleIndex].Size), packet.ticks)
			placeSample(packet.sampleIndex)
		}
	}
	layout.header, err = encodeFragmentHeader(s.FirstSequence, video, audio)
	layout.Size = len(layout.header) + layout.BufferSize
	for index := range s.Samples {
		if sample := &s.Samples[index]; sample.Kind == protocol.EventFrame {
			layout.eventHeaders[index] = encodeEventHeader(sample)
			layout.BufferSize += eventHeaderSize
			placeSample(index)
		}
	}
	layout.SizeWithEvents = len(layout.header) + layout.BufferSize
	for index := range s.Samples {
		if !isPlaced[index] {
			placeSample(index)
		}
		layout.DataOffsets[index] += uint32(len(layout.header))
	}
	layout.BufferSize += len(layout.header)
	return layout, err
}

const eventHeaderSize = boxHeaderSize + 8

// encodeEventHeader returns an event's box without the payload:
//
//	size u32 | "tvev" | timestamp_us i64 | payload
func encodeEventHeader(sample *Sample) []byte {
	header := append(binary.BigEndian.AppendUint32(nil, eventHeaderSize+sample.Size), "tvev"...)
	return binary.BigEndian.AppendUint64(header, uint64(sample.Timestamp.Microseconds()))
}

func (s *Segment) listVideo(shift *segmentShift, placeSample func(index int)) trackRun {
	run := trackRun{trackID: videoTrackID, startTicks: max(shift.shiftTime(s.Start).Microseconds(), 0), isKeptIfEmpty: true}
	var previous *Sample
	addPrevious := func(end time.Duration) {
		if previous != nil {
			decodeTime := shift.shiftTime(previous.Timestamp)
			offset := shift.shiftTime(previous.Timestamp+previous.PresentationOffset) - decodeTime
			run.addVideo(getFlags(previous.Kind, s.HasThirdLayer), previous.Size, shift.shiftTime(end)-decodeTime, offset)
		}
	}
	for index := range s.Samples {
		if sample := &s.Samples[index]; sample.Kind.IsVideo() {
			if previous == nil {
				run.startTicks = max(shift.shiftTime(sample.Timestamp).Microseconds(), 0)
			}
			addPrevious(sample.Timestamp)
			placeSample(index)
			previous = sample
		}
	}
	addPrevious(s.End)
	if s.IsFirst && len(run.entries) > 0 {
		run.entries[0].CompositionTimeOffset = min(run.entries[0].CompositionTimeOffset, 0)
	}
	return run
}

// findPresentationEnd returns when the picture ends that is presented last.
func (s *Segment) findPresentationEnd() time.Duration {
	lastDecoded, lastPresented := s.Start, s.Start
	for _, sample := range s.Samples {
		if sample.Kind.IsVideo() {
			lastDecoded, lastPresented = sample.Timestamp, max(lastPresented, sample.Timestamp+sample.PresentationOffset)
		}
	}
	return s.End + min(lastPresented-lastDecoded, protocol.MaxTrackSkew)
}

// NewBuffer returns BufferSize bytes, which lack only the data of the samples.
func (l *SegmentLayout) NewBuffer() []byte {
	buffer := make([]byte, l.BufferSize)
	copy(buffer, l.header)
	for offset, silence := range l.silentPackets {
		copy(buffer[len(l.header)+offset:], silence)
	}
	for index, header := range l.eventHeaders {
		copy(buffer[l.DataOffsets[index]-eventHeaderSize:], header)
	}
	return buffer
}
