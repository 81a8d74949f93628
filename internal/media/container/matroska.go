package container

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math/bits"
	"slices"
	"time"

	"github.com/at-wat/ebml-go"
)

// The element IDs are those of RFC 9559.
const (
	matroskaEBML, matroskaSegment, matroskaInfo = 0x1a45dfa3, 0x18538067, 0x1549a966
	matroskaTracks, matroskaCluster             = 0x1654ae6b, 0x1f43b675
	matroskaTimestamp, matroskaSimpleBlock      = 0xe7, 0xa3
	matroskaBlockGroup                          = 0xa0
	matroskaVoid, matroskaCRC                   = 0xec, 0xbf

	// unknownElementSize is that of a live stream's segment or cluster, which the next one ends.
	unknownElementSize = -1
)

var (
	// The others are SeekHead, Cues, Attachments, Chapters and Tags.
	matroskaTopLevelIDs = []int{
		matroskaEBML, matroskaSegment, matroskaInfo, matroskaTracks, matroskaCluster,
		0x114d9b74, 0x1c53bb6b, 0x1941a469, 0x1043a770, 0x1254c367,
	}
	// maxClusterChildSizes has the children of a cluster. The last three are Position, PrevSize and SilentTracks.
	maxClusterChildSizes = map[int]int{
		matroskaSimpleBlock: maxElementSize, matroskaBlockGroup: maxElementSize, matroskaVoid: maxElementSize,
		matroskaTimestamp: 8, matroskaCRC: 4, 0xa7: 8, 0xab: 8, 0x5854: 1024,
	}
	errMatroskaDamage = errors.New("the Matroska container is damaged")
)

// matroskaDemuxer finds the elements itself and has ebml-go parse each. A single
// ebml.Unmarshal could not continue after damage.
type matroskaDemuxer struct {
	input  stream
	handle packetHandler

	timeBase         int
	timestampScale   uint64
	video            *matroskaVideoTrack // nil before the list of tracks
	audio            *matroskaAudioTrack
	trackNumbers     map[uint64]bool
	clusterTimestamp uint64
	// clusterRemainder counts the cluster's unread bytes. It is 0 outside one, or unknownElementSize.
	clusterRemainder int
}

type elementHeader struct{ id, headerSize, dataSize int }

