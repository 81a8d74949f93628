package kernellink

import (
	"bytes"
	"encoding/binary"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"tuvalo.example/spectator/internal/testing/bench/link"
)

// firstSequence makes the sequence numbers wrap in the second segment.
const firstSequence = math.MaxUint32 - 2000

// sumIPHeader returns 0xffff if the header's checksum is right.
func sumIPHeader(p packet) uint16 {
	sum := 0
	for offset := ipOffset; offset < tcpOffset; offset += 2 {
		sum += int(p.getUint16(offset))
	}
	return uint16((sum-1)%0xffff + 1)
}

// buildPacket returns an offload packet whose payload is at offset in its stream.
func buildPacket(offset int, flags byte, payload []byte) packet {
	p := append(make(packet, minHeaderSize), payload...)
	p[ipOffset], p[ipProtocolOffset], p[tcpHeaderSizeOffset], p[flagsOffset] = ipv4WithoutOptions, protocolTCP, 5<<4, flags
	binary.NativeEndian.PutUint16(p[offloadSegmentOffset:], segmentSize)
	binary.BigEndian.PutUint32(p[sequenceOffset:], firstSequence+uint32(offset))
	binary.BigEndian.PutUint16(p[ipLengthOffset:], uint16(len(p)-ipOffset))
	copy(p[sourceAddressOffset:destinationAddressOffset], payload) // varies the checksum
	binary.BigEndian.PutUint16(p[ipChecksumOffset:], ^sumIPHeader(p))
	return p
}

// testLine is a Line without devices, on virtual time.
type testLine struct{ *Line }

func newTestLine(config Config) testLine { return testLine{&Line{links: []*Link{NewLink(config)}}} }

func (l testLine) sendToClient(now time.Duration, offset, size int) {
	l.routePacket(now, buildPacket(offset, 0, make([]byte, size)), &l.client)
}

// countArrivals returns the packets that reached destination between the previous call and now.
func countArrivals(destination *endpoint, now time.Duration) (count int) {
	destination.arrivals.releasePackets(convertToTick(now), func(delayedPacket) { count++ })
	return count
}

// segmentKbps carries one segment in 10 ms.
const segmentKbps = segmentSize * 8 / 10.0

func TestSplitPacketsCarryTheSameStream(t *testing.T) {
	source := rand.NewChaCha8([32]byte{})
	for random, round := rand.New(source), 0; round < 200; round++ {
		line := newTestLine(Config{Profile: link.NewConstant(5000+60_000*random.Float64(), 0, time.Second)})
		sent, received := make([]byte, random.IntN(60_000)), []byte{}
		_, _ = source.Read(sent) // It never fails.
		line.routePacket(0, buildPacket(0, flagFIN, sent), &line.client)
		line.client.arrivals.releasePackets(convertToTick(time.Second), func(entry delayedPacket) {
			p, sequence := entry.data, firstSequence+uint32(len(received))
			received = append(received, p[minHeaderSize:]...)
			if sumIPHeader(p) != 0xffff || int(p.getUint16(ipLengthOffset)) != len(p)-ipOffset || p.getUint32(sequenceOffset) != sequence ||
				p.hasAnyFlag(flagFIN) != (len(received) == len(sent)) || p.getPayloadSize() > line.links[0].segmentsPerPacket*segmentSize {
				t.Fatalf("round %d: the part that ends at byte %d of %d has the header %x", round, len(received), len(sent), p[:minHeaderSize])
			}
		})
		if !bytes.Equal(received, sent) {
			t.Fatalf("round %d: %d bytes arrived, and differ from the %d sent", round, len(received), len(sent))
		}
	}
}

func TestBottleneckDelaysAndDropsInOneDirection(t *testing.T) {
	for _, isUplink := range []bool{false, true} {
		line := newTestLine(Config{Profile: link.NewConstant(segmentKbps, 100*time.Millisecond, 105*time.Millisecond), IsUplink: isUplink})
		shaped, unshaped := &line.client, &line.server
		if isUplink {
			shaped, unshaped = unshaped, shaped
		}
		burst := buildPacket(0, 0, make([]byte, 30*segmentSize))
		line.routePacket(0, burst, shaped)
		line.routePacket(0, burst, unshaped)
		counts := [...]int{
			countArrivals(unshaped, 48*time.Millisecond), countArrivals(unshaped, 52*time.Millisecond),
			countArrivals(shaped, 58*time.Millisecond), countArrivals(shaped, 92*time.Millisecond), countArrivals(shaped, time.Second),
		}
		if expected := [...]int{0, 30, 0, 4, 6}; counts != expected {
			t.Errorf("IsUplink %t: the arrival counts are %v; expected %v", isUplink, counts, expected)
		}
	}
}

func TestOutageHoldsBothDirectionsForSeveralTurnsOfTheWheel(t *testing.T) {
	steps := []link.Step{{Duration: 3 * time.Second}, {Duration: time.Hour, RateKbps: segmentKbps}}
	line := newTestLine(Config{Profile: link.Profile{Steps: steps, Queue: time.Second}})
	for _, destination := range []*endpoint{&line.client, &line.server} {
		line.routePacket(0, buildPacket(0, 0, nil), destination)
		if early, due := countArrivals(destination, 2990*time.Millisecond), countArrivals(destination, 3010*time.Millisecond); early != 0 || due != 1 {
			t.Errorf("%d packets arrived during the outage, and %d at its end", early, due)
		}
	}
}

