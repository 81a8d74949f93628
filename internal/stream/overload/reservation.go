package overload

import (
	"cmp"

	"tuvalo.example/spectator/protocol"
)

const (
	// DefaultByteRate is 2.5 Mbit/s. It is assumed while the node knows no stream's rate.
	DefaultByteRate = 312_500
	// A measured bitrate ripples by rateRipple within a GOP, which must not revoke a standby reservation during a failover.
	rateRipple = 1.04
	// Child relays may use relayDescriptorRatio times Limits.DescriptorCount.
	relayDescriptorRatio = 1.06
	// A match has connections to its two origins, or to a parent and its replacement.
	matchDescriptorCount = 2
	// A replay request holds replayRequestMemory in its socket and its write buffer.
	replayRequestMemory = 192 << 10
)

// Class says what a refusal would cost a subscriber.
type Class uint8

// Classes, in the order in which a node that fills up refuses them.
const (
	// NewViewer is refused once the node is Full.
	NewViewer Class = iota
	// ResumingViewer would lose frames, so an estimate alone does not refuse it.
	ResumingViewer
	// ChildRelay takes load off the node, so only descriptors limit it.
	ChildRelay
)

// Admit gives r the capacity of a subscriber that receives byteRate bytes per second, or returns a CodeOverloaded
// error. Only the CPU can refuse a standby. A byteRate of 0 means that of the mean subscriber.
func (c *Controller) Admit(r *Reservation, class Class, byteRate int64) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	target, needed, load := &c.viewers, c.getViewerDemand(byteRate), c.sumSubscribers()
	resource, isFull := c.findRefusal(class, load, needed)
	grantedRate := needed.presentRate
	if r.account != nil && r.account.isStandby {
		grantedRate = r.demand.presentRate
		resource, isFull = CPU, c.lacksCPUForFailover(load.addViewer(needed))
	}
	if isFull {
		return c.refuse(resource)
	}
	if class == ChildRelay {
		target, needed.viewerCount = &c.relays, 0
	}
	if r.probationEnd = 0; class == NewViewer {
		r.probationEnd = c.now + probationTime
	}
	r.grantedRate = grantedRate
	c.insert(r, target, needed)
	c.reclaimCapacity()
	return nil
}

// ConfirmAdmission precedes the first frame of a viewer, whose rate may have been unknown at its admission. It returns
// a CodeOverloaded error, and releases r, if the true rate is higher and exceeds what the uplink has for a failover.
func (c *Controller) ConfirmAdmission(r *Reservation) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	load := c.sumSubscribers().omitPeaks()
	if r.account == nil || float64(r.demand.presentRate) <= rateRipple*float64(r.grantedRate) || load.presentRate == r.demand.presentRate {
		return nil
	}
	utilizations, resource := c.getUtilizations(load), Egress
	if utilizations[Uplink] > failoverLimit {
		resource = Uplink
	} else if utilizations[Egress] <= rateRipple {
		return nil
	}
	c.remove(r)
	return c.refuse(resource)
}

// findRefusal returns the resource that has no capacity for a subscriber of class beside load.
func (c *Controller) findRefusal(class Class, load, needed demand) (resource Resource, isRefused bool) {
	if class == ResumingViewer {
		load, needed = load.omitPeaks(), needed.omitPeaks()
	}
	switch {
	case class == ChildRelay:
		return Descriptors, c.getUtilizations(load)[Descriptors] >= relayDescriptorRatio
	case class == NewViewer && c.isOverloaded():
		return c.overloaded, true
	case class == NewViewer && c.uplink.exceedsSuspectedRate(c.now, load.addViewer(needed)):
		return Uplink, true
	case class == NewViewer, c.isOverloaded(): // an overloaded node needs its headroom to drain the queue
		return c.findLack(load, needed, 1)
	}
	if resource, isRefused = c.findLack(load, needed, failoverLimit); isRefused && resource != CPU {
		return resource, true
	}
	return CPU, c.lacksCPUForFailover(load.addViewer(needed))
}

// lacksCPUForFailover doubts the estimate of a node that is neither busy nor behind a queue, which has measured little.
func (c *Controller) lacksCPUForFailover(load demand) bool {
	return c.getFailoverShare(load) > failoverLimit && (c.cpu.isBusy || c.isCPUQueued())
}

// limitsStandbys reports whether a lack of resource after a failure is a reason to have no standby. For the CPU, that
// lack is a guess, and a standby saves the handshake that a full core has no time for. Its Resume is judged instead.
func (c *Controller) limitsStandbys(resource Resource) bool {
	return resource != CPU || c.isOverloaded() || c.supply.isDiminished()
}

func (c *Controller) getViewerDemand(byteRate int64) demand {
	load := c.sumSubscribers()
	sessionCount := max(load.sessionCount, 1)
	return demand{
		viewerCount: 1, sessionCount: 1, descriptorCount: 1,
		presentRate: cmp.Or(byteRate, load.presentRate/sessionCount, DefaultByteRate),
		byteRate:    cmp.Or(byteRate, load.byteRate/sessionCount, DefaultByteRate),
		peakRate:    cmp.Or(byteRate, load.peakRate/sessionCount, DefaultByteRate),
	}
}

// ReserveStandby is Admit for the standby of a viewer of relay. It succeeds if all standbys that name relay would
// fit at once, or if the node is open and only its CPU might not suffice.
func (c *Controller) ReserveStandby(r *Reservation, relay string, byteRate int64) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	standbys, needed := c.getStandbyAccount(relay), c.getViewerDemand(byteRate)
	load := c.sumAfterFailure(standbys)
	oldestOptional, optional := standbys.findOptional()
	if !r.IsOptional {
		load = load.add(optional, -1)
	}
	resource, isFull := c.findRefusal(NewViewer, load.omitPeaks(), needed.omitPeaks())
	if isFull && !c.limitsStandbys(resource) {
		resource, isFull = c.findRefusal(NewViewer, c.sumSubscribers().omitPeaks(), needed.omitPeaks())
	}
	if isFull {
		return c.refuse(resource)
	}
	c.insert(r, standbys, needed)
	if !r.IsOptional && oldestOptional != nil {
		standbys.members.MoveBefore(r.element, oldestOptional)
	}
	c.reclaimCapacity()
	return nil
}

