package fanout

import (
	"cmp"
	"sync"
	"sync/atomic"

	"tuvalo.example/spectator/internal/node/utilization"
	"tuvalo.example/spectator/internal/stream/ring"
	"tuvalo.example/spectator/protocol"
)

// Indexes of capacity.Meter.
const (
	resourceCPU = iota
	resourceNetwork
	resourceEgress
	resourceMemory
	resourceDescriptors
	resourceViewers
	resourceCount
)

const (
	// Sessions may use viewerDescriptorShare of RLIMIT_NOFILE before viewers are
	// refused, and relayDescriptorShare before relays are. With handshakes they may use
	// engineDescriptorShare. The rest is for the node's other connections and files.
	viewerDescriptorShare = 0.85
	relayDescriptorShare  = 0.90
	engineDescriptorShare = 0.95

	// resumingCPULimit corresponds to about four frames per write at 2.5 Mbit/s.
	resumingCPULimit = 1.2
	// burstCPULimit corresponds to one write per sheddingQueueDelay.
	burstCPULimit = 1.6

	bytesPerMegabit = 1000 * ring.BytesPerKilobit
	// defaultByteRate is assumed while no stream has a frame.
	defaultByteRate = 2500 * ring.BytesPerKilobit
)

// capacity decides whether the node can serve one more subscriber. It judges the
// steady load of the sessions admitted so far, not the momentary load, so a burst of
// joins counts at once and its handshakes do not. It is safe for concurrent use.
type capacity struct {
	utilization.Meter
	config          Config
	descriptorLimit float64
	// deviceRate is the speed of the network devices in bytes per second, or 0.
	deviceRate float64
	cpu        *utilization.CPUModel
	uplink     utilization.UplinkModel
	queueDelay *utilization.DelayFilter
	ledger     utilization.Ledger
	// recovering is the resource whose queue may still be draining after an overload, or nil.
	recovering atomic.Pointer[int]

	// mutex makes the check and the reservation of admitSession atomic.
	mutex         sync.Mutex
	sessionCounts [kindCount]atomic.Int64
	// unsentBytes is the sum of the sessions' last measured send queues.
	unsentBytes atomic.Int64
	refusals    [resourceCount]atomic.Uint64
}

func newCapacity(config Config, coreCount, descriptorLimit int) *capacity {
	c := &capacity{
		config: config, descriptorLimit: float64(descriptorLimit),
		cpu: utilization.NewCPUModel(coreCount, utilization.ReadCPUTimes(coreCount)), queueDelay: utilization.NewDelayFilter(queueSampleCount),
	}
	newFixedLimit := func(name string, getUsed func() int64, limit int64) utilization.Resource {
		return utilization.Resource{Name: name, FailoverLimit: 1, GetUtilization: func() float64 { return utilization.GetRatio(getUsed(), limit) }}
	}
	c.Meter = utilization.Meter{
		resourceCPU: {
			Name: "cpu", FailoverLimit: resumingCPULimit, BurstLimit: burstCPULimit,
			GetUtilization:  func() float64 { return c.cpu.GetUtilization(c.ledger.GetTotals()) },
			HasLastingQueue: func() bool { return c.queueDelay.GetMedian() >= sheddingQueueDelay },
		},
		resourceNetwork: {
			Name: "network", FailoverLimit: utilization.UplinkFailoverLimit, HasLastingQueue: c.uplink.HasLastingQueue,
			GetUtilization: func() float64 {
				return utilization.GetRatio(float64(c.getReservedRate()), utilization.UplinkShare*c.getUplinkRate())
			},
		},
		resourceEgress:      newFixedLimit("egress", c.getReservedRate, int64(config.MaxEgressMbps)*bytesPerMegabit),
		resourceMemory:      newFixedLimit("socket_memory", c.unsentBytes.Load, int64(config.SocketMemoryMiB)<<20),
		resourceDescriptors: newFixedLimit("file_descriptors", c.countSessions, int64(viewerDescriptorShare*c.descriptorLimit)),
		resourceViewers:     newFixedLimit("max_viewers", c.sessionCounts[Viewers].Load, int64(config.MaxViewers)),
	}
	return c
}

func (c *capacity) getReservedRate() int64 {
	_, byteRate := c.ledger.GetTotals()
	return byteRate
}

