// Package overload decides whom a relay admits, for whom it reserves capacity, and who must leave. It does no I/O
// and reads no clock: its caller supplies the time and the measurements. docs/overload.md describes the
// behavior, and journal/decisions/overload-controller.md has the measurements behind the constants.
//
// Subscribers, standbys and replays hold reservations (reservation.go). Their sum over a resource's
// capacity is its utilization. A capacity is declared in Limits, or measured (cpu.go, supply.go, uplink.go,
// downlink.go). An estimate may refuse a new viewer or ask an admitted one to move (migration.go), but only a
// measured queue costs an admitted one a frame.
package overload

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"tuvalo.example/spectator/internal/node/utilization"
	"tuvalo.example/spectator/protocol"
)

const (
	// A resource has a queue from queueDelay on, and a lasting one from lastingDelay on. The latter
	// leaves a viewer that is shed time to resume elsewhere without loss.
	queueDelay   = 100 * time.Millisecond
	lastingDelay = 400 * time.Millisecond
	// A measured resource carries headroom times the load at which it is full. The difference drains
	// the bursts of keyframes and joins, and keeps the error of an estimate from shedding anybody.
	headroom = 1.2
	// Viewers that fail over, with a standby reservation or without, may use half of the headroom. So the noise of
	// an estimate neither costs them frames nor makes standbys redial.
	failoverLimit = (1 + headroom) / 2
	// shedInterval lets the median of a queue's delay show the effect of one shedding before the next.
	shedInterval = 600 * time.Millisecond
	// probationTime after its admission, a new viewer can still be refused in time.
	probationTime = 1500 * time.Millisecond
	// recoveryTime is how long viewers' sockets still drain, and viewers look slow, after a lasting queue.
	recoveryTime = 2 * protocol.MaxFrameAge
)

// State says what the node does with viewers.
type State uint8

// States, from the best to the worst.
const (
	// Open admits new viewers.
	Open State = iota
	// Full refuses new viewers and standbys, because one more would take some utilization beyond 1.
	Full
	// Overloaded has shed its newest viewers because of a lasting queue, and stays full until they have recovered.
	Overloaded
)

// Resource is something that limits a node's viewers.
type Resource uint8

// The measured resources, and from Egress on the declared ones. Downlink and RingMemory limit only new matches.
const (
	CPU Resource = iota
	Uplink
	Downlink
	RingMemory
	Egress
	Memory
	Descriptors
	Viewers
	ResourceCount
)

// String returns the resource as a metric label.
func (r Resource) String() string {
	return [...]string{"cpu", "network", "downlink", "ring_memory", "egress", "socket_memory", "file_descriptors", "max_viewers"}[r]
}

// Limits are the declared capacities. Rates are in bytes per second, and 0 is no limit.
type Limits struct {
	// CoreCount is a fraction under a CPU quota. It applies until a CPUSample has one.
	CoreCount                                 float64
	ViewerCount, DescriptorCount, MemoryBytes int64
	// DeviceRate, the speed of the viewers' network device, bounds the measured uplink.
	EgressRate, DeviceRate int64
}

// Sample is what a node measures for each call of Update.
type Sample struct {
	// RunQueueDelay is how long viewers at the live edge now wait for the CPU.
	RunQueueDelay time.Duration
	// Stall is the time since the previous call for which the process did not run.
	Stall time.Duration
	// UnsentBytes wait in subscribers' sockets.
	UnsentBytes int64
	// RingShare is the part of the ring memory that the matches reserve.
	RingShare float64
	Uplink    UplinkCounters
}

// Status is the controller's verdict.
type Status struct {
	State State
	// Lacking is why State is not Open.
	Lacking Resource
	// Utilizations counts subscribers only, because standbys and replays yield to them.
	Utilizations [ResourceCount]float64
	// IsBusy says that the CPU is loaded enough for work to be batched and postponed, at a cost in latency.
	IsBusy bool
	// HasDelayedViewers says that viewers may look slow because of this node, and not of their own links.
	HasDelayedViewers bool
	// IsMovingViewers says that some viewers have been asked to move.
	IsMovingViewers bool
	// AvailableCoreCount is what the quota and the host's stalls leave.
	AvailableCoreCount float64
	// StallTime is for about how much of the next second the process will not run.
	StallTime time.Duration
	// SuspectsUplink asks for a Verdict after every write.
	SuspectsUplink bool
	// UplinkRate is the uplink's capacity in bytes per second, or 0 if it is unknown.
	UplinkRate float64
	// ReplayRate is the rate in bytes per second that subscribers leave for replays.
	ReplayRate float64

	ViewerCount, RelayCount, StandbyCount, ReplayCount int
	// DescriptorCount is what they and the matches hold.
	DescriptorCount int
	// These count events since the start. RevocationCount covers standbys.
	OverloadCount, RevocationCount, MoveRequestCount uint64
	RefusalCounts                                    [ResourceCount]uint64
}

