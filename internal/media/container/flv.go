package container

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/Eyevinn/mp4ff/bits"

	"tuvalo.example/spectator/internal/media/codec"
)

// The layout is in annex E of Adobe's FLV specification, version 10.1, and in Veovera's Enhanced RTMP, version 2.
const (
	flvSignature                        = "FLV\x01"
	flvFileHeaderSize, flvTagHeaderSize = 9, 11
	// A trailer follows the file header and each tag, and repeats the tag's size.
	flvTrailerSize                         = 4
	flvTagAudio, flvTagVideo, flvTagScript = 8, 9, 18
	flvEncryptionFlag                      = 0x20

	flvFrameCommand, flvCodecAVC = 5, 7
	// Packet types. The first two are also those of the original format.
	flvPacketConfiguration, flvPacketFrames, flvPacketFramesWithoutOffset = 0, 1, 3
	flvPacketMultitrack, flvPacketModifier                                = 6, 7
	// Layouts of a multitrack packet.
	flvOneTrack, flvManyCodecs = 0, 2
)

// flvCodecNames has the unsupported codecs of the original format. The last is an unofficial extension.
var flvCodecNames = map[byte]string{2: "Sorenson H.263", 3: "Screen video", 4: "VP6", 5: "VP6", 12: "H.265"}

var errFLVDamage = errors.New("the FLV container is damaged")

// flvDemuxer publishes the first video track that has a supported codec. FLV has no list of tracks.
type flvDemuxer struct {
	input    stream
	handle   packetHandler
	timeBase int
	// trackIDs has the video tracks in order of appearance, and trackID is the published one if hasTrack.
	trackIDs []uint8
	trackID  uint8
	hasTrack bool
	audio    flvAudio
}

// flvPart is one track's part of a tag.
type flvPart struct {
	trackID, packetType uint8
	codecTag            string // as in an MP4 sample entry, or a description
	data                []byte
}

// readFLV also reads concatenated files, and continues at the next intact tag after damage.
func readFLV(input stream, handle packetHandler) error {
	d := &flvDemuxer{input: input.withElementBuffer(), handle: handle}
	for isAligned := true; !d.input.isAtEnd(); {
		err := d.readTag()
		isDamaged := errors.Is(err, errFLVDamage) || !isAligned && errors.Is(err, io.EOF)
		switch {
		case isDamaged && isAligned:
			err = handle(Packet{Damage: errFLVDamage})
		case isDamaged:
			_, err = d.input.Discard(1)
		}
		if err != nil {
			return err
		}
		isAligned = !isDamaged
	}
	return nil
}

// FLVTag is an audio or video tag outside a file, as RTMP carries it.
type FLVTag struct {
	IsVideo bool
	// Milliseconds is the decode time.
	Milliseconds int64
	Body         []byte
}

// ReadFLVTags is ReadPackets for the tags that readTag returns before io.EOF.
func ReadFLVTags(readTag func() (FLVTag, error), options Options, handle func(Packet) error) error {
	for d := (&flvDemuxer{input: stream{Options: options}, handle: handle}); ; {
		tag, err := readTag()
		switch {
		case errors.Is(err, io.EOF):
			return nil
		case err != nil:
		case tag.IsVideo:
			err = d.handleVideoTag(tag.Body, int(tag.Milliseconds))
		default:
			err = d.handleAudioTag(tag.Body, int(tag.Milliseconds))
		}
		if err != nil {
			return err
		}
	}
}

// isFLVHeader reports whether header, of flvTagHeaderSize bytes, can start a file or a tag.
func isFLVHeader(header []byte) bool {
	if bytes.HasPrefix(header, []byte(flvSignature)) {
		return readUint(header[5:8]) == 0 && header[8] >= flvFileHeaderSize
	}
	tagType, streamID := header[0]&^flvEncryptionFlag, readUint(header[8:flvTagHeaderSize])
	return (tagType == flvTagAudio || tagType == flvTagVideo || tagType == flvTagScript) && streamID == 0
}

// readTag consumes nothing if it returns errFLVDamage.
func (d *flvDemuxer) readTag() error {
	header, err := d.input.Peek(flvTagHeaderSize)
	switch {
	case err != nil:
		return err
	case !isFLVHeader(header):
		return errFLVDamage
	case bytes.HasPrefix(header, []byte(flvSignature)):
		d.timeBase, d.trackIDs, d.hasTrack, d.audio = d.timeBase+1, nil, false, flvAudio{}
		_, err := d.input.Discard(int(header[8]) + flvTrailerSize)
		return err
	}
	size := flvTagHeaderSize + readUint(header[1:4])
	milliseconds := int(int32(readUint(header[4:7]) | int(header[7])<<24))
	tag, err := d.peekTag(size)
	switch {
	case err != nil:
	case tag[0] == flvTagVideo|flvEncryptionFlag:
		err = errEncrypted
	case tag[0] == flvTagAudio:
		err = d.handleAudioTag(tag[flvTagHeaderSize:size], milliseconds)
	case tag[0] == flvTagAudio|flvEncryptionFlag:
		d.input.warnOfUnusableAudio(errors.New("it is encrypted"))
	case tag[0] == flvTagVideo:
		err = d.handleVideoTag(tag[flvTagHeaderSize:size], milliseconds)
	}
	if err == nil {
		_, err = d.input.Discard(size + flvTrailerSize)
	}
	return err
}

