package protocol

import (
	"encoding/binary"
	"iter"
	"time"
)

const (
	// ChunkHeaderSize is the size of a chunk message without its data and presentation offset.
	ChunkHeaderSize = 38
	// MaxChunkDataSize is the most payload in one chunk message.
	MaxChunkDataSize = MaxMessageSize - ChunkHeaderSize
	// presentationOffsetFlag, in the kind byte, says that the header ends with a presentation offset.
	presentationOffsetFlag = 0x80
	presentationOffsetSize = 4
	// maxWireTime is MaxTime in microseconds.
	maxWireTime = 1 << 51
)

// Chunk carries the bytes of a frame's payload from Offset on. A frame's chunks
// are sent in order. A chunk with Offset 0 abandons any incomplete frame, unless it is not video.
// An audio or event frame is always one chunk, and may come between the chunks of a video frame.
//
//	type u8 | kind u8 | epoch u32 | sequence u32 | reference u32 |
//	timestamp i64 | capture_time i64 | frame_size u32 | offset u32 | [presentation_offset i32] | data
type Chunk struct {
	FrameHeader
	FrameSize uint32
	Offset    uint32
	Data      []byte
}

// IsLast reports whether the chunk completes its frame.
func (c *Chunk) IsLast() bool { return int(c.Offset)+len(c.Data) == int(c.FrameSize) }

// GetChunkHeaderSize returns the size of each of the frame's chunk messages without its data.
func (h *FrameHeader) GetChunkHeaderSize() int {
	if h.PresentationOffset != 0 {
		return ChunkHeaderSize + presentationOffsetSize
	}
	return ChunkHeaderSize
}

// GetChunkDataSize returns the payload in each of the frame's chunks but the last. It is
// preferredSize, unless a chunk cannot hold that much or the frame cannot be split.
func (h *FrameHeader) GetChunkDataSize(preferredSize int) int {
	if !h.Kind.IsVideo() {
		return MaxChunkDataSize
	}
	return min(preferredSize, MaxMessageSize-h.GetChunkHeaderSize())
}

// GetMessageSize returns the length of the chunk's message, which Ack and Receipt count.
func (c *Chunk) GetMessageSize() int { return c.GetChunkHeaderSize() + len(c.Data) }

// SplitFrame yields the chunks of frame, split at GetChunkDataSize(preferredSize).
func SplitFrame(frame *Frame, preferredSize int) iter.Seq[Chunk] {
	return func(yield func(Chunk) bool) {
		size, dataSize := len(frame.Payload), frame.GetChunkDataSize(preferredSize)
		for offset := 0; offset < size; offset += dataSize {
			data := frame.Payload[offset:min(offset+dataSize, size)]
			chunk := Chunk{FrameHeader: frame.FrameHeader, FrameSize: uint32(size), Offset: uint32(offset), Data: data}
			if !yield(chunk) {
				return
			}
		}
	}
}

// AppendChunk appends the message for chunk to buffer.
func AppendChunk(buffer []byte, chunk *Chunk) []byte {
	kind := byte(chunk.Kind)
	if chunk.PresentationOffset != 0 {
		kind |= presentationOffsetFlag
	}
	buffer = append(buffer, byte(TypeChunk), kind)
	buffer = binary.BigEndian.AppendUint32(buffer, chunk.Epoch)
	buffer = binary.BigEndian.AppendUint32(buffer, chunk.Sequence)
	buffer = binary.BigEndian.AppendUint32(buffer, chunk.Reference)
	buffer = appendTime(buffer, chunk.Timestamp)
	buffer = appendTime(buffer, chunk.CaptureTime)
	buffer = binary.BigEndian.AppendUint32(buffer, chunk.FrameSize)
	buffer = binary.BigEndian.AppendUint32(buffer, chunk.Offset)
	if chunk.PresentationOffset != 0 {
		buffer = binary.BigEndian.AppendUint32(buffer, uint32(chunk.PresentationOffset.Microseconds()))
	}
	return append(buffer, chunk.Data...)
}

