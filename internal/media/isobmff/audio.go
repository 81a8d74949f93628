package isobmff

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"time"

	"github.com/Eyevinn/mp4ff/aac"
	"github.com/Eyevinn/mp4ff/bits"
	"github.com/Eyevinn/mp4ff/mp4"

	"tuvalo.example/spectator/protocol"
)

const (
	opusSampleRate = 48_000
	// opusSilenceTicks is the duration of opusSilentFrame, whose TOC byte is opusSilenceTOC (RFC 6716, section 3.1).
	opusSilenceTicks = 960
	opusSilenceTOC   = 0xf8
	opusSilentFrame  = "\xff\xfe"
	// opusRollDistance, in packets of 20 ms, is the pre-roll of 80 ms that RFC 7845 recommends after a seek.
	opusRollDistance = -4
	// maxSilenceSize is twice the size of a silent packet with eight channels.
	maxSilenceSize = 64
)

// AudioFormat is what a track needs of a protocol.AudioConfig. It is immutable.
type AudioFormat struct {
	config protocol.AudioConfig
	// timescale is the track's ticks per second.
	timescale int64
	// One of opus and aac is nil.
	opus *mp4.DopsBox
	aac  *aac.AudioSpecificConfig
	// silence is a packet that lasts silenceTicks, as every AAC packet does.
	silence      []byte
	silenceTicks int64
}

// NewAudioFormat returns the format of an epoch's audio track, or nil if it has none.
func NewAudioFormat(config protocol.StreamConfig) (format *AudioFormat, err error) {
	if !config.HasAudio() {
		return nil, nil
	}
	format = &AudioFormat{config: config.Audio}
	if config.Audio.IsOpus() {
		err = format.parseOpus()
	} else {
		err = format.parseAAC()
	}
	if err == nil {
		err = format.checkSilence()
	}
	if err != nil {
		return nil, protocol.Errorf(protocol.CodeBadFrame,
			"the audio description of epoch %d is not valid %s: %v", config.Epoch, config.Audio.Codec, err)
	}
	return format, nil
}

// checkSilence bounds the memory for a second of silence, which a publisher causes without sending a byte.
func (f *AudioFormat) checkSilence() error {
	if f.silenceTicks*protocol.MaxAudioFrameRate < f.timescale {
		return fmt.Errorf("its sampling frequency implies over %d packets per second", protocol.MaxAudioFrameRate)
	} else if len(f.silence) > maxSilenceSize {
		return errors.New("it declares more streams or elements than eight channels need")
	}
	return nil
}

// parseOpus reads an OpusHead (RFC 7845, section 5.1). It declares no pre-skip, which timestamps already reflect.
func (f *AudioFormat) parseOpus() error {
	const fixedSize, countsSize = 19, 2
	f.timescale, f.silenceTicks = opusSampleRate, opusSilenceTicks
	f.opus = &mp4.DopsBox{OutputChannelCount: byte(f.config.ChannelCount), InputSampleRate: opusSampleRate}
	if head := []byte(f.config.Description); len(head) > 0 {
		if len(head) < fixedSize || !bytes.HasPrefix(head, []byte("OpusHead")) {
			return errors.New("it is no OpusHead")
		}
		f.opus.OutputChannelCount, f.opus.ChannelMappingFamily = head[9], head[18]
		f.opus.OutputGain = int16(binary.LittleEndian.Uint16(head[16:]))
		if table := head[fixedSize:]; f.opus.ChannelMappingFamily != 0 {
			if len(table) < countsSize+int(f.opus.OutputChannelCount) {
				return errors.New("its channel mapping table is truncated")
			}
			f.opus.StreamCount, f.opus.CoupledCount = table[0], table[1]
			f.opus.ChannelMapping = table[countsSize:][:f.opus.OutputChannelCount]
		}
	}
	f.silence = f.encodeOpusSilence(opusSilenceTicks)
	return nil
}

