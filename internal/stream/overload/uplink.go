package overload

import (
	"math"
	"time"

	"tuvalo.example/spectator/internal/node/utilization"
)

const (
	// UpdateInterval is the time between two calls of Update, and between two probes. It is also the
	// least delay of a probe that counts, because the link is then busy until the next one.
	UpdateInterval = 20 * time.Millisecond
	// maxExcessDelay is what a path without a queue adds to its least round trip, a delayed acknowledgement included.
	maxExcessDelay = 50 * time.Millisecond
	// maxUnqueuedDelay is less than a viewer's own queue adds before it overflows. A busy host can exceed it,
	// so it decides only whom the node admits.
	maxUnqueuedDelay = 10 * time.Millisecond
	// A policer spares the viewers whose frames are written first, so minUnqueuedShare with such losses counts as most.
	minUnqueuedShare = 1.0 / 3
	// minAffectedCount viewers or matches do not have the same trouble at the same time by chance.
	minAffectedCount = 8
	// Viewers' losses are compared in each lossWindow. A policer's rate is the mean of up to maxLossWindowCount.
	lossWindow         = 250 * time.Millisecond
	maxLossWindowCount = 8
	// A busy period is measured in parts of maxMeasuredTime, so that the estimate follows a change.
	maxMeasuredTime = time.Second
	// A measurement shorter than lastingDelay changes the estimate by at most maxBriefChange, because
	// it counts some bytes before they leave, and retransmissions not at all.
	maxBriefChange = 1.05
	// minPolicedLossRatio exceeds the random loss of a link that can carry a whole stream.
	minPolicedLossRatio = 0.05
	// Losses are no policer's if less than half of its rate passes in minRefutingWindowCount lossy windows in a row.
	minRefutingWindowCount = 3
	// A viewer is a witness against a policer once its loss ratio has been below maxWitnessLossRatio for lossMemoryTime.
	// A policer spares less than minWitnessShare of the viewers so well. See journal/bugs/bp123-slow-viewers-shed-fast-viewers.md.
	maxWitnessLossRatio = 0.03
	lossMemoryTime      = time.Second
	minWitnessShare     = 0.1
	// priorPacketCount delivered packets join those ratios, so that one loss among few packets does not exceed them.
	priorPacketCount = 20
	// A refutation by witnesses lasts for refutationTime, so that one window with fewer of them changes nothing.
	refutationTime = 3 * lossWindow
	// A connection is behind if it was delayed for minDelayedShare of the recent time, which one keyframe does not cause.
	minDelayedShare = 0.25
	// An episode of losses ends after maxLossPause without a lossy window.
	maxLossPause = 2 * time.Second
	// lossTimeConstant exceeds a retransmission timeout.
	lossTimeConstant = 500 * time.Millisecond
)

// Verdict is what one viewer's connection shows about the path to it.
type Verdict uint8

// Verdicts.
const (
	// Prompt has delivered what was written a round trip ago.
	Prompt Verdict = iota
	// Delayed has not. The queue may be on the node's uplink or on the viewer's own link.
	Delayed
	// Starting is delayed in its first seconds, in which it catches up with the stream.
	Starting
	// Lossy is prompt, but loses packets that met no queue, on a link that has carried the whole stream.
	Lossy
	// Policed has such losses and is delayed.
	Policed
	VerdictCount
)

// ConnectionSample is one reading of a viewer's TCP connection.
type ConnectionSample struct {
	// PendingTime is the duration of the video that the peer has not acknowledged at the time At.
	At, PendingTime, RoundTrip, MinRoundTrip time.Duration
	// DeliveredCount and LossCount are packets since the connection opened.
	DeliveredCount, LossCount uint32
	IsStarting, HasBeenFast   bool
}

// Connection classifies the samples of one connection. Its zero value has had none.
type Connection struct {
	Latest ConnectionSample
	// The recent counts decay with lossTimeConstant.
	recentPacketCount, recentLossCount, recentUnqueuedLossCount float64
	// recentTotalLossCount includes the losses that the viewer's own link explains.
	recentTotalLossCount float64
	// delayedShare is the part of the recent time in which the connection was delayed.
	delayedShare float64
	// These are lossMemoryTime after the latest samples beyond maxWitnessLossRatio and minPolicedLossRatio.
	witnessAt, lossyUntil time.Duration
}

