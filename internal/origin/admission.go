package origin

import (
	"cmp"
	"math"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"tuvalo.example/spectator/internal/node/utilization"
	"tuvalo.example/spectator/internal/origin/ingest"
	"tuvalo.example/spectator/protocol"
)

// CPU time per second on a saturated origin, at 30 frames per second. Measured CPU use
// cannot replace them: it is 50% at a tenth of the capacity. See journal/decisions/origin-admission.md.
const (
	connectionCost  = 150 * time.Microsecond
	activeMatchCost = 700 * time.Microsecond
	subscriberCost  = 200 * time.Microsecond
	audioTrackCost  = 500 * time.Microsecond
	kilobitCost     = 400 * time.Nanosecond
	// assumedBitrateKbps applies to a stream that declares no bitrate.
	assumedBitrateKbps = 2500
)

// Limits of admission. internal/coordinator/README.md explains the model.
const (
	// New matches may use newMatchCPUShare of the cores, which leaves capacity for half as many again to fail over.
	newMatchCPUShare     = 0.5
	runningMatchCPUShare = 0.75
	// availableCPUShare applies to the cores that other processes leave. It reserves nothing
	// for failovers, because the estimate is too low while the origin is mostly idle.
	availableCPUShare = 0.8

	// The read delay detects what the costs miss: slow cores, and higher frame rates.
	// It is the median over 2 s, so that a pause or a burst of resends does not count.
	delaySampleCount = int(2 * time.Second / ingest.TickInterval)
	maxNewMatchDelay = 20 * time.Millisecond
	// maxRunningMatchDelay means passes as long as the silence at which encoders leave. The
	// median of backlogSampleCount samples must reach it too.
	maxRunningMatchDelay = 150 * time.Millisecond
	backlogSampleCount   = 3 * delaySampleCount
)

// capacity decides whether the origin can receive one more match. It is safe for concurrent use.
type capacity struct {
	meter
	cores                   *coreSupply
	readDelay, backlogDelay *utilization.DelayFilter
	refusals                *prometheus.CounterVec
	activeCount             atomic.Int64
	// encoderCost and relayCost are nanoseconds of CPU time per second.
	encoderCost, relayCost atomic.Int64
}

// newCapacity takes a maxMatchCount of 0 for no limit.
func newCapacity(coreCount, maxMatchCount int, registerer prometheus.Registerer) *capacity {
	c := &capacity{
		cores:     newCoreSupply(coreCount),
		readDelay: utilization.NewDelayFilter(delaySampleCount), backlogDelay: utilization.NewDelayFilter(backlogSampleCount),
	}
	c.meter = meter{
		{Name: "cpu", FailoverLimit: runningMatchCPUShare / newMatchCPUShare, GetUtilization: func() float64 {
			return time.Duration(c.encoderCost.Load()+c.relayCost.Load()).Seconds() / (newMatchCPUShare * float64(coreCount))
		}},
		{Name: "available_cores", FailoverLimit: math.Inf(1), GetUtilization: func() float64 {
			return time.Duration(c.encoderCost.Load()).Seconds() / (availableCPUShare * c.cores.GetAvailable())
		}},
		{Name: "read_delay", FailoverLimit: math.Inf(1), GetUtilization: func() float64 {
			return utilization.GetRatio(c.readDelay.GetMedian(), maxNewMatchDelay)
		}},
		{Name: "backlog", FailoverLimit: 1, GetUtilization: func() float64 {
			return utilization.GetRatio(min(c.readDelay.GetMedian(), c.backlogDelay.GetMedian()), maxRunningMatchDelay)
		}},
		{Name: "max_matches", FailoverLimit: math.Inf(1), GetUtilization: func() float64 {
			return utilization.GetRatio(c.activeCount.Load(), int64(maxMatchCount))
		}},
	}
	factory := promauto.With(registerer)
	c.refusals = factory.NewCounterVec(prometheus.CounterOpts{
		Name: "tuvalo_origin_refusals_total", Help: "Encoder connections refused for load, by whether the match was new or running.",
	}, []string{"kind"})
	c.refusals.WithLabelValues("new")
	c.refusals.WithLabelValues("running")
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "tuvalo_origin_utilization", Help: "Load as a fraction of that at which new matches are refused.",
	}, c.GetUtilization)
	return c
}

func getMatchCost(config *protocol.StreamConfig) time.Duration {
	cost := activeMatchCost + time.Duration(cmp.Or(config.GetTotalBitrateKbps(), assumedBitrateKbps))*kilobitCost
	if config.HasAudio() {
		cost += audioTrackCost
	}
	return cost
}

func (c *capacity) addCost(cost time.Duration) { c.encoderCost.Add(int64(cost)) }

func (c *capacity) addActiveMatches(count int, config *protocol.StreamConfig) {
	c.activeCount.Add(int64(count))
	c.addCost(time.Duration(count) * getMatchCost(config))
}

// addSample must be called every ingest.TickInterval. delay is how overdue the next poll of the
// encoders' sockets is.
func (c *capacity) addSample(delay time.Duration, subscriberCount int) {
	c.relayCost.Store(int64(subscriberCount) * int64(subscriberCost))
	c.readDelay.AddSample(delay)
	c.backlogDelay.AddSample(delay)
}

// checkCapacity returns a CodeOverloaded error if the origin has no capacity for a match.
func (c *capacity) checkCapacity(isNewMatch bool) error {
	index, exhausted := c.FindExhausted(!isNewMatch)
	if !exhausted {
		return nil
	}
	kind := "running"
	if isNewMatch {
		kind = "new"
	}
	c.refusals.WithLabelValues(kind).Inc()
	return protocol.Errorf(protocol.CodeOverloaded, "this origin has no capacity for a %s match: match count %d, at its %s limit",
		kind, c.activeCount.Load(), c.meter[index].Name)
}

// standbyHeartbeatCount heartbeats take longer than a publisher waits for its preferred origin.
const standbyHeartbeatCount = 2

// reservation is what one connection costs apart from an active match. Until it is known
// whether a new match activates this origin, it includes that match, so that a burst of
// them counts at once. Calls must not overlap.
type reservation struct {
	capacity       *capacity
	matchCost      time.Duration
	heartbeatCount int
	// mayBeNewMatch is true if the connection was admitted as that of a running match, of which the origin knows no frame.
	mayBeNewMatch bool
}

func (c *capacity) admitConnection(isNewMatch bool, config *protocol.StreamConfig) (*reservation, error) {
	if err := c.checkCapacity(isNewMatch); err != nil {
		return nil, err
	}
	r := &reservation{capacity: c}
	if isNewMatch {
		r.matchCost = getMatchCost(config)
	}
	c.addCost(connectionCost + r.matchCost)
	return r, nil
}

// admitMessage checks a message on a connection that is not active.
func (r *reservation) admitMessage(message protocol.Message) error {
	switch message := message.(type) {
	case *protocol.Activate:
		if r.matchCost == 0 {
			return r.capacity.checkCapacity(r.mayBeNewMatch && message.SavedThrough == 0)
		}
		r.releaseMatch()
	case *protocol.Heartbeat:
		if r.heartbeatCount++; r.heartbeatCount == standbyHeartbeatCount {
			r.releaseMatch()
		}
	}
	return nil
}

func (r *reservation) releaseMatch() {
	r.capacity.addCost(-r.matchCost)
	r.matchCost = 0
}

func (r *reservation) releaseConnection() { r.capacity.addCost(-connectionCost - r.matchCost) }
