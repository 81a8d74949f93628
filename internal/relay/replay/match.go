package replay

import (
	"context"
	"sync"
	"time"

	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/node/clock"
	"tuvalo.example/spectator/protocol"
)

// lookupWaitTimeout is how long after the start of a lookup replays continue with the record that they have.
const lookupWaitTimeout = 500 * time.Millisecond

// matchTracker follows the coordinators' record of one incarnation of a match. It starts with the
// record in a URL token, so a replay needs no coordinator. It is safe for concurrent use.
type matchTracker struct {
	lookupMatch func() (cluster.MatchRecord, error)
	key         cluster.MatchKey

	mutex sync.Mutex
	match *cluster.MatchRecord
	// err is the coordinators' final answer that they no longer have the incarnation.
	err error
	// isAnswered is true once the latest lookup has returned a coordinator's record of the recording.
	isAnswered bool
	isLookedUp bool
	lookedUpAt time.Duration
	// awaited is nil unless a lookup is in progress. It is closed at its end, or after lookupWaitTimeout.
	awaited <-chan struct{}
}

// trackedRecord is the latest record that a matchTracker has.
type trackedRecord struct {
	*cluster.MatchRecord
	// isCurrent is true if the call has waited for a lookup, and isAnswered if the latest lookup has returned the record.
	isCurrent, isAnswered bool
}

// getRecord starts a lookup if the last one is older than maxAge.
func (t *matchTracker) getRecord(ctx context.Context, maxAge time.Duration) (trackedRecord, error) {
	awaited := t.startLookup(maxAge)
	if awaited != nil {
		select {
		case <-ctx.Done():
			return trackedRecord{}, ctx.Err()
		case <-awaited:
		}
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return trackedRecord{MatchRecord: t.match, isCurrent: awaited != nil, isAnswered: t.isAnswered}, t.err
}

// startLookup returns nil if the record is recent enough.
func (t *matchTracker) startLookup(maxAge time.Duration) <-chan struct{} {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.isLookedUp && t.err == nil && clock.Now()-t.lookedUpAt < maxAge {
		return nil
	}
	if t.awaited == nil {
		wait, endWait := context.WithTimeout(context.Background(), lookupWaitTimeout)
		t.awaited, t.isAnswered = wait.Done(), false
		go func() {
			defer endWait()
			t.finishLookup(t.lookupMatch())
		}()
	}
	return t.awaited
}

func (t *matchTracker) finishLookup(found cluster.MatchRecord, err error) {
	_ = t.applyLookup(found, err) // getRecord returns it
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.awaited, t.isLookedUp, t.lookedUpAt = nil, true, clock.Now()
}

// applyLookup returns the coordinators' final answer that they no longer have the incarnation, or nil.
func (t *matchTracker) applyLookup(found cluster.MatchRecord, err error) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	switch {
	case err != nil && protocol.AsError(err).IsRetryable():
	case err != nil:
		t.err = err
	case len(found.Archives) == 0 && !found.IsStored() && found.Key().SharesStream(t.key):
		// The URL token proves that the match has a recording, so this record is stale.
	case found.Key() != t.key:
		t.err = protocol.Errorf(protocol.CodeUnknownMatch, "the ID %s now belongs to another match", found.Match)
	default:
		t.match, t.err, t.isAnswered = &found, found.CheckRecorded(), true
	}
	return t.err
}
