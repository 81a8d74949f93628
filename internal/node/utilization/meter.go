// Package utilization measures the used share of a node's scarcest resource. Admission,
// shedding and placement all use that one figure. docs/fanout.md explains the models.
package utilization

// Resource is something that limits a node's work.
type Resource struct {
	Name string
	// GetUtilization returns 1 or more if the resource has no room for new work.
	GetUtilization func() float64
	// FailoverLimit is the utilization, at least 1, up to which the node takes over work
	// from other nodes. Refusing such work loses frames.
	FailoverLimit float64
	// HasLastingQueue, if not nil, reports whether work has waited for the resource for
	// longer than a burst explains.
	HasLastingQueue func() bool
	// BurstLimit, if higher, replaces FailoverLimit for admission while there is no lasting
	// queue. It requires HasLastingQueue.
	BurstLimit float64
}

func (r *Resource) getAdmissionLimit(isFailover bool) float64 {
	switch {
	case !isFailover:
		return 1
	case r.BurstLimit > r.FailoverLimit && !r.HasLastingQueue():
		return r.BurstLimit
	}
	return r.FailoverLimit
}

// overloadMargin keeps the noise of an estimate from shedding work that was just admitted.
const overloadMargin = 1.07

// Meter is all resources of a node. It is as safe for concurrent use as their functions.
type Meter []Resource

// GetUtilization returns that of the scarcest resource.
func (m Meter) GetUtilization() (highest float64) {
	for index := range m {
		highest = max(highest, m[index].GetUtilization())
	}
	return highest
}

// FindExhausted returns the index of a resource that has no room for more work.
func (m Meter) FindExhausted(isFailover bool) (index int, exhausted bool) {
	for index := range m {
		if r := &m[index]; r.GetUtilization() >= r.getAdmissionLimit(isFailover) {
			return index, true
		}
	}
	return 0, false
}

// FindOverloaded returns the share of its work that the node must shed, or 0, and the index of
// the resource that requires it. An estimate alone sheds nothing: a queue must confirm it.
func (m Meter) FindOverloaded() (index int, excessShare float64) {
	for index := range m {
		r := &m[index]
		if r.HasLastingQueue == nil || !r.HasLastingQueue() {
			continue
		}
		if utilization := r.GetUtilization(); utilization > overloadMargin*r.FailoverLimit {
			return index, 1 - r.FailoverLimit/utilization
		}
	}
	return 0, 0
}

// GetRatio returns used as a share of limit. A limit of 0 is no limit.
func GetRatio[T ~int | ~int64 | ~float64](used, limit T) float64 {
	if limit == 0 {
		return 0
	}
	return float64(used) / float64(limit)
}
