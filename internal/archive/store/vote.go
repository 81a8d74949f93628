package store

import (
	"context"
	"maps"
	"time"

	"tuvalo.example/spectator/internal/archive/nodeapi"
	"tuvalo.example/spectator/internal/archive/record"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/node/clock"
)

// startLifetime is how long a connection remembers a start without a further record. The origin then repeats it.
const startLifetime = 5 * time.Minute

type epochKey struct {
	match cluster.MatchKey
	epoch uint32
}

// Source submits the records of one connection of an origin. Frames name neither their grant
// nor their ledger, so the store judges them by the preceding start of their epoch.
type Source struct {
	// OnLedgers, unless nil, gets the node's ledgers of a match before the result of the first record
	// for which they differ from those of its start. It must not block or call the store.
	OnLedgers func(cluster.MatchKey, cluster.LedgerSet)

	store *Store
	// Only the committer uses the fields below.
	// diskError refuses all later records, so that no End is stored before an earlier frame.
	diskError error
	starts    map[epochKey]*epochStart
	prunedAt  time.Duration
}

// epochStart is a source's latest start of an epoch.
type epochStart struct {
	ledgers cluster.LedgerSet
	// isVoter is true if the last of ledgers is of this epoch, and names this process.
	isVoter bool
	// isFenced is true if the start is of another grant, or one of its frames has conflicted.
	isFenced bool
	// reported holds the ledgers that the origin knows.
	reported cluster.LedgerSet
	// freshSequence is the first that the origin had not received at the start, and that the encoder had sent to no
	// origin before this one. It is 0 once a frame has reached it. The encoder may have left after sending the earlier ones.
	freshSequence uint32
	usedAt        time.Duration
}

// NewSource returns the Source for a new connection.
func (s *Store) NewSource() *Source {
	return &Source{store: s, starts: map[epochKey]*epochStart{}, prunedAt: clock.Now()}
}

// Submit queues a record, and blocks while the queue is full. Unless it fails, onResult is called once, in the
// order of submission: with nil for a vote, with one of the refusals, or with a disk error. onResult must not block.
func (s *Source) Submit(ctx context.Context, submitted *record.Record, onResult func(error)) error {
	return s.store.enqueue(ctx, submission{record: *submitted, operation: operationVote, source: s, onResult: onResult})
}

// admitVote returns why the record of next must not be stored, or nil. It requires the write lock.
func (c *committer) admitVote(next *submission, summary *record.Summary) error {
	received, key := &next.record, epochKey{next.record.Match, next.record.Epoch}
	if received.Type == record.TypeEpoch {
		c.addStart(next, summary)
	}
	if next.start = next.source.starts[key]; next.start != nil {
		next.start.usedAt = next.submittedAt
	}
	switch {
	case summary.IsSealed(key.epoch) || next.start != nil && next.start.isFenced:
		return ErrFenced
	case next.start == nil:
		return ErrNotVoter
	case next.start.ledgers.IsEmpty() && summary.Ledgers.IsEmpty():
		return ErrNotVoter // a record without a ledger would pass for one of segment format 2
	case received.Type == record.TypeEpoch || received.Type == record.TypeLoss:
		return nil
	}
	if summary.ContradictsEnd(received) {
		return ErrFenced
	} else if err := checkDecision(received, summary); err != nil {
		return err
	} else if summary.ExceedsRangeLimit(received) {
		return ErrTooManyGaps
	}
	return c.store.checkLedger(next, summary)
}

