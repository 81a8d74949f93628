package fanout

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/protocol"
)

const (
	// maxFrameGap is the longest time between two frames that is not a freeze.
	maxFrameGap = 500 * time.Millisecond
	// viewingSampleInterval is the usual keyframe interval, over which a slow viewer's frame rate is periodic.
	viewingSampleInterval = 2 * time.Second
	// viewingBucketCount intervals make up a stream's window.
	viewingBucketCount = 5
	// stallConfirmationDelay is the time in which a node that resumes reads the close of a viewer that has left it.
	stallConfirmationDelay = time.Second
	// A session reports the age of one frame in frameAgeSampleInterval, which shares no factor with a GOP's pattern.
	frameAgeSampleInterval = 7
)

// viewingMetrics are shared by all cores. They change once per sample, join or freeze, not for every frame.
type viewingMetrics struct {
	frameRate, freeze, firstFrame prometheus.Histogram
	frameAges                     [deliveryClassCount]prometheus.Observer
	levelSeconds                  [len(protocol.DeliveryLevels)]prometheus.Counter
}

// newViewingMetrics accepts a nil registerer.
func newViewingMetrics(registerer prometheus.Registerer) *viewingMetrics {
	factory := promauto.With(registerer)
	addHistogram := func(name, help string, buckets ...float64) prometheus.Histogram {
		return factory.NewHistogram(prometheus.HistogramOpts{Name: name, Help: help, Buckets: buckets})
	}
	metrics := &viewingMetrics{
		frameRate:  addHistogram("tuvalo_viewer_frame_rate", "Frames per second sent to a viewer, sampled every 2 s.", 0, 1, 5, 10, 13, 17, 22, 28, 32, 45, 56, 64),
		freeze:     addHistogram("tuvalo_viewer_freeze_seconds", "Gaps of over 500 ms between the frames sent to a viewer.", 0.75, 1, 1.5, 2, 3, 5, 10, 30),
		firstFrame: addHistogram("tuvalo_viewer_first_frame_seconds", "Time from a new viewer's subscription until its first frame is written.", prometheus.DefBuckets...),
	}
	levels := factory.NewCounterVec(prometheus.CounterOpts{Name: "tuvalo_viewer_seconds_total", Help: "Viewing time by delivery level."}, []string{"level"})
	for index, level := range protocol.DeliveryLevels {
		metrics.levelSeconds[index] = levels.WithLabelValues(string(level))
	}
	ages := factory.NewHistogramVec(prometheus.HistogramOpts{
		Name: "tuvalo_fanout_frame_age_seconds", Buckets: prometheus.ExponentialBuckets(0.1/32, 2, 10),
		Help: "Time from capture until a frame's last byte is written, for a seventh of the frames.",
	}, []string{"class"})
	for class, label := range deliveryClassLabels {
		metrics.frameAges[class] = ages.WithLabelValues(label)
	}
	return metrics
}

// viewingMeter measures what one viewer is sent. The zero value is stopped.
type viewingMeter struct {
	isRunning bool
	// isJoining is true until the first frame of a viewer that came without a picture.
	isJoining bool
	// isFrozen is true while the viewer counts in viewingWindow.frozenCount.
	isFrozen   bool
	levelIndex uint8
	// sample holds the sums since sampleTime.
	sample cluster.Viewing

	startTime, sampleTime, lastFrameTime time.Duration
	// frozenUntil is the end of the last span that was added to sample.FrozenMillis.
	frozenUntil time.Duration
	// activeTime is that of the latest frame or poll, which are less than maxFrameGap apart unless the node stalls.
	activeTime time.Duration
	// stallDuration is the length of the stalls that no sample has yet. The last of them ended at stallEnd.
	stallDuration, stallEnd time.Duration
}

func (m *viewingMeter) start(now time.Duration) {
	*m = viewingMeter{isRunning: true, startTime: now, sampleTime: now, lastFrameTime: now, activeTime: now}
}

// excludeStall keeps a stall of this node out of the sample, because the viewer may have moved to another relay.
func (m *viewingMeter) excludeStall(now time.Duration) {
	if stall := now - m.activeTime; stall > maxFrameGap && !m.isJoining {
		m.stallDuration, m.stallEnd = m.stallDuration+stall, now
		m.sampleTime, m.lastFrameTime, m.frozenUntil = m.sampleTime+stall, m.lastFrameTime+stall, m.frozenUntil+stall
	}
	m.activeTime = now
}

// poll must precede takeSample. It counts the stalls as a freeze once the viewer has evidently waited through them.
func (m *viewingMeter) poll(now time.Duration, metrics *viewingMetrics) {
	if m.excludeStall(now); m.stallDuration == 0 || now-m.stallEnd < stallConfirmationDelay {
		return
	}
	m.sample.FreezeCount++
	m.sample.FrozenMillis += m.stallDuration.Milliseconds()
	metrics.freeze.Observe(m.stallDuration.Seconds())
	m.sampleTime, m.stallDuration = m.sampleTime-m.stallDuration, 0
}

func (m *viewingMeter) recordFrame(now, captureTime time.Duration, metrics *viewingMetrics) {
	if !m.isRunning {
		return
	}
	if m.excludeStall(now); now-m.lastFrameTime > maxFrameGap {
		m.endGap(now, metrics)
	}
	if m.isJoining {
		joinTime := max(now-m.startTime, time.Microsecond)
		m.isJoining, m.sample.JoinCount, m.sample.JoinMicros = false, 1, joinTime.Microseconds()
		metrics.firstFrame.Observe(joinTime.Seconds())
	}
	if captureTime >= m.startTime { // the backlog since the last keyframe would inflate the rate
		m.sample.FrameCount++
	}
	m.lastFrameTime = now
}

