package replay

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"tuvalo.example/spectator/internal/archive/nodeapi"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/node/clock"
	"tuvalo.example/spectator/internal/node/wait"
	"tuvalo.example/spectator/protocol"
)

const (
	// refreshInterval is the age at which a request makes the relay ask the archive nodes again.
	refreshInterval = time.Second
	// maxSnapshotAge is how long a deleted match is still served.
	maxSnapshotAge = 5 * time.Second
	// minSnapshotAge limits the refreshes after an error, and for a segment that another relay listed first.
	minSnapshotAge = 100 * time.Millisecond
	// maxRecordAge is how often coordinators are asked about a finished match while its archive nodes agree.
	maxRecordAge = 10 * time.Second
	// confirmationTimeout lets confirmRecord pass over one paused coordinator.
	confirmationTimeout = 5 * time.Second
	// decisionTimeout is how long requests wait for the decision on a fenced ledger.
	decisionTimeout = 2 * time.Second
	// nodeTimeout covers the heartbeat with which a relay learns of new archive nodes.
	nodeTimeout = 1500 * time.Millisecond

	maxRecordingCount    = 2048
	recordingIdleTimeout = time.Minute
)

// snapshot is an immutable view of a recording, or the error that prevented one.
type snapshot struct {
	takenAt time.Duration
	err     error
	// newestPlan names the archive nodes to read from. The listing may be that of an earlier plan.
	newestPlan *plan
	*listing
}

// recordingKey identifies a recording. A match that coordinators have renamed has two.
type recordingKey struct {
	match string
	key   cluster.MatchKey
	// isUndelayed is that of auth.URLToken. It keeps the listings of casters from spectators.
	isUndelayed bool
}

// recording follows one incarnation of a match while viewers ask for it.
type recording struct {
	recordingKey
	service         *Service
	nodes           *nodeapi.Client // presents the URL token of the first request
	tracker         *matchTracker
	usedAt          time.Duration // guarded by Service.mutex
	hasMovieRequest atomic.Bool
	// The refresh in progress owns these. listed is the listing of the last snapshot without an error.
	frames archiveIndex
	listed *listing
	// confirmedAt is the takenAt of the last snapshot whose own index had no error.
	confirmedAt time.Duration

	mutex     sync.Mutex
	latest    *snapshot
	refreshed chan struct{} // closed at the end of the refresh in progress; nil without one
	// See mayAwaitDecision.
	awaitedLedger    cluster.LedgerID
	decisionDeadline time.Duration
	nodeDeadline     time.Duration // see mayAwaitNodes
}

// getRecording returns the recording of the match that urlToken describes.
func (s *Service) getRecording(urlToken string, match cluster.MatchRecord, isUndelayed bool) *recording {
	now, id := clock.Now(), recordingKey{match.Match, match.Key(), isUndelayed}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	found := s.recordings[id]
	if found == nil {
		s.evictRecordings(now)
		lookupMatch := func() (cluster.MatchRecord, error) { return s.LookupMatch(s.ctx, id.match) }
		tracker := &matchTracker{lookupMatch: lookupMatch, key: id.key, match: new(match)}
		found = &recording{recordingKey: id, service: s, nodes: s.nodes.WithURLToken(urlToken), tracker: tracker}
		s.recordings[id] = found
	}
	found.usedAt = now
	return found
}

func (s *Service) evictRecordings(now time.Duration) {
	var oldest *recording
	for id, candidate := range s.recordings {
		if now-candidate.usedAt > recordingIdleTimeout {
			delete(s.recordings, id)
		} else if oldest == nil || candidate.usedAt < oldest.usedAt {
			oldest = candidate
		}
	}
	if len(s.recordings) >= maxRecordingCount {
		delete(s.recordings, oldest.recordingKey)
	}
}

// getSnapshot waits for a refresh only if the latest snapshot is older than maxAge.
func (r *recording) getSnapshot(ctx context.Context, maxAge time.Duration) (*snapshot, error) {
	for askedAt := clock.Now(); ; {
		r.mutex.Lock()
		latest := r.latest
		if latest != nil && latest.err != nil {
			maxAge = minSnapshotAge
		}
		isUsable := latest != nil && askedAt-latest.takenAt <= maxAge
		if r.refreshed == nil && (!isUsable || askedAt-latest.takenAt > refreshInterval) {
			r.refreshed = make(chan struct{})
			go r.refreshSnapshot()
		}
		refreshed := r.refreshed
		r.mutex.Unlock()
		if isUsable {
			return latest, latest.err
		}
		select {
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-refreshed:
		}
	}
}

