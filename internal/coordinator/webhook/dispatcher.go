package webhook

import (
	"cmp"
	"context"
	"log/slog"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/coordinator/store"
	"tuvalo.example/spectator/protocol"
)

const (
	// maxEventCount events take about 25 MB. Beyond it the oldest are dropped.
	maxEventCount = 50_000
	// A cycle over the outbox lasts minCycleDuration plus cycleDurationPerEvent for each event.
	minCycleDuration      = 500 * time.Millisecond
	cycleDurationPerEvent = 200 * time.Microsecond
	attemptTimeout        = 10 * time.Second
	// takeoverDelay is how long a coordinator leaves an event to each one of lower rank.
	takeoverDelay  = attemptTimeout + 5*time.Second
	initialBackoff = time.Second
	maxBackoff     = 5 * time.Minute
	maxConcurrency = 32
)

// Outbox holds the undelivered events. *store.Store implements it.
type Outbox interface {
	ListEvents(ctx context.Context, limit int) (events []store.Event, totalCount int, err error)
	DeleteEvents(ctx context.Context, firstID, lastID string) error
}

// Dispatcher delivers each match's events in order. Every coordinator runs one, so no single
// one can hold up delivery. Every exported field is required.
type Dispatcher struct {
	Outbox Outbox
	Send   func(ctx context.Context, id string, event *protocol.Event) error
	// GetRank returns how many coordinators attempt an event before this one.
	GetRank func() int
	// DescribeRecording fails until the recording is saved, or with CodeUnknownMatch if it never will be.
	DescribeRecording func(context.Context, cluster.MatchKey) (duration protocol.Microseconds, missingFrameCount int, err error)
	Logger            *slog.Logger

	deliveries map[string]*delivery // by the ID of each match's first event; owned by Run
	slots      *semaphore.Weighted
	logLimiter rate.Sometimes
	pending    prometheus.Gauge
	results    *prometheus.CounterVec
}

// delivery is this coordinator's progress with one event.
type delivery struct {
	seenAt time.Time
	// While isRunning, the attempt's goroutine owns the remaining fields.
	isRunning atomic.Bool
	retryAt   time.Time
	backoff   time.Duration
}

// Run delivers events until ctx ends.
func (d *Dispatcher) Run(ctx context.Context, metrics prometheus.Registerer) {
	d.slots, d.logLimiter.Interval = semaphore.NewWeighted(maxConcurrency), time.Minute
	d.pending = promauto.With(metrics).NewGauge(prometheus.GaugeOpts{
		Name: "tuvalo_coordinator_pending_webhooks", Help: "Events that no coordinator has delivered yet.",
	})
	d.results = promauto.With(metrics).NewCounterVec(prometheus.CounterOpts{
		Name: "tuvalo_coordinator_webhooks_total", Help: "Webhook requests that were delivered or failed, and events dropped from a full outbox.",
	}, []string{"result"})
	for ctx.Err() == nil {
		listedAt := time.Now()
		events, err := d.loadEvents(ctx)
		cycle, cancel := context.WithTimeout(ctx, minCycleDuration+time.Duration(len(events))*cycleDurationPerEvent)
		if err == nil {
			d.startAttempts(ctx, cycle, listedAt, d.selectFirstEvents(listedAt, events))
		}
		<-cycle.Done()
		cancel()
	}
	_ = d.slots.Acquire(context.WithoutCancel(ctx), maxConcurrency) // waits for the attempts
}

// loadEvents also drops the events beyond maxEventCount.
func (d *Dispatcher) loadEvents(ctx context.Context) ([]store.Event, error) {
	events, totalCount, err := d.Outbox.ListEvents(ctx, maxEventCount)
	if err != nil {
		return nil, err
	}
	d.pending.Set(float64(totalCount))
	excessCount := min(totalCount-maxEventCount, len(events))
	if excessCount <= 0 {
		return events, nil
	}
	if err = d.Outbox.DeleteEvents(ctx, events[0].ID, events[excessCount-1].ID); err == nil {
		d.results.WithLabelValues("dropped").Add(float64(excessCount))
		d.Logger.Error("dropped the oldest undelivered webhook events", "event_count", excessCount, "limit", maxEventCount)
	}
	return events[excessCount:], err
}

// selectFirstEvents returns the first event of each match, in random order so that failing ones
// cannot occupy every slot. It updates d.deliveries to match.
func (d *Dispatcher) selectFirstEvents(now time.Time, events []store.Event) []store.Event {
	firstEvents := map[cluster.MatchKey]store.Event{}
	for _, event := range events {
		if first, isKnown := firstEvents[event.Key]; !isKnown || event.Revision < first.Revision {
			firstEvents[event.Key] = event
		}
	}
	deliveries := map[string]*delivery{}
	for _, event := range firstEvents {
		deliveries[event.ID] = cmp.Or(d.deliveries[event.ID], &delivery{seenAt: now})
	}
	d.deliveries = deliveries
	return slices.Collect(maps.Values(firstEvents))
}

// startAttempts starts the events that were due at listedAt, until cycle ends.
func (d *Dispatcher) startAttempts(ctx, cycle context.Context, listedAt time.Time, events []store.Event) {
	delay := time.Duration(d.GetRank()) * takeoverDelay
	for _, event := range events {
		state := d.deliveries[event.ID]
		if state.isRunning.Load() || listedAt.Before(state.retryAt) || listedAt.Before(state.seenAt.Add(delay)) {
			continue
		}
		if d.slots.Acquire(cycle, 1) != nil {
			return
		}
		state.isRunning.Store(true)
		go func() {
			defer d.slots.Release(1)
			defer state.isRunning.Store(false)
			if err := d.deliverEvent(ctx, &event); err != nil && ctx.Err() == nil {
				d.logLimiter.Do(func() {
					d.Logger.Warn("cannot deliver a webhook event yet", "type", event.Type, "match", event.Match.Match, "error", err)
				})
			}
			state.backoff = min(max(2*state.backoff, initialBackoff), maxBackoff)
			state.retryAt = time.Now().Add(state.backoff)
		}()
	}
}

func (d *Dispatcher) deliverEvent(ctx context.Context, stored *store.Event) (err error) {
	event := protocol.Event{Type: stored.Type, Timestamp: stored.Time, Data: protocol.EventData{
		MatchInfo: stored.Match, Incarnation: string(stored.Key), Version: stored.Version, Restored: stored.IsRestored,
	}}
	if event.Type == protocol.EventSaved {
		event.Data.Duration, event.Data.MissingFrameCount, err = d.DescribeRecording(ctx, stored.Key)
		if err != nil && protocol.AsError(err).Code == protocol.CodeUnknownMatch {
			return d.Outbox.DeleteEvents(ctx, stored.ID, stored.ID)
		} else if err != nil {
			return err
		}
	}
	attempt, cancel := context.WithTimeout(ctx, attemptTimeout)
	defer cancel()
	if err := d.Send(attempt, stored.ID, &event); err != nil {
		d.results.WithLabelValues("failed").Inc()
		return err
	}
	d.results.WithLabelValues("delivered").Inc()
	return d.Outbox.DeleteEvents(ctx, stored.ID, stored.ID)
}
