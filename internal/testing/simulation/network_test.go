package simulation

import (
	"bytes"
	"cmp"
	"io"
	"time"

	"tuvalo.example/spectator/internal/session/transport"
	"tuvalo.example/spectator/internal/testing/tcplink"
	"tuvalo.example/spectator/protocol"
)

const (
	// handshakeTripCount is the one-way trips of TCP, TLS and WebSocket before the server accepts.
	handshakeTripCount = 5
	// retransmitInterval is how often a partitioned connection tries again.
	retransmitInterval = 200 * time.Millisecond
)

// partition says which of a node's links drop packets. Those of viewers and encoders stay up.
type partition uint8

const (
	partitionNone partition = iota
	partitionFromRelays
	partitionFromAll
)

func (w *world) isPartitioned(a, b *process) bool {
	blocks := func(target, peer *process) bool {
		state := w.partitions[target.id]
		return state != partitionNone && peer.role == roleRelay || state == partitionFromAll && peer.role == roleOrigin
	}
	return len(w.partitions) > 0 && (blocks(a, b) || blocks(b, a))
}

// socket is one end of a reliable, ordered connection.
type socket struct {
	owner     *process
	peer      *socket
	closed    bool
	onMessage func(message []byte)
	onClose   func()

	tcp        *tcpSender    // toward a viewer or another site
	path       *tcplink.Link // toward another site
	acceptedAt time.Duration // on the server's clock, when it answered the WebSocket handshake
	// joinTicket, at a relay, answers the Subscribe that the WebSocket handshake has carried.
	joinTicket  *protocol.Ticket
	lastArrival time.Duration
	undelivered []func() // sent by this end, and held up by a partition
}

func (s *socket) sendMessage(message protocol.Message) { s.sendBytes(protocol.Append(nil, message)) }

// sendBytes retains message.
func (s *socket) sendBytes(message []byte) {
	if !s.closed {
		s.transmitPacket(len(message), func() { s.peer.onMessage(message) })
	}
}

func (s *socket) closeSocket() {
	if !s.closed {
		s.closed = true
		s.transmitPacket(0, func() {
			s.peer.closed = true
			s.peer.onClose()
		})
	}
}

func (s *socket) transmitPacket(size int, deliver func()) {
	w, receiver := s.owner.world, s.peer.owner
	switch delay := s.owner.delay + receiver.delay; {
	case s.tcp != nil && size > 0:
		s.tcp.writeMessage(size, deliver)
	case s.path != nil:
		s.scheduleArrival(s.path.GetArrivalTime(w.now), deliver)
	case receiver.accessLink != nil:
		s.scheduleArrival(receiver.accessLink.GetArrivalTime(w.now)+s.owner.delay, deliver)
	case receiver.throttle != nil:
		s.scheduleArrival(min(receiver.throttle.SendDown(w.now, size), receiver.throttleEnd)+delay, deliver)
	case s.owner.uplink != nil:
		s.scheduleArrival(s.owner.uplink.GetArrivalTime(w.now)+receiver.delay, deliver)
	default:
		s.scheduleArrival(w.now+delay, deliver)
	}
}

func (s *socket) scheduleArrival(arrival time.Duration, deliver func()) {
	s.lastArrival = max(s.lastArrival, arrival)
	s.owner.world.scheduleEvent(s.lastArrival, nil, func() {
		if s.undelivered = append(s.undelivered, deliver); len(s.undelivered) == 1 {
			s.deliverPackets()
		}
	})
}

func (s *socket) deliverPackets() {
	w, receiver := s.owner.world, s.peer.owner
	if w.isPartitioned(s.owner, receiver) {
		w.scheduleEvent(w.now+retransmitInterval, nil, s.deliverPackets)
		return
	}
	for _, deliver := range s.undelivered {
		receiver.runAction(func() {
			if !s.peer.closed {
				deliver()
			}
		})
	}
	if s.undelivered = s.undelivered[:0]; receiver.dead {
		s.peer.closeSocket()
	}
}

