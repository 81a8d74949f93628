package audience

import (
	"bytes"
	"context"
	"slices"
	"strings"
	"time"

	"github.com/gobwas/ws"

	"tuvalo.example/spectator/internal/media/synthetic"
	"tuvalo.example/spectator/internal/netio/wsframe"
	"tuvalo.example/spectator/internal/session/transport"
	"tuvalo.example/spectator/protocol"
)

// Approximate sizes of the server's three handshake responses. The second holds an
// X25519MLKEM768 key share and a certificate.
const (
	synAckSize          = 60
	serverHelloSize     = 2500
	upgradeResponseSize = 300
)

// connection is one WebSocket of a viewer.
type connection struct {
	viewer     *viewer
	id         transport.ConnectionID
	endpoint   protocol.Endpoint
	socket     *socket // nil before the handshake and after closeSocket
	cancelDial context.CancelFunc
	// abandoned is set once the session has closed the connection. The socket
	// stays open until the close has crossed the link.
	abandoned bool

	readable, hungUp bool
	// buffered says when the unread bytes were first seen in the receive buffer.
	buffered []offsetTime
	decoder  wsframe.Decoder
	// messageEnd is the plaintext offset at which the last decoded message ends.
	messageEnd int64
	inspector  frameInspector
	history    connectionHistory
}

// Dial implements transport.Transport. TCP, TLS and WebSocket take one round trip
// each on the link. The real handshake happens when the second request arrives, so
// a refusal takes one round trip longer than on a real network.
func (v *viewer) Dial(endpoint protocol.Endpoint) transport.ConnectionID {
	return v.startConnection(endpoint, nil)
}

// DialSubscribed implements transport.Joiner.
func (v *viewer) DialSubscribed(endpoint protocol.Endpoint, subscribe *protocol.Subscribe) transport.ConnectionID {
	return v.startConnection(endpoint, protocol.ListJoinSubprotocols(subscribe))
}

// startConnection takes the subprotocols of a join, or nil.
func (v *viewer) startConnection(endpoint protocol.Endpoint, joinSubprotocols []string) transport.ConnectionID {
	v.dialCount++
	v.recorder.RecordAttempt()
	ctx, cancel := context.WithCancel(v.loop.lifetime)
	c := &connection{
		viewer: v, endpoint: endpoint, id: transport.ConnectionID(v.dialCount), cancelDial: cancel,
		decoder:   wsframe.NewDecoder(ws.StateClientSide, protocol.MaxFrameSize),
		inspector: frameInspector{matchHash: synthetic.HashMatch(v.plan.Match.ID)},
	}
	v.connections = append(v.connections, c)
	// A join's frames follow its upgrade at once, so its real handshake waits until the last request arrives.
	delaysHandshake := joinSubprotocols != nil && strings.HasPrefix(endpoint.URL, "wss:")
	handshake := func() action {
		opened, err := v.loop.dialSocket(ctx, v.plan, endpoint.URL, joinSubprotocols)
		return func(now time.Duration) { c.completeDial(now, opened, err, delaysHandshake) }
	}
	sendRequest := func(time.Duration) { v.sendUp(func(time.Duration) { v.loop.startTask(v, handshake) }) }
	v.simulateRoundTrip(synAckSize, func(now time.Duration) {
		if delaysHandshake {
			v.simulateRoundTrip(serverHelloSize, sendRequest)
		} else {
			sendRequest(now)
		}
	})
	return c.id
}

func (c *connection) completeDial(now time.Duration, opened *socket, err error, hasSimulatedTLS bool) {
	v := c.viewer
	if c.socket = opened; err == nil {
		opened.buffers, v.loop.connections[opened.descriptor] = &v.loop.buffers, c
		err = v.loop.poller.addSocket(opened.descriptor)
	}
	if err != nil || !slices.Contains(v.connections, c) {
		c.failConnection(now, "connect", err)
		return
	}
	open := func(now time.Duration) {
		if !c.abandoned {
			v.session.HandleOpen(now, c.id)
		}
	}
	if opened.tls == nil || hasSimulatedTLS {
		v.sendDown(now, upgradeResponseSize, open)
		return
	}
	v.sendDown(now, serverHelloSize, func(time.Duration) { v.simulateRoundTrip(upgradeResponseSize, open) })
}

// failConnection closes the socket, and tells the session after the bytes that are
// still on the link.
func (c *connection) failConnection(now time.Duration, operation string, err error) {
	v := c.viewer
	c.closeSocket(now)
	v.sendDown(now, 0, func(now time.Duration) {
		if !c.abandoned {
			c.abandoned = true
			// As with a ticket request over HTTP, one server's failure is no error while others remain to be asked.
			if c.endpoint.Node != "" {
				c.recordEnd(now, v.recordError(operation, err))
			}
			v.session.HandleClose(now, c.id, err)
		}
	})
}

// closeSocket may be called more than once. Unread bytes still use the link.
func (c *connection) closeSocket(now time.Duration) {
	v := c.viewer
	c.cancelDial()
	if c.socket != nil {
		v.link.SendDown(now, countUnreadBytes(c.socket.descriptor))
		delete(v.loop.connections, c.socket.descriptor)
		v.loop.poller.removeSocket(c.socket.descriptor)
		c.socket.closeDescriptor()
	}
	c.socket, c.readable = nil, false
	if c.abandoned || v.hasLeft {
		v.connections = slices.DeleteFunc(v.connections, func(other *connection) bool { return other == c })
	}
}

func (v *viewer) findConnection(id transport.ConnectionID) *connection {
	for _, c := range v.connections {
		if c.id == id {
			return c
		}
	}
	return nil
}

// Send implements transport.Transport.
func (v *viewer) Send(id transport.ConnectionID, message []byte) {
	if c := v.findConnection(id); c != nil {
		c.sendFrame(ws.OpBinary, message)
	}
}

// Close implements transport.Transport.
func (v *viewer) Close(id transport.ConnectionID) {
	if c := v.findConnection(id); c != nil {
		c.abandoned = true
		c.recordEnd(v.now, causeClient)
		c.sendFrame(ws.OpClose, nil)
		v.sendUp(c.closeSocket)
	}
}

// sendFrame writes a WebSocket frame to the socket once it has crossed the link.
func (c *connection) sendFrame(opCode ws.OpCode, payload []byte) {
	frame := ws.MaskFrameInPlace(ws.NewFrame(opCode, true, bytes.Clone(payload)))
	c.viewer.sendUp(func(now time.Duration) {
		if c.socket == nil {
			return
		}
		if err := c.socket.writeFrame(frame); err != nil {
			c.failConnection(now, "write", err)
		}
	})
}
