package fanout

import (
	"cmp"
	"time"

	"tuvalo.example/spectator/internal/stream/overload"
	"tuvalo.example/spectator/internal/stream/ring"
	"tuvalo.example/spectator/protocol"
)

const (
	// Viewers, standbys and replays may use viewerDescriptorShare of RLIMIT_NOFILE, and with handshakes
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
	return s.engine.Controller.Admit(&s.reservation, class, stream.getByteRate())
}

// HasCapacityForMatch reports whether the node would start a match for a subscriber that has another source.
func (e *Engine) HasCapacityForMatch() bool {
	e.mutex.Lock()
	matchCount := len(e.streams) - 1 // without standbyStream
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

// updateReservation follows the stream's rate. A struggling viewer needs only its link's.
func (s *session) updateReservation(linkKbps int) {
	byteRate := s.stream.getByteRate()
	byteRate = min(byteRate, cmp.Or(int64(linkKbps)*ring.BytesPerKilobit, byteRate))
	if byteRate > 0 && max(byteRate-s.reservedRate, s.reservedRate-byteRate) > s.reservedRate/rateChangeDivisor {
		s.reservedRate = byteRate
		s.engine.Controller.SetByteRate(&s.reservation, byteRate)
	}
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
	status := e.Controller.GetStatus()
	usedCount := status.ViewerCount + status.RelayCount + status.StandbyCount + status.ReplayCount
	return max(int(engineDescriptorShare*float64(e.descriptorLimit))-usedCount, 1)
}
