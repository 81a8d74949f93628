package frameorder

import (
	"hash/maphash"

	"tuvalo.example/spectator/protocol"
)

var checksumSeed = maphash.MakeSeed()

type frameChecksum struct{ sequence, checksum uint32 }

// Checksums remembers the content of as many frames of one epoch as a publisher can resend. The zero value is empty.
type Checksums struct {
	entries []frameChecksum // by sequence modulo protocol.MaxResendFrameCount
}

// AddFrame records frame, or returns an error if it differs from an earlier frame with its sequence.
func (c *Checksums) AddFrame(frame *protocol.Frame) error {
	index := int(frame.Sequence % protocol.MaxResendFrameCount)
	if index >= len(c.entries) {
		c.entries = append(c.entries, make([]frameChecksum, index+1-len(c.entries))...)
	}
	header := frame.FrameHeader
	header.CaptureTime = 0 // each connection translates it
	checksum := uint32(maphash.Comparable(checksumSeed, header) ^ maphash.Bytes(checksumSeed, frame.Payload))
	if entry := &c.entries[index]; entry.sequence < frame.Sequence {
		*entry = frameChecksum{frame.Sequence, checksum}
	} else if entry.sequence == frame.Sequence && entry.checksum != checksum {
		return NewConflictError(frame.Sequence)
	}
	return nil
}