// encodeOpusSilence returns a packet of opusSilenceTicks, or of a half, a quarter or an eighth of that.
func (f *AudioFormat) encodeOpusSilence(ticks int64) []byte {
	toc := byte(opusSilenceTOC)
	for ; ticks < opusSilenceTicks; ticks *= 2 {
		toc -= 1 << 3 // the previous configuration has frames of half the duration
	}
	// All streams of a packet but the last have the self-delimiting framing of RFC 6716, appendix B.
	leadingStreams := bytes.Repeat(append([]byte{toc, 2}, opusSilentFrame...), max(int(f.opus.StreamCount), 1)-1)
	return append(append(leadingStreams, toc), opusSilentFrame...)
}

// getSilence returns a silent packet of ticks, which is silenceTicks halved down to at least getMinPacketTicks.
func (f *AudioFormat) getSilence(ticks int64) []byte {
	if ticks == f.silenceTicks {
		return f.silence
	}
	return f.encodeOpusSilence(ticks)
}

// getMinPacketTicks returns the shortest duration of a packet, which divides all others.
func (f *AudioFormat) getMinPacketTicks() int64 {
	if f.opus == nil {
		return f.silenceTicks
	}
	return opusSilenceTicks / 8
}

func (f *AudioFormat) parseAAC() error {
	parsed, err := aac.DecodeAudioSpecificConfig(strings.NewReader(string(f.config.Description)))
	if err != nil {
		return err
	}
	elements := listAACElements(parsed)
	if len(elements) == 0 || parsed.USAC != nil || parsed.SamplingFrequency <= 0 {
		return fmt.Errorf("object type %d with channel configuration %d at %d Hz is not supported",
			parsed.ObjectType, parsed.ChannelConfiguration, parsed.SamplingFrequency)
	}
	// ffmpeg appends a sync extension that denies SBR. Other encoders, and ADTS, describe the same packets without it.
	parsed.SyncExtensionPresent = parsed.SyncExtensionPresent && parsed.SBRPresentFlag
	f.aac, f.timescale, f.silence = parsed, int64(f.config.SampleRate), encodeAACSilence(elements)
	f.silenceTicks = int64(parsed.CoreSamplesPerFrame()) * f.timescale / int64(parsed.SamplingFrequency)
	return nil
}

// The syntactic elements of ISO/IEC 14496-3, table 4.85.
const (
	aacSingleChannel = 0
	aacChannelPair   = 1
	aacLowFrequency  = 3
	aacEnd           = 7
)

type aacElement struct{ id, tag byte }

// aacElementsByConfiguration follows ISO/IEC 14496-3, table 1.19.
var aacElementsByConfiguration = map[byte][]aacElement{
	1: {{aacSingleChannel, 0}},
	2: {{aacChannelPair, 0}},
	3: {{aacSingleChannel, 0}, {aacChannelPair, 0}},
	4: {{aacSingleChannel, 0}, {aacChannelPair, 0}, {aacSingleChannel, 1}},
	5: {{aacSingleChannel, 0}, {aacChannelPair, 0}, {aacChannelPair, 1}},
	6: {{aacSingleChannel, 0}, {aacChannelPair, 0}, {aacChannelPair, 1}, {aacLowFrequency, 0}},
	7: {{aacSingleChannel, 0}, {aacChannelPair, 0}, {aacChannelPair, 1}, {aacChannelPair, 2}, {aacLowFrequency, 0}},
}

func listAACElements(config *aac.AudioSpecificConfig) (elements []aacElement) {
	program := config.PCE
	if program == nil {
		return aacElementsByConfiguration[config.ChannelConfiguration]
	}
	for _, element := range slices.Concat(program.FrontElements, program.SideElements, program.BackElements) {
		elements = append(elements, aacElement{aacSingleChannel, element.TagSelect})
		if element.IsCPE {
			elements[len(elements)-1].id = aacChannelPair
		}
	}
	for _, tag := range program.LFEElementTags {
		elements = append(elements, aacElement{aacLowFrequency, tag})
	}
	return elements
}

