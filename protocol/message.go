package protocol

import (
	"encoding/json"
	"fmt"
)

// Every protocol message is one binary WebSocket message whose first byte is its
// MessageType. Frequent messages have a fixed big-endian layout (chunk.go,
// binary.go); the others continue with one JSON object, in which unknown fields
// are ignored.
//
//	subscriber -> server:  Subscribe, then Ack, Ping, Pause, Resume, KeyframeRequest, Report (relays only)
//	server -> subscriber:  Accept, then StreamConfig, Chunk, Deadline, Heartbeat, Pong, Delivery, End
//	publisher -> origin:   Publish, then Activate, Pause, Chunk, Backfill, Discard, Heartbeat, Ping, Padding, End
//	origin -> publisher:   Accept, then Heartbeat, Pong, Receipt, Saved, KeyframeRequest, Bitrate, OriginStatus, End
//
// A server may send Error at any time, and then closes the connection.

const (
	// MaxMessageSize is the largest message. With its 4-byte WebSocket header it
	// fills one TLS record.
	MaxMessageSize = 16380
	// MaxViewerMessageSize is the largest message that a viewer may send.
	MaxViewerMessageSize = 8192
)

// MessageType is the first byte of a message.
type MessageType uint8

// Message types with a binary layout.
const (
	TypeChunk MessageType = iota + 1
	TypeAck
	TypeHeartbeat
	TypePing
	TypePong
	TypeSaved
	TypeKeyframeRequest
	TypeBackfill
	TypeReceipt
	TypeDeadline
)

// Message types with a JSON body.
const (
	TypeSubscribe MessageType = iota + 32
	TypeAccept
	TypeStreamConfig
	TypeDelivery
	TypePause
	TypeResume
	TypeReport
	TypeEnd
	TypeError
	TypePublish
	TypeActivate
	TypeBitrate
	TypeOriginStatus
	TypeDiscard
)

// Message is a pointer to one of this package's message structs.
type Message interface {
	messageType() MessageType
}

func (*Chunk) messageType() MessageType           { return TypeChunk }
func (*Ack) messageType() MessageType             { return TypeAck }
func (*Heartbeat) messageType() MessageType       { return TypeHeartbeat }
func (*Ping) messageType() MessageType            { return TypePing }
func (*Pong) messageType() MessageType            { return TypePong }
func (*Saved) messageType() MessageType           { return TypeSaved }
func (*KeyframeRequest) messageType() MessageType { return TypeKeyframeRequest }
func (*Subscribe) messageType() MessageType       { return TypeSubscribe }
func (*Accept) messageType() MessageType          { return TypeAccept }
func (*StreamConfig) messageType() MessageType    { return TypeStreamConfig }
func (*Delivery) messageType() MessageType        { return TypeDelivery }
func (*Pause) messageType() MessageType           { return TypePause }
func (*Resume) messageType() MessageType          { return TypeResume }
func (*Report) messageType() MessageType          { return TypeReport }
func (*End) messageType() MessageType             { return TypeEnd }
func (*Error) messageType() MessageType           { return TypeError }
func (*Publish) messageType() MessageType         { return TypePublish }
func (*Activate) messageType() MessageType        { return TypeActivate }
func (*Bitrate) messageType() MessageType         { return TypeBitrate }
func (*OriginStatus) messageType() MessageType    { return TypeOriginStatus }
func (*Backfill) messageType() MessageType        { return TypeBackfill }
func (*Receipt) messageType() MessageType         { return TypeReceipt }
func (*Deadline) messageType() MessageType        { return TypeDeadline }
func (*Discard) messageType() MessageType         { return TypeDiscard }
func (u *Unknown) messageType() MessageType       { return u.Type }

// Unknown is a message of a type that this version does not define. Clients
// ignore it, and servers refuse it.
type Unknown struct {
	Type MessageType `json:"-"`
}

var constructors = map[MessageType]func() Message{}

func register[T any, P interface {
	*T
	Message
}]() {
	constructors[P(nil).messageType()] = func() Message { return P(new(T)) }
}

func init() {
	for _, registerType := range []func(){
		register[Heartbeat], register[Ping], register[Pong], register[Saved], register[KeyframeRequest],
		register[Subscribe], register[Accept], register[StreamConfig], register[Delivery], register[Pause],
		register[Resume], register[Report], register[End], register[Error], register[Publish],
		register[Activate], register[Bitrate], register[OriginStatus], register[Ack], register[Chunk],
		register[Backfill], register[Receipt], register[Discard], register[Deadline],
	} {
		registerType()
	}
}

// GetType returns the type of message, or 0 if message is empty.
func GetType(message []byte) MessageType {
	if len(message) == 0 {
		return 0
	}
	return MessageType(message[0])
}

// Append appends the encoding of message to buffer.
func Append(buffer []byte, message Message) []byte {
	if fixed, ok := message.(binaryMessage); ok {
		return fixed.appendTo(buffer)
	}
	body, err := json.Marshal(message)
	if err != nil {
		panic(fmt.Sprintf("protocol: %T is not encodable: %v", message, err))
	}
	return append(append(buffer, byte(message.messageType())), body...)
}

// Parse decodes any message. ParseChunk and ParseAck do so without allocating.
func Parse(data []byte) (Message, error) {
	if len(data) == 0 {
		return nil, Errorf(CodeBadRequest, "message is empty")
	}
	construct, ok := constructors[GetType(data)]
	if !ok {
		return &Unknown{Type: GetType(data)}, nil
	}
	message := construct()
	if fixed, ok := message.(binaryMessage); ok {
		if err := fixed.parse(data); err != nil {
			return nil, err
		}
	} else if err := json.Unmarshal(data[1:], message); err != nil {
		return nil, Errorf(CodeBadRequest, "message of type %d has an invalid JSON body: %.200s", data[0], err.Error())
	}
	return message, nil
}
