// Package link models a viewer's network link: a first-in, first-out bottleneck
// with a repeating rate schedule, followed by half a round trip of propagation.
// Rates count TCP payload. It does no I/O, and its caller supplies the time.
package link

import (
	"math"
	"time"
)

// Never is the arrival time on a link whose rate is always zero. Adding a few
// durations to it does not overflow.
const Never = time.Duration(math.MaxInt64 / 4)

// bytesPerKbpsNanosecond is what 1 kbit/s carries in 1 ns.
const bytesPerKbpsNanosecond = 1000.0 / 8 / 1e9

// Step is one interval of a schedule.
type Step struct {
	Duration time.Duration
	RateKbps float64
}

// Profile is an immutable description of one link.
type Profile struct {
	// Steps repeats forever. It has at least one step, and every duration is positive.
	Steps []Step
	// Phase is the position in the schedule at time 0.
	Phase time.Duration
	RTT   time.Duration
	// Queue is the bottleneck queue's size, in time at the mean rate.
	Queue time.Duration
	// BurstBytes is the size of a token bucket that fills at the link's rate. Its bytes pass at any speed.
	BurstBytes int
}

// NewConstant returns the profile of a link whose rate never changes.
func NewConstant(rateKbps float64, rtt, queue time.Duration) Profile {
	return Profile{Steps: []Step{{Duration: time.Hour, RateKbps: rateKbps}}, RTT: rtt, Queue: queue}
}

// Period returns the duration of one repetition of the schedule.
func (p *Profile) Period() time.Duration {
	var period time.Duration
	for _, step := range p.Steps {
		period += step.Duration
	}
	return period
}

// GetRate returns the rate at instant, and the end of the step that contains it.
func (p *Profile) GetRate(instant time.Duration) (rateKbps float64, until time.Duration) {
	if len(p.Steps) == 1 {
		return p.Steps[0].RateKbps, Never
	}
	period := p.Period()
	offset := ((instant+p.Phase)%period + period) % period
	index := 0
	for ; offset >= p.Steps[index].Duration; index++ {
		offset -= p.Steps[index].Duration
	}
	return p.Steps[index].RateKbps, instant + p.Steps[index].Duration - offset
}

// MeanRateKbps returns the rate averaged over one period.
func (p *Profile) MeanRateKbps() float64 {
	var sum float64
	for _, step := range p.Steps {
		sum += step.RateKbps * float64(step.Duration)
	}
	return sum / float64(p.Period())
}

// QueueBytes returns the size of the bottleneck queue.
func (p *Profile) QueueBytes() int {
	return int(math.Round(p.MeanRateKbps() * float64(p.Queue) * bytesPerKbpsNanosecond))
}

// MinRateKbps returns the lowest rate of the schedule.
func (p *Profile) MinRateKbps() float64 {
	lowest := math.Inf(1)
	for _, step := range p.Steps {
		lowest = min(lowest, step.RateKbps)
	}
	return lowest
}

// GetSlowdownDelay returns how much of the time from start to end the link would have saved
// if its rate had never fallen below an earlier one. The rate just before start counts too.
func (p *Profile) GetSlowdownDelay(start, end time.Duration) (delay time.Duration) {
	peakRate, _ := p.GetRate(start - 1)
	for start < end {
		rate, until := p.GetRate(start)
		if peakRate = max(peakRate, rate); rate < peakRate {
			delay += time.Duration(float64(min(until, end)-start) * (1 - rate/peakRate))
		}
		start = until
	}
	return delay
}

// CountBytes returns how many bytes the link can transmit from start to end.
func (p *Profile) CountBytes(start, end time.Duration) int {
	var sum float64
	for start < end {
		rate, until := p.GetRate(start)
		sum += rate * float64(min(until, end)-start)
		start = until
	}
	return int(math.Round(sum * bytesPerKbpsNanosecond))
}

// GetFinishTime returns when an idle bottleneck that starts at start has
// transmitted byteCount bytes. For 0 bytes that is the end of any outage at start.
func (p *Profile) GetFinishTime(start time.Duration, byteCount int) time.Duration {
	remaining := float64(byteCount) / bytesPerKbpsNanosecond
	for outageSteps := 0; outageSteps < len(p.Steps) && start < Never; outageSteps++ {
		rate, until := p.GetRate(start)
		if rate > 0 {
			capacity := rate * float64(until-start)
			if remaining <= capacity {
				return start + time.Duration(math.Round(remaining/rate))
			}
			remaining, outageSteps = remaining-capacity, -1
		}
		start = until
	}
	return Never
}

// Link is a Profile with the state of its bottleneck. It drops nothing: a sender
// that respects the queue's size sends no more than QueueBytes minus GetBacklog.
type Link struct {
	Profile
	busyUntil time.Duration
	// spentTokens is what the token bucket lacks at busyUntil, in bytes.
	spentTokens int
}

// SendDown queues byteCount bytes for the viewer, and returns when the last arrives.
func (l *Link) SendDown(now time.Duration, byteCount int) time.Duration {
	start := max(now, l.busyUntil)
	if l.spentTokens > 0 {
		l.spentTokens = max(l.spentTokens-l.CountBytes(l.busyUntil, start), 0)
	}
	burstSize := min(byteCount, l.BurstBytes-l.spentTokens)
	l.spentTokens += burstSize
	l.busyUntil = l.GetFinishTime(start, byteCount-burstSize)
	return l.busyUntil + l.RTT/2
}

// SendUp returns when a small message from the viewer reaches the server. The
// uplink has no queue, but it shares the downlink's outages.
func (l *Link) SendUp(now time.Duration) time.Duration {
	return l.GetFinishTime(now, 0) + l.RTT/2
}

// GetBacklog returns the number of bytes in the bottleneck queue.
func (l *Link) GetBacklog(now time.Duration) int {
	if l.busyUntil >= Never {
		return math.MaxInt32
	}
	return l.CountBytes(now, l.busyUntil)
}