// encodeAACSilence returns a raw_data_block whose channels have no spectral data.
func encodeAACSilence(elements []aacElement) []byte {
	const emptyChannelBits = 22 // global_gain, an ics_info with max_sfb 0, and three absent tools
	var packet bytes.Buffer
	writer := bits.NewWriter(&packet)
	for _, element := range elements {
		writer.Write(uint(element.id), 3)
		writer.Write(uint(element.tag), 4)
		writer.Write(0, emptyChannelBits)
		if element.id == aacChannelPair {
			writer.Write(0, 1+emptyChannelBits) // with common_window
		}
	}
	writer.Write(aacEnd, 3)
	writer.Flush()
	return packet.Bytes()
}

// CanContinue reports whether a track of format f can hold the packets of other.
func (f *AudioFormat) CanContinue(other *AudioFormat) bool {
	if f.opus == nil || other.opus == nil {
		return f.timescale == other.timescale && reflect.DeepEqual(f.aac, other.aac)
	}
	// A mono decoder would mix stereo down, whereas a stereo decoder takes mono packets.
	return f.opus.OutputChannelCount >= other.opus.OutputChannelCount && f.opus.OutputGain == other.opus.OutputGain &&
		f.opus.StreamCount == other.opus.StreamCount && bytes.Equal(f.opus.ChannelMapping, other.opus.ChannelMapping)
}

func (f *AudioFormat) describeTrack(track *mp4.TrakBox) {
	sampleRate := uint16(f.timescale)
	if int64(sampleRate) != f.timescale {
		sampleRate = uint16(f.timescale / 2) // the field has 16 bits, and decoders read the AudioSpecificConfig
	}
	entry := mp4.CreateAudioSampleEntryBox("mp4a", uint16(f.config.ChannelCount), 16, sampleRate, nil)
	if f.opus == nil {
		entry.AddChild(mp4.CreateEsdsBox([]byte(f.config.Description)))
	} else {
		entry.SetType("Opus")
		entry.ChannelCount = uint16(f.opus.OutputChannelCount)
		entry.AddChild(f.opus)
	}
	track.Mdia.Minf.Stbl.Stsd.AddChild(entry)
}

// getRollDistance returns minus the number of packets that a decoder needs before the first that it presents.
func (f *AudioFormat) getRollDistance() int16 {
	if f.opus == nil {
		return -1
	}
	return opusRollDistance
}

// getPacketTicks returns the duration of an audio sample, or 0 if it has none.
func (f *AudioFormat) getPacketTicks(sample *Sample) int64 {
	if sample.Size == 0 {
		return 0
	} else if f.opus == nil {
		return f.silenceTicks
	}
	const firstHybrid, firstCELT, frameCountMask = 12, 16, 0x3f
	toc := sample.PacketPrefix[0]
	frameCount := [...]int64{1, 2, 2, int64(sample.PacketPrefix[1] & frameCountMask)}[toc&3]
	switch configuration := toc >> 3; {
	case configuration < firstHybrid:
		return frameCount * [...]int64{480, 960, 1920, 2880}[configuration&3]
	case configuration < firstCELT:
		return frameCount * 480 << (configuration & 1)
	default:
		return frameCount * 120 << (configuration & 3)
	}
}

// convertToTicks rounds to the nearest tick, without overflow.
func (f *AudioFormat) convertToTicks(timestamp time.Duration) int64 {
	fraction := (timestamp%time.Second*time.Duration(f.timescale) + time.Second/2) / time.Second
	return int64(timestamp/time.Second)*f.timescale + int64(fraction)
}

// convertToDuration rounds toward zero, without overflow.
func (f *AudioFormat) convertToDuration(ticks int64) time.Duration {
	return time.Duration(ticks/f.timescale)*time.Second + time.Duration(ticks%f.timescale)*time.Second/time.Duration(f.timescale)
}