func (c *committer) addStart(next *submission, summary *record.Summary) {
	source, received, key := next.source, &next.record, epochKey{next.record.Match, next.record.Epoch}
	if next.submittedAt-source.prunedAt > startLifetime {
		maps.DeleteFunc(source.starts, func(_ epochKey, start *epochStart) bool { return next.submittedAt-start.usedAt > startLifetime })
		source.prunedAt = next.submittedAt
	}
	start := &epochStart{isFenced: true, freshSequence: received.Reference}
	source.starts[key], received.Reference = start, 0 // which is not stored
	descriptor, err := received.ParseDescriptor()
	if err != nil || summary.HasOtherGrant(key.epoch, descriptor.Nonce) {
		return
	}
	if _, isClaimed := c.batchNonces[key]; !isClaimed {
		c.batchNonces[key] = descriptor.Nonce
	}
	member, last := c.store.GetMember(), descriptor.Ledgers.GetLast()
	start.ledgers, start.reported = descriptor.Ledgers, descriptor.Ledgers
	start.isVoter = last.Epoch == key.epoch && last.IsVoter(member.Node, member.Process)
	start.isFenced = c.batchNonces[key] != descriptor.Nonce
}

// checkDecision returns nil if the decision in summary leaves the frame or End open.
func checkDecision(received *record.Record, summary *record.Summary) error {
	decision := summary.GetDecision()
	switch isEnd := received.Type == record.TypeEnd; {
	case isEnd && !decision.IsFinal():
		return nil
	case isEnd && summary.Record.Epoch == received.Epoch && summary.Record.LastSequence == received.Sequence:
		return ErrDecided
	case isEnd:
		return ErrFenced
	case decision.GetEpoch(received.Epoch).Frames.Contains(received.Sequence):
		return ErrDecided
	case received.Compare(decision.Floor) <= 0:
		return ErrFinalGap
	}
	return nil
}

// checkLedger returns nil if the process may vote on the record of next. It requires the read lock.
func (s *Store) checkLedger(next *submission, summary *record.Summary) error {
	known, started := s.getLedgers(next.record.Match, summary), next.start.ledgers
	last, isFrame := started.GetLast().LedgerID, next.record.Type == record.TypeFrame
	switch {
	case summary.IsSealed(next.record.Epoch) || known.GetLast().Epoch > next.record.Epoch:
		return ErrFenced
	case !next.start.isVoter || known.GetLast().Compare(last) > 0 || known.DecidedThrough.Compare(last) >= 0,
		isFrame && (next.record.Compare(known.Floor) <= 0 || next.record.Compare(started.Floor) <= 0):
		return ErrNotVoter
	}
	return nil
}

// castVote sets the result of a record that is durable or refused. It runs under the write lock that makes the
// record visible, so an answer that shows a fence has every record that got a vote before it.
func (s *Store) castVote(next *submission) {
	received, start := &next.record, next.start
	state, err := s.loadMatch(received.Match)
	if err != nil {
		next.err = err
		return
	}
	if next.err == nil {
		next.err = s.checkLedger(next, &state.summary)
	}
	known := s.getLedgers(received.Match, &state.summary)
	if next.source.OnLedgers != nil && !known.IsEmpty() && !hasEqualLedgers(known, start.reported) {
		start.reported = known
		next.source.OnLedgers(received.Match, known)
	}
	switch key := (epochKey{received.Match, received.Epoch}); {
	case next.err != nil:
	case received.Type == record.TypeEnd && next.source.starts[key] == start:
		delete(next.source.starts, key)
	case received.Type == record.TypeFrame && start.freshSequence != 0 && received.Sequence >= start.freshSequence:
		start.freshSequence = 0
		if ledger := known.GetLast().LedgerID; ledger.Number > 1 && s.resumptions[key.match].Ledger != ledger {
			s.resumptions[key.match] = nodeapi.Resumption{Ledger: ledger, Sequence: received.Sequence}
		}
	}
}

// hasEqualLedgers is exact if known includes reported, which it does once the start is stored.
func hasEqualLedgers(known, reported cluster.LedgerSet) bool {
	return known.GetLast().LedgerID == reported.GetLast().LedgerID && len(known.Open) == len(reported.Open) &&
		known.DecidedThrough == reported.DecidedThrough && known.Floor == reported.Floor
}
