package fanout

import (
	"math"
	"sync"
	"sync/atomic"

	"tuvalo.example/spectator/internal/stream/ring"
	"tuvalo.example/spectator/protocol"
)

// resource is something that limits the number of viewers.
type resource uint8

const (
	resourceCPU resource = iota
	resourceEgress
	resourceMemory
	resourceDescriptors
	resourceViewers
	resourceNetwork
	resourceCount
)

func (r resource) String() string {
	return [resourceCount]string{"cpu", "egress", "socket_memory", "file_descriptors", "max_viewers", "network"}[r]
}

const (
	// Sessions may use viewerDescriptorShare of RLIMIT_NOFILE before viewers are
	// refused, and relayDescriptorShare before relays are. With handshakes they may use
	// engineDescriptorShare. The rest is for the node's other connections and files.
	viewerDescriptorShare = 0.85
	relayDescriptorShare  = 0.90
	engineDescriptorShare = 0.95

	// resumingCPULimit corresponds to about four frames per write at 2.5 Mbit/s.
	resumingCPULimit = 1.2

	bytesPerMegabit = 1000 * ring.BytesPerKilobit
	// defaultByteRate is assumed while no stream has a frame.
	defaultByteRate = 2500 * ring.BytesPerKilobit
)

// admission decides whether the node can serve one more subscriber. It judges the
// steady load of the sessions admitted so far, not the momentary load, so a burst of
// joins counts at once and its handshakes do not. It is safe for concurrent use.
type admission struct {
	config          Config
	descriptorLimit float64
	cpu             cpuModel
	saturation      saturationEstimator

	// mutex makes the check and the reservation of admitSession atomic.
	mutex         sync.Mutex
	sessionCounts [kindCount]atomic.Int64
	// reservationCount counts the sessions that are expected to receive frames, and
	// reservedRate is the sum of their rates in bytes per second.
	reservationCount, reservedRate atomic.Int64
	// unsentBytes is the sum of the sessions' last measured send queues.
	unsentBytes atomic.Int64
	refusals    [resourceCount]atomic.Uint64
}

func newAdmission(config Config, coreCount, descriptorLimit int) *admission {
	a := &admission{config: config, descriptorLimit: float64(descriptorLimit)}
	a.cpu.init(coreCount)
	return a
}

func (a *admission) countSessions() int64 {
	return a.sessionCounts[Viewers].Load() + a.sessionCounts[Relays].Load()
}

// countSpareDescriptors returns how many handshakes may be pending.
func (a *admission) countSpareDescriptors(standbyCount int) int {
	return max(int(engineDescriptorShare*a.descriptorLimit)-int(a.countSessions())-standbyCount, 1)
}

func (a *admission) getUtilization(r resource) float64 {
	var used, limit int64
	switch r {
	case resourceCPU:
		return a.cpu.predictUtilization(a.reservationCount.Load(), a.reservedRate.Load())
	case resourceNetwork:
		return a.saturation.getUtilization(a.reservedRate.Load())
	case resourceEgress:
		used, limit = a.reservedRate.Load(), int64(a.config.MaxEgressMbps)*bytesPerMegabit
	case resourceMemory:
		used, limit = a.unsentBytes.Load(), int64(a.config.SocketMemoryMiB)<<20
	case resourceDescriptors:
		used, limit = a.countSessions(), int64(viewerDescriptorShare*a.descriptorLimit)
	case resourceViewers:
		used, limit = a.sessionCounts[Viewers].Load(), int64(a.config.MaxViewers)
	}
	if limit == 0 {
		return 0
	}
	return float64(used) / float64(limit)
}

func (a *admission) getHighestUtilization() (highest float64) {
	for r := range resourceCount {
		highest = max(highest, a.getUtilization(r))
	}
	return highest
}

// admissionClass selects the limits that apply to a new session.
type admissionClass uint8

const (
	newViewer admissionClass = iota
	// A resumingViewer comes from another connection. Refusing it loses frames, so it
	// may use the CPU up to resumingCPULimit, which only delays them.
	resumingViewer
	// A childRelay takes load off this node, so only descriptors limit it.
	childRelay
)