// AddSample ignores a loss that the viewer's own link explains: one next to a longer round trip, because
// a queue fills before it overflows, and one without any acknowledgement, because a policer passes some packets.
func (c *Connection) AddSample(sample ConnectionSample) Verdict {
	decay := math.Exp(-utilization.GetRatio(sample.At-c.Latest.At, lossTimeConstant))
	deliveredCount := float64(sample.DeliveredCount - c.Latest.DeliveredCount)
	lossCount := float64(int32(sample.LossCount - c.Latest.LossCount))
	c.recentPacketCount = decay*c.recentPacketCount + deliveredCount + lossCount
	c.recentLossCount *= decay
	c.recentUnqueuedLossCount *= decay
	excessDelay := max(sample.RoundTrip, c.Latest.RoundTrip) - sample.MinRoundTrip
	if deliveredCount > 0 && excessDelay <= maxExcessDelay {
		if c.recentLossCount += lossCount; excessDelay <= maxUnqueuedDelay {
			c.recentUnqueuedLossCount += lossCount
		}
	}
	c.recentTotalLossCount = decay*c.recentTotalLossCount + lossCount
	if lossRatio := c.recentTotalLossCount / (c.recentPacketCount + priorPacketCount); lossRatio > maxWitnessLossRatio {
		if c.witnessAt = sample.At + lossMemoryTime; lossRatio > minPolicedLossRatio {
			c.lossyUntil = c.witnessAt
		}
	}
	c.Latest = sample

	isDelayed := sample.PendingTime > sample.MinRoundTrip+maxExcessDelay
	if c.delayedShare *= decay; isDelayed {
		c.delayedShare += 1 - decay
	}
	isLossy := sample.HasBeenFast && c.recentLossCount > minPolicedLossRatio*c.recentPacketCount
	switch {
	case isDelayed && sample.IsStarting:
		return Starting
	case isDelayed && isLossy:
		return Policed
	case isDelayed:
		return Delayed
	case isLossy:
		return Lossy
	}
	return Prompt
}

// HasUnqueuedLoss reports whether the connection is lossy even without the losses that a short queue could explain.
func (c *Connection) HasUnqueuedLoss() bool {
	return c.Latest.HasBeenFast && c.recentUnqueuedLossCount > minPolicedLossRatio*c.recentPacketCount
}

// IsWitness reports whether the connection carries a whole stream in time and with little loss.
func (c *Connection) IsWitness() bool {
	return c.Latest.HasBeenFast && c.GetHealth() == OnTime && c.Latest.At >= c.witnessAt
}

// Health says which limits of the uplink can explain the state of one viewer's connection.
type Health uint32

// Values of Health, from the worst to the best.
const (
	// BehindWithLoss also applies to a connection without a sample.
	BehindWithLoss Health = iota
	// Behind has too little recent loss for a policer to be the cause.
	Behind
	// OnTimeWithLoss has a policer's losses on its own connection, which TCP still repairs in time.
	OnTimeWithLoss
	// OnTime is harmed by no limit.
	OnTime
)

// GetHealth reflects the recent samples.
func (c *Connection) GetHealth() Health {
	switch {
	case c.delayedShare < minDelayedShare && c.HasUnqueuedLoss() && c.Latest.At < c.lossyUntil:
		return OnTimeWithLoss
	case c.delayedShare < minDelayedShare:
		return OnTime
	case c.Latest.At >= c.lossyUntil:
		return Behind
	}
	return BehindWithLoss
}

// UplinkCounters are totals since the node started, at the time At.
type UplinkCounters struct {
	At time.Duration
	// SentBytes have left the sockets.
	SentBytes int64
	Verdicts  [VerdictCount]int64
	// UnqueuedLossCount of the verdicts had Connection.HasUnqueuedLoss, and WitnessCount had Connection.IsWitness.
	UnqueuedLossCount, WitnessCount int64
}

// getMajoritySince returns what most verdicts since earlier show. Starting says nothing about loss.
func (c UplinkCounters) getMajoritySince(earlier UplinkCounters) (isDelayed, isLossy bool) {
	counts := c.Verdicts
	for verdict, count := range earlier.Verdicts {
		counts[verdict] -= count
	}
	return counts[Delayed]+counts[Starting]+counts[Policed] > counts[Prompt]+counts[Lossy],
		counts[Lossy]+counts[Policed] > counts[Prompt]+counts[Delayed]
}

// getUnqueuedShareSince returns the share of the verdicts since earlier that had unqueued losses.
func (c UplinkCounters) getUnqueuedShareSince(earlier UplinkCounters) float64 {
	return utilization.GetRatio(c.UnqueuedLossCount-earlier.UnqueuedLossCount, c.countVerdictsSince(earlier))
}

// getWitnessShareSince returns the share of the verdicts since earlier that speak against a policer.
func (c UplinkCounters) getWitnessShareSince(earlier UplinkCounters) float64 {
	return utilization.GetRatio(c.WitnessCount-earlier.WitnessCount, c.countVerdictsSince(earlier))
}

