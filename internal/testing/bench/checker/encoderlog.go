package checker

import (
	"encoding/binary"
	"hash/crc32"
	"time"

	"github.com/cespare/xxhash/v2"

	"tuvalo.example/spectator/protocol"
)

// HashPayload returns the PayloadHash of a whole payload.
func HashPayload(payload []byte) uint32 { return UpdateHash(0, payload) }

// UpdateHash extends hash, which starts at 0, with the next bytes of a payload.
func UpdateHash(hash uint32, data []byte) uint32 { return crc32.Update(hash, crc32.IEEETable, data) }

// Frame describes a frame as an encoder produced it, or as a viewer received it.
type Frame struct {
	protocol.FrameID
	// Reference is the sequence of the referenced frame, or 0 in a keyframe. In an event it is the PreviousSequence.
	Reference   uint32
	Kind        protocol.FrameKind
	Timestamp   time.Duration
	CapturedAt  time.Duration // the run time in the payload's tag
	Size        uint32
	PayloadHash uint32
}

// getFingerprint hashes every field. Times count in microseconds, as in the tag.
func (f *Frame) getFingerprint() uint64 {
	var buffer [41]byte
	for index, field := range [...]uint32{f.Epoch, f.Sequence, f.Reference, f.Size, f.PayloadHash} {
		binary.LittleEndian.PutUint32(buffer[4*index:], field)
	}
	binary.LittleEndian.PutUint64(buffer[24:], uint64(f.Timestamp.Microseconds()))
	binary.LittleEndian.PutUint64(buffer[32:], uint64(f.CapturedAt.Microseconds()))
	buffer[40] = byte(f.Kind)
	return xxhash.Sum64(buffer[:])
}

// Target is a bitrate command as the encoder received it.
type Target struct {
	At   time.Duration
	Kbps int
}

// SaveAck is a save acknowledgement as the encoder received it.
type SaveAck struct {
	At time.Duration
	protocol.Saved
}

// MatchLog is everything that the encoders of one match did, across restarts.
type MatchLog struct {
	Match string
	// Origins and Archives are the IDs of the match's nodes: the origins of all epochs, and the final voters.
	Origins, Archives []string
	// Frames holds each epoch's frames from sequence 1 without holes.
	Frames []Frame
	// ExtraKeyframes are the capture times of the keyframes that were requested.
	ExtraKeyframes []time.Duration
	Targets        []Target
	Saves          []SaveAck
	// Replayed is what the final replay returned. AddReplayed appends to it.
	Replayed []Frame
}

// AddReplayed records one frame of the final replay.
func (l *MatchLog) AddReplayed(frame *protocol.Frame) {
	l.Replayed = append(l.Replayed, DescribeFrame(&frame.FrameHeader, frame.Payload, 0))
}

// DescribeFrame returns the log entry of a frame captured at run time capturedAt.
func DescribeFrame(header *protocol.FrameHeader, payload []byte, capturedAt time.Duration) Frame {
	reference := header.Reference
	if header.Kind == protocol.EventFrame {
		event, _ := protocol.ParseEvent(&protocol.Frame{FrameHeader: *header, Payload: payload}) // the hash shows any damage
		reference = event.PreviousSequence
	}
	return Frame{
		FrameID: header.FrameID, Reference: reference, Kind: header.Kind, Timestamp: header.Timestamp,
		CapturedAt: capturedAt, Size: uint32(len(payload)), PayloadHash: HashPayload(payload),
	}
}
