package kernellink

import (
	"encoding/binary"
	"errors"
	"fmt"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"tuvalo.example/spectator/internal/testing/bench/link"
	"tuvalo.example/spectator/internal/testing/bench/network"
)

const (
	// MaxLinkCount links fit in the address block of one Line.
	MaxLinkCount     = 1 << addressBlockBits
	addressBlockBits = 12
	// tickInterval batches packets as a network card's interrupt moderation does. It is not a
	// divisor of the kernel's timer interval. Polling spares the sender the cost of a wake-up.
	tickInterval = 997 * time.Microsecond
	// A Line has failed if it handled over maxLateShare of its packets more than maxLateTicks late.
	maxLateTicks = 50
	maxLateShare = 0.01
)

// Line is a delay line: one thread that forwards the packets of some links.
type Line struct {
	// Namespace is that of the clients' sockets.
	Namespace *network.Namespace

	links      []*Link // by the low bits of the client's address
	getRunTime func() time.Duration
	isClosed   atomic.Bool
	thread     sync.WaitGroup

	// The thread owns the remaining fields until it ends.
	server, client endpoint
	packetCount    int
	counters       network.Counters
	// countsByLag counts packets by their lag in ticks. The last entry has all above maxLateTicks.
	countsByLag [maxLateTicks + 2]int
	err         error
	buffer      [maxPacketSize]byte
}

// endpoint is one side of a Line.
type endpoint struct {
	*device
	// arrivals holds the packets on their way to this side.
	arrivals timerWheel
	// drainedTick is when the device last had no packet to read.
	drainedTick int64
}

// start calls createDevices, and then forwards packets until Close.
func (l *Line) start(createDevices func() error) (*Line, error) {
	if !network.IsIsolated() {
		return nil, errors.New("kernel links configure devices only in a run's own network namespace")
	}
	if err := createDevices(); err != nil {
		return nil, errors.Join(fmt.Errorf("create the devices of a delay line: %w", err), l.Close())
	}
	for _, side := range []*endpoint{&l.server, &l.client} {
		side.arrivals.nextTick, side.drainedTick = l.getTick(), l.getTick()
	}
	l.thread.Go(l.forwardPackets)
	return l, nil
}

// convertToTick returns the tick nearest to instant, so that rounding adds no delay on average.
func convertToTick(instant time.Duration) int64 {
	return int64(instant.Round(tickInterval) / tickInterval)
}

func (l *Line) getTick() int64 { return convertToTick(l.getRunTime()) }

func (l *Line) forwardPackets() {
	runtime.LockOSThread() // The thread ends with the goroutine, and its priority with it.
	raiseThreadPriority()
	for !l.isClosed.Load() && l.err == nil {
		tick := l.getTick()
		l.writePackets(&l.server, tick)
		l.writePackets(&l.client, tick)
		l.readPackets(&l.client, &l.server)
		l.readPackets(&l.server, &l.client)
		sleepThread(time.Duration(tick+1)*tickInterval - l.getRunTime())
	}
}

func (l *Line) countPacket(lagTicks int64) {
	l.packetCount++
	l.countsByLag[min(lagTicks, maxLateTicks+1)]++
}

func (l *Line) writePackets(destination *endpoint, tick int64) {
	destination.arrivals.releasePackets(tick, func(entry delayedPacket) {
		l.countPacket(tick - entry.dueTick)
		if err := destination.writePacket(entry.data); err != nil {
			l.err = fmt.Errorf("write to a TUN device: %w", err)
		}
	})
}

func (l *Line) readPackets(source, destination *endpoint) {
	for range deviceQueueLength {
		size, err := source.readPacket(l.buffer[:])
		if err != nil {
			l.err = fmt.Errorf("read from a TUN device: %w", err)
		}
		now := l.getRunTime()
		if size == 0 {
			source.drainedTick = convertToTick(now)
			return
		}
		if p := packet(l.buffer[:size]); p.isTCP() {
			l.countPacket(convertToTick(now) - source.drainedTick)
			l.routePacket(now, p, destination)
		}
	}
}

func (l *Line) routePacket(now time.Duration, p packet, destination *endpoint) {
	isFromClient, addressOffset := destination == &l.server, destinationAddressOffset
	if isFromClient {
		addressOffset = sourceAddressOffset
	}
	path := l.links[int(p.getUint32(addressOffset)%MaxLinkCount)%len(l.links)]
	if isFromClient {
		l.insertAcks(now, path, p, path.observeClientPacket(now, p))
	}
	payloadSize, partSize := p.getPayloadSize(), path.segmentsPerPacket*p.getSegmentSize()
	var lastArrival time.Duration
	for start := 0; start == 0 || start < payloadSize; start += partSize {
		end := min(start+partSize, payloadSize)
		arrivesAt := path.schedulePacket(now, end-start, isFromClient)
		l.counters.MatchedPackets++
		if arrivesAt == link.Never {
			l.counters.DroppedPackets++
			continue
		}
		l.counters.PassedBytes += uint64(end - start)
		buffer := destination.arrivals.getBuffer(p.getHeaderSize() + end - start)
		destination.arrivals.addPacket(convertToTick(arrivesAt), p.copyPart(buffer, start, end))
		lastArrival = arrivesAt
	}
	if !isFromClient {
		path.observeServerPacket(now, p, lastArrival)
	}
}

// insertAcks sends the acknowledgements that would have preceded p, which acknowledges
// ackedSize bytes, if the client had received those in several packets.
func (l *Line) insertAcks(now time.Duration, path *Link, p packet, ackedSize int) {
	if !path.AggregatesSegments() || p.getPayloadSize() > 0 {
		return
	}
	for remaining := ackedSize - path.bytesPerAck; remaining > 0; remaining -= path.bytesPerAck {
		ack := p.copyPart(l.server.arrivals.getBuffer(len(p)), 0, 0)
		binary.BigEndian.PutUint32(ack[ackOffset:], p.getUint32(ackOffset)-uint32(remaining))
		lead := path.config.GetFinishTime(now, remaining) - now
		l.server.arrivals.addPacket(convertToTick(path.bottleneck.SendUp(now)-lead), ack)
	}
}

// Close removes the devices. An error means that the links did not behave as configured.
func (l *Line) Close() error {
	l.isClosed.Store(true)
	l.thread.Wait()
	if lateCount := l.countsByLag[maxLateTicks+1]; float64(lateCount) > maxLateShare*float64(l.packetCount) {
		l.err = errors.Join(l.err, fmt.Errorf("a delay line fell behind: it handled %d of %d packets over %v late",
			lateCount, l.packetCount, (maxLateTicks*tickInterval).Round(time.Millisecond)))
	}
	for _, side := range []*endpoint{&l.server, &l.client} {
		if side.device != nil {
			l.err = errors.Join(l.err, side.close())
		}
	}
	return l.err
}

// ListLags returns the number of packets by how late the closed Line handled them.
func (l *Line) ListLags() map[time.Duration]int {
	counts := map[time.Duration]int{}
	for ticks, count := range l.countsByLag {
		if count > 0 {
			counts[time.Duration(ticks)*tickInterval] = count
		}
	}
	return counts
}

// CloseAll closes lines concurrently, because removing a device waits for the kernel.
func CloseAll(lines []*Line) error {
	var group errgroup.Group
	for _, line := range lines {
		group.Go(line.Close)
	}
	return group.Wait()
}
