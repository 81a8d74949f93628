package isobmff

import (
	"bytes"
	"errors"
	"slices"
	"time"

	"github.com/Eyevinn/mp4ff/mp4"

	"tuvalo.example/spectator/internal/media/codec"
	"tuvalo.example/spectator/protocol"
)

const (
	// dataHeaderSize is that of an mdat box with a 64-bit size.
	dataHeaderSize = 16
	// maxPauseWithAudio is the longest pause that a file with sound keeps. It leaves space below
	// maxSampleDuration for the skew of the tracks, which are shortened alike.
	maxPauseWithAudio = maxSampleDuration - 2*protocol.MaxTrackSkew
	// maxSilenceDuration bounds the index, which has an entry for each silent packet.
	maxSilenceDuration = 24 * time.Hour
)

// Layout is the arrangement of a file's index and data.
type Layout int

const (
	// LayoutFragments has one fragment for each frame. See Movie.EncodeFraming.
	LayoutFragments Layout = iota
	// LayoutLeadingIndex has the index, and then the data. Its slots' offsets count from the end of the header.
	LayoutLeadingIndex
	// layoutTrailingIndex has the data, and then the index.
	layoutTrailingIndex
)

// Movie lays out a seekable MP4 file, whose time starts at its first sample.
type Movie struct {
	// Framing is complete after the last StartEpoch.
	Framing Framing
	// size is the offset after the last slot.
	size int64
	// header is that of LayoutFragments, without its ftyp box.
	header *mp4.MoovBox
	// formats has the first keyframe of each Sample.FormatHash, in order.
	formats      []keyframeFormat
	formatHashes []uint32
	meter        FrameRateMeter

	// start is the first timestamp. A timestamp minus origin is the time in the file, and lastTimestamp the highest such time.
	start, origin, lastTimestamp      time.Duration
	epochHasAudio, epochHasThirdLayer bool

	video           trackIndex
	videoTimestamps []time.Duration
	offsets         []int32
	keyframeNumbers []uint32
	shift           videoShift

	audio        trackIndex
	timeline     audioTimeline
	silenceTicks int64
}

type keyframeFormat struct {
	config  protocol.StreamConfig
	payload []byte
}

// NewMovie returns a movie without samples. keyframe must be the first one to be added, and config that of its epoch.
func NewMovie(config protocol.StreamConfig, keyframe *protocol.Frame, layout Layout) (*Movie, error) {
	m := &Movie{}
	m.AddFormat(config, keyframe)
	if err := m.StartEpoch(config); err != nil {
		return nil, err
	}
	initialization, err := createInitialization(config, keyframe.Payload, unknownFrameRate, m.Framing.audio)
	if err != nil {
		return nil, err
	}
	m.header, m.Framing.declaresAudio, m.Framing.hasFragments = initialization.Moov, config.HasAudio(), layout == LayoutFragments
	switch layout {
	case LayoutFragments:
		m.size = int64(m.newFileType(true).Size() + dataHeaderSize + m.header.Size())
	case layoutTrailingIndex:
		m.size = int64(m.newFileType(true).Size() + dataHeaderSize)
	}
	return m, nil
}

// NeedsFormat reports whether sample is a keyframe that AddFormat should get.
func (m *Movie) NeedsFormat(sample *Sample) bool {
	return sample.Kind == protocol.Keyframe && len(m.formats) < MaxFormatCount && !slices.Contains(m.formatHashes, sample.FormatHash)
}

// AddFormat makes the index declare a size and a level that suffice for keyframe, whose epoch has config.
func (m *Movie) AddFormat(config protocol.StreamConfig, keyframe *protocol.Frame) {
	m.formats = append(m.formats, keyframeFormat{config, slices.Clone(keyframe.Payload)})
	m.formatHashes = append(m.formatHashes, hashFormat(codec.FindName(config.Codec), keyframe.Payload))
}

// StartEpoch announces the config of the next samples. It returns an error if the audio track cannot hold them.
func (m *Movie) StartEpoch(config protocol.StreamConfig) error {
	audio, err := NewAudioFormat(config)
	m.epochHasAudio, m.epochHasThirdLayer = audio != nil, config.HasThirdLayer()
	switch {
	case audio == nil:
	case m.Framing.audio == nil:
		m.Framing.audio, m.timeline.AudioFormat = audio, audio
	case !m.Framing.audio.CanContinue(audio):
		return protocol.Errorf(protocol.CodeBadRequest,
			"epoch %d changes the audio codec, sample rate or channels, of which an MP4 file has only one; "+
				"export each part with from and to", config.Epoch)
	}
	return err
}

