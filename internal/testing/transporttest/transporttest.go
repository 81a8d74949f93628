// Package transporttest drives a transport.Machine on virtual time in unit tests.
package transporttest

import (
	"io"
	"slices"
	"testing"
	"time"

	"tuvalo.example/spectator/internal/session/transport"
	"tuvalo.example/spectator/protocol"
)

// Network is a transport.Transport that records what a machine does. The test plays the servers.
type Network struct {
	T           *testing.T
	Machine     transport.Machine
	Now         time.Duration
	Connections []*Connection
}

// Connection is the server's end of one connection.
type Connection struct {
	Node   string
	Closed bool
	// Received holds the machine's messages.
	Received []protocol.Message
	// State is sent in a heartbeat every interval, from Accept until Silent is set.
	State  protocol.SourceState
	Silent bool

	network *Network
	id      transport.ConnectionID
}

// Dial implements transport.Transport.
func (n *Network) Dial(endpoint protocol.Endpoint) transport.ConnectionID {
	id := transport.ConnectionID(len(n.Connections))
	n.Connections = append(n.Connections, &Connection{Node: endpoint.Node, Silent: true, network: n, id: id})
	return id
}

// Send implements transport.Transport.
func (n *Network) Send(id transport.ConnectionID, data []byte) {
	message, err := protocol.Parse(append([]byte(nil), data...))
	if err != nil {
		n.T.Fatalf("the machine sent an invalid message: %v", err)
	}
	n.Connections[id].Received = append(n.Connections[id].Received, message)
}

// Close implements transport.Transport.
func (n *Network) Close(id transport.ConnectionID) { n.Connections[id].Closed = true }

// Advance runs the machine's timers and the servers' heartbeats for duration.
func (n *Network) Advance(duration time.Duration) {
	for end := n.Now + duration; n.Now < end; {
		n.Now += time.Millisecond
		for _, c := range n.Connections {
			if n.Now%protocol.HeartbeatInterval == 0 && !c.Silent && !c.Closed {
				c.Send(&protocol.Heartbeat{State: c.State})
			}
		}
		if n.Machine.Deadline() <= n.Now {
			n.Machine.Tick(n.Now)
		}
		if deadline := n.Machine.Deadline(); deadline <= n.Now {
			n.T.Fatalf("Tick at %v left the deadline at %v", n.Now, deadline)
		}
	}
}

// FindOpen returns the newest connection to node that is not closed, and fails the test if there is none.
func (n *Network) FindOpen(node string) *Connection {
	n.T.Helper()
	for _, c := range slices.Backward(n.Connections) {
		if c.Node == node && !c.Closed {
			return c
		}
	}
	n.T.Fatalf("no connection to %s at %v", node, n.Now)
	return nil
}

// Open completes the WebSocket handshake.
func (c *Connection) Open() *Connection {
	c.network.Machine.HandleOpen(c.network.Now, c.id)
	return c
}

// Accept opens the connection and accepts its first message, on a clock equal to the machine's.
func (c *Connection) Accept(state protocol.SourceState) *Connection {
	c.State, c.Silent = state, false
	now := protocol.ToMicroseconds(c.network.Now)
	c.Open().Send(&protocol.Accept{State: state, ClientTime: now, ServerTime: now, AckIntervalMillis: 100})
	return c
}

// Send delivers message to the machine.
func (c *Connection) Send(message protocol.Message) {
	c.network.Machine.HandleMessage(c.network.Now, c.id, protocol.Append(nil, message))
}

// SendPadding delivers a Padding message of byteCount bytes.
func (c *Connection) SendPadding(byteCount int) {
	message := make([]byte, byteCount)
	message[0] = byte(protocol.TypePadding)
	c.network.Machine.HandleMessage(c.network.Now, c.id, message)
}

// SendReceipt completes receipt, so that it covers every message so far, and delivers it.
func (c *Connection) SendReceipt(receipt protocol.Receipt) {
	for _, message := range c.Received {
		switch message.(type) {
		case *protocol.Chunk, *protocol.Backfill:
			receipt.ByteCount += uint64(len(protocol.Append(nil, message)))
		case *protocol.Activate:
			receipt.ActivationCount++
		}
	}
	c.Send(&receipt)
}

// Reset closes the connection from the server's side.
func (c *Connection) Reset() {
	c.Closed = true
	c.network.Machine.HandleClose(c.network.Now, c.id, io.ErrUnexpectedEOF)
}

// ListReceived returns the messages of type M that the machine sent on c.
func ListReceived[M protocol.Message](c *Connection) (messages []M) {
	for _, message := range c.Received {
		if typed, ok := message.(M); ok {
			messages = append(messages, typed)
		}
	}
	return messages
}
