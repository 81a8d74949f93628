package ring

import (
	"time"

	"github.com/gobwas/ws"

	"tuvalo.example/spectator/internal/netio/wsframe"
	"tuvalo.example/spectator/protocol"
)

const (
	// maxKeyframeChunkDataSize is half of a TLS record, which takes 1 s at
	// 64 kbit/s. Other frames go only to links that carried a keyframe in time, so
	// their chunks are as large as possible (journal/decisions/chunked-or-whole-frames.md).
	maxKeyframeChunkDataSize = 8150
	// minKeyframeChunkCount lets a link be measured within one keyframe at any bitrate.
	minKeyframeChunkCount = 4
	// minChunkDataSize keeps the headers of a small keyframe near 4%. It also
	// gives every chunk but the last an extended WebSocket header.
	minChunkDataSize = 1024
	// The acknowledgements of small frames measure a link's jitter instead of its rate. A frame of over
	// maxSizeRatio times their size is therefore split like a keyframe, so that it measures the link itself.
	maxSizeRatio = 16
	// baseSizeGrowth limits the rise of Ring.baseSize per base frame, because acknowledgements take time.
	baseSizeGrowth = 1.5
)

// Frame is an immutable frame, serialized once for all subscribers.
type Frame struct {
	protocol.FrameHeader
	// Config is the configuration of the frame's epoch.
	Config *protocol.StreamConfig
	// AppendTime is when the frame entered the ring.
	AppendTime time.Duration
	// Wire holds the chunks as consecutive unmasked WebSocket messages.
	Wire []byte
	// MessageBytes is the total length of the chunk messages without WebSocket
	// headers, which is what protocol.Ack counts.
	MessageBytes int
	ChunkCount   int
	// ChunkSize is the length of every chunk message but the last.
	ChunkSize int
	// T0Offset is the sum of MessageBytes over the T0 frames appended before this one.
	T0Offset int64
	// HoleCount is Snapshot.HoleCount once the frame is appended.
	HoleCount int64
	// RepeatedSequence is protocol.TimedEvent.PreviousSequence in an event frame.
	RepeatedSequence uint32
	eventKey         string
}

func newFrame(now time.Duration, source *protocol.Frame, config *protocol.StreamConfig, baseSize float64) *Frame {
	size := len(source.Payload)
	dataSize, headerSize := chooseChunkDataSize(&source.FrameHeader, size, baseSize), source.GetChunkHeaderSize()
	chunkCount := divideRoundingUp(size, dataSize)
	messageBytes := size + chunkCount*headerSize
	wire := make([]byte, 0, messageBytes+chunkCount*wsframe.ExtendedHeaderSize)
	for chunk := range protocol.SplitFrame(source, dataSize) {
		wire = wsframe.AppendHeader(wire, ws.OpBinary, chunk.GetMessageSize())
		wire = protocol.AppendChunk(wire, &chunk)
	}
	return &Frame{
		FrameHeader: source.FrameHeader, Config: config, AppendTime: now, Wire: wire,
		MessageBytes: messageBytes, ChunkCount: chunkCount, ChunkSize: dataSize + headerSize,
	}
}

func divideRoundingUp(dividend, divisor int) int { return (dividend + divisor - 1) / divisor }

// chooseChunkDataSize splits a payload of size bytes into nearly equal chunks.
func chooseChunkDataSize(header *protocol.FrameHeader, size int, baseSize float64) int {
	chunkCount := divideRoundingUp(size, header.GetChunkDataSize(protocol.MaxChunkDataSize))
	if header.Kind == protocol.Keyframe || float64(size) > maxSizeRatio*baseSize {
		chunkCount = max(divideRoundingUp(size, maxKeyframeChunkDataSize), minKeyframeChunkCount)
	}
	return header.GetChunkDataSize(max(divideRoundingUp(size, chunkCount), minChunkDataSize))
}

// GetChunk returns the part of Wire that holds the chunk at index, and the length
// of its message.
func (f *Frame) GetChunk(index int) (wire []byte, messageBytes int) {
	stride := f.ChunkSize + wsframe.ExtendedHeaderSize
	if index == f.ChunkCount-1 {
		return f.Wire[index*stride:], f.MessageBytes - index*f.ChunkSize
	}
	return f.Wire[index*stride:][:stride], f.ChunkSize
}

// Deadline returns the time after which the frame must not be presented.
func (f *Frame) Deadline() time.Duration { return f.CaptureTime + protocol.MaxFrameAge }
