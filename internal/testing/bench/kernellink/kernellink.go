// Package kernellink carries real TCP packets over modelled links, so that both TCP
// stacks meet queueing, packet loss and round-trip times at MTU 1500.
//
//	server's socket - TUN device - Line: loss, queue, delay - TUN device - client's socket
//
// The delay line runs in user space because netem may be missing, and because the
// checker needs the time at which each byte left the server's kernel.
package kernellink

import (
	"math/rand/v2"
	"net/netip"
	"sync"
	"time"

	"tuvalo.example/spectator/internal/testing/bench/link"
	"tuvalo.example/spectator/internal/testing/bench/network"
)

const (
	mtu = 1500
	// packetOverhead is the size of the IP and TCP headers, with timestamps.
	packetOverhead = 52
	segmentSize    = mtu - packetOverhead
	// A fast link has one acknowledgement for the segments that it carries in one tickInterval,
	// as after receive offload, and at least one for maxSegmentsPerAck.
	maxSegmentsPerAck = 4
	// To save system calls, it delivers up to maxAcksPerPacket such groups of one offload packet
	// together, and the Line inserts the acknowledgements of all but the last.
	maxAcksPerPacket = 4
)

// Config describes the link of one client.
type Config struct {
	// Profile's rate and queue apply to the packets to the client, or with IsUplink to
	// those from it. The other direction has only the delay and the outages.
	link.Profile
	IsUplink bool
	// LossPercent of the packets are dropped in each direction.
	LossPercent float64
	// Jitter makes the bottleneck's direction deliver in bursts, as a radio link does. A packet that finds no
	// other waiting is held for a uniformly random time of up to Jitter, and later ones leave with it.
	Jitter time.Duration
	Seed   uint64
}

// Link is the link that all connections of one client share. It carries packets once it
// is part of a Line.
type Link struct {
	config                        Config
	queueBytes, segmentsPerPacket int
	bytesPerAck                   int // 0 unless the link aggregates segments
	line                          *Line
	address                       netip.Addr // the client's

	// The goroutine of the Line owns bottleneck, burstTime and random.
	bottleneck link.Link
	burstTime  time.Duration // the arrival of the latest burst of Config.Jitter
	random     *rand.Rand

	mutex sync.Mutex // guards flows and their fields
	flows []*Flow
}

// NewLink returns a link with an empty queue.
func NewLink(config Config) *Link {
	l := &Link{
		config: config, segmentsPerPacket: 1,
		bottleneck: link.Link{Profile: config.Profile}, random: rand.New(rand.NewPCG(config.Seed, 0)),
	}
	slowest := link.NewConstant(config.MinRateKbps(), 0, 0)
	if count := min(slowest.CountBytes(0, tickInterval)/segmentSize, maxSegmentsPerAck); count > 1 && config.LossPercent == 0 && !config.IsUplink {
		l.segmentsPerPacket, l.bytesPerAck = count*maxAcksPerPacket, count*segmentSize
	}
	l.queueBytes = max(config.QueueBytes(), 2*l.segmentsPerPacket*segmentSize)
	return l
}

// AggregatesSegments reports whether the link delivers several segments as one packet.
func (l *Link) AggregatesSegments() bool { return l.segmentsPerPacket > 1 }

// EstimatePacketRate returns the packets per second in the busier direction, for a stream of bitrateKbps.
func (l *Link) EstimatePacketRate(bitrateKbps int) int {
	return min(bitrateKbps, int(l.config.MeanRateKbps())) * 1000 / 8 / max(l.bytesPerAck, segmentSize)
}

// schedulePacket returns when a packet that enters the link at now arrives, or link.Never.
func (l *Link) schedulePacket(now time.Duration, payloadSize int, isFromClient bool) time.Duration {
	arrivesAt := link.Never
	// A link's rate counts the payload of full segments, so a small packet also pays for its headers.
	if size := (payloadSize + packetOverhead) * segmentSize / mtu; isFromClient != l.config.IsUplink {
		arrivesAt = l.bottleneck.SendUp(now)
	} else if l.bottleneck.GetBacklog(now)+size <= l.queueBytes {
		arrivesAt = l.addJitter(l.bottleneck.SendDown(now, size))
	}
	if arrivesAt < link.Never && l.config.LossPercent > 0 && 100*l.random.Float64() < l.config.LossPercent {
		return link.Never
	}
	return min(arrivesAt, link.Never)
}

func (l *Link) addJitter(arrivesAt time.Duration) time.Duration {
	if l.config.Jitter == 0 {
		return arrivesAt
	}
	if arrivesAt > l.burstTime {
		l.burstTime = arrivesAt + time.Duration(l.random.Int64N(int64(l.config.Jitter)))
	}
	return l.burstTime
}

// Detour sends part of a running node's traffic over a link.
type Detour struct {
	// Namespace is one of network.CreateNamespaces.
	Namespace *network.Namespace
	Ports     network.PortBlock
	// IsPublic selects what the node sends to its clients. Otherwise the detour
	// has the node-to-node traffic of both directions.
	IsPublic bool
	// Profile's rate and queue apply to the packets that the node sends.
	Profile link.Profile
}