func classifyAdmission(kind Kind, subscribe *protocol.Subscribe) admissionClass {
	switch {
	case kind == Relays:
		return childRelay
	case subscribe.Paused || subscribe.Cursor.Epoch != 0:
		return resumingViewer
	}
	return newViewer
}

// getRefusalLevel returns the utilization of r at which a viewer is refused.
func getRefusalLevel(r resource, class admissionClass) float64 {
	switch {
	case r == resourceNetwork:
		return math.Inf(1) // see saturationEstimator
	case r == resourceCPU && class == resumingViewer:
		return resumingCPULimit
	}
	return 1
}

// findExhaustedResource reports whether a new session does not fit, and why.
func (a *admission) findExhaustedResource(class admissionClass) (_ resource, exhausted bool) {
	if class == childRelay {
		return resourceDescriptors, float64(a.countSessions()) >= relayDescriptorShare*a.descriptorLimit
	}
	for r := range resourceCount {
		if a.getUtilization(r) >= getRefusalLevel(r, class) {
			return r, true
		}
	}
	return 0, false
}

// checkCapacity returns a CodeOverloaded error if a new session does not fit.
func (a *admission) checkCapacity(class admissionClass) error {
	if r, exhausted := a.findExhaustedResource(class); exhausted {
		return a.recordRefusal(r)
	}
	return nil
}

// checkStandby is checkCapacity for one of standbyCount standbys, which get the
// descriptors that sessions leave.
func (a *admission) checkStandby(standbyCount int64) error {
	if float64(a.countSessions()+standbyCount) >= viewerDescriptorShare*a.descriptorLimit {
		return a.recordRefusal(resourceDescriptors)
	}
	return a.checkCapacity(resumingViewer)
}

// checkThroughput is checkCapacity for a session that resumes after a long pause.
func (a *admission) checkThroughput(kind Kind) error {
	for _, r := range [...]resource{resourceCPU, resourceEgress} {
		if kind == Viewers && a.getUtilization(r) >= 1 {
			return a.recordRefusal(r)
		}
	}
	return nil
}

func (a *admission) recordRefusal(r resource) error {
	a.refusals[r].Add(1)
	return protocol.Errorf(protocol.CodeOverloaded, "this node has reached its %v limit; try another", r)
}

// admitSession counts a session that receives byteRate bytes per second, if it fits.
func (a *admission) admitSession(kind Kind, subscribe *protocol.Subscribe, byteRate int64) error {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if err := a.checkCapacity(classifyAdmission(kind, subscribe)); err != nil {
		return err
	}
	a.sessionCounts[kind].Add(1)
	a.replaceReservation(0, byteRate)
	return nil
}

// replaceReservation changes one session's byte rate. A rate of 0 is no reservation.
func (a *admission) replaceReservation(previous, next int64) {
	a.reservedRate.Add(next - previous)
	a.reservationCount.Add(min(next, 1) - min(previous, 1))
}

// estimateByteRate returns the positive rate of a subscriber that gets every frame.
// A stream without frames is assumed to be like the mean of the others.
func (a *admission) estimateByteRate(snapshot *ring.Snapshot) int64 {
	if snapshot.ByteRate >= 1 {
		return int64(snapshot.ByteRate)
	}
	if count := a.reservationCount.Load(); count > 0 {
		return max(a.reservedRate.Load()/count, 1)
	}
	return defaultByteRate
}

// memoryResetLevel is the memory utilization at which slow viewers are reset. It is
// below 1, so that slow sockets alone do not keep new viewers out.
const memoryResetLevel = 0.75

// exceedsMemoryShare reports whether memory is scarce and unsentBytes is more than
// an equal share of it.
func (a *admission) exceedsMemoryShare(unsentBytes int64) bool {
	level := int64(memoryResetLevel * float64(int64(a.config.SocketMemoryMiB)<<20))
	return a.unsentBytes.Load() > level && unsentBytes*a.countSessions() > level
}
