package nodeapi

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"time"

	"tuvalo.example/spectator/internal/archive/record"
	"tuvalo.example/spectator/internal/cluster"
)

// Answers collects what the nodes of Set say about one match.
type Answers struct {
	Set      cluster.ReplicaSet
	Replicas []Replica
	reasons  []string
}

// Add records one node's answer or failure.
func (a *Answers) Add(replica Replica, err error) {
	if err != nil {
		a.reasons = append(a.reasons, err.Error())
		return
	}
	a.Replicas = append(a.Replicas, replica)
	if replica.Trust != record.TrustFull {
		a.reasons = append(a.reasons, replica.Node+": not reconciled with its peers yet")
	} else if IsOutdated(a.Set, []Replica{replica}) {
		a.reasons = append(a.reasons, replica.Node+": the match has moved to other nodes")
	}
}

// CanProveAbsence reports whether a frame that the answers neither hold nor mark as lost was never saved.
func (a *Answers) CanProveAbsence() bool { return CanProveAbsence(a.Set, a.Replicas) }

// FormatReasons says why each node that has answered or failed cannot prove that a frame is absent.
func (a *Answers) FormatReasons() string { return strings.Join(a.reasons, "; ") }

// AreAllTrusted reports whether every node has answered, and holds each record for which it has ever voted.
func (a *Answers) AreAllTrusted() bool {
	isDoubtful := func(replica Replica) bool {
		return replica.Trust != record.TrustFull || isSuperseded(a.Replicas, replica.Node)
	}
	return len(a.Replicas) == ReplicaCount && len(a.Set.ListHolders()) == ReplicaCount &&
		a.CanProveAbsence() && !slices.ContainsFunc(a.Replicas, isDoubtful)
}

// CountVoters returns how many of replicas are from voters of set, or of the latest set that one of them stores.
// A confirmed deletion has reached one of any Quorum of these, but maybe no node that has left.
func CountVoters(set cluster.ReplicaSet, replicas []Replica) (count int) {
	for index := range replicas {
		if stored := replicas[index].Summary.GetReplicaSet(); stored.Version > set.Version {
			set = stored
		}
	}
	for _, node := range set.Archives {
		if FindReplica(replicas, node).Node != "" {
			count++
		}
	}
	return count
}

// FindQuorumEpoch returns the copy of an epoch whose last frame is the highest that a Quorum of replicas has reached.
// It requires that many replicas.
func FindQuorumEpoch(replicas []Replica, epoch uint32) record.EpochSummary {
	var copies []record.EpochSummary
	for _, replica := range replicas {
		copies = append(copies, replica.Summary.GetEpoch(epoch))
	}
	slices.SortFunc(copies, func(a, b record.EpochSummary) int {
		return cmp.Compare(b.Frames.GetLast(), a.Frames.GetLast())
	})
	return copies[Quorum-1]
}

// CollectAnswers receives one of responses for each holder of set. It calls judge after each, and returns early
// once the answers have been sufficient for stragglerTimeout. getReplica converts the body of a response.
func CollectAnswers[T any](
	ctx context.Context, set cluster.ReplicaSet, responses <-chan Response[T], getReplica func(T) Replica,
	judge func(*Answers) (isSufficient bool, stragglerTimeout time.Duration),
) *Answers {
	answers := &Answers{Set: set}
	var timeout <-chan time.Time
	for range set.ListHolders() {
		select {
		case response := <-responses:
			answers.Add(getReplica(response.Body), response.Err)
		case <-timeout:
			return answers
		case <-ctx.Done():
			answers.Add(Replica{}, ctx.Err())
			return answers
		}
		timeout = nil
		if isSufficient, stragglerTimeout := judge(answers); isSufficient {
			timeout = time.After(stragglerTimeout)
		}
	}
	return answers
}

// QueryMatch returns soon after further answers could add no saved frame. If not
// isFinal, the union may lack saved frames.
func (c *Client) QueryMatch(
	ctx context.Context, match *cluster.MatchRecord,
) (answers *Answers, union record.Summary, isFinal bool) {
	queries := []ReplicaQuery{NewReplicaQuery(&match.Assignment)}
	responses := CallNodes[[1]Replica](context.WithoutCancel(ctx), c, match.ListHolders(), ReplicasPath, queries)
	getReplica := func(body [1]Replica) Replica { return body[0] }
	answers = CollectAnswers(ctx, match.ReplicaSet, responses, getReplica, func(a *Answers) (bool, time.Duration) {
		replicas, hasUnconfirmedEnd := omitUnconfirmedEnds(match, a.Replicas)
		union, isFinal = MergeReplicas(match, replicas)
		// One node alone may have missed a tombstone or a seal.
		isSufficient := isFinal && (union.Deleted || CountVoters(a.Set, a.Replicas) >= Quorum) &&
			!union.HasLostFrames() && !slices.ContainsFunc(union.Epochs, hasUnsealedGap) &&
			(union.Deleted || !hasUnconfirmedEnd && !hasLaggingQuorum(match, &union, a.Replicas))
		if union.Deleted || union.IsSelfContained(match.Epoch) {
			return isSufficient, 0
		}
		return isSufficient, c.StragglerTimeout
	})
	return answers, union, isFinal
}

// omitUnconfirmedEnds returns replicas without each End that only one of them holds. Until
// the coordinators have recorded such an End, the other nodes can seal its epoch for another encoder.
func omitUnconfirmedEnds(match *cluster.MatchRecord, replicas []Replica) (result []Replica, hasOmitted bool) {
	if match.IsFinished() {
		return replicas, false
	}
	holderCounts := map[uint32]int{}
	for _, replica := range replicas {
		for _, epoch := range replica.Summary.Epochs {
			if epoch.Ended {
				holderCounts[epoch.Epoch]++
			}
		}
	}
	for _, replica := range replicas {
		replica.Summary.Epochs = slices.Clone(replica.Summary.Epochs)
		for index := range replica.Summary.Epochs {
			if epoch := &replica.Summary.Epochs[index]; epoch.Ended && holderCounts[epoch.Epoch] < Quorum {
				epoch.Ended, epoch.EndSequence, hasOmitted = false, 0, true
			}
		}
		result = append(result, replica)
	}
	return result, hasOmitted
}

// hasUnsealedGap reports whether another node could add frames to the replay of a closed epoch.
func hasUnsealedGap(epoch record.EpochSummary) bool {
	return (epoch.Ended || epoch.SequenceLimit != 0) && len(epoch.ListUnproven()) > 0
}

// hasLaggingQuorum reports whether another node's answer could show that the last frames of an open
// epoch are saved. While frames arrive, replicas differ by those in flight. It requires a Quorum of replicas.
func hasLaggingQuorum(match *cluster.MatchRecord, union *record.Summary, replicas []Replica) bool {
	const maxInFlightDuration = time.Second
	return !match.IsFinished() && slices.ContainsFunc(union.Epochs, func(epoch record.EpochSummary) bool {
		lag := (epoch.LastTimestamp - FindQuorumEpoch(replicas, epoch.Epoch).LastTimestamp).Duration()
		isIdle := match.Stalled || match.Abandoned || epoch.Epoch < union.GetLastEpoch()
		return !epoch.Ended && epoch.SequenceLimit == 0 && (lag > maxInFlightDuration || lag > 0 && isIdle)
	})
}