// countVerdictsSince omits Starting.
func (c UplinkCounters) countVerdictsSince(earlier UplinkCounters) (verdictCount int64) {
	for _, verdict := range []Verdict{Prompt, Delayed, Lossy, Policed} {
		verdictCount += c.Verdicts[verdict] - earlier.Verdicts[verdict]
	}
	return verdictCount
}

// Probe is a packet that entered the uplink at At, behind SentBytes, and waited there for Delay.
type Probe struct {
	UplinkCounters
	Delay time.Duration
}

// busyPeriod is a time in which the link was never idle, so that data left at exactly its capacity.
type busyPeriod struct {
	// idleAt is when the link was last idle, and base is where the present measurement starts.
	idleAt time.Duration
	base   Probe
	// prior is the estimate at base.
	prior learnedLimit
	// duration is 0 until the viewers confirm the period.
	duration time.Duration
}

// uplinkModel learns the capacity of the path that all viewers share. A shaper queues the excess: probes to
// other nodes show that the queue is on this node's side, and viewers that it is on their path. A policer
// drops the excess and passes the small probes, so only the viewers' losses show it.
type uplinkModel struct {
	capacity learnedLimit // in bytes per second

	shaper    busyPeriod
	lastProbe Probe
	// resumedAt is the end of the node's latest stall, in which the link may have been idle without a probe.
	resumedAt time.Duration

	// lossPeriod holds the starts of the latest loss windows, while most viewers are lossy in each.
	lossPeriod      []UplinkCounters
	lossWindowStart UplinkCounters
	// backlogBytes were due in that period and not sent. policedTime is 0 until they are a queue.
	backlogBytes float64
	policedTime  time.Duration
	episode      lossEpisode
	suspicion    policerSuspicion
	trial        limitTrial
	// Until refutedUntil, witnesses have shown that the losses are on the viewers' own links.
	refutedUntil time.Duration
	proof        loadProof
}

// lossEpisode tests whether losses depend on the load. A policer passes the same rate after viewers have been shed,
// whereas under random loss each viewer that leaves takes its share of the rate along.
type lossEpisode struct {
	// policedRate is the highest estimate in the episode, and lossyAt the end of its latest lossy window.
	policedRate     float64
	lossyAt         time.Duration
	slowWindowCount int
}

func (e *lossEpisode) addLossyWindow(start, end UplinkCounters) {
	if start.At-e.lossyAt > maxLossPause {
		*e = lossEpisode{}
	}
	e.lossyAt = end.At
	if float64(end.SentBytes-start.SentBytes) < e.policedRate/2*(end.At-start.At).Seconds() {
		e.slowWindowCount++
	} else if !e.isRandom() {
		e.slowWindowCount = 0
	}
}

func (e *lossEpisode) isRandom() bool { return e.slowWindowCount >= minRefutingWindowCount }

// AddProbe takes a probe that has just been answered. counters are the present ones.
func (c *Controller) AddProbe(probe Probe, counters UplinkCounters) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if probe.At > c.uplink.lastProbe.At { // otherwise only its own peer has delayed it
		c.uplink.measureShaper(probe, counters)
	}
}

func (m *uplinkModel) isSuspect() bool {
	return m.lastProbe.Delay >= UpdateInterval || len(m.lossPeriod) > 0
}

// excludeStall takes a stall that ended at now.
func (m *uplinkModel) excludeStall(now, stall time.Duration) {
	if stall > m.lastProbe.Delay/2 {
		m.resumedAt = now
	}
}

// update returns for how long the uplink has been busy. load is that of all subscribers.
func (m *uplinkModel) update(counters UplinkCounters, load demand) time.Duration {
	if counters.At-m.lastProbe.At > 2*utilization.ProbeTimeout {
		m.measureShaper(Probe{UplinkCounters: counters}, counters)
	}
	if counters.At-m.lossWindowStart.At >= lossWindow {
		m.measurePolicer(m.lossWindowStart, counters, load)
		m.suspicion.addWindow(m.lossWindowStart, counters, load, counters.At < m.refutedUntil)
		m.probeLimit(counters, load)
		m.lossWindowStart = counters
	}
	return max(m.shaper.duration, m.policedTime)
}