// AddSample appends a sample, and returns its slot.
func (m *Movie) AddSample(sample *Sample) (Slot, error) {
	slot := Slot{Offset: m.size, Size: sample.Size, Kind: sample.Kind, hasThirdLayer: m.epochHasThirdLayer, audioTicks: m.timeline.endTicks}
	if slot.IsOmitted = sample.Kind == protocol.EventFrame; slot.IsOmitted {
		return slot, nil
	}
	timestamp, offset := m.advanceTime(sample.Timestamp), sample.PresentationOffset
	if err := m.alignAudio(&slot, *sample, timestamp); err != nil || slot.IsOmitted {
		return slot, err
	}
	if sample.Kind != protocol.Audio {
		timestamp, offset = m.shift.shiftPicture(timestamp, offset)
	}
	slot.Timestamp, slot.offsetTicks = timestamp, int32(offset.Microseconds())
	if !m.Framing.declaresAudio { // such fragments need neither a shift nor a limit on a pause
		slot.Timestamp, slot.offsetTicks = sample.Timestamp-m.start, int32(sample.PresentationOffset.Microseconds())
	}
	headerSize, silenceSize := m.Framing.getPrefixSizes(&slot)
	slot.PrefixSize = uint32(headerSize + silenceSize)
	if count := int64(slot.silenceCount); count > 0 {
		m.audio.addData(count, uint32(len(m.timeline.silence)), m.Framing.getSilenceOffset(&slot), false)
		m.audio.addDurations(count, uint32(m.timeline.silenceTicks))
	}
	dataOffset := slot.Offset + int64(slot.PrefixSize)
	if m.size = slot.GetEnd(); sample.Kind == protocol.Audio {
		m.audio.addData(1, sample.Size, dataOffset, false)
		m.audio.addDurations(1, slot.packetTicks)
		return slot, nil
	}
	m.meter.AddSample(sample)
	m.video.addData(1, sample.Size, dataOffset, sample.Kind == protocol.Keyframe)
	m.videoTimestamps, m.offsets = append(m.videoTimestamps, timestamp), append(m.offsets, int32(offset.Microseconds()))
	if sample.Kind == protocol.Keyframe {
		m.keyframeNumbers = append(m.keyframeNumbers, uint32(len(m.videoTimestamps)))
	}
	return slot, nil
}

// advanceTime returns the time in the file of the next sample. It shortens a pause that no sample could cover.
func (m *Movie) advanceTime(timestamp time.Duration) time.Duration {
	if len(m.videoTimestamps) == 0 {
		m.start, m.origin = timestamp, timestamp
	}
	maxPause := maxSampleDuration
	if m.Framing.audio != nil {
		maxPause = maxPauseWithAudio
	}
	m.origin += max(timestamp-m.origin-m.lastTimestamp-maxPause, 0)
	m.lastTimestamp = max(m.lastTimestamp, timestamp-m.origin)
	return timestamp - m.origin
}

// alignAudio decides the silence of slot, and whether it omits its audio frame. timestamp is the time in the file.
func (m *Movie) alignAudio(slot *Slot, sample Sample, timestamp time.Duration) error {
	if m.Framing.audio == nil {
		slot.IsOmitted = sample.Kind == protocol.Audio
		return nil
	}
	var silenceCount, packetTicks int64
	switch sample.Timestamp = timestamp; {
	case sample.Kind == protocol.Audio:
		silenceCount, packetTicks = m.timeline.addPacket(&sample)
		if slot.IsOmitted = packetTicks == 0; !slot.IsOmitted {
			delayTicks := m.timeline.endTicks - packetTicks - m.timeline.convertToTicks(timestamp)
			m.shift.followAudio(m.timeline.convertToDuration(delayTicks))
		}
	case len(m.videoTimestamps) > 0 && timestamp-m.videoTimestamps[len(m.videoTimestamps)-1] > maxSampleDuration:
		return protocol.Errorf(protocol.CodeBadRequest,
			"the sound continues for over %v without a picture, which an MP4 file cannot hold; export each part with from and to",
			maxSampleDuration.Truncate(time.Minute))
	case m.epochHasAudio: // no later packet can be earlier
		silenceCount = m.timeline.addSilence(timestamp - protocol.MaxTrackSkew)
	default:
		silenceCount = m.timeline.addSilence(timestamp)
	}
	slot.silenceCount, slot.packetTicks = uint32(silenceCount), uint32(packetTicks)
	if m.silenceTicks += silenceCount * m.timeline.silenceTicks; m.silenceTicks > m.timeline.convertToTicks(maxSilenceDuration) {
		return protocol.Errorf(protocol.CodeBadRequest,
			"the audio track would have over %v of silence; export each part with from and to", maxSilenceDuration)
	}
	return nil
}

// newFileType returns boxes of one size. Brands before iso5 forbid the flag default-base-is-moof of the fragments.
func (m *Movie) newFileType(isWhole bool) *mp4.FtypBox {
	name := codec.FindName(m.formats[0].config.Codec)
	if isWhole {
		return newFileType(name, "iso6", "isom", "iso2", "mp41")
	}
	return newFileType(name, "iso6", "iso5", "iso7", "iso8")
}

