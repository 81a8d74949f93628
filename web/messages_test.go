package web

import (
	"encoding/hex"
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"reflect"
	"testing"
	"time"

	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

var vectorFrameID = protocol.FrameID{Epoch: 1, Sequence: 2}

// binaryVectors holds the values of the binary messages in testdata/messages.json.
// JSON messages name their fields, so a round trip checks them.
var binaryVectors = map[string]protocol.Message{
	"Chunk": &protocol.Chunk{
		FrameHeader: protocol.FrameHeader{
			FrameID: protocol.FrameID{Epoch: 3, Sequence: 4_000_000_000}, Kind: protocol.T1, Reference: 5,
			Timestamp: protocol.MaxTime, CaptureTime: -6 * time.Microsecond,
		},
		FrameSize: 9, Offset: 7, Data: []byte{1, 255},
	},
	"reordered Chunk": &protocol.Chunk{
		FrameHeader: protocol.FrameHeader{
			FrameID: protocol.FrameID{Epoch: 1, Sequence: 3}, Kind: protocol.T1, Reference: 1,
			Timestamp: 9 * time.Microsecond, PresentationOffset: -2 * time.Microsecond,
		},
		FrameSize: 1, Data: []byte{7},
	},
	"audio Chunk": &protocol.Chunk{
		FrameHeader: protocol.FrameHeader{FrameID: vectorFrameID, Kind: protocol.Audio}, FrameSize: 1, Data: []byte{7},
	},
	"Ack":             &protocol.Ack{ByteCount: 5_000_000_000, ReceiveTime: 2 * time.Microsecond, Delay: 3 * time.Microsecond},
	"Heartbeat":       &protocol.Heartbeat{State: protocol.StateDraining, Newest: vectorFrameID},
	"Deadline":        &protocol.Deadline{Time: 5 * time.Microsecond},
	"Ping":            &protocol.Ping{ClientTime: -protocol.MaxTime},
	"Pong":            &protocol.Pong{ClientTime: 3 * time.Microsecond, ServerTime: 4 * time.Microsecond, Newest: vectorFrameID},
	"Backfill":        &protocol.Backfill{Chunk: protocol.Chunk{FrameHeader: protocol.FrameHeader{FrameID: vectorFrameID}, FrameSize: 1, Data: []byte{7}}},
	"Receipt":         &protocol.Receipt{ByteCount: 5_000_000_000, ActivationCount: 3, DeliveredThrough: 1, MissingFirst: 2, MissingLast: 1<<32 - 1},
	"Saved":           &protocol.Saved{Epoch: 1, First: 2, Last: 3},
	"KeyframeRequest": &protocol.KeyframeRequest{After: vectorFrameID},
}

// test/protocol.test.js runs the same vectors in JavaScript.
func TestGoMatchesMessageVectors(t *testing.T) {
	var vectors []struct {
		Name, Hex string
		Error     protocol.ErrorCode
	}
	testenv.RequireNoError(t, json.Unmarshal(testenv.Must(os.ReadFile("testdata/messages.json"))(t), &vectors))
	for _, vector := range vectors {
		t.Run(vector.Name, func(t *testing.T) {
			data := testenv.Must(hex.DecodeString(vector.Hex))(t)
			message, err := protocol.Parse(data)
			if testenv.RequireCode(t, err, vector.Error); err != nil {
				return
			}
			if encoded := hex.EncodeToString(protocol.Append(nil, message)); encoded != vector.Hex {
				t.Errorf("encoding is %s, expected %s", encoded, vector.Hex)
			}
			if expected := binaryVectors[vector.Name]; protocol.GetType(data) < protocol.TypeSubscribe && !reflect.DeepEqual(message, expected) {
				t.Errorf("message is %+v, expected %+v", message, expected)
			}
		})
	}
}

func TestJavaScript(t *testing.T) {
	node := testenv.RequireProgram(t, "node")
	for _, path := range testenv.Must(filepath.Glob("test/*.test.js"))(t) {
		t.Run(filepath.Base(path), func(t *testing.T) {
			if output, err := exec.CommandContext(t.Context(), node, path).CombinedOutput(); err != nil {
				t.Errorf("node %s: %v\n%s", path, err, output)
			}
		})
	}
}
