package overload

import "time"

// journal/bugs/bp124-relay-stays-full.md explains these values.
const (
	// After trialDelay without a policer's losses, a full node admits trialStepRatio times its load in each trialStepInterval.
	trialDelay        = 10 * time.Second
	trialStepInterval = time.Second
	trialStepRatio    = 1 + 1.0/16
	// A step has room for one more viewer, however few there are, even if their rates ripple.
	minStepViewerCount = 1.5
	// A load tests a limit only if minTrialSentShare of it is sent, which a still picture is not.
	minTrialSentShare = 0.75
	// A limit is refuted once the uplink has carried refutingRateRatio times the measured rate.
	refutingRateRatio = 2
	// A second measurement confirms a limit unless it is below minConfirmingRateRatio times the first.
	minConfirmingRateRatio = 0.75
)

// limitTrial tests a policer's limit by exceeding it in steps. One measurement proves little, because viewers whose
// own links slow down together and then recover give the same history as a policer that the shedding has relieved.
type limitTrial struct {
	measuredRate float64
	// safeLimit is the limit before the first step.
	safeLimit float64
	// stepStart begins the measurement of the next step, which is due at nextStepTime.
	stepStart    UplinkCounters
	nextStepTime time.Duration
	// abortedAt is when losses last ended a trial, or 0.
	abortedAt time.Duration
	// isConfirmed says that the losses returned after a step. The limit then grows only with its age.
	hasStepped, isConfirmed bool
}

// postponeStep follows a lossy window.
func (t *limitTrial) postponeStep(end UplinkCounters) {
	t.stepStart, t.nextStepTime = end, end.At+trialDelay
}

// addMeasurement takes a policer's rate. hasLimit says that the previous measurement is still in force.
func (t *limitTrial) addMeasurement(byteRate float64, hasLimit bool) {
	t.isConfirmed = hasLimit && (t.isConfirmed || t.hasStepped) && byteRate >= minConfirmingRateRatio*t.measuredRate
	t.measuredRate, t.hasStepped = byteRate, false
}

func (m *uplinkModel) hasPolicerLimit(now time.Duration) bool {
	return m.capacity.doublingTime == policerDoublingTime && m.capacity.get(now) > 0
}

// probeLimit raises or removes an unconfirmed limit that load, that of all subscribers, fills without losses.
func (m *uplinkModel) probeLimit(counters UplinkCounters, load demand) {
	t := &m.trial
	if !m.hasPolicerLimit(counters.At) || t.isConfirmed || counters.At < t.nextStepTime {
		return
	}
	sentRate := float64(counters.SentBytes-t.stepStart.SentBytes) / (counters.At - t.stepStart.At).Seconds()
	t.stepStart, t.nextStepTime = counters, counters.At+trialStepInterval
	byteRate, limit := float64(load.presentRate), m.capacity.get(counters.At)
	nextLimit := headroom * float64(load.peakRate) * max(trialStepRatio, 1+minStepViewerCount/float64(max(load.sessionCount, 1)))
	switch {
	case sentRate < minTrialSentShare*byteRate:
	case min(sentRate, byteRate) > refutingRateRatio*t.measuredRate:
		m.capacity = learnedLimit{}
	case nextLimit > limit:
		if !t.hasStepped {
			t.safeLimit, t.hasStepped = max(limit, headroom*byteRate), true
		}
		m.capacity.value *= nextLimit / limit
	}
}

// abortTrial follows a lossy window. After a step, that confirms the limit without the backlog of a first
// measurement, because the steps outrun a policer's bucket, and earlier viewers would meanwhile lose frames.
func (m *uplinkModel) abortTrial(now time.Duration) {
	t := &m.trial
	if t.hasStepped && m.hasPolicerLimit(now) {
		m.capacity = learnedLimit{value: t.safeLimit, learnedAt: now, doublingTime: policerDoublingTime}
		t.hasStepped, t.isConfirmed, t.abortedAt = false, true, now
	}
	if t.abortedAt > 0 && now-t.abortedAt < maxLossPause {
		m.policedTime = lastingDelay
	}
}
