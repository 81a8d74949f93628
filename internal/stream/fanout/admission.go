package fanout

import (
	"time"

	"tuvalo.example/spectator/internal/node/utilization"
	"tuvalo.example/spectator/internal/stream/overload"
	"tuvalo.example/spectator/internal/stream/ring"
	"tuvalo.example/spectator/protocol"
)

const (
	// Viewers, standbys, replays and matches may use viewerDescriptorShare of RLIMIT_NOFILE, and with handshakes
	// engineDescriptorShare. The rest is for the node's other connections and files.
	viewerDescriptorShare = 0.85
	engineDescriptorShare = 0.95
	// memoryResetLevel is the memory utilization at which slow viewers are reset. It is
	// below 1, so that slow sockets alone do not keep new viewers out.
	memoryResetLevel = 0.75
	// A join can wait for two key exchanges before its first frame, which must take less than 2 s.
	maxJoinDelay = 800 * time.Millisecond
	// From nearlyFullUtilization on, the viewers behind a wait of nearlyFullJoinDelay probably take the remaining capacity.
	nearlyFullUtilization, nearlyFullJoinDelay = 0.8, 300 * time.Millisecond
	// rateChangeDivisor keeps changes below 1/16 away from the controller.
	rateChangeDivisor = 16

	// The keyframes of one match's viewers leave at once, and must do so within maxBurstTime.
	maxBurstTime = time.Second
	// A subscriber that would otherwise lose frames may add a match up to failoverRingShare of the ring memory.
	// Each ring then still covers a failover.
	failoverRingShare = 2

	bytesPerMegabit = 1000 * ring.BytesPerKilobit
)

func getLimits(config Config, environment Environment, descriptorLimit int) overload.Limits {
	limits := overload.Limits{
		CoreCount: environment.ReadCoreCount(), ViewerCount: int64(config.MaxViewers),
		MemoryBytes:     int64(config.SocketMemoryMiB) << 20,
		DescriptorCount: int64(viewerDescriptorShare * float64(descriptorLimit)),
		EgressRate:      int64(config.MaxEgressMbps) * bytesPerMegabit,
	}
	if config.MaxEgressMbps == 0 {
		limits.DeviceRate = int64(environment.DeviceMbps) * bytesPerMegabit
	}
	return limits
}

// reserveCapacity precedes ListenerConfig.Admit, so that a refused subscriber starts no upstream subscription.
func (s *session) reserveCapacity(request *protocol.Subscribe) error {
	class, stream := overload.NewViewer, s.engine.findStream(request.Match)
	if s.kind == Relays {
		class = overload.ChildRelay
	} else if request.Paused || request.Cursor.GetNewest().Epoch != 0 {
		class = overload.ResumingViewer
	}
	// A viewer without another source may add a match for as long as another can give up T1.
	mustFit := s.kind == Relays || request.Paused || s.engine.status.Load().Utilizations[overload.Downlink] >= 1
	if mustFit && stream == nil && !s.engine.HasCapacityForMatch() {
		return s.engine.Controller.Refuse(overload.Downlink)
	}
	if stream == nil && !s.engine.hasRingMemoryForMatch(class) {
		return s.engine.Controller.Refuse(overload.RingMemory)
	}
	// A viewer that fails over, or its standby, can precede the first frame of its match on this node.
	s.isRateAssumed = s.kind == Viewers && class == overload.ResumingViewer
	byteRate := stream.getByteRate()
	if class == overload.NewViewer {
		byteRate = stream.getPeakRate()
	}
	return s.engine.Controller.Admit(&s.reservation, class, byteRate)
}

// confirmCapacity refuses a viewer before its first frame if the match, whose rate the node did not know, does not fit.
func (s *session) confirmCapacity() error {
	s.isRateAssumed = false
	s.updateReservation(s.audience.strugglingKbps)
	return s.engine.Controller.ConfirmAdmission(&s.reservation)
}

// hasRingMemoryForMatch reports whether a subscriber of class may add a match of the mean rate.
func (e *Engine) hasRingMemoryForMatch(class overload.Class) bool {
	share, matchCount := e.getRingShare()
	share += share / float64(max(matchCount, 1))
	return share <= 1 || class != overload.NewViewer && share <= failoverRingShare
}