// getUplinkRate returns the uplink's capacity in bytes per second, or 0 if it is unknown.
func (c *capacity) getUplinkRate() float64 {
	learned := c.uplink.GetCapacity()
	return min(cmp.Or(learned, c.deviceRate), cmp.Or(c.deviceRate, learned))
}

func (c *capacity) countSessions() int64 {
	return c.sessionCounts[Viewers].Load() + c.sessionCounts[Relays].Load()
}

// countSpareDescriptors returns how many handshakes may be pending.
func (c *capacity) countSpareDescriptors(standbyCount int) int {
	return max(int(engineDescriptorShare*c.descriptorLimit)-int(c.countSessions())-standbyCount, 1)
}

// admissionClass selects the limits that apply to a new session.
type admissionClass uint8

const (
	newViewer admissionClass = iota
	// A resumingViewer comes from another connection. Refusing it loses frames, so it
	// may use each resource up to its FailoverLimit, which only delays them.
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

// findExhaustedResource reports whether a new session does not fit, and why.
func (c *capacity) findExhaustedResource(class admissionClass) (resource int, exhausted bool) {
	if class == childRelay {
		return resourceDescriptors, float64(c.countSessions()) >= relayDescriptorShare*c.descriptorLimit
	}
	if resource := c.recovering.Load(); resource != nil && class == newViewer {
		return *resource, true
	}
	return c.FindExhausted(class == resumingViewer)
}

// checkCapacity returns a CodeOverloaded error if a new session does not fit.
func (c *capacity) checkCapacity(class admissionClass) error {
	if r, exhausted := c.findExhaustedResource(class); exhausted {
		return c.recordRefusal(r)
	}
	return nil
}

// checkStandby is checkCapacity for one of standbyCount standbys, which get the
// descriptors that sessions leave.
func (c *capacity) checkStandby(standbyCount int64) error {
	if float64(c.countSessions()+standbyCount) >= viewerDescriptorShare*c.descriptorLimit {
		return c.recordRefusal(resourceDescriptors)
	}
	return c.checkCapacity(resumingViewer)
}

// checkThroughput is checkCapacity for a session that resumes after a long pause.
func (c *capacity) checkThroughput(kind Kind) error {
	if resource, exhausted := c.Meter[:resourceEgress+1].FindExhausted(false); exhausted && kind == Viewers {
		return c.recordRefusal(resource)
	}
	return nil
}

func (c *capacity) recordRefusal(resource int) error {
	c.refusals[resource].Add(1)
	return protocol.Errorf(protocol.CodeOverloaded, "this node has reached its %s limit; try another", c.Meter[resource].Name)
}

// admitSession counts a session and reserves byteRate bytes per second for it, if it fits.
func (c *capacity) admitSession(kind Kind, subscribe *protocol.Subscribe, reservation *utilization.Reservation, byteRate int64) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if err := c.checkCapacity(classifyAdmission(kind, subscribe)); err != nil {
		return err
	}
	c.sessionCounts[kind].Add(1)
	c.ledger.SetByteRate(reservation, byteRate, kind == Viewers)
	return nil
}

// estimateByteRate returns the positive rate that a subscriber needs for every frame. A still
// picture takes a fraction of the configured bitrate, but can move at any time. A stream
// that has neither started nor a schedule is assumed to be like the mean of the others.
func (c *capacity) estimateByteRate(stream *Stream) int64 {
	if byteRate := max(int64(stream.ring.Snapshot().ByteRate), stream.configuredRate.Load()); byteRate > 0 {
		return byteRate
	}
	if byteRate := stream.expectedRate.Load(); byteRate > 0 {
		return byteRate
	}
	if count, byteRate := c.ledger.GetTotals(); count > 0 {
		return max(byteRate/count, 1)
	}
	return defaultByteRate
}

// memoryResetLevel is the memory utilization at which slow viewers are reset. It is
// below 1, so that slow sockets alone do not keep new viewers out.
const memoryResetLevel = 0.75

// exceedsMemoryShare reports whether memory is scarce and unsentBytes is more than
// an equal share of it.
func (c *capacity) exceedsMemoryShare(unsentBytes int64) bool {
	level := int64(memoryResetLevel * float64(int64(c.config.SocketMemoryMiB)<<20))
	return c.unsentBytes.Load() > level && unsentBytes*c.countSessions() > level
}
