package rtmp

import (
	"bufio"
	"encoding/binary"
	"errors"
	"io"

	"github.com/bluenviron/gortmplib/pkg/message"

	"tuvalo.example/spectator/protocol"
)

// The layout is in section 5.3 of Adobe's RTMP specification, version 1.0.
const (
	initialChunkSize = 128
	// A timestamp field with extendedMarker has its value after the header.
	extendedMarker, extendedFieldSize = 0xffffff, 4
	// Chunk formats. Each omits more fields of the previous header of its chunk stream.
	formatFull, formatSameStream, formatSameSize, formatNoHeader = 0, 1, 2, 3
	// maxChunkStreamCount is several times what encoders use.
	maxChunkStreamCount = 64
)

var headerSizes = [...]int{formatFull: 11, formatSameStream: 7, formatSameSize: 3, formatNoHeader: 0}

// rawMessage is a whole message. Its timestamp counts milliseconds, and wraps.
type rawMessage struct {
	messageType message.Type
	timestamp   uint32
	body        []byte
}

// chunkStream has the fields of the latest header. body is nil between messages.
type chunkStream struct {
	rawMessage
	size           int
	timestampField uint32
	isExtended     bool
}

// chunkReader reassembles messages. gortmplib's reader cannot bound its memory, and needs the extended
// timestamp in every continuation chunk. See journal/decisions/rtmp-ingest.md.
type chunkReader struct {
	input     *bufio.Reader
	chunkSize int
	streams   map[uint32]*chunkStream
	// maxMessageSize also limits the incomplete messages together, to twice as much.
	maxMessageSize, incompleteSize int
}

func newChunkReader(input *bufio.Reader, maxMessageSize int) *chunkReader {
	return &chunkReader{
		input: input, chunkSize: initialChunkSize, streams: map[uint32]*chunkStream{}, maxMessageSize: maxMessageSize,
	}
}

func newFormatError(format string, arguments ...any) error {
	return protocol.Errorf(protocol.CodeBadRequest, format, arguments...)
}

// readMessage returns io.EOF at the end of the input, also within a message.
func (r *chunkReader) readMessage() (rawMessage, error) {
	for {
		stream, err := r.readHeader()
		if err != nil {
			return rawMessage{}, err
		}
		start := len(stream.body)
		stream.body = stream.body[:start+min(stream.size-start, r.chunkSize)]
		if _, err := io.ReadFull(r.input, stream.body[start:]); errors.Is(err, io.ErrUnexpectedEOF) {
			return rawMessage{}, io.EOF
		} else if err != nil {
			return rawMessage{}, err
		}
		if len(stream.body) == stream.size {
			complete := stream.rawMessage
			r.discardMessage(stream)
			return complete, r.applyControl(complete)
		}
	}
}

func (r *chunkReader) discardMessage(stream *chunkStream) {
	r.incompleteSize -= cap(stream.body)
	stream.body = nil
}

// readField consumes size bytes, which are valid until the next read.
func (r *chunkReader) readField(size int) ([]byte, error) {
	field, err := r.input.Peek(size)
	if err == nil {
		_, err = r.input.Discard(size)
	}
	return field, err
}

func (r *chunkReader) readStreamID() (format byte, id uint32, err error) {
	first, err := r.input.ReadByte()
	if format, id = first>>6, uint32(first&0x3f); err != nil || id > 1 {
		return format, id, err
	}
	field, err := r.readField(int(id) + 1)
	id = 64
	for index, part := range field {
		id += uint32(part) << (8 * index)
	}
	return format, id, err
}

// readHeader returns the chunk's stream, whose body has the capacity for its message.
func (r *chunkReader) readHeader() (*chunkStream, error) {
	format, id, err := r.readStreamID()
	stream := r.streams[id]
	switch {
	case err != nil:
		return nil, err
	case stream == nil && format > formatSameStream: // librtmp starts its control stream with formatSameStream
		return nil, newFormatError("chunk stream %d starts with a header of type %d, which has no message size", id, format)
	case stream == nil && len(r.streams) == maxChunkStreamCount:
		return nil, newFormatError("the connection uses more than %d chunk streams", maxChunkStreamCount)
	case stream == nil:
		stream = new(chunkStream)
		r.streams[id] = stream
	case stream.body != nil && format != formatNoHeader:
		return nil, newFormatError("chunk stream %d starts a message before the previous one is complete", id)
	}
	if format == formatNoHeader {
		r.skipRepeatedTimestamp(stream)
	} else if err := r.readFields(stream, format); err != nil {
		return nil, err
	}
	if stream.body != nil {
		return stream, nil
	}
	if format == formatFull {
		stream.timestamp = 0
	}
	stream.timestamp += stream.timestampField
	return stream, r.allocateMessage(stream)
}

func (r *chunkReader) readFields(stream *chunkStream, format byte) error {
	header, err := r.readField(headerSizes[format])
	if err != nil {
		return err
	}
	readUint24 := func(field []byte) uint32 { return uint32(field[0])<<16 | uint32(binary.BigEndian.Uint16(field[1:])) }
	if stream.timestampField = readUint24(header); format != formatSameSize {
		stream.size, stream.messageType = int(readUint24(header[3:])), message.Type(header[6])
	}
	if stream.isExtended = stream.timestampField == extendedMarker; stream.isExtended {
		if header, err = r.readField(extendedFieldSize); err == nil {
			stream.timestampField = binary.BigEndian.Uint32(header)
		}
	}
	return err
}

// skipRepeatedTimestamp consumes the extended field of a chunk without a header. The specification
// requires it and many encoders omit it, so only its value tells it from data.
func (r *chunkReader) skipRepeatedTimestamp(stream *chunkStream) {
	if !stream.isExtended {
		return
	}
	if field, err := r.input.Peek(extendedFieldSize); err == nil && binary.BigEndian.Uint32(field) == stream.timestampField {
		_, _ = r.input.Discard(extendedFieldSize) // the bytes are buffered
	}
}

func (r *chunkReader) allocateMessage(stream *chunkStream) error {
	switch {
	case stream.size > r.maxMessageSize:
		return newFormatError("an RTMP message of type %d has %d bytes; the limit is %d",
			stream.messageType, stream.size, r.maxMessageSize)
	case r.incompleteSize+stream.size > 2*r.maxMessageSize:
		return newFormatError("incomplete RTMP messages exceed the limit of %d bytes", 2*r.maxMessageSize)
	}
	stream.body, r.incompleteSize = make([]byte, 0, stream.size), r.incompleteSize+stream.size
	return nil
}

// applyControl acts on the messages that change how chunks are read.
func (r *chunkReader) applyControl(control rawMessage) error {
	if control.messageType != message.TypeSetChunkSize && control.messageType != message.TypeAbortMessage {
		return nil
	} else if len(control.body) != 4 {
		return newFormatError("an RTMP message of type %d has %d bytes; expected 4", control.messageType, len(control.body))
	}
	switch value := binary.BigEndian.Uint32(control.body); {
	case control.messageType == message.TypeAbortMessage && r.streams[value] != nil:
		r.discardMessage(r.streams[value])
	case control.messageType == message.TypeAbortMessage:
	case int32(value) < 1:
		return newFormatError("the RTMP chunk size is %d; expected 1 to 2147483647", value)
	default:
		r.chunkSize = int(value)
	}
	return nil
}
