package replication

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"tuvalo.example/spectator/internal/archive/nodeapi"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/coordinator/store"
	"tuvalo.example/spectator/protocol"
)

// fence is the result of sending a record to its holders.
type fence struct {
	// replicas includes an empty answer for each holder that was removed.
	replicas []nodeapi.Replica
	failures []error
}

// fenceLedgers sends match to its holders. It returns once all have answered, or soon after isSufficient is true.
// If they know more than etcd, it stores that and returns store.ErrConflict.
func (d *Driver) fenceLedgers(ctx context.Context, match *store.Match, isSufficient func([]nodeapi.Replica) bool) (fence, error) {
	result := fence{replicas: listRemovedReplicas(&match.MatchRecord, d.Store.IsRemovedArchive)}
	nodes := slices.DeleteFunc(match.ListHolders(), d.Store.IsRemovedArchive)
	responses := d.Sender.StoreRecord(nodes, &match.MatchRecord)
	var timeout <-chan time.Time
	for pendingCount := len(nodes); pendingCount > 0; pendingCount-- {
		select {
		case <-timeout:
			pendingCount = 0
		case <-ctx.Done():
			result.failures, pendingCount = append(result.failures, ctx.Err()), 0
		case response := <-responses:
			if response.Err != nil {
				result.failures = append(result.failures, response.Err)
			} else if result.replicas = append(result.replicas, response.Body); timeout == nil && isSufficient(result.replicas) {
				timeout = time.After(d.Nodes.StragglerTimeout)
			}
		}
	}
	return result, d.importAnswers(context.WithoutCancel(ctx), *match, result.replicas)
}

// listRemovedReplicas returns the answers that stand for the removed holders of match.
func listRemovedReplicas(match *cluster.MatchRecord, isRemoved func(node string) bool) (replicas []nodeapi.Replica) {
	for _, node := range match.ListHolders() {
		if isRemoved(node) {
			replicas = append(replicas, nodeapi.Replica{Node: node, IsRemoved: true})
		}
	}
	return replicas
}

// importAnswers returns nil if replicas know no later state of match than its record.
func (d *Driver) importAnswers(ctx context.Context, match store.Match, replicas []nodeapi.Replica) error {
	merged, union := nodeapi.MergeRecord(match.MatchRecord, replicas), nodeapi.MergeSummaries(replicas)
	if !isRecordOutdated(&match.MatchRecord, &merged) && !union.Deleted && max(union.GetLastEpoch(), merged.Ledgers.GetLast().Epoch) <= match.Epoch {
		return nil
	}
	return cmp.Or(d.ImportAnswers(ctx, match, replicas), store.ErrConflict)
}

// isRecordOutdated reports whether merged, a result of nodeapi.MergeRecord, has a change that stored lacks.
func isRecordOutdated(stored, merged *cluster.MatchRecord) bool {
	_, hasNewLedgers := stored.Ledgers.Merge(merged.Ledgers)
	return hasNewLedgers || merged.Ledgers.DecidedThrough != stored.Ledgers.DecidedThrough ||
		merged.Decision.Through != stored.Decision.Through || merged.Version != stored.Version ||
		merged.Epoch != stored.Epoch || merged.IsFinished() != stored.IsFinished() || merged.KeepVersion != stored.KeepVersion
}

// proposeDecision also requires a quorum of the last ledger's nodes, because they may know a ledger that etcd has lost.
func proposeDecision(match *cluster.MatchRecord, replicas []nodeapi.Replica) (cluster.Decision, error) {
	answerCount := 0
	for _, member := range match.Ledgers.GetLast().Members {
		if nodeapi.FindReplica(replicas, member.Node).Node != "" {
			answerCount++
		}
	}
	if answerCount < nodeapi.Quorum {
		return cluster.Decision{}, fmt.Errorf("%d of archive nodes %v have answered; %d are required", answerCount, match.Archives, nodeapi.Quorum)
	}
	return nodeapi.ProposeDecision(match, replicas)
}

// fenceForProposal is fenceLedgers until the answers suffice for proposeDecision.
func (d *Driver) fenceForProposal(ctx context.Context, match *store.Match) (fence, error) {
	return d.fenceLedgers(ctx, match, func(replicas []nodeapi.Replica) bool {
		_, err := proposeDecision(&match.MatchRecord, replicas)
		return err == nil
	})
}

// FenceEpoch fences the ledgers of match, whose last one must be closing. It returns a timestamp that no saved frame
// exceeds, or after an error the highest that is known. A nil error proves that no End of the epoch was or will be
// confirmed. The error is CodeMatchEnded if a node holds that End, and store.ErrConflict if the record was outdated.
func (d *Driver) FenceEpoch(ctx context.Context, match store.Match) (last protocol.Microseconds, err error) {
	result, err := d.fenceForProposal(ctx, &match)
	union := nodeapi.MergeSummaries(result.replicas)
	for _, epoch := range union.Epochs {
		last = max(last, epoch.LastTimestamp)
	}
	for _, epoch := range match.Decision.Epochs {
		last = max(last, epoch.LastTimestamp)
	}
	if last = max(last, d.findLastPresentation(ctx, match.Key(), &union, result.replicas)); err != nil {
		return last, err
	} else if union.GetEpoch(match.Epoch).Ended {
		return last, protocol.Errorf(protocol.CodeMatchEnded, "the encoder of epoch %d ended match %q", match.Epoch, match.Match)
	} else if _, err := proposeDecision(&match.MatchRecord, result.replicas); err != nil {
		return last, result.explainError(err)
	}
	return last, nil
}

func (f fence) explainError(err error) error {
	return errors.Join(err, errors.Join(f.failures...))
}

// FindEndedMatches returns, by match, the last frame of each epoch that has an End on a node that answers.
// It fences nothing. One End suffices, because an origin sends it only after the frames before it.
func (d *Driver) FindEndedMatches(ctx context.Context, matches []cluster.Assignment) map[string]protocol.FrameID {
	records := make([]cluster.MatchRecord, len(matches))
	for index, match := range matches {
		records[index].Assignment = match
	}
	lastFrames := map[string]protocol.FrameID{}
	for index, replicas := range d.Nodes.QueryReplicas(ctx, records, map[string]bool{}) {
		union := nodeapi.MergeSummaries(replicas)
		if epoch := union.GetEpoch(matches[index].Epoch); epoch.Ended {
			lastFrames[matches[index].Match] = protocol.FrameID{Epoch: epoch.Epoch, Sequence: epoch.EndSequence}
		}
	}
	return lastFrames
}