func (r *recording) refreshSnapshot() {
	next := &snapshot{takenAt: clock.Now()}
	recordAge := refreshInterval // only the record tells whether an unfinished match is interrupted
	if r.listed != nil && r.listed.index.Complete {
		recordAge = maxRecordAge
	}
	ctx := r.service.ctx
	isUndecided := func(p *plan) bool { return p.floor != cluster.FinalFloor }
	next.newestPlan, next.err = r.createDecidedPlan(ctx, interval{to: unbounded}, recordAge, isUndecided)
	if next.err == nil {
		next.newestPlan.needsMovieSegments = r.hasMovieRequest.Load()
		next.listing, next.err = r.frames.buildListing(ctx, next.newestPlan)
	}
	if next.err == nil {
		if next.index.Error == nil {
			r.confirmedAt = next.takenAt
		}
		r.listed = chooseListing(r.listed, next.listing)
		next.listing = r.listed.refuseOutdatedPlaylist(next.takenAt - r.confirmedAt)
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	close(r.refreshed)
	r.latest, r.refreshed = next, nil
}

// createDecidedPlan is createPlan, but waits briefly for a pending decision if needsDecision is true of the plan.
func (r *recording) createDecidedPlan(
	ctx context.Context, requested interval, maxAge time.Duration, needsDecision func(*plan) bool,
) (*plan, error) {
	planned, err := r.createPlan(ctx, requested, maxAge)
	for errors.Is(err, errUnknownNodes) && r.mayAwaitNodes() && wait.Sleep(ctx, minSnapshotAge) == nil {
		planned, err = r.createPlan(ctx, requested, maxRecordAge)
	}
	for err == nil && planned.match.NeedsDecision() && needsDecision(planned) &&
		r.mayAwaitDecision(planned.match.Ledgers.GetLast().LedgerID) && wait.Sleep(ctx, minSnapshotAge) == nil {
		planned, err = r.createPlan(ctx, requested, 0)
	}
	return planned, err
}

// mayAwaitNodes is true for nodeTimeout after its first call, so nodes that never register delay requests only once.
func (r *recording) mayAwaitNodes() bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.nodeDeadline = cmp.Or(r.nodeDeadline, clock.Now()+nodeTimeout)
	return clock.Now() < r.nodeDeadline
}

// mayAwaitDecision is true for decisionTimeout after its first call with successor, so an outage delays requests only once.
func (r *recording) mayAwaitDecision(successor cluster.LedgerID) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if successor != r.awaitedLedger {
		r.awaitedLedger, r.decisionDeadline = successor, clock.Now()+decisionTimeout
	}
	return clock.Now() < r.decisionDeadline
}

// createPlan repeats with the current record if an older one gives no quorum: the match may have moved.
func (r *recording) createPlan(ctx context.Context, requested interval, maxAge time.Duration) (*plan, error) {
	match, err := r.tracker.getRecord(ctx, maxAge)
	if err != nil {
		return nil, err
	}
	nodes := r.nodes
	if !match.isAnswered {
		nodes = nodes.WithUnconfirmedRecords()
	}
	planned, err := r.service.createPlan(ctx, nodes, match.MatchRecord, requested, r.isUndelayed)
	if !match.isCurrent && (err != nil || planned.quorumError != nil) {
		return r.createPlan(ctx, requested, 0)
	}
	if err != nil || !planned.needsCurrentRecord {
		return planned, err
	}
	confirmed, err := r.confirmRecord(ctx)
	if err != nil || confirmed.RecordVersion <= planned.match.RecordVersion {
		return planned, err
	}
	return r.service.createPlan(ctx, r.nodes, confirmed, requested, r.isUndelayed)
}

// confirmRecord returns a coordinator's current answer, and gives it to the tracker.
func (r *recording) confirmRecord(ctx context.Context) (*cluster.MatchRecord, error) {
	ctx, cancel := context.WithTimeout(ctx, confirmationTimeout)
	defer cancel()
	found, err := r.service.LookupMatch(ctx, r.match)
	if err != nil && protocol.AsError(err).IsRetryable() {
		const format = "no coordinator has confirmed the state of match %s"
		return nil, fmt.Errorf("%w (%v)", newPublicError(format, r.match), err.Error())
	}
	return &found, r.tracker.applyLookup(found, err)
}

// newExistenceCheck returns the plan.checkExistence of a plan that has just been created.
func (r *recording) newExistenceCheck() func(context.Context) error {
	checkedAt := clock.Now()
	return func(ctx context.Context) (err error) {
		if clock.Now()-checkedAt > maxSnapshotAge {
			_, err = r.createPlan(ctx, interval{to: unbounded}, maxRecordAge)
			checkedAt = clock.Now()
		}
		return err
	}
}
