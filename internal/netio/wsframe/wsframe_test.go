package wsframe

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/gobwas/ws"
)

const testMessageLimit = 300

// decodePieces decodes input in pieces of pieceSize through one reused buffer, and
// describes each result.
func decodePieces(side ws.State, input []byte, pieceSize int) (results []string) {
	decoder := NewDecoder(side, testMessageLimit)
	buffer := make([]byte, pieceSize)
	for piece := range slices.Chunk(input, pieceSize) {
		decoder.AddInput(buffer[:copy(buffer, piece)])
		for {
			opCode, payload, err := decoder.DecodeFrame()
			if errors.Is(err, ErrIncomplete) {
				break
			} else if err != nil {
				return append(results, err.Error())
			}
			results = append(results, fmt.Sprintf("%d:%s", opCode, payload))
		}
		decoder.RetainInput()
	}
	return results
}

func encodeMasked(opCode ws.OpCode, final bool, payload []byte) []byte {
	return ws.MustCompileFrame(ws.MaskFrameWith(ws.NewFrame(opCode, final, payload), [4]byte{1, 2, 3, 4}))
}

var decoderTests = []struct {
	input    []byte
	expected []string
}{
	{
		slices.Concat(encodeMasked(ws.OpBinary, false, []byte("ab")), encodeMasked(ws.OpPing, true, []byte("p")),
			encodeMasked(ws.OpContinuation, true, []byte("cd")), encodeMasked(ws.OpBinary, true, []byte("e"))),
		[]string{"0:", "9:p", "2:abcd", "2:e"},
	},
	{
		slices.Concat(encodeMasked(ws.OpBinary, false, make([]byte, 200)), encodeMasked(ws.OpContinuation, true, make([]byte, 101))),
		[]string{"0:", "bad_request: message exceeds the limit of 300 bytes"},
	},
	{append([]byte{0x82}, bytes.Repeat([]byte{0xff}, 13)...), []string{"bad_request: message exceeds the limit of 300 bytes"}},
	{encodeMasked(ws.OpContinuation, true, nil), []string{"bad_request: invalid WebSocket frame: " + ws.ErrProtocolContinuationUnexpected.Error()}},
	{encodeMasked(ws.OpPing, false, nil), []string{"bad_request: invalid WebSocket frame: " + ws.ErrProtocolControlNotFinal.Error()}},
	{[]byte{0xc2, 0x80, 0, 0, 0, 0}, []string{"bad_request: invalid WebSocket frame: " + ws.ErrProtocolNonZeroRsv.Error()}},
}

func TestDecoderJoinsFragmentsAndRejectsInvalidFrames(t *testing.T) {
	for _, test := range decoderTests {
		for pieceSize := 1; pieceSize <= len(test.input); pieceSize++ {
			if actual := decodePieces(ws.StateServerSide, test.input, pieceSize); !slices.Equal(actual, test.expected) {
				t.Fatalf("pieces of %d bytes gave %q; expected %q", pieceSize, actual, test.expected)
			}
		}
	}
}

func TestAppendFrameMatchesTheLibraryAndDecodesOnTheClient(t *testing.T) {
	for size := range testMessageLimit + 1 {
		payload := bytes.Repeat([]byte("x"), size)
		actual := AppendFrame([]byte{7}, ws.OpBinary, payload)
		if expected := append([]byte{7}, ws.MustCompileFrame(ws.NewBinaryFrame(payload))...); !bytes.Equal(actual, expected) {
			t.Fatalf("frame of %d bytes is %x; expected %x", size, actual, expected)
		}
		if results := decodePieces(ws.StateClientSide, actual[1:], 50); !slices.Equal(results, []string{"2:" + string(payload)}) {
			t.Fatalf("frame of %d bytes decodes to %q", size, results)
		}
	}
}

// FuzzDecoder checks that the results do not depend on how the input is split, and
// that headers parse as in gobwas/ws.
func FuzzDecoder(f *testing.F) {
	for _, test := range decoderTests {
		f.Add(test.input, uint8(2))
	}
	f.Fuzz(func(t *testing.T, input []byte, pieceSize uint8) {
		for _, side := range []ws.State{ws.StateServerSide, ws.StateClientSide} {
			whole, split := decodePieces(side, input, len(input)+1), decodePieces(side, input, int(pieceSize)+1)
			if !slices.Equal(whole, split) {
				t.Fatalf("whole input gave %q; split input gave %q", whole, split)
			}
		}
		expected, err := ws.ReadHeader(bytes.NewReader(input))
		if actual, _, ok := parseHeader(input); err == nil && (!ok || actual != expected) {
			t.Fatalf("header is %+v, complete = %v; expected %+v", actual, ok, expected)
		}
	})
}