// GetUtilization returns that of the resource that limits viewers, and at least 1 unless State is Open.
// More viewers of the same matches cost the downlink nothing, and would cost another relay's one more pull.
func (s Status) GetUtilization() float64 {
	highest := max(slices.Max(s.Utilizations[:Downlink]), slices.Max(s.Utilizations[Egress:]))
	if s.State != Open {
		return max(highest, 1)
	}
	return highest
}

// HasCPUHeadroom reports whether the CPU can take a viewer that still has another source.
func (s Status) HasCPUHeadroom() bool { return s.Utilizations[CPU] <= failoverLimit }

// Controller is safe for concurrent use.
type Controller struct {
	mutex  sync.Mutex
	limits Limits
	ledger

	cpu         cpuModel
	supply      cpuSupply
	migration   migration
	uplink      uplinkModel
	downlink    downlinkModel
	unsentBytes int64
	ringShare   float64

	// The state is Overloaded, because of the resource overloaded, until recoveredAt.
	overloaded                     Resource
	now, recoveredAt, nextShedTime time.Duration

	// surplus holds the viewers that the latest shedding spared, until the uplink's queue or losses end.
	surplus []*Reservation

	overloadCount, revocationCount, moveRequestCount uint64
	refusalCounts                                    [ResourceCount]uint64
}

// New returns a controller in state Open.
func New(limits Limits) *Controller {
	return &Controller{limits: limits, cpu: newCPUModel(), supply: cpuSupply{coreCount: limits.CoreCount}}
}

// Update must be called every UpdateInterval while the node has subscribers. It may revoke reservations.
func (c *Controller) Update(now time.Duration, sample Sample) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.supply.addStall(now-c.now, sample.Stall)
	c.now, c.unsentBytes, c.ringShare = now, sample.UnsentBytes, sample.RingShare
	c.cpu.delay.AddSample(sample.RunQueueDelay)
	if c.isCPULate() { // the bursts that follow overflow viewers' own queues, and the backlog is not the uplink's
		c.uplink.lossPeriod, c.uplink.backlogBytes, c.uplink.suspicion.windowCount = nil, 0, 0
	}
	c.uplink.excludeStall(now, sample.Stall)
	uplinkDelay := c.uplink.update(sample.Uplink, c.sumSubscribers())
	if uplinkDelay >= lastingDelay {
		c.relieveUplink()
	}
	if c.surplus = slices.DeleteFunc(c.surplus, c.shedIfHarmed); uplinkDelay < lastingDelay && len(c.uplink.lossPeriod) == 0 {
		c.surplus = nil
	}
	c.reclaimCapacity()
}

func (c *Controller) isOverloaded() bool { return c.now < c.recoveredAt }

func (c *Controller) isCPUQueued() bool { return c.cpu.delay.GetMedian() >= queueDelay }

// isCPULate reports whether a queue or a stall has recently delayed the node's own work.
func (c *Controller) isCPULate() bool { return c.isCPUQueued() || c.supply.stallTime >= 2*queueDelay }

func (c *Controller) markOverloaded(resource Resource) {
	if !c.isOverloaded() {
		c.overloadCount++
	}
	c.overloaded, c.recoveredAt = resource, c.now+recoveryTime
}

// ShedOverdue revokes the reservation of a viewer for which earlier viewers have left no CPU time.
func (c *Controller) ShedOverdue(r *Reservation) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.markOverloaded(CPU)
	c.revoke(r)
}