// EncodeFraming returns what precedes and follows the slots of LayoutFragments.
//
// Until isWhole, the file is a fragmented MP4 without a trailer, and grows only by appending. The whole file is
// an ordinary MP4: one box header turns the fragments into the content of an mdat box, and the trailer has
// the index. A download that began earlier lacks that change, and so continues as a valid fragmented file,
// in which the trailer is free space:
//
//	growing: ftyp | free | moov | moof mdat | moof mdat ...
//	whole:   ftyp | mdat(moov | moof mdat | moof mdat ... | free header) | moov
//
// Downloads are also resumed across upgrades, so no release may move a byte of an existing recording's file.
func (m *Movie) EncodeFraming(isWhole bool) (header, trailer []byte, err error) {
	var start, end bytes.Buffer
	fileType, boxType, boxSize := m.newFileType(isWhole), "free", uint64(dataHeaderSize)
	if isWhole {
		boxType, boxSize = "mdat", uint64(m.size)+boxHeaderSize-fileType.Size()
	}
	err = errors.Join(fileType.Encode(&start), mp4.EncodeHeaderWithSize(boxType, boxSize, true, &start), m.header.Encode(&start))
	if isWhole {
		index := m.buildIndex()
		headerErr := mp4.EncodeHeaderWithSize("free", boxHeaderSize+index.Size(), false, &end)
		err = errors.Join(err, headerErr, index.Encode(&end))
	}
	return start.Bytes(), end.Bytes(), err
}

// EncodeLeadingIndex returns the header of LayoutLeadingIndex. It may be called once.
func (m *Movie) EncodeLeadingIndex() ([]byte, error) {
	var header bytes.Buffer
	fileType, index := newFileType(codec.FindName(m.formats[0].config.Codec), "isom", "iso2", "mp41"), m.buildIndex()
	for _, offsets := range [][]uint64{m.video.chunkOffsets, m.audio.chunkOffsets} { // index shares them
		for chunkIndex := range offsets {
			offsets[chunkIndex] += fileType.Size() + index.Size() + dataHeaderSize
		}
	}
	err := errors.Join(
		fileType.Encode(&header),
		index.Encode(&header),
		mp4.EncodeHeaderWithSize("mdat", dataHeaderSize+uint64(m.size), true, &header),
	)
	return header.Bytes(), err
}

func (m *Movie) buildIndex() *mp4.MoovBox {
	header := mp4.CreateMvhd()
	index := mp4.NewMoovBox()
	index.AddChild(header)
	index.AddChild(m.buildVideoTrack())
	if len(m.audio.sizes) > 0 {
		track := mp4.CreateEmptyTrak(audioTrackID, uint32(m.timeline.timescale), "audio", "und")
		m.timeline.describeTrack(track)
		m.audio.fillTrack(track, newRollGroup(m.timeline.getRollDistance(), len(m.audio.sizes))...)
		index.AddChild(track)
	}
	header.Version, header.Timescale, header.NextTrackID = 1, ticksPerSecond, uint32(len(index.Traks)+1)
	for _, track := range index.Traks {
		header.Duration = max(header.Duration, track.Tkhd.Duration)
	}
	return index
}

func (m *Movie) buildVideoTrack() *mp4.TrakBox {
	track, first := mp4.CreateEmptyTrak(videoTrackID, ticksPerSecond, "video", "und"), m.formats[0]
	_ = describeTrack(track, first.config, first.payload, m.meter.GetPeak()) // NewMovie has done the same
	entry := getVisualEntry(track)
	if entry.AvcC != nil && len(m.formats) == 1 {
		entry.SetType("avc1") // which more programs read, but which forbids other parameter sets
	}
	for _, format := range m.formats[1:] {
		// An invalid keyframe costs a player its GOP, which is no reason to refuse the other frames.
		if other, err := createVisualEntry(format.config, format.payload, m.meter.GetPeak()); err == nil {
			widenEntry(entry, other)
		}
	}
	describeDisplay(track, first.config.Display)

	index, timestamps := m.video, m.videoTimestamps
	var presentationEnd int64
	for sampleIndex, timestamp := range timestamps {
		var end time.Duration
		if sampleIndex+1 < len(timestamps) {
			end = timestamps[sampleIndex+1]
		} else {
			keyframeIndex := int(m.keyframeNumbers[len(m.keyframeNumbers)-1]) - 1
			end = EstimateEnd(timestamps[keyframeIndex], timestamp, len(timestamps)-keyframeIndex)
		}
		index.addDurations(1, convertDuration(end-timestamp))
		presentationEnd = max(presentationEnd, int64(index.totalTicks)+int64(m.offsets[sampleIndex]))
	}
	boxes := []mp4.Box{&mp4.StssBox{SampleNumber: m.keyframeNumbers}}
	if slices.ContainsFunc(m.offsets, func(offset int32) bool { return offset != 0 }) {
		boxes = slices.Insert(boxes, 0, mp4.Box(newOffsetTable(m.offsets)))
	}
	index.fillTrack(track, boxes...)
	track.Tkhd.Duration = uint64(presentationEnd)
	return track
}
