// Package wire is a viewer, a publisher and a replay client, model-written from protocol/README.md and its links alone.
package wire

import (
	"encoding/binary"
	"encoding/json"
	"fmt"
	"hash/crc32"
	"time"

	"tuvalo.example/spectator/audit/record"
)

// Message types.
const (
	TypeChunk           = 1
	TypeAck             = 2
	TypeHeartbeat       = 3
	TypePing            = 4
	TypePong            = 5
	TypeSaved           = 6
	TypeKeyframeRequest = 7
	TypeDeadline        = 10
	TypeSubscribe       = 32
	TypeAccept          = 33
	TypeStreamConfig    = 34
	TypeDelivery        = 35
	TypePause           = 36
	TypeResume          = 37
	TypeReport          = 38
	TypeEnd             = 39
	TypeError           = 40
	TypePublish         = 41
	TypeActivate        = 42
	TypeBitrate         = 43
	TypeOriginStatus    = 44
	TypeReplayInfo      = 64
	TypeReplayGap       = 65
	TypeReplayEnd       = 66
)

const (
	stateHealthy  = 0
	stateStarved  = 2
	stateDraining = 3

	chunkHeaderSize = 38
	maxChunkPayload = 16338 // Leaves 4 bytes for a presentation offset.
	maxMessageSize  = 16380
	hasOffsetFlag   = 0x80
)

var (
	bigEndian   = binary.BigEndian
	clockOrigin = time.Now()
)

func toClock(t time.Time) int64 { return t.Sub(clockOrigin).Microseconds() }

// Object is a JSON object to send.
type Object = map[string]any

// fields is the union of the JSON fields that servers send.
type fields struct {
	State         byte
	Epoch         uint32
	ServerTime    int64 `json:"server_time_us"`
	AckIntervalMs int   `json:"ack_interval_ms"`
	Last          record.FrameID
	Code, Message string
	Revision      string
	TargetKbps    int            `json:"target_kbps"`
	LinkKbps      int            `json:"link_kbps"`
	HasRoots      bool           `json:"has_roots"`
	RootsStarved  bool           `json:"roots_starved"`
	RootsNewest   record.FrameID `json:"roots_newest"`
	FrameCount    int            `json:"frame_count"`
}

// decodeMessage returns a message's type and JSON fields. A malformed message becomes an Error with code "malformed".
func decodeMessage(message []byte) (byte, fields) {
	var body fields
	isValid := len(message) > 0
	if isValid {
		switch messageType := message[0]; {
		case messageType == TypeChunk:
			isValid = len(message) > chunkHeaderSize && len(message) <= maxMessageSize &&
				(message[1]&hasOffsetFlag == 0 || len(message) > chunkHeaderSize+4)
		case messageType == TypeHeartbeat:
			isValid = len(message) == 10
		case messageType == TypePong:
			isValid = len(message) == 25
		case messageType == TypeSaved:
			isValid = len(message) == 13
		case messageType >= TypeSubscribe && messageType != TypeReplayInfo && messageType != TypeReplayGap:
			isValid = json.Unmarshal(message[1:], &body) == nil
		}
	}
	if !isValid {
		return TypeError, fields{Code: "malformed", Message: fmt.Sprintf("%.80q", message)}
	}
	return message[0], body
}

// EncodeJSON returns a message with a JSON body.
func EncodeJSON(messageType byte, body Object) []byte {
	text, err := json.Marshal(body)
	if err != nil {
		panic(err)
	}
	return append([]byte{messageType}, text...)
}

// EncodeBinary returns a message of fixed-size big-endian values.
func EncodeBinary(messageType byte, values ...any) []byte {
	message := []byte{messageType}
	for _, value := range values {
		var err error
		if message, err = binary.Append(message, bigEndian, value); err != nil {
			panic(err)
		}
	}
	return message
}

// EncodeChunk returns the chunk of frame that carries part at offset.
func EncodeChunk(frame record.Frame, captureTime int64, offset int, part []byte) []byte {
	if frame.PresentationOffset != 0 {
		frame.Kind |= hasOffsetFlag
		part = append(bigEndian.AppendUint32(nil, uint32(frame.PresentationOffset)), part...)
	}
	return EncodeBinary(TypeChunk, frame.Kind, frame.Epoch, frame.Sequence, frame.Reference, frame.Timestamp,
		captureTime, uint32(frame.Size), uint32(offset), part)
}

// assembler reassembles the frames of one connection or replay.
type assembler struct {
	header      record.Frame
	offset      int
	checksum    uint32
	configEpoch uint32 // The epoch of the latest StreamConfig.
}

// addChunk returns the frame that chunk completes, or nil.
func (a *assembler) addChunk(chunk []byte) (*record.Frame, error) {
	header := record.Frame{
		Kind:      chunk[1] &^ hasOffsetFlag,
		FrameID:   decodeFrameID(chunk[2:]),
		Reference: bigEndian.Uint32(chunk[10:]),
		Timestamp: int64(bigEndian.Uint64(chunk[14:])),
		Size:      int(bigEndian.Uint32(chunk[30:])),
	}
	offset, part := int(bigEndian.Uint32(chunk[34:])), chunk[chunkHeaderSize:]
	if chunk[1]&hasOffsetFlag != 0 {
		header.PresentationOffset, part = int32(bigEndian.Uint32(part)), part[4:]
	}
	if header.GetTrack() != "video" {
		a = &assembler{configEpoch: a.configEpoch} // It abandons no video frame.
	}
	if offset == 0 {
		a.header, a.offset, a.checksum = header, 0, 0
	}
	if header != a.header || offset != a.offset || offset+len(part) > header.Size {
		return nil, fmt.Errorf("malformed: chunk of %v at offset %d follows %v at offset %d",
			header.FrameID, offset, a.header.FrameID, a.offset)
	}
	if header.Epoch != a.configEpoch {
		return nil, fmt.Errorf("malformed: chunk of %v follows StreamConfig of epoch %d", header.FrameID, a.configEpoch)
	}
	a.offset += len(part)
	a.checksum = crc32.Update(a.checksum, crc32.IEEETable, part)
	if a.offset < header.Size {
		return nil, nil
	}
	header.Checksum = a.checksum
	return &header, nil
}

func decodeFrameID(data []byte) record.FrameID {
	return record.FrameID{Epoch: bigEndian.Uint32(data), Sequence: bigEndian.Uint32(data[4:])}
}
