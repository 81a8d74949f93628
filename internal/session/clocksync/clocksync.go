// Package clocksync bounds the offset between a client's monotonic clock and a
// server's, from request and response times.
//
// The server reads its clock at some instant between the request and the
// response, so each exchange bounds the offset on both sides whatever the
// asymmetry of the path. Both translations use the bound that makes a time
// earlier. A frame's computed age is therefore never below its true age.
package clocksync

import "time"

// driftDivisor widens the bounds by 200 ppm of the elapsed time, which covers
// two quartz oscillators at opposite ends of a 100 ppm tolerance.
const driftDivisor = 5000

// Estimator holds the bounds for one connection. The zero value has no sample.
type Estimator struct {
	// The server's clock minus the local clock was within [lower, upper] at updatedAt.
	lower, upper time.Duration
	updatedAt    time.Duration
	minRTT       time.Duration
	hasSample    bool
}

// AddSample records an exchange that was sent at sentAt, answered at serverTime
// on the server's clock, and received at now.
func (e *Estimator) AddSample(sentAt, serverTime, now time.Duration) {
	if now < sentAt {
		return
	}
	lower, upper, rtt := serverTime-now, serverTime-sentAt, now-sentAt
	if e.hasSample {
		rtt = min(rtt, e.minRTT)
		drift := e.getDrift(now)
		// Disjoint bounds mean that a clock stopped, as in a suspended laptop. The new sample then stands alone.
		if jointLower, jointUpper := max(lower, e.lower-drift), min(upper, e.upper+drift); jointLower <= jointUpper {
			lower, upper = jointLower, jointUpper
		}
	}
	*e = Estimator{lower: lower, upper: upper, updatedAt: now, minRTT: rtt, hasSample: true}
}

// ToLocal returns the earliest local time that serverTime can correspond to.
func (e *Estimator) ToLocal(now, serverTime time.Duration) time.Duration {
	return serverTime - e.upper - e.getDrift(now)
}

// ToServer returns the earliest server time that localTime can correspond to.
func (e *Estimator) ToServer(now, localTime time.Duration) time.Duration {
	return localTime + e.lower - e.getDrift(now)
}

// MinRTT returns the shortest round trip of all samples, or 0 without a sample.
func (e *Estimator) MinRTT() time.Duration { return e.minRTT }

func (e *Estimator) getDrift(now time.Duration) time.Duration {
	return (now - e.updatedAt) / driftDivisor
}
