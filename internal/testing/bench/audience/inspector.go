package audience

import (
	"fmt"

	"tuvalo.example/spectator/internal/media/synthetic"
	"tuvalo.example/spectator/internal/testing/bench/checker"
	"tuvalo.example/spectator/protocol"
)

// frameInspector reduces one connection's chunks to receipts. It hashes each
// payload as it passes, and keeps only the bytes that hold the tag.
type frameInspector struct {
	matchHash uint64
	// The remaining fields describe the frame in progress.
	header     protocol.FrameHeader
	size, hash uint32
	defect     string
	prefix     [synthetic.TagPrefixSize]byte
}

// inspectChunk returns a receipt if message completes a frame or is malformed.
func (i *frameInspector) inspectChunk(message []byte) (receipt checker.Receipt, complete bool) {
	chunk, err := protocol.ParseChunk(message)
	if err != nil {
		return checker.Receipt{Defect: "is a malformed chunk: " + err.Error()}, true
	}
	if chunk.Kind == protocol.EventFrame {
		return checker.InspectEvent(&chunk), true
	}
	if !chunk.Kind.IsVideo() { // it may come between the chunks of the frame in progress
		audio := frameInspector{matchHash: i.matchHash}
		return audio.addChunk(&chunk)
	}
	return i.addChunk(&chunk)
}

func (i *frameInspector) addChunk(chunk *protocol.Chunk) (receipt checker.Receipt, complete bool) {
	if chunk.Offset == 0 {
		i.header, i.size, i.hash, i.defect = chunk.FrameHeader, 0, 0, ""
	} else if chunk.Offset != i.size || chunk.FrameHeader != i.header {
		i.defect = fmt.Sprintf("has a chunk of %v at offset %d after %d bytes of %v", chunk.FrameID, chunk.Offset, i.size, i.header.FrameID)
	}
	if i.addData(chunk.Data); !chunk.IsLast() {
		return receipt, false
	}
	receipt, tag := i.finishFrame()
	if tag.CaptureTime = i.header.CaptureTime; receipt.Defect == "" && tag != i.header { // the capture times use different clocks
		receipt.Defect = fmt.Sprintf("has a tag that differs from its chunk header %+v", i.header)
	}
	return receipt, true
}

// inspectPayload returns the receipt of a payload that arrived in one piece.
func (i *frameInspector) inspectPayload(payload []byte) checker.Receipt {
	i.size, i.hash = 0, 0
	i.addData(payload)
	receipt, _ := i.finishFrame()
	return receipt
}

func (i *frameInspector) addData(data []byte) {
	copy(i.prefix[min(i.size, synthetic.TagPrefixSize):], data)
	i.size, i.hash = i.size+uint32(len(data)), checker.UpdateHash(i.hash, data)
}

func (i *frameInspector) finishFrame() (checker.Receipt, protocol.FrameHeader) {
	tag, err := synthetic.ParseTag(i.prefix[:min(i.size, synthetic.TagPrefixSize)])
	receipt := checker.Receipt{Defect: i.defect, Frame: checker.Frame{
		FrameID: tag.FrameID, Reference: tag.Reference, Kind: tag.Kind, Timestamp: tag.Timestamp,
		CapturedAt: tag.CaptureTime, Size: i.size, PayloadHash: i.hash,
	}}
	if err != nil {
		receipt.FrameID, receipt.Defect = i.header.FrameID, "has no valid tag: "+err.Error()
	} else if tag.MatchHash != i.matchHash {
		receipt.Defect = "belongs to another match"
	}
	return receipt, tag.FrameHeader
}
