package media

import (
	"time"

	"tuvalo.example/spectator/internal/media/container"
)

// spikeFilter corrects a single timestamp that is far ahead of both of its neighbors. Only the next packet
// tells it from a pause, so the filter delays it by one packet, unless the input has really been silent.
type spikeFilter struct {
	handlePacket func(container.Packet) error

	// previous is the latest packet with a timestamp that was passed on, and previousStep its step in seconds.
	previous     container.Packet
	previousStep float64
	suspect      *container.Packet
	// readStart is when the wait for the next packet began. previousWait is the wait before it, which
	// counts too, because some containers complete a frame only at the start of the next.
	readStart    time.Time
	previousWait time.Duration
	// arrivalInterval is the shorter of the two.
	arrivalInterval time.Duration
	// totalWait is the sum of all waits after the first packet.
	totalWait time.Duration
}

func (f *spikeFilter) addPacket(packet container.Packet) error {
	wait := time.Since(f.readStart)
	if !f.readStart.IsZero() {
		f.totalWait += wait
	}
	silence := wait + f.previousWait
	f.previousWait, f.arrivalInterval = wait, min(wait, f.previousWait)
	defer func() { f.readStart = time.Now() }()
	if step, isComparable := f.getStep(&packet); f.suspect != nil && isComparable &&
		0 <= step && step < (f.suspect.Seconds-f.previous.Seconds)/2 {
		f.suspect.Seconds = f.previous.Seconds + step/2
	}
	if err := f.flushSuspect(); err != nil {
		return err
	}
	if step, isComparable := f.getStep(&packet); isComparable && step <= maxFrameGapSeconds &&
		step > 2*max(f.previousStep, silence.Seconds())+maxCatchUpSeconds {
		f.suspect = &packet
		return nil
	}
	return f.forwardPacket(packet)
}

func (f *spikeFilter) getStep(packet *container.Packet) (seconds float64, isComparable bool) {
	return packet.Seconds - f.previous.Seconds,
		packet.HasTimestamp && f.previous.HasTimestamp && packet.TimeBase == f.previous.TimeBase
}

// flushSuspect passes on the delayed packet, if there is one.
func (f *spikeFilter) flushSuspect() error {
	suspect := f.suspect
	if f.suspect = nil; suspect == nil {
		return nil
	}
	return f.forwardPacket(*suspect)
}

func (f *spikeFilter) forwardPacket(packet container.Packet) error {
	if packet.HasTimestamp {
		step, isComparable := f.getStep(&packet)
		if f.previous = packet; isComparable && step <= maxFrameGapSeconds {
			f.previousStep = max(step, 0)
		}
	}
	return f.handlePacket(packet)
}
