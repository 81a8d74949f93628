package container

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"

	"tuvalo.example/spectator/internal/media/codec"
)

const flvSoundEnhanced, flvSoundAAC, flvPacketAudioMultitrack = 9, 10, 5

var flvAudioParsers = map[string]func(configuration []byte) (*codec.AudioFormat, error){
	"mp4a": codec.ParseAACConfig, "Opus": codec.ParseOpusHead,
}

// flvAudio follows the first audio track whose configuration can be used.
type flvAudio struct {
	trackIDs []uint8 // in order of appearance
	trackID  uint8
	// format is nil until there is such a track, and unusableErr then says what a configuration lacked.
	format      *codec.AudioFormat
	unusableErr error
	// isFormatInBand is true while format is that of ADTS headers, for lack of a configuration.
	isFormatInBand bool
	// hasEmptyConfiguration is true after one without data, which Opus needs only for over two channels.
	hasEmptyConfiguration bool
	// hasUnsupportedCodec limits the warnings, because each part of a tag can name another codec.
	hasUnsupportedCodec bool
}

func splitFLVAudio(body []byte) ([]flvPart, error) {
	switch soundFormat := body[0] >> 4; {
	case soundFormat == flvSoundEnhanced:
		return splitEnhancedTag(body, flvPacketAudioMultitrack)
	case soundFormat == flvSoundAAC && len(body) > 1:
		return []flvPart{{packetType: body[1], codecTag: "mp4a", data: body[2:]}}, nil
	case soundFormat == 2:
		return []flvPart{{packetType: flvPacketFrames, codecTag: ".mp3"}}, nil
	default:
		return []flvPart{{packetType: flvPacketFrames, codecTag: fmt.Sprint(soundFormat)}}, nil
	}
}

func (d *flvDemuxer) handleAudioTag(body []byte, milliseconds int) error {
	if len(body) == 0 || d.input.OmitsAudio {
		return nil
	}
	parts, err := splitFLVAudio(body)
	if err != nil {
		d.input.OnWarning("corrupt FLV audio tags are skipped")
		return nil
	}
	for _, part := range parts {
		if packet := d.audio.convertPart(d.input, part); packet.Audio != nil {
			packet.Input = newTimestamp(float64(milliseconds)/1000, d.timeBase)
			if err := d.handle(packet); err != nil {
				return err
			}
		}
	}
	return nil
}

// convertPart returns a packet without Audio unless part belongs to the published track.
func (a *flvAudio) convertPart(input stream, part flvPart) Packet {
	isConfiguration := part.packetType == flvPacketConfiguration
	if !isConfiguration && part.packetType != flvPacketFrames {
		return Packet{}
	}
	if !slices.Contains(a.trackIDs, part.trackID) {
		a.trackIDs = append(a.trackIDs, part.trackID)
	}
	switch parse := flvAudioParsers[part.codecTag]; {
	case a.format != nil && part.trackID != a.trackID:
		input.warnOfOtherAudioTracks(slices.Index(a.trackIDs, a.trackID))
	case parse == nil && !isConfiguration && !a.hasUnsupportedCodec:
		a.hasUnsupportedCodec = true
		input.warnOfUnusableAudio(newUnsupportedAudio(fmt.Sprintf("the FLV codec %q", part.codecTag)).err)
	case parse == nil, isConfiguration && len(part.data) == 0 && a.format != nil:
	case isConfiguration:
		a.format, a.unusableErr = parse(part.data)
		a.trackID, a.isFormatInBand, a.hasEmptyConfiguration = part.trackID, false, len(part.data) == 0
		return Packet{Audio: a.format}
	case a.format == nil && a.hasEmptyConfiguration && part.codecTag == "Opus":
		a.format, a.unusableErr = codec.NewOpusFormat(2, nil) // a stereo decoder also takes mono packets
		return Packet{Audio: a.format, Data: bytes.Clone(part.data)}
	case (a.format == nil || a.isFormatInBand) && part.codecTag == "mp4a" && codec.HasADTSHeader(part.data):
		format, _, err := codec.ParseADTS(part.data)
		if err != nil {
			input.warnOfUnusableAudio(err)
			break
		}
		a.format, a.trackID, a.isFormatInBand = format, part.trackID, true
		return Packet{Audio: a.format, Data: bytes.Clone(part.data)}
	case a.format == nil:
		input.warnOfUnusableAudio(cmp.Or(a.unusableErr, errors.New("its packets precede its configuration")))
	default:
		return Packet{Audio: a.format, Data: bytes.Clone(part.data)}
	}
	return Packet{}
}