// accountGap adds the time since the last frame to the sample, and returns true, if it is a freeze.
func (m *viewingMeter) accountGap(now time.Duration) bool {
	if m.isJoining || now-m.lastFrameTime <= maxFrameGap {
		return false
	}
	if m.frozenUntil <= m.lastFrameTime {
		m.sample.FreezeCount++
	}
	m.sample.FrozenMillis += (now - max(m.lastFrameTime, m.frozenUntil)).Milliseconds()
	m.frozenUntil = now
	return true
}

func (m *viewingMeter) endGap(now time.Duration, metrics *viewingMetrics) {
	if m.accountGap(now) {
		metrics.freeze.Observe((now - m.lastFrameTime).Seconds())
	}
}

// takeSample returns the sums since the previous call, a freeze in progress included.
func (m *viewingMeter) takeSample(now time.Duration, metrics *viewingMetrics) cluster.Viewing {
	m.accountGap(now)
	sample, elapsed := m.sample, max(now-m.sampleTime, 0)
	if protocol.DeliveryLevels[m.levelIndex] == protocol.LevelFull {
		sample.NoVideoMillis = min(sample.FrozenMillis, elapsed.Milliseconds())
	}
	sample.LevelMillis[m.levelIndex] = elapsed.Milliseconds() - sample.NoVideoMillis
	metrics.levelSeconds[m.levelIndex].Add(float64(sample.LevelMillis[m.levelIndex]) / 1000)
	if elapsed >= viewingSampleInterval {
		metrics.frameRate.Observe(float64(sample.FrameCount) / elapsed.Seconds())
	}
	m.sampleTime, m.sample = now, cluster.Viewing{}
	return sample
}

// viewingWindow sums a stream's recent samples. It is safe for concurrent use.
type viewingWindow struct {
	// frozenCount viewers are frozen now, although their links are not known to be slow.
	frozenCount atomic.Int64

	mutex   sync.Mutex
	buckets [viewingBucketCount]struct {
		interval int64
		sums     cluster.Viewing
	}
}

func (w *viewingWindow) addSample(now time.Duration, sample cluster.Viewing) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	interval := int64(now / viewingSampleInterval)
	bucket := &w.buckets[uint64(interval)%viewingBucketCount]
	if bucket.interval != interval {
		bucket.interval, bucket.sums = interval, cluster.Viewing{}
	}
	bucket.sums.Add(&sample)
}

func (w *viewingWindow) sumSamples(now time.Duration) (sums cluster.Viewing) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for index := range w.buckets {
		if bucket := &w.buckets[index]; int64(now/viewingSampleInterval)-bucket.interval < viewingBucketCount {
			sums.Add(&bucket.sums)
		}
	}
	return sums
}

// GetViewing returns what this node recently sent to the stream's viewers, or nil if it has no sample.
func (s *Stream) GetViewing() *cluster.Viewing {
	if sums := s.viewing.sumSamples(s.engine.readClock()); sums != (cluster.Viewing{}) {
		return &sums
	}
	return nil
}

// CountFrozenViewers returns the number of viewers who get no video now, although their links are not known to be slow.
func (s *Stream) CountFrozenViewers() int { return int(s.viewing.frozenCount.Load()) }

// expectsFrames is false while the match is scheduled, interrupted or ended.
func (s *Stream) expectsFrames() bool {
	status := s.status.Load()
	return !status.ended && !status.end.Interrupted && (s.expectedRate.Load() == 0 || s.getNewest() != protocol.FrameID{})
}

// updateViewing starts or stops the meter, and takes a sample if one is due.
func (s *session) updateViewing(now time.Duration) {
	meter, metrics := &s.viewing, s.engine.viewingMetrics
	shouldRun := s.kind == Viewers && s.phase == phasePlaying && s.stream.expectsFrames()
	if meter.isRunning {
		meter.poll(now, metrics)
	}
	switch {
	case shouldRun && !meter.isRunning:
		meter.start(now)
	case shouldRun && now-meter.sampleTime >= viewingSampleInterval:
		s.stream.viewing.addSample(now, meter.takeSample(now, metrics))
	case !shouldRun && meter.isRunning:
		meter.endGap(now, metrics)
		s.stream.viewing.addSample(now, meter.takeSample(now, metrics))
		meter.isRunning = false
	}
	meter.updateFrozenCount(now, &s.stream.viewing.frozenCount)
}

func (m *viewingMeter) updateFrozenCount(now time.Duration, count *atomic.Int64) {
	isFrozen := m.isRunning && !m.isJoining && protocol.DeliveryLevels[m.levelIndex] == protocol.LevelFull && now-m.lastFrameTime > maxFrameGap
	if isFrozen && !m.isFrozen {
		count.Add(1)
	} else if !isFrozen && m.isFrozen {
		count.Add(-1)
	}
	m.isFrozen = isFrozen
}

func (m *viewingMeter) setLevel(level protocol.DeliveryLevel) {
	m.levelIndex = uint8(max(slices.Index(protocol.DeliveryLevels[:], level), 0))
}
