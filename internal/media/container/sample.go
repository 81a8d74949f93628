package container

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"github.com/Eyevinn/mp4ff/av1"
	"github.com/Eyevinn/mp4ff/avc"

	"tuvalo.example/spectator/internal/media/codec"
	"tuvalo.example/spectator/internal/media/nal"
	"tuvalo.example/spectator/internal/media/timeline"
)

// MP4, Matroska and FLV store configuration records and samples alike.

var errLengthSize = fmt.Errorf("%w: the H.264 units have lengths of fewer than 4 bytes; "+
	"repackage it (ffmpeg -i FILE -c copy -f mpegts -)", codec.ErrUnsupported)

func joinParameterSets(record avc.DecConfRec) []byte {
	return nal.JoinUnits(slices.Concat(record.SPSnalus, record.PPSnalus))
}

// convertConfiguration returns the packet with the headers of a decoder configuration record.
func convertConfiguration(track Track, data []byte) Packet {
	packet := Packet{Track: track}
	switch {
	case track.Codec == codec.H264 && len(data) > 0:
		record, err := avc.DecodeAVCDecConfRec(data)
		packet.Data, packet.Damage = joinParameterSets(record), err
		if errors.Is(err, avc.ErrLengthSize) {
			packet.Damage = errLengthSize
		} else if errors.Is(err, avc.ErrCannotParseAVCExtension) { // it follows the parameter sets, and decoders ignore it
			packet.Damage = nil
		}
	case track.Codec == codec.AV1:
		record, _ := av1.DecodeAV1CodecConfRec(data) // optional, because keyframes repeat it
		packet.Data = slices.Clone(record.ConfigOBUs)
	}
	return packet
}

// convertSample returns the packet for a sample, whose H.264 units should have length prefixes.
// ffmpeg leaves start codes instead if the encoder has given it no global header.
func convertSample(track Track, sample []byte, timestamp timeline.Input) Packet {
	packet := Packet{Track: track, Data: sample, Input: timestamp}
	if track.Codec == codec.H264 && len(sample) > 0 {
		units, err := avc.GetNalusFromSample(sample)
		if err == nil && !hasZeroedUnits(units) {
			packet.Data = nal.JoinUnits(slices.DeleteFunc(units, func(unit []byte) bool { return len(unit) == 0 }))
		} else if !bytes.HasPrefix(sample, []byte(nal.StartCode)) {
			packet.Damage = errors.New("the lengths of a frame's H.264 units are corrupt")
		}
	}
	return packet
}

// hasZeroedUnits reports whether two empty units are adjacent or one is alone, as in data that zeros have overwritten.
// Some encoders write a single one among intact units.
func hasZeroedUnits(units [][]byte) bool {
	for index, unit := range units {
		if len(unit) == 0 && (len(units) == 1 || index > 0 && len(units[index-1]) == 0) {
			return true
		}
	}
	return false
}
