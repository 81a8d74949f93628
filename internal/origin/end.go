package origin

import (
	"context"
	"errors"
	"maps"
	"sync"
	"time"

	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/node/clock"
	"tuvalo.example/spectator/internal/node/wait"
	"tuvalo.example/spectator/internal/origin/frameorder"
	"tuvalo.example/spectator/internal/origin/ingest"
	"tuvalo.example/spectator/internal/origin/replicator"
	"tuvalo.example/spectator/protocol"
)

const (
	// endAttemptTimeout bounds one attempt to record a match's end at the coordinators.
	endAttemptTimeout        = 2 * time.Second
	coordinatorRetryInterval = 2 * time.Second
	// endDeliveryTimeout exceeds the time that an encoder takes to leave an origin that no root is in contact with.
	endDeliveryTimeout = time.Second
	// recordedEndLifetime exceeds the time for which the snapshots of working coordinators can lack a recorded End.
	recordedEndLifetime = time.Minute
)

// errAdopted makes the encoder repeat its End on a new connection, which learns the archive nodes and asks for the backfill.
var errAdopted = protocol.Errorf(protocol.CodeUnavailable, "the match has archive nodes now; connect again to save its frames")

func (p *encoderPeer) FinishMatch(end protocol.End) {
	end.Interrupted = false // an encoder's End is final
	ctx, cancel := context.WithCancel(context.Background())
	p.cancelFinish = cancel
	go func(writer *replicator.Writer) {
		var err error
		if writer == nil {
			err = p.checkUnrecordedEnd(ctx, end)
		}
		if err == nil {
			err = p.commitEnd(ctx, writer, end)
		}
		if err == nil {
			p.Send(&end)
		} else if ctx.Err() == nil {
			p.Refuse(err)
		}
	}(p.writer)
}

// commitEnd returns nil once end is durable: on the archive nodes, or at the
// coordinators if writer is nil. It tells viewers only after both had the chance
// to refuse it, because a replaced encoder must not end a match.
func (p *encoderPeer) commitEnd(ctx context.Context, writer *replicator.Writer, end protocol.End) error {
	if writer != nil {
		if err := writer.Flush(ctx, end.Last); err != nil {
			return err
		}
	}
	// Relays trust an End on two archive nodes, so a probe must read it from before the first can have it.
	last := protocol.FrameID{Epoch: p.assignment.Epoch, Sequence: end.Last.Sequence}
	if err := p.acceptEnd(last); err != nil {
		return err
	}
	if writer != nil {
		if err := writer.Finish(ctx, end.Last); isRetryable(err) {
			_, _ = p.origin.ends.reportEnd(p.key, last, true) // a node may have it, and the encoder repeats it elsewhere
			return err
		} else if err != nil {
			p.origin.ends.removeEnd(p.key, last)
			return err
		}
	}
	finalResult, err := p.origin.ends.reportEnd(p.key, last, writer != nil)
	if err != nil {
		return err
	}
	if writer != nil && !p.knowsEveryFence() {
		p.origin.Logger.Info("an End waits for a coordinator to verify its epoch", "match", p.assignment.Match, "epoch", last.Epoch)
		// This wait ignores ctx, so that viewers get the End even if the encoder has left.
		if err := <-finalResult; isReplaced(err) || isRetryable(err) {
			return err
		}
	}
	p.origin.ends.markAnnounced(p.key, last, end)
	p.match.withState(func(time.Duration, *ingest.Match) { p.match.streams.announceEnd(end) })
	if err := waitForSubscribersToLeave(ctx, p.match); err != nil || writer != nil {
		return err
	}
	select {
	case err := <-finalResult:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// checkUnrecordedEnd asks the coordinators about a match without archive nodes. If it has
// adopted some, the End waits for the backfill again, and ctx is canceled.
func (p *encoderPeer) checkUnrecordedEnd(ctx context.Context, end protocol.End) error {
	current := p.refreshArchives()
	if current.State == protocol.MatchEnded && !current.Abandoned && current.LastSequence != end.Last.Sequence {
		return frameorder.NewEndedError(current.LastSequence, end.Last.Sequence)
	}
	var err error
	p.match.withState(func(_ time.Duration, state *ingest.Match) {
		if ctx.Err() == nil && len(p.assignment.Archives) > 0 {
			p.cancelFinish()
			p.cancelFinish, err = nil, ctx.Err()
			p.openWriter()
			state.PostponeEnd(end)
		}
	})
	return err
}

// acceptEnd holds the match's mutex, so a probe that fences the epoch either
// reads the End or prevents its confirmation.
func (p *encoderPeer) acceptEnd(last protocol.FrameID) (err error) {
	p.match.withState(func(now time.Duration, state *ingest.Match) {
		if state.GetEncoderStatus(now).Epoch > p.assignment.Epoch {
			err = errFenced
		} else {
			p.origin.ends.addEnd(p.key, last)
		}
	})
	return err
}

// waitForSubscribersToLeave returns once every root has taken the End. If they are
// cut off, the wait lets the encoder deliver its last frames through the standby.
func waitForSubscribersToLeave(ctx context.Context, stream interface{ SubscriberCount() int }) error {
	for deadline := clock.Now() + endDeliveryTimeout; stream.SubscriberCount() > 0 && clock.Now() < deadline; {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(ingest.TickInterval):
		}
	}
	return nil
}

// endReporter keeps each accepted End until a coordinator has answered it. No match
// starts without coordinators, which bounds its size. They may fail before relays learn of a recorded End, so it keeps
// that for subscribers until they record another one recordedEndLifetime later. It is safe for concurrent use.
type endReporter struct {
	ctx                          context.Context // ends the retries
	endMatch, endUnrecordedMatch endFunc

	mutex sync.Mutex
	ends  map[cluster.MatchKey]acceptedEnd // guarded by mutex
}

type endFunc func(ctx context.Context, match cluster.MatchKey, last protocol.FrameID) error

type acceptedEnd struct {
	last protocol.FrameID
	// announced is the End that subscribers got, or nil while it can still be refused.
	announced *protocol.End
	// recordedAt is zero until a coordinator has recorded the End.
	recordedAt time.Time
}

func (e acceptedEnd) isRecorded() bool { return !e.recordedAt.IsZero() }

// getUnansweredFrame returns zero once a coordinator has recorded the End.
func (e acceptedEnd) getUnansweredFrame() protocol.FrameID {
	if e.isRecorded() {
		return protocol.FrameID{}
	}
	return e.last
}

func (r *endReporter) addEnd(match cluster.MatchKey, last protocol.FrameID) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.ends == nil {
		r.ends = map[cluster.MatchKey]acceptedEnd{}
	}
	if end := r.ends[match]; end.last != last || end.isRecorded() {
		r.ends[match] = acceptedEnd{last: last}
	}
}

