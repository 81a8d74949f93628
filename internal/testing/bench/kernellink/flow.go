package kernellink

import (
	"context"
	"net"
	"slices"
	"syscall"
	"time"
)

// Flow is what a Line observed of the bytes from the server on one connection. Its
// methods are safe for concurrent use.
type Flow struct {
	link       *Link
	clientPort uint16
	// nextSequence follows the last byte that the server has sent, and is at byteCount in the stream.
	nextSequence uint32
	byteCount    int64
	// ackedSequence is that of the client's latest acknowledgement.
	ackedSequence uint32
	// departures is recorded only if isObserved, because only GetDepartureTime shortens it.
	departures []departure
	isObserved bool
	// repairedAt is the arrival time of the latest retransmission.
	repairedAt time.Duration
}

// departure says that the stream's bytes before endOffset had left the server at a run time.
type departure struct {
	endOffset int64
	at        time.Duration
}

// Dial opens a TCP connection through a link of StartInNamespace. The server must not send first.
func (l *Link) Dial(ctx context.Context, address string) (net.Conn, *Flow, error) {
	connection, err := l.line.Namespace.Dial(ctx, l.address, address)
	if err != nil {
		return nil, nil, err
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	index := l.findFlow(uint16(connection.LocalAddr().(*net.TCPAddr).Port))
	if index < 0 {
		connection.Close()
		return nil, nil, syscall.ECONNRESET
	}
	l.flows[index].isObserved = true
	return connection, l.flows[index], nil
}

func (l *Link) findFlow(clientPort uint16) int {
	return slices.IndexFunc(l.flows, func(flow *Flow) bool { return flow.clientPort == clientPort })
}

// observeClientPacket returns the number of bytes that p is the first to acknowledge, or 0 if
// they may have waited for a retransmission.
func (l *Link) observeClientPacket(now time.Duration, p packet) (ackedSize int) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	clientPort := p.getUint16(sourcePortOffset)
	if p.hasAnyFlag(flagFIN | flagRST) {
		l.removeFlow(clientPort)
	} else if index := l.findFlow(clientPort); index >= 0 && !p.hasAnyFlag(flagSYN) {
		flow := l.flows[index]
		if flow.repairedAt == 0 || now > flow.repairedAt+l.config.RTT {
			ackedSize = int(int32(p.getUint32(ackOffset) - flow.ackedSequence))
		}
		flow.ackedSequence = p.getUint32(ackOffset)
	}
	return ackedSize
}

func (l *Link) removeFlow(clientPort uint16) {
	if index := l.findFlow(clientPort); index >= 0 {
		l.flows = slices.Delete(l.flows, index, index+1)
	}
}

// observeServerPacket records that p left the server at now. arrivesAt is 0 if all of p was dropped.
func (l *Link) observeServerPacket(now time.Duration, p packet, arrivesAt time.Duration) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	clientPort, sequence := p.getUint16(destinationPortOffset), p.getUint32(sequenceOffset)
	if index := l.findFlow(clientPort); index >= 0 && p.getPayloadSize() > 0 {
		l.flows[index].addPayload(now, sequence, p.getPayloadSize(), arrivesAt)
	} else if p.hasAnyFlag(flagSYN) && (index < 0 || l.flows[index].nextSequence != sequence+1) {
		l.removeFlow(clientPort)
		l.flows = append(l.flows, &Flow{link: l, clientPort: clientPort, nextSequence: sequence + 1, ackedSequence: sequence + 1})
	}
	if p.hasAnyFlag(flagRST) {
		l.removeFlow(clientPort)
	}
}

func (f *Flow) addPayload(now time.Duration, sequence uint32, size int, arrivesAt time.Duration) {
	newSize := int(int32(sequence-f.nextSequence)) + size
	if newSize != size {
		f.repairedAt = max(f.repairedAt, arrivesAt)
	}
	if newSize <= 0 {
		return
	}
	if f.nextSequence, f.byteCount = f.nextSequence+uint32(newSize), f.byteCount+int64(newSize); f.isObserved {
		f.departures = append(f.departures, departure{f.byteCount, now})
	}
}

// GetDepartureTime returns when the last of the stream's first byteCount bytes first left the
// server's kernel. The client must have received them, and byteCount must not decrease.
func (f *Flow) GetDepartureTime(byteCount int64) time.Duration {
	f.link.mutex.Lock()
	defer f.link.mutex.Unlock()
	index := slices.IndexFunc(f.departures, func(entry departure) bool { return entry.endOffset >= byteCount })
	f.departures = slices.Delete(f.departures, 0, index)
	return f.departures[0].at
}

// GetRepairTime returns the arrival time of the latest retransmission. Bytes that the
// client's kernel received earlier may have been unreadable until then.
func (f *Flow) GetRepairTime() time.Duration {
	f.link.mutex.Lock()
	defer f.link.mutex.Unlock()
	return f.repairedAt
}
