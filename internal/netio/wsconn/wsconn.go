// Package wsconn is a WebSocket connection that carries protocol messages. Sending
// never blocks. A goroutine reads each connection, or a Loop reads many. Servers with
// many subscribers use package fanout instead.
package wsconn

import (
	"bytes"
	"errors"
	"io"
	"net"
	"sync"
	"time"

	"github.com/gobwas/ws"

	"tuvalo.example/spectator/internal/netio/rawsocket"
	"tuvalo.example/spectator/internal/netio/wsframe"
	"tuvalo.example/spectator/protocol"
)

// readBufferSize holds the plaintext of one TLS record.
const readBufferSize = 16 << 10

// outputBuffers is shared by all connections, so that a buffer is likely in the CPU's cache.
var outputBuffers = sync.Pool{New: func() any { return new(bytes.Buffer) }}

// MessageHandler processes one message, which it must not retain. It must not block.
type MessageHandler func(message []byte) error

// Conn is a WebSocket connection. One goroutine may read; any may send or close.
type Conn struct {
	stream net.Conn // socket, or a tls.Conn over it
	socket *rawsocket.Conn
	side   ws.State

	// The reading goroutine owns these fields.
	decoder    wsframe.Decoder
	readBuffer []byte
	limiter    frameLimiter

	mutex sync.Mutex // guards the fields below, and serializes writes to stream
	// requestFlush is set while a Loop serves the connection. Frames then wait in
	// pendingOutput, and the loop writes them and closes stream.
	requestFlush  func()
	pendingOutput bytes.Buffer
	isClosed      bool
}

// SetReadDeadline sets the time at which ReadMessage fails.
func (c *Conn) SetReadDeadline(deadline time.Time) error { return c.stream.SetReadDeadline(deadline) }

// ReadMessage returns the next binary message, which is valid until the next call.
func (c *Conn) ReadMessage() ([]byte, error) {
	if c.readBuffer == nil {
		c.readBuffer = make([]byte, readBufferSize)
	}
	return c.readMessageInto(c.readBuffer)
}

// Receive is ReadMessage followed by protocol.Parse.
func (c *Conn) Receive() (protocol.Message, error) {
	data, err := c.ReadMessage()
	if err != nil {
		return nil, err
	}
	return protocol.Parse(data)
}

// readMessageInto keeps a reference to buffer until it returns an error.
func (c *Conn) readMessageInto(buffer []byte) ([]byte, error) {
	for {
		opCode, payload, err := c.decoder.ReadFrame(c.stream, buffer)
		switch {
		case err != nil:
			return nil, err
		case opCode == ws.OpBinary:
			return payload, nil
		case opCode == ws.OpClose:
			return nil, io.EOF
		default:
			if err := c.handleAuxiliaryFrame(opCode, payload); err != nil {
				return nil, err
			}
		}
	}
}

// handleAuxiliaryFrame processes a frame that completes no message.
func (c *Conn) handleAuxiliaryFrame(opCode ws.OpCode, payload []byte) (err error) {
	if c.side.ServerSide() {
		err = c.limiter.chargeFrame(opCode)
	}
	if err == nil && opCode == ws.OpPing {
		c.sendFrame(ws.OpPong, payload)
	}
	return err
}

// Send is SendBytes for a message that is not encoded yet.
func (c *Conn) Send(message protocol.Message) {
	const binaryControlSize = 32 // holds the frequent messages without growing
	c.SendBytes(protocol.Append(make([]byte, 0, binaryControlSize), message))
}

// SendBytes sends or queues a copy of an encoded message. It never blocks: a peer that
// lets the queue overflow is disconnected, which the reader learns as an error.
func (c *Conn) SendBytes(message []byte) { c.sendFrame(ws.OpBinary, message) }

// Close writes the queued messages in the background and then closes the socket. It is idempotent.
func (c *Conn) Close() { c.sendFrame(ws.OpClose, ws.NewCloseFrameBody(ws.StatusNormalClosure, "")) }

// Reset closes a dialed connection at once, and discards what it has not sent.
func (c *Conn) Reset() {
	_ = c.socket.Conn.(*net.TCPConn).SetLinger(0) // fails only if the socket is closed
	c.Close()
	_ = c.socket.Conn.Close() // ends a flush in the background
}

func (c *Conn) sendFrame(opCode ws.OpCode, payload []byte) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isClosed {
		return
	}
	c.isClosed = opCode == ws.OpClose
	if c.requestFlush != nil {
		if c.pendingOutput.Len() == 0 {
			c.requestFlush()
		}
		c.encodeFrame(&c.pendingOutput, opCode, payload)
		return
	}
	output := outputBuffers.Get().(*bytes.Buffer)
	defer outputBuffers.Put(output)
	c.encodeFrame(output, opCode, payload)
	if c.flushOutput(output); c.isClosed {
		_ = c.stream.Close()
	}
}

func (c *Conn) encodeFrame(output *bytes.Buffer, opCode ws.OpCode, payload []byte) {
	appendFrame := wsframe.AppendFrame
	if c.side.ClientSide() {
		appendFrame = wsframe.AppendMaskedFrame
	}
	output.Write(appendFrame(output.AvailableBuffer(), opCode, payload))
}

// flushOutput empties output, and requires the mutex. Only an overflow closes the
// connection. After any other write error the reader fails too, but first drains what
// the peer sent last, such as an Error.
func (c *Conn) flushOutput(output *bytes.Buffer) {
	if _, err := output.WriteTo(c.stream); errors.Is(err, rawsocket.ErrQueueFull) {
		c.isClosed = true
	}
	output.Reset()
}