// measurePolicer takes one loss window. A policer's queue is the backlog in the sockets and the rings.
// A keyframe that overflows all viewers' own short queues causes the same losses, but no such backlog.
func (m *uplinkModel) measurePolicer(start, end UplinkCounters, load demand) {
	isDelayed, isLossy := end.getMajoritySince(start)
	share := end.getUnqueuedShareSince(start)
	isLossy = isLossy || share >= minUnqueuedShare && share*float64(load.viewerCount) >= minAffectedCount
	m.policedTime = 0
	// The first window of a period includes samples from before the losses.
	witnessShare := end.getWitnessShareSince(start)
	m.proof.addWindow(start, end, load, isLossy && witnessShare < minUnprovenWitnessShare)
	mayBypass := m.proof.isExceeded(load) && share >= minUnqueuedShare && witnessShare < minUnprovenWitnessShare
	if isLossy && len(m.lossPeriod) > 0 && witnessShare >= minWitnessShare && !mayBypass {
		m.refutedUntil = end.At + refutationTime
	}
	if isLossy {
		m.episode.addLossyWindow(start, end)
		defer m.shortenRefutedLimit(end.At)
	}
	if !isLossy || load.viewerCount < minAffectedCount {
		m.lossPeriod, m.backlogBytes = nil, 0
		return
	}
	m.lossPeriod = append(m.lossPeriod[max(len(m.lossPeriod)+1-maxLossWindowCount, 0):], start)
	m.trial.postponeStep(end)
	if end.At < m.refutedUntil {
		m.backlogBytes = 0
		return
	}
	dueBytes := float64(load.presentRate) * (end.At - start.At).Seconds()
	m.backlogBytes = max(m.backlogBytes+dueBytes-float64(end.SentBytes-start.SentBytes), 0)
	elapsed := end.At - m.lossPeriod[0].At
	byteRate := float64(end.SentBytes-m.lossPeriod[0].SentBytes) / elapsed.Seconds()
	if elapsed >= lastingDelay && isDelayed && byteRate > 0 && m.backlogBytes >= byteRate*queueDelay.Seconds() {
		minRate := m.proof.getMinPolicerRate(load)
		if byteRate < minRate { // a lower rate needs later windows and a new backlog
			byteRate, m.lossPeriod, m.backlogBytes = minRate, []UplinkCounters{end}, 0
		}
		m.trial.addMeasurement(byteRate, m.hasPolicerLimit(end.At))
		// Losses of all viewers that follow a growth are the experiment that a trial would repeat.
		m.trial.isConfirmed = m.trial.isConfirmed || minRate > 0 && witnessShare < minWitnessShare
		m.capacity = learnedLimit{value: byteRate, learnedAt: end.At, doublingTime: policerDoublingTime}
		m.policedTime, m.episode.policedRate = elapsed, max(m.episode.policedRate, byteRate)
	} else if share >= minUnqueuedShare {
		m.abortTrial(end.At)
	}
}

// explainsHealth reports whether the limit for which the uplink is busy can have caused health.
func (m *uplinkModel) explainsHealth(health Health) bool {
	if m.shaper.duration >= lastingDelay {
		return health == BehindWithLoss || health == Behind
	}
	return health == BehindWithLoss || health == OnTimeWithLoss
}

// shortenRefutedLimit keeps a limit that random loss has caused only while that loss lasts.
func (m *uplinkModel) shortenRefutedLimit(now time.Duration) {
	if m.episode.isRandom() {
		m.capacity = learnedLimit{value: m.capacity.value, learnedAt: now, doublingTime: randomLossDoublingTime}
		m.suspicion = policerSuspicion{}
	}
}

// measureShaper measures the capacity: the bytes that entered the link between two probes left it between them.
func (m *uplinkModel) measureShaper(probe Probe, counters UplinkCounters) {
	period, leftAt := &m.shaper, probe.At+probe.Delay
	m.lastProbe = probe
	if probe.Delay < UpdateInterval {
		*period = busyPeriod{idleAt: leftAt, base: probe, prior: m.capacity}
		return
	}
	isConfirmed, _ := counters.getMajoritySince(period.base.UplinkCounters)
	// A queue that is too brief to be measured still shows that a known limit has not vanished.
	m.capacity.value, m.capacity.learnedAt = m.capacity.get(leftAt), leftAt
	if period.base.At < m.resumedAt && probe.At >= m.resumedAt {
		period.base, period.prior = probe, m.capacity
	}
	elapsed, byteCount := leftAt-period.base.At-period.base.Delay, probe.SentBytes-period.base.SentBytes
	if elapsed >= queueDelay && isConfirmed && byteCount > 0 {
		byteRate := float64(byteCount) / elapsed.Seconds()
		if prior := period.prior.get(leftAt); prior > 0 && elapsed < lastingDelay {
			byteRate = min(max(byteRate, period.prior.value/maxBriefChange), prior*maxBriefChange)
		}
		m.capacity = learnedLimit{value: byteRate, learnedAt: leftAt, doublingTime: queueDoublingTime}
		period.duration = leftAt - period.idleAt
	}
	if elapsed >= maxMeasuredTime {
		period.base, period.prior = probe, m.capacity
		if !isConfirmed {
			period.idleAt, period.duration = leftAt, 0
		}
	}
}
