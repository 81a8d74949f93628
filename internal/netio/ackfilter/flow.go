// Package ackfilter drops superseded TCP acknowledgements at a network device, before TCP spends time on them.
// journal/decisions/acknowledgement-filter.md has the measurements.
//
// It passes every packet but those of an armed Flow. Of those it drops only an acknowledgement that advances,
// carries nothing else, and is certain to be followed by another. So it passes one that
//   - reaches the last segment of the written bytes,
//   - is Limits.StrideBytes beyond the last one that passed,
//   - arrives Limits.MaxHold after the first one that was dropped, or
//   - has less than half of the window of the last one that passed.
//
// A sign of loss or congestion disarms the Flow: any TCP option but timestamps, any ECN flag, or a silence as long as
// a retransmission timeout. The kernel removes the program when the process ends.
package ackfilter

import (
	"encoding/binary"
	"math"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// A tick is 2^tickShift nanoseconds of CLOCK_MONOTONIC, or about a millisecond.
	tickShift = 20
	// maxSegmentSize covers the last segment of a write, whose acknowledgement the receiver may delay.
	maxSegmentSize = 1460
	// maxOutstandingBytes bounds the stride, and how far a plausible acknowledgement is from the end of the writes.
	maxOutstandingBytes = 1<<24 - 1
	// From its lowest bit, Flow.limits has a byte for the hold in ticks, one for the least round trip
	// in ticks, and the stride in units of 2^strideUnitShift bytes.
	roundTripShift, strideShift, strideUnitShift = 8, 16, 8
	// hasAckFlag is set in Flow.passedWindow.
	hasAckFlag = 1 << 16
)

// flowKey identifies the packets from a peer, with their fields in network byte order.
type flowKey struct {
	// addresses are the source and the destination, and zeros after those of IPv4.
	addresses [32]byte
	ports     [4]byte
}

func newFlowKey(peer, local netip.AddrPort) (key flowKey) {
	copy(key.addresses[:], append(peer.Addr().Unmap().AsSlice(), local.Addr().Unmap().AsSlice()...))
	binary.BigEndian.PutUint16(key.ports[:], peer.Port())
	binary.BigEndian.PutUint16(key.ports[2:], local.Port())
	return key
}

// computeHash equals the program's. Its high bits select a bucket.
func (k *flowKey) computeHash() uint64 {
	hash := binary.NativeEndian.Uint64(k.addresses[:])
	hash = hash*hashMultiplier + binary.NativeEndian.Uint64(k.addresses[8:])
	hash = hash*hashMultiplier + uint64(binary.NativeEndian.Uint32(k.ports[:]))
	return hash * hashMultiplier
}

const hashMultiplier = 0x1e3779b97f4a7c15

// Flow is one connection's cache line in the memory that the program shares. One goroutine at a time may use it.
type Flow struct {
	addresses [32]byte
	// ports is 0 in a free entry.
	ports atomic.Uint32
	// limits holds the Limits, and is 0 while the flow is disarmed.
	limits atomic.Uint32
	// writeEnd is the sequence number that follows the written bytes.
	writeEnd atomic.Uint32

	// The program maintains the remaining fields. Times are in ticks. progressTime is when TCP last restarted its
	// retransmission timer. firstDropTime is 0 if the latest acknowledgement has passed.
	lastAck, progressTime   atomic.Uint32
	passedAck, passedWindow atomic.Uint32
	firstDropTime           atomic.Uint32
}

// bucket holds the flows of one hash value.
type bucket [2]Flow

// flowTable is safe for concurrent use.
type flowTable struct {
	mutex sync.Mutex
	// The length of buckets is 2^(64-hashShift).
	buckets   []bucket
	hashShift int
}

// AddFlow returns a disarmed flow, or nil if its bucket is full. Flow.Remove must follow.
func (t *flowTable) AddFlow(peer, local netip.AddrPort) *Flow {
	key := newFlowKey(peer, local)
	flows := &t.buckets[key.computeHash()>>t.hashShift]
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for index := range flows {
		if flow := &flows[index]; flow.ports.Load() == 0 {
			flow.addresses = key.addresses
			flow.passedWindow.Store(0)
			flow.ports.Store(binary.NativeEndian.Uint32(key.ports[:]))
			return flow
		}
	}
	return nil
}

// Remove frees the flow, which must not be used again.
func (f *Flow) Remove() {
	f.Disarm()
	f.ports.Store(0)
}

// GetLastAck returns the number of the peer's latest acknowledgement, if one has arrived since AddFlow. While the
// socket's send queue is empty, that is the sequence number of its next byte, which no system call reveals.
func (f *Flow) GetLastAck() (sequence uint32, ok bool) {
	ok = f.passedWindow.Load()&hasAckFlag != 0
	return f.lastAck.Load(), ok
}

// Limits keep the sender from waiting for an acknowledgement that was dropped.
type Limits struct {
	// StrideBytes must be below the send window.
	StrideBytes int
	// MaxHold must not exceed the smoothed round trip, because TCP probes for a loss after two.
	// The filter adds up to that much to TCP's samples of the round trip.
	MaxHold time.Duration
	// MinRoundTrip is part of every retransmission timeout, so a silence of that much more is still none.
	MinRoundTrip time.Duration
}

// Arm starts the filtering, or changes its limits. SetWriteEnd must have been called for the latest write.
func (f *Flow) Arm(limits Limits) {
	holdTicks := uint32(min(limits.MaxHold>>tickShift, math.MaxUint8))
	roundTripTicks := uint32(min(limits.MinRoundTrip>>tickShift, math.MaxUint8))
	strideUnits := uint32(min(limits.StrideBytes, maxOutstandingBytes) >> strideUnitShift)
	f.limits.Store(strideUnits<<strideShift | roundTripTicks<<roundTripShift | holdTicks)
}

// Disarm passes all of the flow's packets.
func (f *Flow) Disarm() { f.limits.Store(0) }

// IsArmed is false after Disarm, and once the program has seen a sign of loss.
func (f *Flow) IsArmed() bool { return f.limits.Load() != 0 }

// SetWriteEnd must precede each write, with the sequence number that follows its last byte.
func (f *Flow) SetWriteEnd(sequence uint32) {
	// A silence without outstanding bytes is no timeout. Otherwise a busy relay's long
	// intervals between writes would disarm every flow, and make it busier.
	if int32(f.writeEnd.Load()-f.lastAck.Load()) <= 0 {
		f.progressTime.Store(uint32(readMonotonicClock() >> tickShift))
	}
	f.writeEnd.Store(sequence)
}
