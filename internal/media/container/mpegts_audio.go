package container

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"github.com/asticode/go-astits"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/mpegts/substructs"

	"tuvalo.example/spectator/internal/media/codec"
	"tuvalo.example/spectator/internal/media/timeline"
	"tuvalo.example/spectator/protocol"
)

// describeTransportAudio returns isAudio false for a stream of another kind.
func describeTransportAudio(entry *astits.PMTElementaryStream) (track audioTrack, isAudio bool) {
	const opusDescriptorTag = 0x80 // of the ETSI draft for Opus in MPEG-TS
	if entry.StreamType == astits.StreamTypeAACAudio {
		return audioTrack{}, true
	}
	for _, descriptor := range entry.ElementaryStreamDescriptors {
		switch extension := descriptor.Extension; {
		case descriptor.AC3 != nil || descriptor.EnhancedAC3 != nil:
			return newUnsupportedAudio("AC-3"), true
		case extension == nil || extension.Tag != opusDescriptorTag || extension.Unknown == nil:
		case slices.Equal(*extension.Unknown, []byte{1}), slices.Equal(*extension.Unknown, []byte{2}):
			return newAudioTrack(codec.NewOpusFormat(int((*extension.Unknown)[0]), nil)), true
		default:
			return newUnsupportedAudio("Opus that is neither mono nor stereo"), true
		}
	}
	return newUnsupportedAudio(fmt.Sprintf("the MPEG-TS stream type %q", entry.StreamType)), entry.StreamType.IsAudio()
}

// audioAssembler turns the packets of one PID into AAC or Opus packets, which may span PES packets.
type audioAssembler struct {
	pid uint16
	// opusFormat is nil for AAC, whose ADTS headers declare the format.
	opusFormat *codec.AudioFormat

	previous transportPacket
	isInData bool
	data     []byte
	// isAligned is true if data starts where an intact packet has ended.
	isAligned bool
	// timestamp belongs to the first packet that starts at or after timestampOffset of data.
	timestamp       timeline.Input
	timestampOffset int
}

// addPacket discards the audio that a missing transport packet has damaged.
func (a *audioAssembler) addPacket(packet transportPacket, clock *transportClock) {
	if len(packet.payload) == 0 || packet.isDuplicateOf(&a.previous) {
		return
	}
	if !packet.follows(&a.previous) || packet.isScrambled {
		a.isInData, a.isAligned, a.data = false, false, nil
	}
	data := packet.payload
	packet.payload = append(a.previous.payload[:0], packet.payload...)
	a.previous = packet
	if packet.isStart && !packet.isScrambled {
		header, isComplete := parsePESHeader(data)
		if a.isInData = isComplete && header.isValid; !a.isInData {
			a.isAligned, a.data = false, nil
			return
		}
		data, a.timestamp, a.timestampOffset = data[header.size:], clock.convertTimestamp(header), len(a.data)
		a.isAligned = a.isAligned || len(a.data) == 0 && a.isAtHeader(data)
	}
	if a.isInData {
		a.data = append(a.data, data...)
	}
}

func (a *audioAssembler) isAtHeader(data []byte) bool {
	if len(data) < 2 {
		return false
	}
	if a.opusFormat != nil {
		return readUint(data[:2])&0xffe0 == 0x7fe0
	}
	return codec.HasADTSHeader(data)
}

// takePacket returns the next complete packet. It has no Audio if there is none, or if err says why it is unusable.
func (a *audioAssembler) takePacket() (packet Packet, err error) {
	for len(a.data) >= 2 {
		size := a.measurePacket()
		if size > len(a.data) || size > 0 && !a.isAligned && size+2 > len(a.data) {
			break
		}
		if a.isAligned = size > 0 && (a.isAligned || a.isAtHeader(a.data[size:])); !a.isAligned {
			a.data, a.timestampOffset = a.data[1:], a.timestampOffset-1
			continue
		}
		if packet, err = a.parsePacket(a.data[:size]); a.timestampOffset <= 0 {
			packet.Input, a.timestamp = a.timestamp, timeline.Input{}
		}
		a.data, a.timestampOffset = a.data[size:], a.timestampOffset-size
		break
	}
	return packet, err
}

// measurePacket returns the size of the packet with which data starts, 0 if none does, or more than data has.
func (a *audioAssembler) measurePacket() int {
	const adtsHeaderSize = 7
	switch {
	case !a.isAtHeader(a.data):
		return 0
	case a.opusFormat == nil && len(a.data) >= adtsHeaderSize:
		return readUint(a.data[3:6]) >> 5 & 0x1fff
	case a.opusFormat != nil:
		if size, err := new(substructs.OpusAccessUnit).Unmarshal(a.data); err == nil || len(a.data) > 2*protocol.MaxAudioFrameSize {
			return size
		}
	}
	return len(a.data) + 1
}

func (a *audioAssembler) parsePacket(data []byte) (Packet, error) {
	if a.opusFormat != nil {
		var unit substructs.OpusAccessUnit
		_, err := unit.Unmarshal(data)
		return Packet{Audio: a.opusFormat, Data: bytes.Clone(unit.Packet)}, err
	}
	format, packets, err := codec.ParseADTS(data)
	if err != nil {
		return Packet{}, err
	}
	return Packet{Audio: format, Data: bytes.Clone(packets[0])}, nil
}

// chooseAudio follows the first audio stream in the program of videoPID that can be published.
func (d *transportDemuxer) chooseAudio(videoPID uint16) {
	pids, tracks := d.tables.listAudioTracks(d.input, videoPID)
	switch index := d.input.chooseAudioTrack(tracks); {
	case index < 0:
		d.audio = nil
	case d.audio == nil || d.audio.pid != pids[index] || (d.audio.opusFormat == nil) != (tracks[index].format == nil):
		d.audio = &audioAssembler{pid: pids[index], opusFormat: tracks[index].format}
	default:
		d.audio.opusFormat = tracks[index].format
	}
}

func (d *transportDemuxer) routeAudio(packet transportPacket) error {
	if packet.isScrambled {
		d.input.warnOfUnusableAudio(errors.New("it is encrypted"))
	}
	d.audio.addPacket(packet, &d.clock)
	for {
		switch audio, err := d.audio.takePacket(); {
		case err != nil:
			d.input.warnOfUnusableAudio(err)
		case audio.Audio == nil:
			return nil
		default:
			if err := d.video.handle(audio); err != nil {
				return err
			}
		}
	}
}