// getRingShare returns the part of the ring memory that all matches need at their reserved rates.
func (e *Engine) getRingShare() (share float64, matchCount int) {
	var byteRate int64
	for _, stream := range e.listStreams() {
		if stream != e.standbyStream {
			byteRate, matchCount = byteRate+stream.getReservedRate(), matchCount+1
		}
	}
	return utilization.GetRatio(float64(byteRate)*ring.Retention.Seconds(), float64(int64(e.config.RingMemoryMiB)<<20)), matchCount
}

// selectBurstingStream finds the stream whose keyframes exceed its subscribers' reserved rates by the most.
// Only that one reserves its burst, because the keyframes of different matches seldom coincide.
func (e *Engine) selectBurstingStream() {
	var selected *Stream
	var maxExcessRate int64
	for _, stream := range e.listStreams() {
		if excessRate := (stream.getBurstRate() - stream.getReservedRate()) * stream.subscriberCount.Load(); excessRate > maxExcessRate {
			selected, maxExcessRate = stream, excessRate
		}
	}
	e.burstingStream.Store(selected)
}

// HasCapacityForMatch reports whether the node would start a match for a subscriber that has another source.
func (e *Engine) HasCapacityForMatch() bool {
	e.mutex.Lock()
	matchCount := e.countMatches()
	e.mutex.Unlock()
	return e.Controller.HasCapacityForMatch(matchCount)
}

// HasJoinBacklog reports whether a further viewer should wait for its turn instead of connecting. That costs it
// seconds, so a node with capacity prefers a queue of handshakes.
func (e *Engine) HasJoinBacklog() bool {
	return isJoinBacklog(e.Listeners.GetHandshakeDelay(), e.status.Load().GetUtilization())
}

func isJoinBacklog(handshakeDelay time.Duration, utilization float64) bool {
	return handshakeDelay >= maxJoinDelay || handshakeDelay >= nearlyFullJoinDelay && utilization >= nearlyFullUtilization
}

// updateReservation follows the stream's rate. A struggling viewer costs only the CPU time for linkKbps,
// but keeps its share of the uplink, because its link can recover at any time.
func (s *session) updateReservation(linkKbps int) {
	rates, previous := s.stream.getRates(), s.reservedRates
	if linkRate := int64(linkKbps) * ring.BytesPerKilobit; linkRate > 0 {
		rates.Present, rates.Moving = min(rates.Present, linkRate), min(rates.Moving, linkRate)
	}
	if hasRateChanged(previous.Present, rates.Present) || hasRateChanged(previous.Moving, rates.Moving) || hasRateChanged(previous.Peak, rates.Peak) {
		s.reservedRates = rates
		s.engine.Controller.SetRates(&s.reservation, rates)
	}
}

func hasRateChanged(previous, next int64) bool {
	return next > 0 && max(next-previous, previous-next) > previous/rateChangeDivisor
}

// hasLapsed reports whether the session has been paused for too long to keep its share of the CPU and the uplink.
func (s *session) hasLapsed(now time.Duration) bool {
	return s.phase == phasePaused && now-s.phaseTime >= reservationTimeout
}

// shed ends a session whose reservation was revoked. A viewer that has been watching resumes elsewhere, as
// after a crash, so a reset spares it the wait for its queued frames, and the uplink their bytes.
func (s *session) shed(now time.Duration) {
	if s.measureSendQueue(now); s.sendQueue.unsentBytes > 0 && now-s.phaseTime >= protocol.MaxFrameAge {
		s.closeSocket(closedShed)
	}
	if s.phase != phaseClosed {
		s.closeWithError(now, closedShed,
			protocol.Errorf(protocol.CodeOverloaded, "node %s is overloaded; try another", s.engine.nodeID))
	}
}

// exceedsMemoryShare reports whether memory is scarce and unsentBytes is more than an equal share of it.
func (e *Engine) exceedsMemoryShare(unsentBytes int64) bool {
	level := int64(memoryResetLevel * float64(int64(e.config.SocketMemoryMiB)<<20))
	return e.unsentBytes.Load() > level && unsentBytes*int64(e.countSessions()) > level
}

func (e *Engine) countSessions() int {
	status := e.Controller.GetStatus()
	return status.ViewerCount + status.RelayCount
}

// countSpareDescriptors returns how many handshakes may be pending.
func (e *Engine) countSpareDescriptors() int {
	return max(int(engineDescriptorShare*float64(e.descriptorLimit))-e.Controller.GetStatus().DescriptorCount, 1)
}