// readMatroska also reads concatenated files, and continues at the next cluster after damage.
func readMatroska(input stream, handle packetHandler) error {
	d := &matroskaDemuxer{input: input.withElementBuffer(), handle: handle}
	for !d.input.isAtEnd() {
		err := d.readElement()
		if errors.Is(err, errMatroskaDamage) {
			err = handle(Packet{Damage: err})
			if err == nil {
				err = d.skipToCluster()
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// peekHeader parses the element header at offset, and waits for no byte beyond it.
func (d *matroskaDemuxer) peekHeader(offset int) (header elementHeader, err error) {
	id, err := d.peekVariableInteger(offset)
	if err != nil {
		return header, err
	}
	header.id, header.headerSize = readUint(id), len(id)
	size, err := d.peekVariableInteger(offset + len(id))
	if err != nil {
		return header, err
	}
	header.headerSize, header.dataSize = header.headerSize+len(size), decodeVariableInteger(size)
	if header.dataSize == 1<<(7*len(size))-1 {
		header.dataSize = unknownElementSize
	}
	return header, nil
}

func decodeVariableInteger(field []byte) int { return readUint(field) &^ (1 << (7 * len(field))) }

func (d *matroskaDemuxer) peekVariableInteger(offset int) ([]byte, error) {
	data, err := d.input.Peek(offset + 1)
	if err != nil {
		return nil, err
	}
	if data[offset] == 0 {
		return nil, errMatroskaDamage
	}
	data, err = d.input.Peek(offset + 1 + bits.LeadingZeros8(data[offset]))
	return data[offset:], err
}

// peekValidHeader is peekHeader for a position with clusterRemainder bytes left in the cluster.
func (d *matroskaDemuxer) peekValidHeader(offset, clusterRemainder int) (elementHeader, error) {
	header, err := d.peekHeader(offset)
	maxSize, isChild := maxClusterChildSizes[header.id]
	var isValid bool
	switch {
	case err != nil:
		return header, err
	case header.dataSize == unknownElementSize:
		isValid = header.id == matroskaSegment || header.id == matroskaCluster
	case slices.Contains(matroskaTopLevelIDs, header.id):
		isValid = true
	case clusterRemainder == 0: // a header may have elements of later versions
		isValid = header.id == matroskaVoid || header.id == matroskaCRC || d.video == nil
	default:
		fitsCluster := clusterRemainder == unknownElementSize || header.headerSize+header.dataSize <= clusterRemainder
		isValid = isChild && header.dataSize <= maxSize && fitsCluster
	}
	if isValid && header.id == matroskaSimpleBlock {
		number, err := d.peekVariableInteger(offset + header.headerSize)
		if err != nil {
			return header, err
		}
		isValid = d.trackNumbers[uint64(decodeVariableInteger(number))]
	}
	if !isValid {
		return header, errMatroskaDamage
	}
	return header, nil
}

// readElement consumes nothing if it returns errMatroskaDamage.
func (d *matroskaDemuxer) readElement() error {
	header, err := d.peekValidHeader(0, d.clusterRemainder)
	if err != nil {
		return err
	}
	size := header.headerSize + header.dataSize
	if slices.Contains(matroskaTopLevelIDs, header.id) {
		d.clusterRemainder = 0
	} else if d.clusterRemainder > 0 {
		d.clusterRemainder -= size
	}
	switch header.id {
	case matroskaEBML:
		d.timeBase, d.timestampScale, d.video = d.timeBase+1, uint64(time.Millisecond), nil
	case matroskaSegment:
		size = header.headerSize
	case matroskaCluster:
		if d.video == nil {
			return errors.New("the Matroska list of tracks is damaged or follows the frames; " + remuxAdvice)
		}
		size, d.clusterRemainder = header.headerSize, header.dataSize
	case matroskaInfo, matroskaTracks:
		err = d.readDescription(size)
	case matroskaTimestamp, matroskaSimpleBlock, matroskaBlockGroup:
		err = d.readClusterChild(header.id, size)
	}
	if err == nil {
		_, err = d.input.Discard(size)
	}
	return err
}

// skipToCluster discards at least one byte, and stops at a cluster, a file's header or the end.
func (d *matroskaDemuxer) skipToCluster() error {
	const ebmlChildPrefix = 0x42
	for d.clusterRemainder = 0; !d.input.isAtEnd(); {
		if _, err := d.input.Discard(1); err != nil {
			return err
		}
		header, err := d.peekHeader(0)
		if err != nil || header.id != matroskaCluster && header.id != matroskaEBML {
			continue
		}
		child, err := d.peekHeader(header.headerSize)
		if err == nil && (child.id == matroskaTimestamp || child.id == matroskaCRC || child.id>>8 == ebmlChildPrefix) {
			break
		}
	}
	return nil
}

func (d *matroskaDemuxer) readDescription(size int) error {
	data, err := d.input.Peek(size)
	if errors.Is(err, io.EOF) {
		return err
	}
	var element struct {
		Info   struct{ TimestampScale []uint64 }
		Tracks *struct{ TrackEntry []matroskaTrack }
	}
	if err == nil {
		err = ebml.Unmarshal(bytes.NewReader(data), &element,
			ebml.WithIgnoreUnknown(true), ebml.WithMaxLeafElementSize(uint64(size)))
	}
	if err != nil {
		return fmt.Errorf("the Matroska header is damaged: %w", err)
	}
	d.timestampScale = getValue(element.Info.TimestampScale, d.timestampScale)
	if element.Tracks == nil {
		return nil
	}
	d.trackNumbers = map[uint64]bool{}
	for _, entry := range element.Tracks.TrackEntry {
		d.trackNumbers[entry.TrackNumber] = true
	}
	d.video, err = chooseMatroskaTrack(d.input, element.Tracks.TrackEntry)
	if err != nil {
		return err
	}
	if d.audio = chooseMatroskaAudio(d.input, element.Tracks.TrackEntry); d.audio != nil {
		if err := d.handle(Packet{Audio: d.audio.format}); err != nil {
			return err
		}
	}
	return d.handle(d.video.headers)
}

// isDamagedAfter checks the headers that follow an element of size bytes. A muxer
// that knew the cluster's size has written all of it, so those within the cluster cause no wait.
func (d *matroskaDemuxer) isDamagedAfter(size int) bool {
	const headerCount = 2    // about one in 100 random byte sequences is a valid header
	const maxHeaderSize = 24 // with a block's track number
	offset, remainder := size, d.clusterRemainder
	for index := 0; index < headerCount && (remainder > 0 || d.input.canPeek(offset+maxHeaderSize)); index++ {
		header, err := d.peekValidHeader(offset, remainder)
		if err != nil || slices.Contains(matroskaTopLevelIDs, header.id) {
			return errors.Is(err, errMatroskaDamage)
		}
		offset += header.headerSize + header.dataSize
		if remainder > 0 {
			remainder -= header.headerSize + header.dataSize
		}
	}
	return false
}

func (d *matroskaDemuxer) readClusterChild(id, size int) error {
	if _, err := d.input.Peek(size); err != nil {
		return err
	}
	if d.video == nil || d.isDamagedAfter(size) {
		return errMatroskaDamage
	}
	data, _ := d.input.Peek(size) // again, because a longer Peek moves the buffer
	var element struct {
		Timestamp   uint64
		SimpleBlock ebml.Block
		BlockGroup  struct{ Block ebml.Block }
	}
	if ebml.Unmarshal(bytes.NewReader(data), &element, ebml.WithMaxLeafElementSize(uint64(size))) != nil {
		return errMatroskaDamage
	}
	switch id {
	case matroskaSimpleBlock:
		return d.handleBlock(element.SimpleBlock)
	case matroskaBlockGroup:
		return d.handleBlock(element.BlockGroup.Block)
	}
	d.clusterTimestamp = element.Timestamp
	return nil
}

func (d *matroskaDemuxer) handleBlock(block ebml.Block) error {
	convertSample := d.video.convertSample
	if d.audio != nil && block.TrackNumber == d.audio.number {
		convertSample = d.audio.convertSample
	} else if block.TrackNumber != d.video.number {
		return nil
	}
	ticks := float64(d.clusterTimestamp) + float64(block.Timecode)
	seconds := ticks * float64(d.timestampScale) / float64(time.Second)
	for index, sample := range block.Data {
		packet := convertSample(sample, newTimestamp(seconds, d.timeBase))
		packet.HasTimestamp = index == 0 // laced frames share one timestamp
		if err := d.handle(packet); err != nil {
			return err
		}
	}
	return nil
}