// markAnnounced does nothing if a coordinator has refused the End that names last.
func (r *endReporter) markAnnounced(match cluster.MatchKey, last protocol.FrameID, end protocol.End) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if accepted := r.ends[match]; accepted.last == last {
		accepted.announced = &end
		r.ends[match] = accepted
	}
}

func (r *endReporter) markRecorded(match cluster.MatchKey, last protocol.FrameID) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	now := time.Now()
	maps.DeleteFunc(r.ends, func(_ cluster.MatchKey, end acceptedEnd) bool {
		return end.isRecorded() && now.Sub(end.recordedAt) > recordedEndLifetime
	})
	if accepted := r.ends[match]; accepted.last == last {
		accepted.recordedAt = now
		r.ends[match] = accepted
	}
}

// getEnd returns zero if the reporter has no End of match.
func (r *endReporter) getEnd(match cluster.MatchKey) acceptedEnd {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.ends[match]
}

// reportEnd makes one attempt, and fails only with errAdopted, or if the coordinators know a higher epoch.
// Otherwise attempts continue in the background until finalResult has their answer.
func (r *endReporter) reportEnd(
	match cluster.MatchKey, last protocol.FrameID, isRecorded bool,
) (finalResult <-chan error, err error) {
	endMatch := r.endUnrecordedMatch
	if isRecorded {
		endMatch = r.endMatch
	}
	if err = r.sendEnd(endMatch, match, last); isReplaced(err) || errors.Is(err, errAdopted) {
		return nil, err
	}
	result := make(chan error, 1)
	go func(err error) {
		for isRetryable(err) && !errors.Is(err, errAdopted) && wait.Sleep(r.ctx, coordinatorRetryInterval) == nil {
			err = r.sendEnd(endMatch, match, last)
		}
		result <- err
	}(err)
	return result, nil
}

func (r *endReporter) sendEnd(endMatch endFunc, match cluster.MatchKey, last protocol.FrameID) error {
	ctx, cancel := context.WithTimeout(r.ctx, endAttemptTimeout)
	defer cancel()
	err := endMatch(ctx, match, last)
	if err == nil {
		r.markRecorded(match, last)
	} else if !isRetryable(err) {
		r.removeEnd(match, last)
	}
	if err != nil && protocol.AsError(err).Code == protocol.CodeStaleRevision {
		return errAdopted
	}
	return err
}

func (r *endReporter) removeEnd(match cluster.MatchKey, last protocol.FrameID) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.ends[match].last == last {
		delete(r.ends, match)
	}
}

func isRetryable(err error) bool { return err != nil && protocol.AsError(err).IsRetryable() }
