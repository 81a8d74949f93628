package audience

import (
	"bytes"
	"testing"

	"tuvalo.example/spectator/internal/media/synthetic"
	"tuvalo.example/spectator/internal/testing/bench/checker"
	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

// FuzzInspectorNoticesAnyChangedByte changes one byte of a frame's last chunk
// message. The receipt must equal the encoder's log entry only if nothing changed.
func FuzzInspectorNoticesAnyChangedByte(f *testing.F) {
	encoder := testenv.Must(synthetic.NewEncoder(synthetic.DefaultConfig("match")))(f)
	encoder.StartEpoch(1, 0)
	encoder.Encode(0)
	encoded := encoder.Encode(0)
	frame := protocol.Frame{FrameHeader: encoded.FrameHeader, Payload: bytes.Clone(encoded.Payload)}
	expected := checker.Receipt{Frame: checker.DescribeFrame(&frame.FrameHeader, frame.Payload, 0)}
	for position := range uint16(protocol.ChunkHeaderSize + 2) {
		f.Add(uint8(position), position, byte(position%3))
	}
	f.Fuzz(func(t *testing.T, chunkSize uint8, position uint16, change byte) {
		inspector := frameInspector{matchHash: synthetic.HashMatch("match")}
		var receipt checker.Receipt
		for chunk := range protocol.SplitFrame(&frame, int(chunkSize)+1) {
			message := protocol.AppendChunk(nil, &chunk)
			if body := message[1:]; chunk.IsLast() {
				body[int(position)%len(body)] ^= change
			}
			receipt, _ = inspector.inspectChunk(message)
		}
		if (receipt == expected) != (change == 0) {
			t.Errorf("with change %#x the receipt is %+v; the encoder logged %+v", change, receipt, expected)
		}
	})
}

func TestInspectorRejectsForeignPayloads(t *testing.T) {
	encoder := testenv.Must(synthetic.NewEncoder(synthetic.DefaultConfig("other")))(t)
	encoder.StartEpoch(1, 0)
	for _, payload := range [][]byte{encoder.Encode(0).Payload, []byte("no tag"), nil} {
		inspector := frameInspector{matchHash: synthetic.HashMatch("match")}
		if receipt := inspector.inspectPayload(payload); receipt.Defect == "" {
			t.Errorf("a foreign payload of %d bytes has no defect", len(payload))
		}
	}
}
