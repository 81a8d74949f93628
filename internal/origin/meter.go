package origin

// resource is something that limits an origin's work.
type resource struct {
	Name string
	// GetUtilization returns 1 or more if the resource has no capacity for new work.
	GetUtilization func() float64
	// FailoverLimit is the utilization, at least 1, up to which the node takes over work
	// from other nodes. Refusing such work loses frames.
	FailoverLimit float64
}

// meter is all resources of an origin. It is as safe for concurrent use as their functions.
type meter []resource

// GetUtilization returns that of the scarcest resource.
func (m meter) GetUtilization() (highest float64) {
	for index := range m {
		highest = max(highest, m[index].GetUtilization())
	}
	return highest
}

// FindExhausted returns the index of a resource that has no capacity for more work.
func (m meter) FindExhausted(isFailover bool) (index int, exhausted bool) {
	for index := range m {
		utilization := m[index].GetUtilization()
		if utilization >= m[index].FailoverLimit || utilization >= 1 && !isFailover {
			return index, true
		}
	}
	return 0, false
}
