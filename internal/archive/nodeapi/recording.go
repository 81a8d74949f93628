package nodeapi

import (
	"context"
	"errors"
	"slices"
	"time"

	"tuvalo.example/spectator/internal/archive/record"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/protocol"
)

// maxInFlightDuration is how far the copies of a live match differ while its frames arrive.
const maxInFlightDuration = time.Second

// Recording is what the holders of a match say about it.
type Recording struct {
	// Match is the result of MergeRecord.
	Match cluster.MatchRecord
	// Replicas are the answers after ExcludeConflicts and excludeUnverified.
	Replicas []Replica
	// IsDeleted is true if one of them has a tombstone.
	IsDeleted bool
	// Decision and Err are the results of ReadDecision. Err also names the nodes that have failed.
	Decision cluster.Decision
	Err      error
}

// QueryRecording asks the holders of match, and those that their answers name. It returns
// soon after further answers could neither add a saved frame nor show a deletion.
func (c *Client) QueryRecording(ctx context.Context, match *cluster.MatchRecord) Recording {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var replicas []Replica
	var failures []error
	var asked []string
	responses := make(chan Response[[1]Replica])
	recording := newRecording(match, nil)
	for timeout, isWaiting := (<-chan time.Time)(nil), true; isWaiting; {
		for _, node := range recording.Match.ListHolders() {
			if !slices.Contains(asked, node) {
				asked = append(asked, node)
				go c.forwardReplica(ctx, node, match.Key(), responses)
			}
		}
		if len(replicas)+len(failures) == len(asked) {
			break
		}
		select {
		case response := <-responses:
			if response.Err != nil {
				failures = append(failures, response.Err)
			} else {
				replicas = append(replicas, response.Body[0])
				recording = newRecording(match, replicas)
			}
			if timeout = nil; recording.IsDeleted ||
				recording.isSufficient() && recording.Decision.IsFinal() && !recording.NeedsCurrentRecord() && !mayConflict(&recording) {
				isWaiting = false
			} else if recording.isSufficient() && !mayConflict(&recording) {
				timeout = time.After(c.StragglerTimeout)
			}
		case <-timeout:
			isWaiting = false
		case <-ctx.Done():
			failures, isWaiting = append(failures, ctx.Err()), false
		}
	}
	if !recording.IsDeleted && (recording.mayPredateDecision(match) || recording.mayPredateEnd(match)) {
		return c.QueryRecording(ctx, &recording.Match)
	}
	if !recording.IsDeleted {
		recording.Replicas = c.ExcludeConflicts(ctx, &recording.Match, replicas)
		recording.Decision, recording.Err = ReadDecision(&recording.Match, recording.Replicas)
		recording.excludeUnverified()
	}
	if recording.Err != nil {
		recording.Err = errors.Join(recording.Err, errors.Join(failures...))
	}
	return recording
}

// forwardReplica lets the request finish after ctx has ended, which keeps its connection.
func (c *Client) forwardReplica(ctx context.Context, node string, key cluster.MatchKey, responses chan<- Response[[1]Replica]) {
	response := <-CallNodes[[1]Replica](context.WithoutCancel(ctx), c, []string{node}, ReplicasPath, []ReplicaQuery{{Match: key}})
	select {
	case responses <- response:
	case <-ctx.Done():
	}
}

func newRecording(match *cluster.MatchRecord, replicas []Replica) Recording {
	r := Recording{Match: MergeRecord(*match, replicas), Replicas: replicas}
	r.IsDeleted = slices.ContainsFunc(replicas, func(replica Replica) bool { return replica.Summary.Deleted })
	if slices.ContainsFunc(replicas, func(replica Replica) bool { return len(replica.Summary.Epochs) > 0 }) {
		r.Match.AddLegacyLedger()
	}
	r.Decision, r.Err = ReadDecision(&r.Match, replicas)
	return r
}

// mayPredateDecision reports whether decided frames would count as lost, although the answers may be older than their
// decision. queried is the record from before the requests.
func (r *Recording) mayPredateDecision(queried *cluster.MatchRecord) bool {
	if r.Match.Decision.Through == queried.Decision.Through || len(ListAbsentHolders(&r.Match, r.Replicas)) > 0 {
		return false
	}
	union := MergeSummaries(r.Replicas)
	return slices.ContainsFunc(r.Match.Decision.Epochs, func(epoch cluster.DecidedEpoch) bool {
		return len(epoch.Frames.Subtract(union.GetEpoch(epoch.Epoch).Frames)) > 0
	})
}

