package protocol

import (
	"encoding/binary"
	"fmt"
	"time"
)

// binaryMessage is a message with a fixed layout. Both methods include the type byte.
type binaryMessage interface {
	appendTo(buffer []byte) []byte
	parse(message []byte) error
}

func (c *Chunk) appendTo(buffer []byte) []byte { return AppendChunk(buffer, c) }

func (c *Chunk) parse(message []byte) (err error) {
	*c, err = ParseChunk(message)
	return err
}

// Ack reports how much of a connection's video the subscriber has consumed.
type Ack struct {
	// ByteCount is the total length of the chunk messages consumed on this connection.
	ByteCount uint64
	// ReceiveTime is the subscriber's clock when it consumed the last of them.
	ReceiveTime time.Duration
	// Delay is the time from ReceiveTime until this message was sent.
	Delay time.Duration
}

func (a *Ack) appendTo(buffer []byte) []byte {
	buffer = binary.BigEndian.AppendUint64(append(buffer, byte(TypeAck)), a.ByteCount)
	return appendTime(appendTime(buffer, a.ReceiveTime), a.Delay)
}

func (a *Ack) parse(message []byte) error {
	fields := fieldReader{data: message[1:]}
	*a = Ack{ByteCount: fields.readUint64(), ReceiveTime: fields.readTime(), Delay: fields.readTime()}
	return fields.finish(message)
}

// ParseAck decodes a message of TypeAck.
func ParseAck(message []byte) (Ack, error) {
	var ack Ack
	err := ack.parse(message)
	return ack, err
}

// SourceState says whether a server is a good source of a match.
type SourceState uint8

// Source states.
const (
	StateHealthy    SourceState = iota // the path to an origin works, even if the encoder is silent
	StateConnecting                    // the server is looking for a parent; wait
	StateStarved                       // no parent delivers the whole stream; move if a healthy server exists
	StateDraining                      // the server is about to stop; move
)

func (s SourceState) String() string {
	if s > StateDraining {
		return fmt.Sprintf("SourceState(%d)", uint8(s))
	}
	return [...]string{"healthy", "connecting", "starved", "draining"}[s]
}

// Heartbeat is sent after HeartbeatInterval without another message, and at once
// when State changes.
type Heartbeat struct {
	State SourceState
	// Newest is the newest frame of the match that the sender knows to exist.
	Newest FrameID
}

func (h *Heartbeat) appendTo(buffer []byte) []byte {
	return appendFrameID(append(buffer, byte(TypeHeartbeat), byte(h.State)), h.Newest)
}

func (h *Heartbeat) parse(message []byte) error {
	fields := fieldReader{data: message[1:]}
	*h = Heartbeat{State: SourceState(fields.readBytes(1)[0]), Newest: fields.readFrameID()}
	return fields.finish(message)
}

// Deadline precedes the last chunk of a frame whose arrival the relay cannot predict. No relay can
// recall the bytes on a link, so the viewer closes the connection if the frame is incomplete at Time.
type Deadline struct {
	// Time is when the frame's age reaches MaxFrameAge, on the relay's clock.
	Time time.Duration
}

func (d *Deadline) appendTo(buffer []byte) []byte {
	return appendTime(append(buffer, byte(TypeDeadline)), d.Time)
}

func (d *Deadline) parse(message []byte) error {
	fields := fieldReader{data: message[1:]}
	d.Time = fields.readTime()
	return fields.finish(message)
}

// Ping asks a server for a reading of its clock.
type Ping struct {
	ClientTime time.Duration
}

func (p *Ping) appendTo(buffer []byte) []byte {
	return appendTime(append(buffer, byte(TypePing)), p.ClientTime)
}

func (p *Ping) parse(message []byte) error {
	fields := fieldReader{data: message[1:]}
	p.ClientTime = fields.readTime()
	return fields.finish(message)
}

// Pong answers a Ping.
type Pong struct {
	ClientTime time.Duration
	ServerTime time.Duration
	// Newest is as in Heartbeat. A relay that holds it was up to date at ClientTime.
	Newest FrameID
}

func (p *Pong) appendTo(buffer []byte) []byte {
	buffer = appendTime(appendTime(append(buffer, byte(TypePong)), p.ClientTime), p.ServerTime)
	return appendFrameID(buffer, p.Newest)
}

func (p *Pong) parse(message []byte) error {
	fields := fieldReader{data: message[1:]}
	*p = Pong{ClientTime: fields.readTime(), ServerTime: fields.readTime(), Newest: fields.readFrameID()}
	return fields.finish(message)
}

// Saved says that two archive nodes have synced every frame from First to Last
// inclusive, with its references. Unacknowledged frames before First are a gap,
// and no later Saved covers them.
type Saved struct {
	Epoch uint32
	First uint32
	Last  uint32
}

func (s *Saved) appendTo(buffer []byte) []byte {
	buffer = appendFrameID(append(buffer, byte(TypeSaved)), FrameID{Epoch: s.Epoch, Sequence: s.First})
	return binary.BigEndian.AppendUint32(buffer, s.Last)
}

func (s *Saved) parse(message []byte) error {
	fields := fieldReader{data: message[1:]}
	*s = Saved{Epoch: fields.readUint32(), First: fields.readUint32(), Last: fields.readUint32()}
	return fields.finish(message)
}

// KeyframeRequest asks for a keyframe later than After, the newest keyframe that
// the sender knows.
type KeyframeRequest struct {
	After FrameID
}

func (k *KeyframeRequest) appendTo(buffer []byte) []byte {
	return appendFrameID(append(buffer, byte(TypeKeyframeRequest)), k.After)
}

func (k *KeyframeRequest) parse(message []byte) error {
	fields := fieldReader{data: message[1:]}
	k.After = fields.readFrameID()
	return fields.finish(message)
}

func appendFrameID(buffer []byte, id FrameID) []byte {
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(buffer, id.Epoch), id.Sequence)
}

// fieldReader reads big-endian fields. It records errors for finish to report.
type fieldReader struct {
	data           []byte
	truncated      bool
	timeOutOfRange bool
}

var zeroField [8]byte

func (r *fieldReader) readBytes(size int) []byte {
	if len(r.data) < size {
		r.truncated = true
		return zeroField[:size]
	}
	field := r.data[:size]
	r.data = r.data[size:]
	return field
}

func (r *fieldReader) readUint32() uint32 { return binary.BigEndian.Uint32(r.readBytes(4)) }
func (r *fieldReader) readUint64() uint64 { return binary.BigEndian.Uint64(r.readBytes(8)) }

func (r *fieldReader) readFrameID() FrameID {
	return FrameID{Epoch: r.readUint32(), Sequence: r.readUint32()}
}

func (r *fieldReader) readTime() time.Duration {
	value := Microseconds(r.readUint64())
	r.timeOutOfRange = r.timeOutOfRange || value > maxWireTime || value < -maxWireTime
	return value.Duration()
}

func (r *fieldReader) finish(message []byte) error {
	if r.truncated || len(r.data) > 0 {
		return Errorf(CodeBadRequest, "message of type %d has the wrong length, %d bytes", message[0], len(message))
	}
	if r.timeOutOfRange {
		return Errorf(CodeBadRequest, "message of type %d has a time beyond 2^51 microseconds", message[0])
	}
	return nil
}
