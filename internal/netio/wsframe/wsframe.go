// Package wsframe decodes and encodes WebSocket frames from partial input, for event loops.
// gobwas/ws reads frames only from a blocking io.Reader.
package wsframe

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"slices"

	"github.com/gobwas/ws"

	"tuvalo.example/spectator/protocol"
)

// The frame layout of RFC 6455, section 5.2.
const (
	finalBit       = 0x80
	reservedBits   = 0x70
	opCodeBits     = 0x0f
	maskBit        = 0x80
	lengthBits     = 0x7f
	length16Marker = 126
	length64Marker = 127
	maskSize       = 4

	// ExtendedHeaderSize is the length of an unmasked header for a payload of over 125 bytes.
	ExtendedHeaderSize = 4
)

// ErrIncomplete means that the decoder needs more input.
var ErrIncomplete = errors.New("the input ends inside a WebSocket frame")

// Decoder decodes the peer's WebSocket frames from input that arrives in
// arbitrary pieces. Between reads it holds at most one frame and one message.
type Decoder struct {
	input []byte
	// borrowed is true while input aliases the caller's buffer.
	borrowed       bool
	fragmented     bool
	side           ws.State
	fragments      []byte
	maxMessageSize int
}

// NewDecoder returns a decoder for ws.StateServerSide or ws.StateClientSide.
func NewDecoder(side ws.State, maxMessageSize int) Decoder {
	return Decoder{side: side, maxMessageSize: maxMessageSize}
}

// AddInput appends data, which the decoder may modify and use until RetainInput.
func (d *Decoder) AddInput(data []byte) {
	if d.borrowed = len(d.input) == 0; d.borrowed {
		d.input = data
	} else {
		d.input = append(d.input, data...)
	}
}

// RetainInput copies the undecoded input, so that the caller can reuse its buffer.
func (d *Decoder) RetainInput() {
	if len(d.input) == 0 {
		d.input = nil
	} else if d.borrowed {
		d.input = bytes.Clone(d.input)
	}
	d.borrowed = false
}

// DecodeFrame consumes one frame. It returns a control frame, a whole message as
// ws.OpBinary, or ws.OpContinuation for a fragment that is not the last. The error
// is ErrIncomplete or a *protocol.Error.
func (d *Decoder) DecodeFrame() (ws.OpCode, []byte, error) {
	header, headerSize, ok := parseHeader(d.input)
	if !ok {
		return 0, nil, ErrIncomplete
	}
	if err := d.checkHeader(header); err != nil {
		return 0, nil, err
	}
	frameSize := headerSize + int(header.Length)
	if len(d.input) < frameSize {
		return 0, nil, ErrIncomplete
	}
	payload := d.input[headerSize:frameSize]
	d.input = d.input[frameSize:]
	if header.Masked {
		ws.Cipher(payload, header.Mask, 0)
	}
	if header.OpCode.IsControl() || header.Fin && !d.fragmented {
		return header.OpCode, payload, nil
	}
	d.fragments, d.fragmented = append(d.fragments, payload...), !header.Fin
	if d.fragmented {
		return ws.OpContinuation, nil, nil
	}
	payload, d.fragments = d.fragments, nil
	return ws.OpBinary, payload, nil
}

// ReadFrame is DecodeFrame, except that it reads missing input from source through buffer, which the decoder
// may use until RetainInput. After an error of source, such as one that means "would block", it may be called again.
func (d *Decoder) ReadFrame(source io.Reader, buffer []byte) (ws.OpCode, []byte, error) {
	for {
		opCode, payload, err := d.DecodeFrame()
		if !errors.Is(err, ErrIncomplete) {
			return opCode, payload, err
		}
		d.RetainInput()
		count, err := source.Read(buffer)
		if count == 0 && err != nil { // a tls.Conn repeats an error that it returned together with data
			return 0, nil, err
		}
		d.AddInput(buffer[:count])
	}
}

func (d *Decoder) checkHeader(header ws.Header) error {
	state := d.side
	if d.fragmented {
		state = state.Set(ws.StateFragmented)
	}
	switch err := ws.CheckHeader(header, state); {
	case err != nil:
		return protocol.Errorf(protocol.CodeBadRequest, "invalid WebSocket frame: %v", err)
	case header.OpCode == ws.OpText:
		return protocol.Errorf(protocol.CodeBadRequest, "WebSocket messages must be binary")
	case header.Length < 0 || header.OpCode.IsData() && header.Length > int64(d.maxMessageSize-len(d.fragments)):
		return protocol.Errorf(protocol.CodeBadRequest, "message exceeds the limit of %d bytes", d.maxMessageSize)
	}
	return nil
}

// parseHeader returns false if data ends inside the header.
func parseHeader(data []byte) (header ws.Header, size int, ok bool) {
	var padded [ws.MaxHeaderSize]byte
	copy(padded[:], data)
	header = ws.Header{
		Fin: padded[0]&finalBit != 0, Rsv: padded[0] & reservedBits >> 4, OpCode: ws.OpCode(padded[0] & opCodeBits),
		Masked: padded[1]&maskBit != 0, Length: int64(padded[1] & lengthBits),
	}
	size = ws.MinHeaderSize
	switch header.Length {
	case length16Marker:
		header.Length, size = int64(binary.BigEndian.Uint16(padded[size:])), size+2
	case length64Marker:
		header.Length, size = int64(binary.BigEndian.Uint64(padded[size:])), size+8
	}
	if header.Masked {
		header.Mask, size = [maskSize]byte(padded[size:]), size+maskSize
	}
	return header, size, size <= len(data)
}

// AppendHeader appends the header of an unmasked frame whose payload has length bytes,
// which must be less than 64 KiB.
func AppendHeader(buffer []byte, opCode ws.OpCode, length int) []byte {
	if length < length16Marker {
		return append(buffer, finalBit|byte(opCode), byte(length))
	}
	return binary.BigEndian.AppendUint16(append(buffer, finalBit|byte(opCode), length16Marker), uint16(length))
}

// AppendFrame appends a server's frame.
func AppendFrame(buffer []byte, opCode ws.OpCode, payload []byte) []byte {
	return append(AppendHeader(buffer, opCode, len(payload)), payload...)
}

// AppendMaskedFrame appends a client's frame.
func AppendMaskedFrame(buffer []byte, opCode ws.OpCode, payload []byte) []byte {
	start, mask := len(buffer), ws.NewMask()
	buffer = append(append(AppendHeader(buffer, opCode, len(payload)), mask[:]...), payload...)
	buffer[start+1] |= maskBit
	ws.Cipher(buffer[len(buffer)-len(payload):], mask, 0)
	return buffer
}

// AppendMessage appends message as a server's binary frame.
func AppendMessage(buffer []byte, message protocol.Message) []byte {
	var header [ExtendedHeaderSize]byte
	start := len(buffer)
	buffer = protocol.Append(buffer, message)
	return slices.Insert(buffer, start, AppendHeader(header[:0], ws.OpBinary, len(buffer)-start)...)
}

// AppendClose appends a close frame.
func AppendClose(buffer []byte, status ws.StatusCode) []byte {
	return AppendFrame(buffer, ws.OpClose, ws.NewCloseFrameBody(status, ""))
}

// AppendRefusal appends the last two frames of a connection that ends with an error.
func AppendRefusal(buffer []byte, refusal *protocol.Error) []byte {
	status := ws.StatusPolicyViolation
	if refusal.IsRetryable() {
		status = ws.StatusGoingAway
	}
	return AppendClose(AppendMessage(buffer, refusal), status)
}
