package replication

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"tuvalo.example/spectator/internal/archive/nodeapi"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/cluster/membership"
	"tuvalo.example/spectator/internal/coordinator/store"
	"tuvalo.example/spectator/internal/node/clock"
	"tuvalo.example/spectator/internal/node/wait"
	"tuvalo.example/spectator/protocol"
)

const (
	// scanInterval is the longest time between two scans of the cached matches, and minScanPause the shortest.
	scanInterval = 100 * time.Millisecond
	minScanPause = 10 * time.Millisecond
	// rankDelay is how long a coordinator leaves a step to each one of a lower rank, which may have failed.
	rankDelay = 1500 * time.Millisecond
	// floorInterval limits the ledgers that the gaps of one match can cause.
	floorInterval = 10 * time.Second
	// The pause before a step is repeated doubles between these bounds.
	minStepBackoff = 100 * time.Millisecond
	maxStepBackoff = 2 * time.Second
	// maxStepCount bounds the steps in progress. Most of them wait for archive nodes.
	maxStepCount = 4096
	// slowStepDuration is how long a match can need a step before that is logged.
	slowStepDuration = 30 * time.Second
)

// MatchStore is the part of *store.Store that a Driver uses.
type MatchStore interface {
	CheckWritable() error
	ListStartedMatches() []*store.LiveMatch
	PutMatch(ctx context.Context, match store.Match) (store.Match, error)
	IsRemovedArchive(id string) bool
}

// DriverConfig configures a Driver. Every field is required.
type DriverConfig struct {
	Store  MatchStore
	Nodes  *nodeapi.Client
	Sender *Sender
	// ListArchives and ListOrigins return the nodes that were not removed.
	ListArchives, ListOrigins func() []membership.Report
	// ImportAnswers stores what replicas know beyond the record of match.
	ImportAnswers func(ctx context.Context, match store.Match, replicas []nodeapi.Replica) error
	// GetRank counts the working coordinators that precede this one.
	GetRank func() int
	// RequestTimeout is how long the driver leaves a match to a request that has closed its epoch.
	RequestTimeout time.Duration
	Logger         *slog.Logger
}

// Driver opens, fences and decides the ledgers of the cached matches. Each step reads one revision of a record and
// ends with a compare-and-swap, so all coordinators can run it. It is safe for concurrent use.
type Driver struct {
	DriverConfig
	wake       chan struct{}
	writeSlots chan struct{}
	logLimiter rate.Sometimes
}

// NewDriver returns a driver that is idle until Run.
func NewDriver(config DriverConfig) *Driver {
	return &Driver{
		DriverConfig: config, wake: make(chan struct{}, 1), writeSlots: make(chan struct{}, writeConcurrency),
		logLimiter: rate.Sometimes{Interval: time.Minute},
	}
}

// Wake requests a scan, after a change of a record.
func (d *Driver) Wake() {
	select {
	case d.wake <- struct{}{}:
	default:
	}
}

// progress is what a scan remembers of one match. Its times are clock readings.
type progress struct {
	revision int64
	ledger   cluster.LedgerID
	floor    protocol.FrameID
	// ledgerSeenAt is when ledger appeared, and floorDueAt when floor may be raised again.
	ledgerSeenAt, floorDueAt time.Duration
	// neededAt is since when revision has needed a step, or 0.
	neededAt, retryAt, backoff time.Duration
	// step is the last one of revision, or nil.
	step *step
}

type step struct {
	isOpening bool
	cancel    context.CancelFunc
	done      <-chan struct{}
}

// observeRecord cancels the step of an earlier revision, whose write would fail.
func (p *progress) observeRecord(now time.Duration, match *store.Match) {
	if p.revision == match.Revision {
		return
	}
	p.cancelStep()
	p.revision, p.neededAt, p.retryAt, p.backoff = match.Revision, 0, 0, 0
	if last := match.Ledgers.GetLast().LedgerID; last != p.ledger {
		p.ledger, p.ledgerSeenAt = last, now
	}
	if floor := match.Ledgers.Floor; floor != p.floor && floor.Sequence > 0 {
		p.floor, p.floorDueAt = floor, now+floorInterval
	}
}

func (p *progress) cancelStep() {
	if p.step != nil {
		p.step.cancel()
		p.step = nil
	}
}

// collectStep schedules the repetition of a step that has ended without changing the record.
func (p *progress) collectStep(now time.Duration) {
	if p.step == nil {
		return
	}
	select {
	case <-p.step.done:
		p.step, p.backoff = nil, min(max(2*p.backoff, minStepBackoff), maxStepBackoff)
		p.retryAt = now + p.backoff
	default:
	}
}

// scan holds the state of Run.
type scan struct {
	*Driver
	matches   map[cluster.MatchKey]*progress
	steps     sync.WaitGroup
	stepSlots chan struct{}
}