// CountStandbys returns the number of standbys that would fit, by the relay that they name.
func (c *Controller) CountStandbys() map[string]int {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	counts := map[string]int{}
	spareShare := max(1-c.getFailoverShare(c.sumSubscribers()), 0)
	for _, standbys := range c.standbys {
		count := standbys.members.Len()
		if neededShare := c.getFailoverShare(standbys.total); neededShare > spareShare {
			count = int(float64(count) * spareShare / neededShare)
		}
		if count > 0 {
			counts[standbys.relay] = count
		}
	}
	return counts
}

// SetByteRate changes the rate of a subscriber or a standby. With 0, it needs neither CPU nor uplink.
func (c *Controller) SetByteRate(r *Reservation, byteRate int64) {
	c.SetRates(r, Rates{Present: byteRate, Moving: byteRate, Peak: byteRate})
}

// Rates are a subscriber's needs in bytes per second, from the lowest to the highest.
type Rates struct {
	// Present is what it is sent now. It decides who is shed, and who may fail over.
	Present int64
	// Moving is what it is sent once a still picture moves. It predicts the CPU time.
	Moving int64
	// Peak also covers a link that recovers and a keyframe's burst. It decides which new viewers the uplink takes.
	Peak int64
}

// SetRates is SetByteRate for a holder whose rate can grow without another admission.
func (c *Controller) SetRates(r *Reservation, rates Rates) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if r.account != nil {
		previous := r.demand
		r.demand.presentRate, r.demand.byteRate, r.demand.peakRate = rates.Present, rates.Moving, rates.Peak
		r.demand.sessionCount = min(rates.Moving, 1)
		r.account.total = r.account.total.add(previous, -1).add(r.demand, 1)
	}
}

// SetMatchCount sets the number of matches whose upstream connections need descriptors.
func (c *Controller) SetMatchCount(matchCount int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.matchCount = int64(matchCount)
}

// Release returns r's capacity, if it holds any.
func (c *Controller) Release(r *Reservation) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.remove(r)
}

// AdmitReplay gives request the memory of one response, and connection a descriptor unless it has one.
// Both come from what subscribers and standbys leave.
func (c *Controller) AdmitReplay(connection, request *Reservation) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !c.hasReplayCapacity(1) || c.getReplayRate() == 0 {
		return ErrNoReplayCapacity
	}
	if connection.account == nil {
		c.insert(connection, &c.replays, demand{descriptorCount: 1})
	}
	c.insert(request, &c.replays, demand{memoryBytes: replayRequestMemory})
	return nil
}

// ErrNoReplayCapacity is the error of AdmitReplay.
var ErrNoReplayCapacity = protocol.Errorf(protocol.CodeOverloaded,
	"this node has no capacity left for replays; try another")

// hasReplayCapacity reports whether the replays fit, with extraCount more connections and requests.
func (c *Controller) hasReplayCapacity(extraCount int64) bool {
	extra := demand{descriptorCount: c.standbyCount + extraCount, memoryBytes: extraCount * replayRequestMemory}
	utilizations := c.getUtilizations(c.sumSubscribers().add(c.replays.total, 1).add(extra, 1))
	return max(utilizations[Descriptors], utilizations[Memory]) <= 1
}

func (c *Controller) getReplayRate() float64 {
	load := c.sumSubscribers()
	byteRate := (c.supply.getAvailableCoreCount()/headroom - c.cpu.getCoreCount(load)) / (c.cpu.costFactor * relativeCosts[ReplayBytes])
	uplinkRate := c.getUplinkRate()
	if load.byteRate == 0 { // a learned limit protects subscribers, whereas replays adapt to the link by themselves
		uplinkRate = float64(c.limits.DeviceRate)
	}
	for _, limit := range []float64{uplinkRate / headroom, float64(c.limits.EgressRate)} {
		if limit > 0 {
			byteRate = min(byteRate, limit-float64(load.presentRate))
		}
	}
	return max(byteRate, 0)
}

// reclaimCapacity revokes the newest standbys and replays that no longer fit.
func (c *Controller) reclaimCapacity() {
	for _, standbys := range c.standbys {
		for newest := standbys.getNewest(); newest != nil; newest = standbys.getNewest() {
			others := c.sumAfterFailure(standbys).add(newest.demand, -1)
			others.presentRate, others.byteRate = int64(float64(others.presentRate)/rateRipple), int64(float64(others.byteRate)/rateRipple)
			resource, isLacking := c.findLack(others.omitPeaks(), newest.demand.omitPeaks(), failoverLimit)
			if (!isLacking || !c.limitsStandbys(resource)) && !c.isOverloaded() {
				break
			}
			c.revoke(newest)
			c.revocationCount++
		}
	}
	for c.replays.getNewest() != nil && !c.hasReplayCapacity(0) {
		c.revoke(c.replays.getNewest())
	}
}

// Refuse counts a subscriber that the node refuses without a call of Admit, and returns its error.
func (c *Controller) Refuse(resource Resource) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.refuse(resource)
}

func (c *Controller) refuse(resource Resource) error {
	c.refusalCounts[resource]++
	return protocol.Errorf(protocol.CodeOverloaded, "this node has reached its %v limit; try another", resource)
}
