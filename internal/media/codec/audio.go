package codec

import (
	"bytes"
	"errors"
	"fmt"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/mpeg4audio"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/opus"

	"tuvalo.example/spectator/protocol"
)

const (
	// opusSampleRate is the rate at which Opus is decoded, whatever its source had.
	opusSampleRate = 48_000
	// The fields of an OpusHead are in RFC 7845, section 5.1.
	opusHeadSize, opusChannelCountOffset, opusPreSkipOffset = 19, 9, 10
)

// AudioFormat describes the packets of an AAC or Opus track.
type AudioFormat struct {
	protocol.AudioConfig
	// packetSeconds is the duration of each AAC packet.
	packetSeconds float64
}

// ParseAACConfig takes an AudioSpecificConfig.
func ParseAACConfig(description []byte) (*AudioFormat, error) {
	var config mpeg4audio.AudioSpecificConfig
	if err := config.Unmarshal(description); err != nil {
		return nil, fmt.Errorf("its AAC configuration cannot be used: %w", err)
	}
	objectType, sampleRate, sampleCount := config.Type, config.SampleRate, mpeg4audio.SamplesPerAccessUnit
	channelCount := [8]int{0, 1, 2, 3, 4, 5, 6, 8}[config.ChannelConfig]
	if channelCount == 0 {
		return nil, errors.New("its AAC channel layout is not a standard one")
	}
	if config.ExtensionType != 0 { // HE-AAC
		objectType, sampleRate = config.ExtensionType, config.ExtensionSampleRate
	}
	if objectType == mpeg4audio.ObjectTypePS {
		channelCount = 2
	}
	if config.FrameLengthFlag {
		sampleCount = 960
	}
	return newAudioFormat(protocol.AudioConfig{
		Codec: fmt.Sprintf("mp4a.40.%d", objectType), SampleRate: sampleRate, ChannelCount: channelCount,
		Description: protocol.Bytes(description),
	}, float64(sampleCount)/float64(config.SampleRate))
}

// ParseADTS returns the AAC packets that data has with ADTS headers, and the format in the first header.
// No raw packet starts with such a header, whose first bits would end it.
func ParseADTS(data []byte) (format *AudioFormat, packets [][]byte, err error) {
	var frames mpeg4audio.ADTSPackets
	if !HasADTSHeader(data) || frames.Unmarshal(data) != nil {
		return nil, nil, errors.New("an ADTS header is corrupt, or announces several blocks")
	}
	for _, frame := range frames {
		packets = append(packets, frame.AU)
	}
	config := mpeg4audio.AudioSpecificConfig{Type: frames[0].Type, SampleRate: frames[0].SampleRate, ChannelConfig: frames[0].ChannelConfig}
	description, err := config.Marshal()
	if err == nil {
		format, err = ParseAACConfig(description)
	}
	return format, packets, err
}

// HasADTSHeader reports whether data starts with the sync word and the layer of an ADTS header.
func HasADTSHeader(data []byte) bool {
	return len(data) >= 2 && data[0] == 0xff && data[1]&0xf6 == 0xf0
}

// ParseOpusHead removes the pre-skip, which a container's timestamps account for. A viewer's decoder
// would apply it again, at whichever packet it starts.
func ParseOpusHead(head []byte) (*AudioFormat, error) {
	if len(head) < opusHeadSize || !bytes.HasPrefix(head, []byte("OpusHead")) {
		return nil, errors.New("its Opus header is missing or corrupt")
	}
	head = bytes.Clone(head)
	clear(head[opusPreSkipOffset:][:2])
	return NewOpusFormat(int(head[opusChannelCountOffset]), head)
}

// NewOpusFormat takes an OpusHead without a pre-skip, which mono and stereo may omit.
func NewOpusFormat(channelCount int, head []byte) (*AudioFormat, error) {
	return newAudioFormat(protocol.AudioConfig{
		Codec: "opus", SampleRate: opusSampleRate, ChannelCount: channelCount, Description: protocol.Bytes(head),
	}, 0)
}

func newAudioFormat(config protocol.AudioConfig, packetSeconds float64) (*AudioFormat, error) {
	if err := config.Validate(); err != nil {
		return nil, errors.New(protocol.AsError(err).Message)
	}
	return &AudioFormat{config, packetSeconds}, nil
}

// MeasurePacket returns the duration of a packet in seconds, or why it cannot be published.
func (f *AudioFormat) MeasurePacket(packet []byte) (seconds float64, err error) {
	const maxOpusSeconds = 0.12
	if seconds = f.packetSeconds; f.IsOpus() {
		seconds = float64(opus.PacketDuration2(packet)) / opusSampleRate
	}
	switch {
	case len(packet) > protocol.MaxAudioFrameSize:
		return 0, fmt.Errorf("they exceed %d bytes; lower the bitrate (ffmpeg -b:a 160k)", protocol.MaxAudioFrameSize)
	case seconds == 0 || f.IsOpus() && seconds > maxOpusSeconds:
		return 0, errors.New("they are corrupt")
	case seconds*protocol.MaxAudioFrameRate < 1:
		return 0, fmt.Errorf("there are over %d per second; encode longer ones (ffmpeg -c:a libopus -frame_duration 20)",
			protocol.MaxAudioFrameRate)
	}
	return seconds, nil
}