// peekTag returns a tag whose end is intact. The trailer proves that, or else the next header
// does, because some muxers write wrong trailers.
func (d *flvDemuxer) peekTag(size int) ([]byte, error) {
	if d.hasEarlierEnd(size) {
		return nil, errFLVDamage
	}
	tag, err := d.input.Peek(size + flvTrailerSize)
	if err != nil || readUint(tag[size:]) == size {
		return tag, err
	}
	tag, err = d.input.Peek(size + flvTrailerSize + flvTagHeaderSize)
	switch {
	case errors.Is(err, io.EOF):
		return tag, nil
	case err == nil && !isFLVHeader(tag[size+flvTrailerSize:]):
		return nil, errFLVDamage
	}
	return tag, err
}

// hasEarlierEnd waits for the size bytes of a tag, but only until it sees the trailer of a smaller size before
// another header. A damaged size would otherwise hold a live input for up to 16 MiB, or reach beyond a file.
func (d *flvDemuxer) hasEarlierEnd(size int) bool {
	for offset := flvTagHeaderSize; d.input.Buffered() < size+flvTrailerSize; {
		data, _ := d.input.Peek(d.input.Buffered()) // it cannot fail
		for ; offset+flvTrailerSize+flvTagHeaderSize <= len(data); offset++ {
			if readUint(data[offset:offset+flvTrailerSize]) == offset && isFLVHeader(data[offset+flvTrailerSize:]) {
				return true
			}
		}
		if _, err := d.input.Peek(len(data) + 1); err != nil {
			break
		}
	}
	return false
}

func (d *flvDemuxer) handleVideoTag(body []byte, milliseconds int) error {
	if len(body) == 0 {
		return nil
	}
	parts, err := splitFLVVideo(body)
	if err != nil {
		return d.handle(Packet{Damage: errors.New("an FLV video tag is corrupt")})
	}
	for _, part := range parts {
		if err := d.handleVideo(part, milliseconds); err != nil {
			return err
		}
	}
	return nil
}

func splitFLVVideo(body []byte) ([]flvPart, error) {
	const enhancedFlag = 0x80
	fields := bits.NewFixedSliceReader(body[1:])
	isCommand := body[0]>>4&7 == flvFrameCommand
	switch codecID := body[0] & 0x0f; {
	case isCommand:
		return nil, nil
	case body[0]&enhancedFlag == 0 && codecID != flvCodecAVC:
		return []flvPart{{packetType: flvPacketFrames, codecTag: cmp.Or(flvCodecNames[codecID], fmt.Sprint(codecID))}}, nil
	case body[0]&enhancedFlag == 0:
		part := flvPart{codecTag: "avc1", packetType: fields.ReadUint8()}
		if part.packetType != flvPacketFrames {
			fields.ReadUint24() // an unused composition offset
		}
		part.data = fields.RemainingBytes()
		return []flvPart{part}, fields.AccError()
	}
	return splitEnhancedTag(body, flvPacketMultitrack)
}

// splitEnhancedTag takes audio or video, which differ in their packet type for several tracks.
func splitEnhancedTag(body []byte, multitrackType uint8) (parts []flvPart, err error) {
	fields, part := bits.NewFixedSliceReader(body[1:]), flvPart{packetType: body[0] & 0x0f}
	for part.packetType == flvPacketModifier && fields.AccError() == nil {
		size := int(fields.ReadUint8()) + 1
		if size == 256 {
			size = int(fields.ReadUint16()) + 1
		}
		fields.ReadBytes(size) // the only modifier refines the timestamp by under a millisecond
		part.packetType = fields.ReadUint8() & 0x0f
	}
	isMultitrack, layout := part.packetType == multitrackType, uint8(flvOneTrack)
	if isMultitrack {
		field := fields.ReadUint8()
		layout, part.packetType = field>>4, field&0x0f
	}
	for len(parts) == 0 || fields.AccError() == nil && fields.NrRemainingBytes() > 0 {
		if len(parts) == 0 || layout == flvManyCodecs {
			part.codecTag = fields.ReadFixedLengthString(4)
		}
		if isMultitrack {
			part.trackID = fields.ReadUint8()
		}
		if layout == flvOneTrack {
			part.data = fields.RemainingBytes()
		} else {
			part.data = fields.ReadBytes(int(fields.ReadUint24()))
		}
		parts = append(parts, part)
	}
	return parts, fields.AccError()
}

func (d *flvDemuxer) handleVideo(part flvPart, milliseconds int) error {
	track := Track{Codec: mp4Codecs[part.codecTag]}
	hasFrame := part.packetType == flvPacketFrames || part.packetType == flvPacketFramesWithoutOffset
	if !hasFrame && part.packetType != flvPacketConfiguration {
		return nil
	}
	if !slices.Contains(d.trackIDs, part.trackID) {
		d.trackIDs = append(d.trackIDs, part.trackID)
	}
	if !d.hasTrack && track.Codec != "" {
		d.trackID, d.hasTrack = part.trackID, true
	}
	switch {
	case !d.hasTrack && hasFrame: // every track's configuration precedes the first frame
		return newCodecError(fmt.Sprintf("the FLV codec %q", part.codecTag))
	case !d.hasTrack:
		return nil
	case part.trackID != d.trackID || track.Codec == "":
		d.input.warnOfOtherTracks(slices.Index(d.trackIDs, d.trackID))
		return nil
	case !hasFrame:
		return d.handle(convertConfiguration(track, part.data))
	}
	const offsetSize = 3
	if track.Codec == codec.H264 && part.packetType == flvPacketFrames && len(part.data) >= offsetSize {
		milliseconds += int(int32(readUint(part.data[:offsetSize])<<8) >> 8)
		part.data = part.data[offsetSize:]
	}
	return d.handle(convertSample(track, bytes.Clone(part.data), newTimestamp(float64(milliseconds)/1000, d.timeBase)))
}