// Run advances the matches until ctx ends.
func (d *Driver) Run(ctx context.Context) {
	s := scan{Driver: d, stepSlots: make(chan struct{}, maxStepCount)}
	defer s.steps.Wait()
	for ticks := time.Tick(scanInterval); ; {
		startedAt := clock.Now()
		if d.Store.CheckWritable() == nil {
			s.scanMatches(ctx, startedAt)
		}
		const pauseFactor = 4 // bounds the share of a core that scans take during a burst of writes
		if wait.Sleep(ctx, max(minScanPause, min(pauseFactor*(clock.Now()-startedAt), time.Second))) != nil {
			return
		}
		select {
		case <-ticks:
		case <-d.wake:
		}
	}
}

// encoderReport is what the publishing origin says of a match.
type encoderReport struct {
	*cluster.MatchLoad
	receivedAt time.Duration
}

func indexEncoderReports(now time.Duration, origins []membership.Report) map[cluster.MatchKey]encoderReport {
	reports := map[cluster.MatchKey]encoderReport{}
	for _, origin := range origins {
		for index := range origin.Load.Matches {
			load, isRecent := &origin.Load.Matches[index], origin.Live && now-origin.ReceivedAt < membership.LivenessTimeout
			if isRecent && load.Publishing && origin.ReceivedAt > reports[load.Key].receivedAt {
				reports[load.Key] = encoderReport{load, origin.ReceivedAt}
			}
		}
	}
	return reports
}

func (s *scan) scanMatches(ctx context.Context, now time.Duration) {
	processes, encoders := ListProcesses(now, s.ListArchives()), indexEncoderReports(now, s.ListOrigins())
	delay, previous := time.Duration(s.GetRank())*rankDelay, s.matches
	s.matches = make(map[cluster.MatchKey]*progress, len(previous))
	for _, cached := range s.Store.ListStartedMatches() {
		match, key := cached.Record, cached.Record.Key()
		p := previous[key]
		if delete(previous, key); p == nil {
			p = &progress{}
		}
		s.matches[key] = p
		p.observeRecord(now, &match)
		p.collectStep(now)
		input, isRecordBehind := ledgerInput{processes: processes, lastSeenAt: p.ledgerSeenAt}, false
		if encoder, isReported := encoders[key]; isReported {
			input.hasEncoder, isRecordBehind = encoder.receivedAt > p.ledgerSeenAt, !knowsLedger(match.Ledgers, encoder.Ledger)
			if now >= p.floorDueAt {
				input.abandonedThrough = encoder.AbandonedThrough
			}
		}
		stepDelay := delay
		if (match.ClosingEpoch == match.Epoch || match.EndRequested) && !match.IsFinished() {
			stepDelay += s.RequestTimeout
		}
		// An Ending match is left to the request that stores its End.
		if isOpening := planLedger(&match, input); !match.Ending && (isOpening || isRecordBehind || match.NeedsDecision()) {
			s.startStep(ctx, now, stepDelay, p, match, isOpening)
		} else {
			p.neededAt = 0
		}
	}
	for _, p := range previous {
		p.cancelStep()
	}
}

func knowsLedger(set cluster.LedgerSet, id cluster.LedgerID) bool {
	return id.Compare(set.DecidedThrough) <= 0 ||
		slices.ContainsFunc(set.Open, func(ledger cluster.Ledger) bool { return ledger.LedgerID == id })
}

// startStep writes match if isOpening, and otherwise decides it, once it has needed that for delay.
func (s *scan) startStep(ctx context.Context, now, delay time.Duration, p *progress, match store.Match, isOpening bool) {
	if p.neededAt == 0 {
		p.neededAt = now
	}
	switch {
	case now < p.neededAt+delay:
		return
	case isOpening && (p.step == nil || !p.step.isOpening): // saving must not wait for a decision
		p.cancelStep()
	case p.step != nil || now < p.retryAt:
		return
	}
	if !isOpening {
		select {
		case s.stepSlots <- struct{}{}:
		default:
			return
		}
	}
	ctx, cancel := context.WithCancel(ctx)
	p.step = &step{isOpening, cancel, ctx.Done()}
	isSlow := now-p.neededAt > slowStepDuration
	s.steps.Go(func() {
		defer cancel()
		var err error
		if isOpening {
			err = s.putMatch(ctx, match)
		} else {
			err = s.decideLedgers(ctx, match)
			<-s.stepSlots
		}
		if err != nil && isSlow && ctx.Err() == nil && !errors.Is(err, store.ErrConflict) {
			s.logLimiter.Do(func() { s.Logger.Warn("cannot decide a recording yet", "match", match.Match, "error", err) })
		}
	})
}

// putMatch is not cancelled once it has begun, because its own change of the record cancels its step.
func (d *Driver) putMatch(ctx context.Context, match store.Match) error {
	select {
	case d.writeSlots <- struct{}{}:
		defer func() { <-d.writeSlots }()
	case <-ctx.Done():
		return ctx.Err()
	}
	_, err := d.Store.PutMatch(context.WithoutCancel(ctx), match)
	return err
}
