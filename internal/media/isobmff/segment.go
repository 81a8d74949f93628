package isobmff

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"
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

// Segment is a media segment: one fragment, whose decode times are the timestamps.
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
}

// SegmentLayout says where the parts of a Segment go.
type SegmentLayout struct {
	// Size is that of the segment. One box for each event follows, up to SizeWithEvents, and then the data of
	// the other samples that the segment omits, up to BufferSize.
	Size, SizeWithEvents, BufferSize int
	// DataOffsets has the offset of each sample's data.
	DataOffsets []uint32

	header         []byte
	silence        []byte
	silenceOffsets []uint32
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
	video, audio := s.listVideo(placeSample), trackRun{}
	if s.Audio != nil {
		layout.silence = s.Audio.silence
		audio = s.listAudio(placeSample, func() {
			layout.silenceOffsets = append(layout.silenceOffsets, uint32(layout.BufferSize))
			layout.BufferSize += len(layout.silence)
		})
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

func (s *Segment) listVideo(placeSample func(index int)) trackRun {
	run := trackRun{trackID: videoTrackID, startTicks: s.Start.Microseconds(), isKeptIfEmpty: true}
	var previous *Sample
	addPrevious := func(end time.Duration) {
		if previous != nil {
			run.addVideo(getFlags(previous.Kind, s.HasThirdLayer), previous.Size, end-previous.Timestamp, previous.PresentationOffset)
		}
	}
	for index := range s.Samples {
		if sample := &s.Samples[index]; sample.Kind.IsVideo() {
			if previous == nil {
				run.startTicks = max(sample.Timestamp.Microseconds(), 0)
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

// listAudio fills holes with silence. The previous segment, this one and the next need no common state: each takes
// the track for interrupted at a boundary that follows the end of the last packet by over protocol.MaxTrackSkew.
// The earlier segment then fills up to that boundary. Otherwise the next packet's segment fills the hole.
func (s *Segment) listAudio(placeSample func(index int), placeSilence func()) trackRun {
	startTicks, isPlaying := s.findAudioStart()
	timeline := audioTimeline{AudioFormat: s.Audio, endTicks: startTicks}
	run, silenceTicks := trackRun{trackID: audioTrackID, startTicks: startTicks}, s.Audio.silenceTicks
	addSilence := func(count int64) {
		run.addAudio(count, len(s.Audio.silence), silenceTicks)
		for range count {
			placeSilence()
		}
	}
	for index := range s.Samples {
		sample := &s.Samples[index]
		ticks := s.Audio.convertToTicks(sample.Timestamp)
		if sample.Kind != protocol.Audio || ticks < 0 || !isPlaying && ticks+silenceTicks < startTicks {
			continue
		}
		if len(run.entries) == 0 { // the fragment can begin at any time, so its first packet is exact
			silenceCount := min(max(ticks-timeline.endTicks+silenceTicks/2, 0), ticks) / silenceTicks
			addSilence(silenceCount)
			timeline.endTicks, run.startTicks = ticks, ticks-silenceCount*silenceTicks
		}
		silenceCount, packetTicks := timeline.addPacket(sample)
		if addSilence(silenceCount); packetTicks > 0 {
			run.addAudio(1, int(sample.Size), packetTicks)
			placeSample(index)
		}
		isPlaying = true
	}
	if s.IsLast {
		addSilence(timeline.addSilence(s.findPresentationEnd()))
	} else if !isPlaying || !s.isAudioPlayingAt(timeline.endTicks, s.End) {
		addSilence(timeline.addSilence(s.End))
	}
	return run
}

func (s *Segment) isAudioPlayingAt(endTicks int64, boundary time.Duration) bool {
	return endTicks >= s.Audio.convertToTicks(boundary-protocol.MaxTrackSkew)
}

// findAudioStart returns where the previous segment's audio ends. isPlaying is true if a published packet ends there.
func (s *Segment) findAudioStart() (ticks int64, isPlaying bool) {
	for _, sample := range slices.Backward(s.EarlierSamples) {
		if sample.Kind == protocol.Audio {
			ticks = s.Audio.convertToTicks(sample.Timestamp) + s.Audio.getPacketTicks(&sample)
			if s.isAudioPlayingAt(ticks, s.Start) {
				return max(ticks, 0), true
			}
			break
		}
	}
	// All silent segments use one grid, so that they neither overlap nor leave a hole.
	ticks = max(s.Audio.convertToTicks(s.Start), 0)
	return ticks - ticks%s.Audio.silenceTicks, false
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
	for _, offset := range l.silenceOffsets {
		copy(buffer[len(l.header)+int(offset):], l.silence)
	}
	for index, header := range l.eventHeaders {
		copy(buffer[l.DataOffsets[index]-eventHeaderSize:], header)
	}
	return buffer
}
