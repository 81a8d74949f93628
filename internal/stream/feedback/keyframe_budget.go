package feedback

import (
	"cmp"
	"math"
	"time"

	"tuvalo.example/spectator/protocol"
)

const (
	// The requested keyframes that are unpaid may reach burstBytes or burstKeyframeCount, whichever is less.
	burstBytes         = 1_000_000
	burstKeyframeCount = 8
	// urgentShare is the fraction of delta-frame bytes that pays for requested
	// keyframes, and so the most that requests add to the bitrate in the long run.
	urgentShare = 0.10
	// spareShare of the bitrate is what the slowest fast link has beyond the stream.
	spareShare = 0.5
	// assumedSizeRatio is a keyframe's size in delta frames, on a node that has seen none.
	assumedSizeRatio = 10
	// assumedBitrateKbps applies to a stream that declares none.
	assumedBitrateKbps = 2500
	// minDebtTimeout is the least time after a keyframe at which the debt no longer delays a request.
	minDebtTimeout = 5 * time.Second
	// periodTolerance is how long after its time a periodic keyframe is still expected.
	periodTolerance = 100 * time.Millisecond
)

// budget keeps requested keyframes from costing fast viewers any frame. It limits their bytes,
// and spaces them from all other keyframes by their transfer time in a fast link's spare
// capacity. The zero value allows a whole burst. See journal/decisions/keyframe-requests.md.
type budget struct {
	config protocol.StreamConfig
	// expectedSize is a moving average of the keyframes' sizes.
	expectedSize float64
	debt         float64 // bytes of requested keyframes that urgentShare has not yet paid for
	// The latest keyframe came at keyframeAt and has passed a fast link at transferredAt.
	keyframe                  protocol.FrameID
	keyframeAt, transferredAt time.Duration
	periodicAt                time.Duration // of the latest keyframe that nobody requested
	// exhaustedAt is the time of exhaust, or 0. Older frames repay nothing.
	exhaustedAt time.Duration
}

// satisfiesRequest reports whether a requester that knows only after can join from the latest keyframe.
func (b *budget) satisfiesRequest(now time.Duration, after protocol.FrameID) bool {
	return b.keyframe.Compare(after) > 0 && now-b.keyframeAt < maxJoinAge
}

func (b *budget) addKeyframe(now time.Duration, id protocol.FrameID, size int, wasRequested bool) {
	debtLimit := b.getDebtLimit() // a debt above it has timed out
	b.expectedSize = (cmp.Or(b.expectedSize, float64(size)) + float64(size)) / 2
	b.keyframe, b.keyframeAt, b.transferredAt = id, now, now+b.getDuration(float64(size), spareShare)
	if wasRequested {
		b.debt = min(b.debt, debtLimit) + float64(size)
	} else {
		b.periodicAt = now
	}
}

func (b *budget) addDeltaFrame(size int) {
	if b.expectedSize = cmp.Or(b.expectedSize, assumedSizeRatio*float64(size)); math.IsInf(b.debt, 1) {
		b.debt = b.getDebtLimit() + b.expectedSize
	}
	b.debt = max(0, b.debt-urgentShare*float64(size))
}

// exhaust spends the whole burst, whose size the next delta frame determines.
func (b *budget) exhaust(now time.Duration) { b.debt, b.exhaustedAt = math.Inf(1), now }

func (b *budget) getDebtLimit() float64 {
	return min(burstBytes, (burstKeyframeCount-1)*b.expectedSize)
}

// getDuration returns the time that byteCount bytes take at share of the bitrate.
func (b *budget) getDuration(byteCount, share float64) time.Duration {
	const bitsPerByte = 8
	return time.Duration(byteCount * bitsPerByte / (share * float64(cmp.Or(b.config.BitrateKbps, assumedBitrateKbps))) * float64(time.Millisecond))
}

func (b *budget) allowsRequest(now time.Duration) bool {
	// A still picture repays nothing. It gets the keyframes that urgentShare of the configured bitrate would pay for.
	isInDebt := b.debt > b.getDebtLimit() && now < max(b.keyframeAt, b.exhaustedAt)+max(minDebtTimeout, b.getDuration(b.expectedSize, urgentShare))
	if isInDebt || now < b.transferredAt {
		return false
	}
	// Some encoders restart their period at a requested keyframe.
	interval := time.Duration(b.config.KeyframeIntervalMillis) * time.Millisecond
	nextPeriodicAt := b.periodicAt + interval
	if now > nextPeriodicAt+periodTolerance {
		nextPeriodicAt = b.keyframeAt + interval
	}
	if interval == 0 || now > nextPeriodicAt+periodTolerance {
		return true
	}
	// If the budget pays for only one more keyframe until then, it shortens the longest wait most at the midpoint.
	latestAt := nextPeriodicAt - b.getDuration(b.expectedSize, spareShare)
	isLast := now+b.getDuration(b.debt+b.expectedSize-b.getDebtLimit(), urgentShare) > latestAt
	return now <= latestAt && (!isLast || now >= (b.keyframeAt+nextPeriodicAt)/2)
}