func TestLossAppliesToEachSegment(t *testing.T) {
	line := newTestLine(Config{Profile: link.NewConstant(1e6, 0, time.Second), LossPercent: 10})
	for range 100 {
		line.sendToClient(time.Second, 0, 40*segmentSize)
	}
	if count := countArrivals(&line.client, 2*time.Second); count < 3540 || count > 3660 {
		t.Errorf("%d of 4000 segments arrived", count)
	}
}

func TestFlowKeepsTheFirstDepartureOfEachByte(t *testing.T) {
	line := newTestLine(Config{Profile: link.NewConstant(segmentKbps, 100*time.Millisecond, 0)})
	line.routePacket(0, buildPacket(-1, flagSYN, nil), &line.client)
	flow := line.links[0].flows[0]
	flow.isObserved = true
	line.sendToClient(time.Second, 0, 3*segmentSize) // The queue drops the third segment.
	line.sendToClient(2*time.Second, 3*segmentSize, 100)
	repairTimeBefore := flow.GetRepairTime()
	line.sendToClient(3*time.Second, 2*segmentSize, segmentSize)
	actual := [...]time.Duration{flow.GetDepartureTime(3 * segmentSize), flow.GetDepartureTime(3*segmentSize + 1), repairTimeBefore, flow.GetRepairTime()}
	if expected := [...]time.Duration{time.Second, 2 * time.Second, 0, 3060 * time.Millisecond}; actual != expected {
		t.Errorf("the departure and repair times are %v; expected %v", actual, expected)
	}
	if line.routePacket(4*time.Second, buildPacket(0, flagRST, nil), &line.server); len(line.links[0].flows) > 0 {
		t.Error("the link keeps the flow after the client's reset")
	}
}

func TestAggregatedSegmentsAreAcknowledgedAtTheRateOfTheLink(t *testing.T) {
	const groupSize = maxSegmentsPerAck * segmentSize // 0.93 ms on this link
	line := newTestLine(Config{Profile: link.NewConstant(50_000, 20*tickInterval, time.Second)})
	line.routePacket(0, buildPacket(-1, flagSYN, nil), &line.client)
	ack, ackedSize := buildPacket(0, 0, nil), uint32(3*groupSize)
	binary.BigEndian.PutUint32(ack[ackOffset:], firstSequence+ackedSize)
	line.routePacket(100*tickInterval, ack, &line.server)
	var actual [][2]int64
	line.server.arrivals.releasePackets(200, func(entry delayedPacket) {
		actual = append(actual, [2]int64{entry.dueTick, int64(entry.data.getUint32(ackOffset) - firstSequence)})
	})
	if expected := [][2]int64{{108, groupSize}, {109, 2 * groupSize}, {110, 3 * groupSize}}; !slices.Equal(actual, expected) {
		t.Errorf("the ticks and byte counts of the acknowledgements are %v; expected %v", actual, expected)
	}
}

func FuzzRoutePacket(f *testing.F) {
	f.Add([]byte(buildPacket(0, flagSYN, nil)))
	f.Add([]byte(buildPacket(0, flagPSH, make([]byte, 2000))))
	f.Fuzz(func(t *testing.T, data []byte) {
		p, size := packet(data), 0
		if !p.isTCP() || len(p) > maxPacketSize {
			return
		}
		line := newTestLine(Config{Profile: link.NewConstant(1e6, 0, time.Second)})
		line.routePacket(0, p, &line.client)
		line.client.arrivals.releasePackets(convertToTick(time.Second), func(entry delayedPacket) { size += entry.data.getPayloadSize() })
		if size != p.getPayloadSize() {
			t.Errorf("%d of %d payload bytes arrived", size, p.getPayloadSize())
		}
	})
}

func TestJitterDelaysPacketsInOrderAndInBursts(t *testing.T) {
	const jitter, interval, packetCount = 300 * time.Millisecond, 20 * time.Millisecond, 1000
	config := Config{Profile: link.NewConstant(segmentKbps, 0, time.Second)}
	steady := NewLink(config)
	config.Jitter = jitter
	jittery := NewLink(config)
	var arrivals, delays []time.Duration
	for now := time.Duration(0); len(arrivals) < packetCount; now += interval {
		arrivesAt := jittery.schedulePacket(now, segmentSize, false)
		arrivals, delays = append(arrivals, arrivesAt), append(delays, arrivesAt-steady.schedulePacket(now, segmentSize, false))
	}
	lowest, highest := slices.Min(delays), slices.Max(delays)
	if lowest < 0 || lowest > jitter/10 || highest > jitter || highest < jitter*9/10 {
		t.Errorf("the added delays are %v to %v; expected them to span 0 to %v", lowest, highest, jitter)
	}
	if !slices.IsSorted(arrivals) || len(slices.Compact(arrivals)) > packetCount/4 {
		t.Error("the packets did not arrive in order and in bursts")
	}
}
