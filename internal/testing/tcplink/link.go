// Package tcplink is a deterministic model of TCP over a bottleneck with a tail-drop queue
// and random packet loss. It models byte counts and times, not data. It does no I/O, and its
// caller supplies the time, which must not decrease between the calls on one Link and its
// connections. journal/decisions/link-model.md compares it with Linux.
//
// A Link and a Connection carry one direction. For the other, use Link.NewReverse.
package tcplink

import (
	"math/rand/v2"
	"slices"
	"time"

	"tuvalo.example/spectator/internal/testing/bench/link"
)

const (
	// Never is the wake time of a connection that has nothing to do.
	Never = link.Never
	// SegmentSize is the payload of a full packet at an MTU of 1,500 bytes.
	SegmentSize = 1448

	minQueueBytes   = 2 * SegmentSize
	reverseRateKbps = 1e6
	bytesPerKilobit = 125
)

// Algorithm is a sender's congestion control.
type Algorithm uint8

const (
	// BBR is version 1, as in Linux.
	BBR Algorithm = iota
	// Cubic is unpaced, and takes every loss for congestion.
	Cubic
	// Proxy is a device next to the sender that accepts every write at once, and feeds the
	// bottleneck without slow start or loss. It is the simulated link of tuvalo-bench, and costs
	// one event per write instead of three per packet.
	Proxy
)

// Config describes a Link.
type Config struct {
	// Profile has the rate schedule, the round-trip time and the size of the queue.
	Profile link.Profile
	// LossPercent of the packets, and of TCP's acknowledgements, are lost after the queue.
	LossPercent float64
	// BurstBytes pass an idle bottleneck at any speed, as in a token bucket.
	BurstBytes int
	// OffloadBytes of consecutive segments leave the sender at once, whatever its pacing rate.
	OffloadBytes int
	Algorithm    Algorithm
	Seed         uint64
}

// Link is a bottleneck that any number of connections share. The packets of an
// abandoned connection stay in its queue.
type Link struct {
	config     Config
	queueBytes int
	random     *rand.Rand
	busyUntil  time.Duration
	lossTime   time.Duration
}

// New returns an idle link.
func New(config Config) *Link {
	return &Link{
		config: config, queueBytes: max(config.Profile.QueueBytes(), minQueueBytes) + config.BurstBytes,
		random: rand.New(rand.NewPCG(config.Seed, 0)), busyUntil: -Never, lossTime: -Never,
	}
}

// NewReverse returns the opposite direction, which has the same delay, loss rate and outages, but no bottleneck.
func (l *Link) NewReverse() *Link {
	config := l.config
	config.Seed, config.Profile.Queue, config.Profile.Steps = ^config.Seed, time.Second, slices.Clone(config.Profile.Steps)
	for index, step := range config.Profile.Steps {
		if step.RateKbps > 0 {
			config.Profile.Steps[index].RateKbps = reverseRateKbps
		}
	}
	if config.Algorithm == BBR {
		config.Algorithm = Cubic
	}
	return New(config)
}

// GetArrivalTime returns when a packet of negligible size, such as a SYN or a reset, arrives if it is not lost.
func (l *Link) GetArrivalTime(sendTime time.Duration) time.Duration {
	return l.config.Profile.GetFinishTime(max(sendTime, l.busyUntil), 0) + l.config.Profile.RTT/2
}

// enqueueBytes returns when the last of byteCount bytes arrives.
func (l *Link) enqueueBytes(now time.Duration, byteCount int) time.Duration {
	profile, start := &l.config.Profile, now
	if rateKbps, _ := profile.GetRate(now); rateKbps > 0 {
		start -= getTransferTime(l.config.BurstBytes, rateKbps*bytesPerKilobit)
	}
	l.busyUntil = profile.GetFinishTime(max(start, l.busyUntil), byteCount)
	return min(max(l.busyUntil, now)+profile.RTT/2, Never)
}

// sendPacket returns when a packet arrives and when its acknowledgement is back. Either may be Never.
func (l *Link) sendPacket(now time.Duration, size int) (arrivalTime, ackTime time.Duration) {
	profile := &l.config.Profile
	if l.busyUntil >= Never || profile.CountBytes(now, l.busyUntil)+size > l.queueBytes {
		return Never, Never
	}
	if arrivalTime = l.enqueueBytes(now, size); l.drawLoss(now) {
		return Never, Never
	}
	if l.drawLoss(now) {
		return arrivalTime, Never
	}
	return arrivalTime, min(profile.GetFinishTime(arrivalTime, 0)+profile.RTT/2, Never)
}

func (l *Link) drawLoss(now time.Duration) (isLost bool) {
	isLost = 100*l.random.Float64() < l.config.LossPercent
	if isLost {
		l.lossTime = now
	}
	return isLost
}

// GetLossTime returns when Config.LossPercent last dropped a packet, or -Never.
func (l *Link) GetLossTime() time.Duration { return l.lossTime }

func getTransferTime(byteCount int, byteRate float64) time.Duration {
	return time.Duration(float64(byteCount) / byteRate * float64(time.Second))
}
