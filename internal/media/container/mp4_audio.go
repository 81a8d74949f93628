package container

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/Eyevinn/mp4ff/mp4"

	"tuvalo.example/spectator/internal/media/codec"
)

// chooseMP4Audio returns nil if no track can be published.
func chooseMP4Audio(input stream, movie *mp4.MoovBox) *mp4Track {
	var candidates []audioTrack
	var boxes []*mp4.TrakBox
	for _, box := range movie.Traks {
		if getHandlerType(box) == "soun" {
			candidate := describeMP4Audio(box)
			candidate.isSecondary = box.Tkhd == nil || box.Tkhd.Flags&mp4EnabledFlag == 0
			candidates, boxes = append(candidates, candidate), append(boxes, box)
		}
	}
	if index := input.chooseAudioTrack(candidates); index >= 0 {
		return &mp4Track{box: boxes[index], headers: Packet{Audio: candidates[index].format}}
	}
	return nil
}

func describeMP4Audio(track *mp4.TrakBox) audioTrack {
	if !hasSampleTable(track) {
		return audioTrack{err: errors.New("it lacks a sample table")}
	}
	descriptions := track.Mdia.Minf.Stbl.Stsd.Children
	entry, isAudio := descriptions[0].(*mp4.AudioSampleEntryBox)
	switch tag := descriptions[0].Type(); {
	case len(descriptions) > 1:
		return audioTrack{err: errors.New("it joins clips with different parameters")}
	case isAudio && tag == "Opus" && entry.Dops != nil:
		return newAudioTrack(codec.ParseOpusHead(buildOpusHead(entry.Dops)))
	case isAudio && tag == "mp4a" && entry.Esds == nil && entry.Wave != nil: // QuickTime
		return describeElementaryStream(entry.Wave.Esds)
	case isAudio && tag == "mp4a":
		return describeElementaryStream(entry.Esds)
	default:
		return newUnsupportedAudio(fmt.Sprintf("the MP4 codec %q", tag))
	}
}

func describeElementaryStream(box *mp4.EsdsBox) audioTrack {
	// These are object type indications of the MP4 registration authority.
	const mpeg4Audio, mpeg2AACLC, mpeg2Audio, mpeg1Audio = 0x40, 0x67, 0x69, 0x6b
	if box == nil || box.DecConfigDescriptor == nil {
		return audioTrack{err: errors.New("it lacks a decoder configuration")}
	}
	switch config := box.DecConfigDescriptor; {
	case (config.ObjectType == mpeg4Audio || config.ObjectType == mpeg2AACLC) && config.DecSpecificInfo != nil:
		return newAudioTrack(codec.ParseAACConfig(config.DecSpecificInfo.DecConfig))
	case config.ObjectType == mpeg1Audio || config.ObjectType == mpeg2Audio:
		return newUnsupportedAudio("MP3 or MP2")
	default:
		return newUnsupportedAudio(fmt.Sprintf("the MP4 object type %#x", config.ObjectType))
	}
}

// buildOpusHead writes the fields of box as RFC 7845, section 5.1 does.
func buildOpusHead(box *mp4.DopsBox) []byte {
	head := append([]byte("OpusHead\x01"), box.OutputChannelCount)
	head = binary.LittleEndian.AppendUint16(head, box.PreSkip)
	head = binary.LittleEndian.AppendUint32(head, box.InputSampleRate)
	head = append(binary.LittleEndian.AppendUint16(head, uint16(box.OutputGain)), box.ChannelMappingFamily)
	if box.ChannelMappingFamily != 0 {
		head = append(append(head, box.StreamCount, box.CoupledCount), box.ChannelMapping...)
	}
	return head
}