// mayPredateEnd reports whether one answer has brought the end of the match, and another may lack the frames before it.
func (r *Recording) mayPredateEnd(queried *cluster.MatchRecord) bool {
	last := r.Match.Ledgers.GetLast().LedgerID
	return r.Match.State == protocol.MatchEnded && r.Err == nil && !r.Decision.IsFinal() &&
		last.Compare(queried.Ledgers.GetLast().LedgerID) > 0 &&
		slices.ContainsFunc(r.Replicas, func(replica Replica) bool { return !replica.knowsLedger(last) })
}

// isSufficient reports whether the recording needs no further answer. One node alone may have missed a tombstone.
func (r *Recording) isSufficient() bool {
	if r.Err != nil || r.countArchiveAnswers() < Quorum {
		return false
	}
	union := MergeSummaries(r.Replicas)
	if _, hasEnd := FindConfirmedEnd(&r.Match, r.Replicas); !hasEnd && union.GetEpoch(r.Match.Epoch).Ended {
		return false
	}
	return !slices.ContainsFunc(r.Decision.Epochs, func(epoch cluster.DecidedEpoch) bool {
		held := union.GetEpoch(epoch.Epoch)
		return epoch.HasLoss() || len(epoch.Frames.Subtract(held.Frames)) > 0 || !r.Decision.IsFinal() && r.hasLaggingQuorum(&held)
	})
}

// NeedsCurrentRecord reports whether only a coordinator can rule out a later state of the match. One node may have missed
// a deletion. A closing ledger names no processes, so two of its nodes may lack its successor if one has an old disk.
func (r *Recording) NeedsCurrentRecord() bool {
	hasEnd := func(replica Replica) bool { return replica.Summary.GetEpoch(r.Match.Epoch).Ended }
	if r.Match.Ledgers.GetLast().IsClosing() && !r.Match.Decision.IsFinal() && (!r.Match.IsFinished() || !slices.ContainsFunc(r.Replicas, hasEnd)) {
		return r.countArchiveAnswers() < len(r.Match.Archives)
	}
	return r.countArchiveAnswers() < min(Quorum, len(r.Match.Archives))
}

// countArchiveAnswers returns how many of Match.Archives have answered. A confirmed deletion
// has reached one of any Quorum of these, but maybe no node that has left.
func (r *Recording) countArchiveAnswers() (count int) {
	for _, replica := range r.Replicas {
		if slices.Contains(r.Match.Archives, replica.Node) {
			count++
		}
	}
	return count
}

// hasLaggingQuorum reports whether another node's answer could show that undecided frames of held are saved.
func (r *Recording) hasLaggingQuorum(held *record.EpochSummary) bool {
	voters := ListUnfencedVoters(&r.Match, r.Replicas)
	replicated := ListReplicatedFrames(voters, held.Epoch).Union(r.Match.Decision.GetEpoch(held.Epoch).Frames)
	unconfirmed := held.Frames.Intersect(cluster.ListAboveFloor(held.Epoch, r.Match.Ledgers.Floor)).Subtract(replicated)
	if len(unconfirmed) == 0 || r.Match.Ledgers.GetLast().IsClosing() {
		return false
	}
	currentCount := 0
	for _, voter := range voters {
		if (held.LastTimestamp - voter.Summary.GetEpoch(held.Epoch).LastTimestamp).Duration() <= maxInFlightDuration {
			currentCount++
		}
	}
	return r.Match.Stalled || unconfirmed[0].First < replicated.GetLast() || currentCount < Quorum
}

// mayConflict reports whether the digests alone show a conflict, which a further answer may resolve.
func mayConflict(r *Recording) bool {
	return slices.ContainsFunc(r.Decision.Epochs, func(epoch cluster.DecidedEpoch) bool {
		copies := listCopies(r.Replicas, epoch.Epoch)
		if epoch.Digest != 0 {
			copies = append(copies, &epochCopy{frames: epoch.Frames, digest: epoch.Digest})
		}
		return slices.ContainsFunc(copies, func(held *epochCopy) bool {
			return slices.ContainsFunc(copies, func(other *epochCopy) bool {
				return held.digest != other.digest && slices.Equal(held.frames, other.frames)
			})
		})
	})
}

// ListAbsentHolders returns the holders of match of which replicas have no answer.
func ListAbsentHolders(match *cluster.MatchRecord, replicas []Replica) []string {
	return slices.DeleteFunc(match.ListHolders(), func(node string) bool { return FindReplica(replicas, node).Node != "" })
}