// ParseChunk decodes and validates a message of TypeChunk. Data aliases message.
func ParseChunk(message []byte) (Chunk, error) {
	if len(message) <= ChunkHeaderSize || len(message) > MaxMessageSize {
		return Chunk{}, Errorf(CodeBadFrame, "chunk message has %d bytes; expected %d to %d",
			len(message), ChunkHeaderSize+1, MaxMessageSize)
	}
	fields := fieldReader{data: message[2:]}
	var chunk Chunk
	chunk.Kind = FrameKind(message[1] &^ presentationOffsetFlag)
	chunk.FrameID, chunk.Reference = fields.readFrameID(), fields.readUint32()
	chunk.Timestamp, chunk.CaptureTime = fields.readTime(), fields.readTime()
	chunk.FrameSize, chunk.Offset = fields.readUint32(), fields.readUint32()
	if message[1]&presentationOffsetFlag != 0 {
		chunk.PresentationOffset = Microseconds(int32(fields.readUint32())).Duration()
		if chunk.PresentationOffset == 0 || len(fields.data) == 0 {
			return Chunk{}, Errorf(CodeBadFrame,
				"chunk of frame %d has the presentation offset flag, and an offset of 0 or no data", chunk.Sequence)
		}
	}
	chunk.Data = fields.data
	if fields.timeOutOfRange || min(chunk.Timestamp, chunk.GetPresentationTime()) < 0 {
		return Chunk{}, Errorf(CodeBadFrame, "frame %d has a timestamp or capture time out of range", chunk.Sequence)
	}
	return chunk, chunk.validate()
}

func (c *Chunk) validate() error {
	switch {
	case !c.Kind.IsValid():
		return Errorf(CodeBadFrame, "frame %d has unknown kind %d", c.Sequence, uint8(c.Kind))
	case c.Epoch == 0 || c.Sequence == 0:
		return Errorf(CodeBadFrame, "frame has epoch %d and sequence %d; both start at 1", c.Epoch, c.Sequence)
	case c.Kind.HasReference() == (c.Reference == 0) || c.Reference >= c.Sequence:
		return Errorf(CodeBadFrame, "frame %d of kind %v cannot have reference %d", c.Sequence, c.Kind, c.Reference)
	case !c.Kind.IsVideo() && (c.FrameSize > MaxAudioFrameSize || len(c.Data) != int(c.FrameSize)):
		return Errorf(CodeBadFrame, "%v frame %d has %d bytes, and its chunk %d; expected one chunk of at most %d",
			c.Kind, c.Sequence, c.FrameSize, len(c.Data), MaxAudioFrameSize)
	case !c.Kind.IsVideo() && c.PresentationOffset != 0:
		return Errorf(CodeBadFrame, "%v frame %d cannot have presentation offset %v", c.Kind, c.Sequence, c.PresentationOffset)
	case c.FrameSize > MaxFrameSize:
		return Errorf(CodeBadFrame, "frame %d has %d bytes; the limit is %d", c.Sequence, c.FrameSize, MaxFrameSize)
	case uint64(c.Offset)+uint64(len(c.Data)) > uint64(c.FrameSize):
		return Errorf(CodeBadFrame, "chunk of %d bytes at offset %d exceeds frame_size %d",
			len(c.Data), c.Offset, c.FrameSize)
	case c.Kind == EventFrame:
		_, err := ParseEvent(&Frame{FrameHeader: c.FrameHeader, Payload: c.Data})
		return err
	}
	return nil
}

// Assembler joins the chunks of one connection into frames.
type Assembler struct {
	header    FrameHeader
	frameSize uint32
	payload   []byte
}

// Add consumes chunk, and returns its frame if the chunk completes it. The
// payload aliases chunk.Data or a buffer that the next call reuses. The capture time is
// that of the last chunk, because a subscriber's translation of it improves with each Pong.
func (a *Assembler) Add(chunk *Chunk) (frame Frame, complete bool, err error) {
	if !chunk.Kind.IsVideo() {
		return Frame{FrameHeader: chunk.FrameHeader, Payload: chunk.Data}, true, nil
	}
	if chunk.Offset == 0 {
		a.header, a.frameSize, a.payload = chunk.FrameHeader, chunk.FrameSize, a.payload[:0]
		if chunk.IsLast() {
			return Frame{FrameHeader: a.header, Payload: chunk.Data}, true, nil
		}
	} else if a.header.CaptureTime = chunk.CaptureTime; chunk.FrameHeader != a.header || chunk.FrameSize != a.frameSize || int(chunk.Offset) != len(a.payload) {
		return Frame{}, false, Errorf(CodeBadFrame,
			"chunk of frame %d at offset %d does not continue frame %d at offset %d",
			chunk.Sequence, chunk.Offset, a.header.Sequence, len(a.payload))
	}
	a.payload = append(a.payload, chunk.Data...)
	if !chunk.IsLast() {
		return Frame{}, false, nil
	}
	return Frame{FrameHeader: a.header, Payload: a.payload}, true, nil
}

func appendTime(buffer []byte, value time.Duration) []byte {
	return binary.BigEndian.AppendUint64(buffer, uint64(value.Microseconds()))
}