// relieveUplink follows a lasting queue. Beyond the headroom, it revokes the newest viewers until the rest fit.
// Within it, it revokes only those of a crowd that arrived before the capacity was known, because a later error
// of the estimate would shed them when that costs them frames. A viewer of that surplus whose own connection does not show
// the limit stays until it does, and no earlier viewer is revoked instead.
func (c *Controller) relieveUplink() {
	load := c.sumSubscribers()
	getUtilization := func() float64 { return utilization.GetRatio(float64(load.presentRate)*headroom, c.getUplinkRate()) }
	mayShed := c.now >= c.nextShedTime && getUtilization() > failoverLimit
	mustShed := mayShed && getUtilization() > headroom
	if mustShed || c.isOverloaded() {
		c.markOverloaded(Uplink)
	}
	if mustShed {
		c.nextShedTime, c.surplus = c.now+shedInterval, nil
	}
	for element := c.viewers.members.Back(); mayShed && element != nil && getUtilization() > 1; {
		newest := element.Value.(*Reservation)
		if !mustShed && c.now >= newest.probationEnd {
			return
		}
		element, load = element.Prev(), load.add(newest.demand, -1)
		if !c.shedIfHarmed(newest) && mustShed {
			c.surplus = append(c.surplus, newest)
		}
	}
}

// shedIfHarmed revokes a viewer whose own connection shows the uplink's limit.
func (c *Controller) shedIfHarmed(r *Reservation) (isShed bool) {
	if isShed = r.account == &c.viewers && r.demand.byteRate > 0 && c.uplink.explainsHealth(Health(r.health.Load())); isShed {
		c.revoke(r)
	}
	return isShed
}

// getUtilizations returns the share of each resource that load needs.
func (c *Controller) getUtilizations(load demand) [ResourceCount]float64 {
	return [ResourceCount]float64{
		CPU:         utilization.GetRatio(c.cpu.getCoreCount(load), c.supply.getAvailableCoreCount()),
		Uplink:      utilization.GetRatio(float64(load.peakRate)*headroom, c.getUplinkRate()),
		Downlink:    float64(c.downlink.baseOnlyPercent) / 100,
		RingMemory:  min(c.ringShare, 1),
		Egress:      utilization.GetRatio(load.peakRate, c.limits.EgressRate),
		Memory:      utilization.GetRatio(c.unsentBytes+load.memoryBytes, c.limits.MemoryBytes),
		Descriptors: utilization.GetRatio(load.descriptorCount+c.matchCount*matchDescriptorCount, c.limits.DescriptorCount),
		Viewers:     utilization.GetRatio(load.viewerCount, c.limits.ViewerCount),
	}
}

func (c *Controller) getUplinkRate() float64 {
	learned, device := c.uplink.capacity.get(c.now), float64(c.limits.DeviceRate)
	return min(cmp.Or(learned, device), cmp.Or(device, learned))
}

// findLack returns a resource in which load and one more viewer, whose demand is needed, would exceed
// the limit: 1 for a declared resource, and measuredLimit for a measured one.
func (c *Controller) findLack(load, needed demand, measuredLimit float64) (resource Resource, isLacking bool) {
	// The CPU is last, so that a caller which doubts its estimate misses no other lack.
	for resource, share := range slices.Backward(new(c.getUtilizations(load.addViewer(needed)))[:]) {
		if share > measuredLimit || share > 1 && Resource(resource) >= Egress {
			return Resource(resource), true
		}
	}
	return 0, false
}

// GetStatus reflects every earlier call.
func (c *Controller) GetStatus() Status {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	load := c.sumSubscribers()
	lacking, isFull := c.findRefusal(NewViewer, load, c.getViewerDemand(0))
	status := Status{
		Lacking: lacking, Utilizations: c.getUtilizations(load), IsBusy: c.cpu.isBusy,
		HasDelayedViewers: c.isOverloaded() || c.isCPULate(), AvailableCoreCount: c.supply.getAvailableCoreCount(),
		IsMovingViewers: len(c.migration.asked) > 0, StallTime: c.supply.predictStallTime(),
		SuspectsUplink: c.uplink.isSuspect(), UplinkRate: c.getUplinkRate(), ReplayRate: c.getReplayRate(),
		ViewerCount: int(load.viewerCount), RelayCount: c.relays.members.Len(), StandbyCount: int(c.standbyCount),
		ReplayCount: int(c.replays.total.descriptorCount), MoveRequestCount: c.moveRequestCount,
		DescriptorCount: int(load.descriptorCount + c.standbyCount + c.replays.total.descriptorCount + c.matchCount*matchDescriptorCount),
		OverloadCount:   c.overloadCount, RevocationCount: c.revocationCount, RefusalCounts: c.refusalCounts,
	}
	if c.isOverloaded() {
		status.State = Overloaded
	} else if isFull {
		status.State = Full
	}
	return status
}
