package replay

import (
	"context"
	"encoding/json"
	"sync"
	"time"

	"tuvalo.example/spectator/internal/auth"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/node/clock"
	"tuvalo.example/spectator/protocol"
)

const (
	// refreshInterval is the age at which a request makes the relay ask the archive nodes again.
	refreshInterval = time.Second
	// maxSnapshotAge is how long a deleted match is still served.
	maxSnapshotAge = 5 * time.Second
	// minSnapshotAge limits the refreshes after an error, and for a segment that another relay listed first.
	minSnapshotAge = 100 * time.Millisecond
	// maxRecordAge is how often coordinators are asked about a match while its archive nodes agree.
	maxRecordAge = 10 * time.Second

	maxRecordingCount    = 2048
	recordingIdleTimeout = time.Minute
)

// snapshot is an immutable view of a recording, or the error that prevented one.
type snapshot struct {
	takenAt  time.Duration
	err      error
	plan     *plan
	index    protocol.RecordingIndex
	playlist func() *document
	listing  func() *document
}

// recording follows one incarnation of a match while viewers ask for it.
type recording struct {
	service *Service
	pass    auth.ReplayPass
	usedAt  time.Duration // guarded by Service.mutex
	frames  archiveIndex  // owned by the refresh in progress

	mutex      sync.Mutex
	latest     *snapshot
	refreshed  chan struct{} // closed at the end of the refresh in progress; nil without one
	record     *cluster.MatchRecord
	lookedUpAt time.Duration
}

func (s *Service) getRecording(pass auth.ReplayPass) *recording {
	now := clock.Now()
	pass.ExpiresAt = time.Time{}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	found := s.recordings[pass]
	if found == nil {
		s.evictRecordings(now)
		found = &recording{service: s, pass: pass}
		s.recordings[pass] = found
	}
	found.usedAt = now
	return found
}

func (s *Service) evictRecordings(now time.Duration) {
	var oldest *recording
	for pass, candidate := range s.recordings {
		if now-candidate.usedAt > recordingIdleTimeout {
			delete(s.recordings, pass)
		} else if oldest == nil || candidate.usedAt < oldest.usedAt {
			oldest = candidate
		}
	}
	if len(s.recordings) >= maxRecordingCount {
		delete(s.recordings, oldest.pass)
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
	if next.plan, next.err = r.createPlan(r.service.ctx, interval{to: unbounded}, maxRecordAge); next.err == nil {
		next.index, next.err = r.frames.buildIndex(r.service.ctx, next.plan)
	}
	next.playlist = sync.OnceValue(func() *document { return newDocument(formatPlaylist(&next.index)) })
	next.listing = sync.OnceValue(func() *document {
		encoded, _ := json.Marshal(&next.index) // strings and integers are always encodable
		return newDocument(encoded)
	})
	r.mutex.Lock()
	defer r.mutex.Unlock()
	close(r.refreshed)
	r.latest, r.refreshed = next, nil
}

// createPlan repeats with the current record if an older one gives no quorum: the match may have moved.
func (r *recording) createPlan(ctx context.Context, requested interval, maxAge time.Duration) (*plan, error) {
	match, isCurrent, err := r.getRecord(ctx, maxAge)
	if err != nil {
		return nil, err
	}
	planned, err := r.service.createPlan(ctx, match, requested)
	if !isCurrent && (err != nil || planned.quorumError != nil) {
		return r.createPlan(ctx, requested, 0)
	}
	return planned, err
}

// getRecord falls back on the previous record, so running replays need no coordinator.
func (r *recording) getRecord(ctx context.Context, maxAge time.Duration) (match *cluster.MatchRecord, isCurrent bool, err error) {
	r.mutex.Lock()
	previous, age := r.record, clock.Now()-r.lookedUpAt
	r.mutex.Unlock()
	if previous != nil && age < maxAge {
		return previous, false, nil
	}
	found, err := r.service.LookupMatch(ctx, r.pass.Match)
	switch {
	case err == nil && found.Key() == r.pass.Key:
		match = &found
	case err == nil:
		err = protocol.Errorf(protocol.CodeUnknownMatch, "the ID %s now belongs to another match", r.pass.Match)
	case previous != nil && protocol.AsError(err).IsRetryable():
		match, err = previous, nil
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.record, r.lookedUpAt = match, clock.Now()
	return match, true, err
}
