package origin

import (
	"cmp"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"tuvalo.example/spectator/internal/origin/ingest"
	"tuvalo.example/spectator/protocol"
)

// CPU time per second on a saturated origin, at 30 frames per second. Measured CPU use
// cannot replace them: it is 50% at a tenth of the capacity. See journal/origin-admission.md.
const (
	connectionCost  = 150 * time.Microsecond
	activeMatchCost = 700 * time.Microsecond
	subscriberCost  = 200 * time.Microsecond
	kilobitCost     = 400 * time.Nanosecond
	// assumedBitrateKbps applies to a stream that declares no bitrate.
	assumedBitrateKbps = 2500
)

// Limits of admission. docs/coordinator.md lists them.
const (
	// New matches may use newMatchCPUShare of the cores, which leaves room for half as many again to fail over.
	newMatchCPUShare     = 0.5
	runningMatchCPUShare = 0.75
	// availableCPUShare applies to the cores that other processes leave. It reserves nothing
	// for failovers, because the estimate is too low while the origin is mostly idle.
	availableCPUShare = 0.8

	// The read delay detects what the costs miss: slow cores, and higher frame rates.
	// It is the median over delayWindow, so that a pause or a burst of resends does not count.
	delayWindow      = 2 * time.Second
	delaySampleCount = int(delayWindow / ingest.TickInterval)
	maxNewMatchDelay = 20 * time.Millisecond
	// handshakeYieldDelay is the momentary read delay above which TLS handshakes wait.
	handshakeYieldDelay = maxNewMatchDelay / 2
	// maxRunningMatchDelay means passes as long as the silence at which encoders leave. It
	// applies after it has lasted for another delayWindow.
	maxRunningMatchDelay = 150 * time.Millisecond
)

// admission decides whether the origin can receive one more match. It is safe for concurrent use.
type admission struct {
	maxMatchCount int // 0 for no limit
	refusals      *prometheus.CounterVec

	mutex          sync.Mutex // guards the fields below
	coreCount      int
	availableCores float64 // 0 until it has been estimated
	activeCount    int
	// encoderCost and relayCost are CPU time per second.
	encoderCost, relayCost time.Duration
	delaySamples           [delaySampleCount]time.Duration
	sampleIndex            int
	readDelay              time.Duration
	// backlogSampleCount counts the consecutive samples after which readDelay exceeded maxRunningMatchDelay.
	backlogSampleCount int
}

func newAdmission(maxMatchCount int, registerer prometheus.Registerer) *admission {
	factory := promauto.With(registerer)
	a := &admission{maxMatchCount: maxMatchCount, coreCount: runtime.GOMAXPROCS(0)}
	a.refusals = factory.NewCounterVec(prometheus.CounterOpts{
		Name: "tuvalo_origin_refusals_total", Help: "Encoder connections refused for load, by whether the match was new or running.",
	}, []string{"kind"})
	a.refusals.WithLabelValues("new")
	a.refusals.WithLabelValues("running")
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "tuvalo_origin_utilization", Help: "Load as a fraction of that at which new matches are refused.",
	}, a.getUtilization)
	return a
}

func getMatchCost(bitrateKbps int) time.Duration {
	return activeMatchCost + time.Duration(cmp.Or(bitrateKbps, assumedBitrateKbps))*kilobitCost
}

func (a *admission) addCost(cost time.Duration) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.encoderCost += cost
}

func (a *admission) addActiveMatches(count, bitrateKbps int) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.activeCount += count
	a.encoderCost += time.Duration(count) * getMatchCost(bitrateKbps)
}

// addSample must be called every ingest.TickInterval. delay is how overdue the next poll of the
// encoders' sockets is.
func (a *admission) addSample(delay time.Duration, subscriberCount int) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.relayCost = time.Duration(subscriberCount) * subscriberCost
	a.delaySamples[a.sampleIndex], a.sampleIndex = delay, (a.sampleIndex+1)%delaySampleCount
	sorted := a.delaySamples
	slices.Sort(sorted[:])
	a.readDelay = sorted[delaySampleCount/2]
	if a.backlogSampleCount++; a.readDelay <= maxRunningMatchDelay {
		a.backlogSampleCount = 0
	}
}

// getUtilization returns 1 or more while new matches are refused.
func (a *admission) getUtilization() float64 {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	utilization := max(a.getCPUShare()/newMatchCPUShare, a.readDelay.Seconds()/maxNewMatchDelay.Seconds())
	if a.availableCores > 0 {
		utilization = max(utilization, a.encoderCost.Seconds()/(availableCPUShare*a.availableCores))
	}
	if a.maxMatchCount > 0 {
		utilization = max(utilization, float64(a.activeCount)/float64(a.maxMatchCount))
	}
	return utilization
}

// getCPUShare requires the mutex.
func (a *admission) getCPUShare() float64 {
	return (a.encoderCost + a.relayCost).Seconds() / float64(a.coreCount)
}

// checkCapacity returns a CodeOverloaded error if the origin has no room for a match.
func (a *admission) checkCapacity(isNewMatch bool) error {
	kind, isFull := "running", false
	if isNewMatch {
		kind, isFull = "new", a.getUtilization() >= 1
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if !isFull && a.getCPUShare() < runningMatchCPUShare && a.backlogSampleCount < delaySampleCount {
		return nil
	}
	a.refusals.WithLabelValues(kind).Inc()
	return protocol.Errorf(protocol.CodeOverloaded, "this origin has no room for a %s match: match count %d, core count %d (%.2f available), read delay %v",
		kind, a.activeCount, a.coreCount, a.availableCores, a.readDelay.Round(time.Millisecond))
}

// standbyHeartbeatCount heartbeats take longer than a publisher waits for its preferred origin.
const standbyHeartbeatCount = 2

// reservation is what one connection costs apart from an active match. Until it is known
// whether a new match activates this origin, it includes that match, so that a burst of
// them counts at once. Calls must not overlap.
type reservation struct {
	admission      *admission
	matchCost      time.Duration
	heartbeatCount int
}

func (a *admission) admitConnection(isNewMatch bool, bitrateKbps int) (*reservation, error) {
	if err := a.checkCapacity(isNewMatch); err != nil {
		return nil, err
	}
	r := &reservation{admission: a}
	if isNewMatch {
		r.matchCost = getMatchCost(bitrateKbps)
	}
	a.addCost(connectionCost + r.matchCost)
	return r, nil
}

// admitMessage checks a message on a connection that is not active.
func (r *reservation) admitMessage(message protocol.Message) error {
	switch message.(type) {
	case *protocol.Activate:
		if r.matchCost == 0 {
			return r.admission.checkCapacity(false)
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
	r.admission.addCost(-r.matchCost)
	r.matchCost = 0
}

func (r *reservation) releaseConnection() { r.admission.addCost(-connectionCost - r.matchCost) }
