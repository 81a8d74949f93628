package wire

import (
	"context"
	"io"
	"net"
	"sync/atomic"
	"time"

	"github.com/gobwas/ws"
	"github.com/gobwas/ws/wsutil"
)

// event is a received message, or the opening or closing of a connection.
type event struct {
	source             *connection
	message            []byte
	time               time.Time
	isOpened, isClosed bool
}

// connection is a WebSocket whose sends never block. The fields after close belong to the client's event loop.
type connection struct {
	node           string
	outgoing       chan []byte
	unwrittenCount atomic.Int32 // Messages that send accepted and the socket has not.
	close          context.CancelFunc

	dialed, lastReceivedAt time.Time
	isAccepted             bool
	state                  byte
}

// connect dials endpoint in the background. If throttle is not nil, it delays each received message.
func (c *Client) connect(ctx context.Context, endpoint Endpoint, events chan<- event, throttle func(size int)) *connection {
	connectionContext, cancel := context.WithCancel(ctx)
	conn := &connection{node: endpoint.Node, outgoing: make(chan []byte, 2048), close: cancel, dialed: time.Now()}
	emit := func(e event) {
		if throttle != nil && e.message != nil {
			throttle(len(e.message))
		}
		e.source, e.time = conn, time.Now()
		sendEvent(ctx, events, e)
	}
	go func() {
		defer emit(event{isClosed: true})
		defer cancel()
		dialer := ws.Dialer{Protocols: []string{c.Subprotocol}, TLSConfig: c.tlsConfig, Timeout: attemptTimeout, NetDial: c.DialSocket}
		socket, buffered, _, err := dialer.Dial(connectionContext, endpoint.URL)
		if err != nil {
			return
		}
		context.AfterFunc(connectionContext, func() { socket.Close() })
		go conn.writeMessages(connectionContext, socket)
		emit(event{isOpened: true})
		var reader io.Reader = socket
		if buffered != nil {
			reader = buffered
		}
		readMessages(reader, emit)
	}()
	return conn
}

// sendEvent delivers e unless ctx is canceled. After one dropped event it drops all later ones, so the receiver gets a
// prefix of the connection's messages. The select alone would choose randomly between a ready receiver and ctx.Done.
func sendEvent(ctx context.Context, events chan<- event, e event) {
	if ctx.Err() != nil {
		return
	}
	select {
	case events <- e:
	case <-ctx.Done():
	}
}

func readMessages(reader io.Reader, emit func(event)) {
	for {
		messages, err := wsutil.ReadServerMessage(reader, nil)
		if err != nil {
			return
		}
		for _, message := range messages {
			if message.OpCode == ws.OpClose {
				return
			}
			if message.OpCode == ws.OpBinary {
				emit(event{message: message.Payload})
			}
		}
	}
}

func (c *connection) writeMessages(ctx context.Context, socket net.Conn) {
	for {
		select {
		case message := <-c.outgoing:
			if _, err := socket.Write(ws.MustCompileFrame(ws.MaskFrame(ws.NewBinaryFrame(message)))); err != nil {
				return
			}
			c.unwrittenCount.Add(-1)
		case <-ctx.Done():
			return
		}
	}
}

func (c *connection) send(message []byte) {
	select {
	case c.outgoing <- message:
		c.unwrittenCount.Add(1)
	default:
		c.close()
	}
}

// sendAll blocks while the outgoing queue is full, until ctx is canceled.
func (c *connection) sendAll(ctx context.Context, messages [][]byte) {
	for _, message := range messages {
		select {
		case c.outgoing <- message:
			c.unwrittenCount.Add(1)
		case <-ctx.Done():
			return
		}
	}
}

// ProbeSocket sends first and, after Accept, the messages of buildMessages, which gets the server's clock. It returns
// the Error's code, "closed" or "timeout". If buildMessages is nil, an Accept returns "accepted".
func (c *Client) ProbeSocket(endpoint Endpoint, first []byte, buildMessages func(serverTime int64) [][]byte) string {
	ctx, cancel := context.WithTimeout(context.Background(), 4*time.Second)
	defer cancel()
	events := make(chan event)
	conn := c.connect(ctx, endpoint, events, nil)
	conn.send(first)
	for {
		select {
		case <-ctx.Done():
			return "timeout"
		case e := <-events:
			switch messageType, body := decodeMessage(e.message); {
			case e.isOpened:
			case e.isClosed:
				return "closed"
			case messageType == TypeError:
				return body.Code
			case messageType == TypeAccept && buildMessages == nil:
				return "accepted"
			case messageType == TypeAccept:
				go conn.sendAll(ctx, buildMessages(body.ServerTime))
			}
		}
	}
}