// startSender does nothing if path is nil.
func (s *socket) startSender(path *tcplink.Link) {
	if path != nil {
		s.tcp = &tcpSender{Connection: path.Connect(s.owner.world.now), socket: s, wakeAt: tcplink.Never}
	}
}

// tcpSender carries a socket's messages through the model of TCP.
type tcpSender struct {
	*tcplink.Connection
	socket       *socket
	writtenBytes int64
	messages     []pendingMessage
	wakeAt       time.Duration
}

type pendingMessage struct {
	endOffset int64
	deliver   func()
}

func (t *tcpSender) writeMessage(size int, deliver func()) {
	t.writtenBytes = t.Write(t.socket.owner.world.now, size)
	t.messages = append(t.messages, pendingMessage{t.writtenBytes, deliver})
	t.advanceTime()
}

// advanceTime delivers what has arrived. After a reset, the model is no longer called.
func (t *tcpSender) advanceTime() {
	w := t.socket.owner.world
	for receivedBytes := t.Advance(w.now); len(t.messages) > 0 && t.messages[0].endOffset <= receivedBytes; t.messages = t.messages[1:] {
		t.socket.scheduleArrival(w.now+t.socket.owner.delay, t.messages[0].deliver)
	}
	if wakeAt := t.WakeTime(); wakeAt < t.wakeAt {
		t.wakeAt = wakeAt
		w.scheduleEvent(wakeAt, nil, func() {
			if t.wakeAt == wakeAt && !t.socket.closed {
				t.wakeAt = tcplink.Never
				t.advanceTime()
			}
		})
	}
}

// connector is the transport.Transport of one machine.
type connector struct {
	*process
	machine     transport.Machine
	connections []*socket // by ConnectionID - 1
	// joinTicket is the answer to a viewer's DialSubscribed, which connects to its first relay.
	joinTicket *protocol.Ticket
}

func (c *connector) Dial(endpoint protocol.Endpoint) transport.ConnectionID {
	return c.connect(endpoint, nil)
}

func (c *connector) DialSubscribed(_ protocol.Endpoint, subscribe *protocol.Subscribe) transport.ConnectionID {
	return c.connect(c.joinTicket.Relays[0], protocol.Append(nil, subscribe))
}

// connect sends subscribe, unless it is nil, in the handshake.
func (c *connector) connect(endpoint protocol.Endpoint, subscribe []byte) transport.ConnectionID {
	target := c.world.processes[endpoint.Node]
	local := &socket{owner: c.process, lastArrival: c.world.now + handshakeTripCount*(c.delay+target.delay)}
	remote := &socket{owner: target, peer: local}
	c.connections, c.sockets, target.sockets = append(c.connections, local), append(c.sockets, local), append(target.sockets, remote)
	id := transport.ConnectionID(len(c.connections))
	local.peer = remote
	if c.site != target.site {
		c.world.connectSites(local, remote)
	}
	local.onMessage = func(message []byte) { c.machine.HandleMessage(c.readClock(), id, message) }
	local.onClose = func() { c.machine.HandleClose(c.readClock(), id, io.EOF) }
	local.transmitPacket(0, func() {
		remote.acceptedAt = target.readClock()
		local.startSender(local.path)
		remote.startSender(cmp.Or(remote.path, c.accessLink))
		target.accept(remote)
		remote.transmitPacket(0, func() { c.machine.HandleOpen(c.readClock(), id) })
		if subscribe != nil {
			remote.joinTicket = c.joinTicket
			remote.onMessage(subscribe)
		}
	})
	c.world.logEvent("%s dials %s", c.id, target.id)
	return id
}

func (c *connector) Send(id transport.ConnectionID, message []byte) {
	c.connections[id-1].sendBytes(bytes.Clone(message))
}

func (c *connector) Close(id transport.ConnectionID) { c.connections[id-1].closeSocket() }

// tickMachine returns the machine's next deadline.
func (c *connector) tickMachine() time.Duration {
	if c.readClock() >= c.machine.Deadline() {
		c.machine.Tick(c.readClock())
	}
	return c.machine.Deadline()
}

func parseMessage(data []byte) protocol.Message {
	message, err := protocol.Parse(data)
	if err != nil {
		panic(err)
	}
	return message
}
