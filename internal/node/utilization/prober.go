package utilization

import (
	"errors"
	"net/netip"
	"slices"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// probeTimeout precedes the kernel's first retransmission of a SYN.
	probeTimeout = 900 * time.Millisecond
	// baselineDrift is added to a peer's least round trip with each probe, so that a longer route is no queue for good.
	baselineDrift = 50 * time.Microsecond
)

var errProbePending = errors.New("the peer has not answered the probe yet")

// Prober measures the queueing delay between this node and others. A probe is the first round
// trip of a TCP handshake, which the two kernels answer and time, so a busy or paused process
// adds nothing to it. The peer's application never sees the connection.
//
// It never blocks, and is not safe for concurrent use. Its zero value has no peers.
type Prober struct {
	peers       []*probePeer
	nextIndex   int
	pending     []probe // oldest first
	latestDelay time.Duration
}

type probePeer struct {
	address      netip.AddrPort
	minRoundTrip time.Duration
	// retryAt follows a failed probe, whose timeout delays the samples behind it.
	retryAt time.Duration
}

type probe struct {
	descriptor int
	peer       *probePeer
	sample     UplinkSample
}

// SetPeers sets the TCP listeners that are probed in turn.
func (p *Prober) SetPeers(addresses []netip.AddrPort) {
	p.peers = slices.DeleteFunc(p.peers, func(peer *probePeer) bool { return !slices.Contains(addresses, peer.address) })
	for _, address := range addresses {
		if !slices.ContainsFunc(p.peers, func(peer *probePeer) bool { return peer.address == address }) {
			p.peers = append(p.peers, &probePeer{address: address, minRoundTrip: probeTimeout})
		}
	}
}

// Send starts a probe for sample, which lacks only its Delay.
func (p *Prober) Send(sample UplinkSample) {
	for range p.peers {
		p.nextIndex = (p.nextIndex + 1) % len(p.peers)
		peer := p.peers[p.nextIndex]
		if sample.SentAt < peer.retryAt {
			continue
		}
		if descriptor, err := startProbe(peer.address); err == nil {
			p.pending = append(p.pending, probe{descriptor, peer, sample})
			return
		}
		peer.retryAt = sample.SentAt + probeTimeout
	}
}

// Collect passes the answered samples to handle, in the order of Send. A lost probe gives
// no sample, because a dead peer says nothing about the uplink.
func (p *Prober) Collect(now time.Duration, handle func(UplinkSample)) {
	for len(p.pending) > 0 {
		oldest := p.pending[0]
		roundTrip, err := readProbe(oldest.descriptor)
		switch peer := oldest.peer; {
		case err == nil:
			peer.minRoundTrip = min(peer.minRoundTrip+baselineDrift, roundTrip)
			oldest.sample.Delay = roundTrip - peer.minRoundTrip
			handle(oldest.sample)
		case !errors.Is(err, errProbePending) || now-oldest.sample.SentAt >= probeTimeout:
			peer.retryAt = now + probeTimeout
		case !p.isOldestOvertaken(now):
			return
		}
		_ = unix.Close(oldest.descriptor)
		p.pending, p.latestDelay = p.pending[1:], oldest.sample.Delay
	}
}

// GetQueueDelay must follow Collect. It returns 0 unless the latest answer, or the wait for
// the next, suggests a queue.
func (p *Prober) GetQueueDelay(now time.Duration) time.Duration {
	delay := p.latestDelay
	if len(p.pending) > 0 {
		delay = max(delay, now-p.pending[0].sample.SentAt-p.pending[0].peer.minRoundTrip)
	}
	return delay.Truncate(ProbeInterval)
}

// isOldestOvertaken reports whether a later probe left the uplink so long ago that the
// oldest one's answer would have arrived.
func (p *Prober) isOldestOvertaken(now time.Duration) bool {
	for _, later := range p.pending[1:] {
		if roundTrip, err := readProbe(later.descriptor); err == nil {
			leftAt := later.sample.SentAt + max(roundTrip-later.peer.minRoundTrip, 0)
			return now > leftAt+p.pending[0].peer.minRoundTrip+ProbeInterval
		}
	}
	return false
}

// Close abandons the pending probes.
func (p *Prober) Close() {
	for _, pending := range p.pending {
		_ = unix.Close(pending.descriptor)
	}
	p.pending = nil
}
