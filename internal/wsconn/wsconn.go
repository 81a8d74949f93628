// Package wsconn is a blocking WebSocket connection that carries protocol
// messages. Servers with many subscribers use package fanout instead.
package wsconn

import (
	"bufio"
	"bytes"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/gobwas/ws"
	"github.com/gobwas/ws/wsutil"

	"tuvalo.example/spectator/protocol"
)

const (
	// maxQueuedBytes bounds the write queue. It exceeds a publisher's largest resend.
	maxQueuedBytes = 96 << 20
	// maxServerQueuedBytes bounds the write queue of an accepted connection, which
	// carries only control messages.
	maxServerQueuedBytes = 256 << 10
	// maxIdleBufferSize is the largest write buffer that is kept between writes.
	maxIdleBufferSize = 256 << 10
	// flushTimeout bounds how long Close waits to write queued messages.
	flushTimeout = time.Second
)

// Conn is a WebSocket connection. One goroutine may read; any may send or close.
type Conn struct {
	socket  net.Conn
	state   ws.State
	reader  wsutil.Reader // owned by the reading goroutine
	message bytes.Buffer  // owned by the reading goroutine

	mutex      sync.Mutex
	queue      *bytes.Buffer // guarded by mutex
	queueLimit int
	closed     bool // guarded by mutex
	wake       chan struct{}
}

// Dial opens a connection to a ws or wss URL.
func Dial(ctx context.Context, url string, tlsConfig *tls.Config) (*Conn, error) {
	dialer := ws.Dialer{Protocols: []string{protocol.Subprotocol}, TLSConfig: tlsConfig}
	socket, buffered, _, err := dialer.Dial(ctx, url)
	if err != nil {
		return nil, fmt.Errorf("connect to %s: %w", url, err)
	}
	if buffered == nil {
		buffered = bufio.NewReader(socket)
	}
	return newConn(socket, buffered, ws.StateClientSide, maxQueuedBytes), nil
}

// CheckSubprotocol returns a CodeUnsupportedVersion error unless request offers
// protocol.Subprotocol.
func CheckSubprotocol(request *http.Request) error {
	offered := strings.Join(request.Header.Values("Sec-WebSocket-Protocol"), ",")
	if !slices.Contains(strings.Fields(strings.ReplaceAll(offered, ",", " ")), protocol.Subprotocol) {
		return protocol.Errorf(protocol.CodeUnsupportedVersion, "the WebSocket subprotocol must be %s", protocol.Subprotocol)
	}
	return nil
}

// Upgrade takes over an HTTP request. On error it has already written the response.
func Upgrade(writer http.ResponseWriter, request *http.Request) (*Conn, error) {
	upgrader := ws.HTTPUpgrader{Protocol: func(name string) bool { return name == protocol.Subprotocol }}
	socket, buffered, _, err := upgrader.Upgrade(request, writer)
	if err != nil {
		if socket != nil {
			_ = socket.Close()
		}
		return nil, fmt.Errorf("upgrade to WebSocket: %w", err)
	}
	return newConn(socket, buffered.Reader, ws.StateServerSide, maxServerQueuedBytes), nil
}

func newConn(socket net.Conn, source io.Reader, state ws.State, queueLimit int) *Conn {
	c := &Conn{socket: socket, state: state, queue: new(bytes.Buffer), queueLimit: queueLimit, wake: make(chan struct{}, 1)}
	c.reader = wsutil.Reader{Source: source, State: state, OnIntermediate: c.handleControlFrame}
	go c.writeQueue()
	return c
}

// SetReadDeadline sets the time at which ReadMessage fails.
func (c *Conn) SetReadDeadline(deadline time.Time) error { return c.socket.SetReadDeadline(deadline) }

// ReadMessage returns the next binary message, which is valid until the next call.
func (c *Conn) ReadMessage() ([]byte, error) {
	for {
		header, err := c.reader.NextFrame()
		if err != nil {
			return nil, err
		}
		if header.OpCode == ws.OpText {
			return nil, protocol.Errorf(protocol.CodeBadRequest, "WebSocket messages must be binary")
		}
		if !header.OpCode.IsControl() {
			break
		}
		if err := c.handleControlFrame(header, &c.reader); err != nil {
			return nil, err
		}
	}
	c.message.Reset()
	if _, err := c.message.ReadFrom(io.LimitReader(&c.reader, protocol.MaxMessageSize+1)); err != nil {
		return nil, err
	}
	if c.message.Len() > protocol.MaxMessageSize {
		return nil, protocol.Errorf(protocol.CodeBadRequest, "message exceeds the limit of %d bytes", protocol.MaxMessageSize)
	}
	return c.message.Bytes(), nil
}

// Receive is ReadMessage followed by protocol.Parse.
func (c *Conn) Receive() (protocol.Message, error) {
	data, err := c.ReadMessage()
	if err != nil {
		return nil, err
	}
	return protocol.Parse(data)
}

func (c *Conn) handleControlFrame(header ws.Header, body io.Reader) error {
	payload, err := io.ReadAll(body)
	switch {
	case err != nil:
		return err
	case header.OpCode == ws.OpClose:
		return io.EOF
	case header.OpCode == ws.OpPing:
		c.enqueueFrame(ws.OpPong, payload)
	}
	return nil
}

// Send queues message. It never blocks.
func (c *Conn) Send(message protocol.Message) { c.SendBytes(protocol.Append(nil, message)) }

// SendBytes queues a copy of an encoded message. It never blocks: a peer that
// lets the queue overflow is disconnected, which ReadMessage reports.
func (c *Conn) SendBytes(message []byte) { c.enqueueFrame(ws.OpBinary, message) }

// Close writes the queued messages in the background and then closes the socket.
func (c *Conn) Close() {
	_ = c.socket.SetWriteDeadline(time.Now().Add(flushTimeout))
	c.enqueueFrame(ws.OpClose, ws.NewCloseFrameBody(ws.StatusNormalClosure, ""))
}

func (c *Conn) enqueueFrame(opCode ws.OpCode, payload []byte) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.closed {
		return
	}
	header := ws.Header{Fin: true, OpCode: opCode, Length: int64(len(payload))}
	if c.state.ClientSide() {
		header.Masked, header.Mask = true, ws.NewMask()
	}
	_ = ws.WriteHeader(c.queue, header) // a bytes.Buffer does not fail
	c.queue.Write(payload)
	if header.Masked {
		ws.Cipher(c.queue.Bytes()[c.queue.Len()-len(payload):], header.Mask, 0)
	}
	c.closed = opCode == ws.OpClose
	if c.queue.Len() > c.queueLimit {
		c.closed = true
		_ = c.socket.SetWriteDeadline(time.Now())
	}
	select {
	case c.wake <- struct{}{}:
	default:
	}
}

// writeQueue runs until the connection is closed or a write fails. After a failed
// write the reader may still drain what the peer sent last, such as an Error.
func (c *Conn) writeQueue() {
	batch := new(bytes.Buffer)
	for range c.wake {
		c.mutex.Lock()
		batch, c.queue = c.queue, batch
		closed := c.closed
		c.mutex.Unlock()
		if _, err := batch.WriteTo(c.socket); closed {
			break
		} else if err != nil {
			time.Sleep(flushTimeout)
			break
		}
		if batch.Cap() > maxIdleBufferSize {
			batch = new(bytes.Buffer)
		}
	}
	_ = c.socket.Close()
}
