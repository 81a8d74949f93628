// Package seal closes an epoch on its archive nodes before its replacement, and finds the epochs that have ended.
package seal

import (
	"context"
	"fmt"
	"slices"
	"time"

	"tuvalo.example/spectator/internal/archive/nodeapi"
	"tuvalo.example/spectator/internal/archive/record"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/protocol"
)

// Service is safe for concurrent use.
type Service struct{ Nodes *nodeapi.Client }

// SealEpoch stops the acknowledgements of match.Epoch, and returns a timestamp that
// no acknowledged frame exceeds. After an error, last is the highest that is known,
// and the next epoch's origin seals before it acknowledges a frame. The error is
// CodeMatchEnded if the archive holds the epoch's end, and nil proves that it does not.
func (s *Service) SealEpoch(ctx context.Context, match cluster.MatchRecord) (last protocol.Microseconds, err error) {
	request := nodeapi.SealRequest{ReplicaQuery: nodeapi.NewReplicaQuery(&match.Assignment), Epoch: match.Epoch}
	answers := s.sendSeal(ctx, request)
	union := nodeapi.MergeSummaries(answers.Replicas)
	for _, epoch := range union.Epochs {
		last = max(last, epoch.LastTimestamp)
	}
	if union.GetEpoch(match.Epoch).Ended {
		return last, protocol.Errorf(protocol.CodeMatchEnded, "the encoder of epoch %d ended match %q", match.Epoch, match.Match)
	}
	if !answers.CanProveAbsence() {
		return last, fmt.Errorf("too few reconciled archive nodes sealed epoch %d of match %s (%s)",
			match.Epoch, match.Match, answers.FormatReasons())
	}
	s.sendLimits(ctx, nodeapi.MergeRequest{ReplicaQuery: request.ReplicaQuery, Markers: planLimits(answers, match.Epoch)})
	return last, nil
}

// FindUnsealedEpoch returns the last closed epoch of match to which SealGaps can add a limit, or 0.
func FindUnsealedEpoch(match *cluster.MatchRecord, union *record.Summary) uint32 {
	if union.Deleted || union.HasLostFrames() {
		return 0
	}
	for number := match.Epoch; number > 0; number-- {
		epoch := union.GetEpoch(number)
		isClosed := number < match.Epoch || match.IsFinished() && epoch.Ended
		hasUnconfirmedEnd := number < match.Epoch && epoch.Ended && epoch.SequenceLimit == 0
		if hasUnconfirmedEnd || isClosed && len(epoch.ListUnproven()) > 0 && (!hasLossRecord(epoch) || epoch.SequenceLimit == 0) {
			return number
		}
	}
	return 0
}

// SealGaps makes the gaps and the lengths of the closed epochs of match permanent, so that a returning node cannot
// change its recording. It does nothing without a quorum, which must have the End if that has closed the epoch.
func (s *Service) SealGaps(ctx context.Context, match cluster.MatchRecord) {
	answers, union, _ := s.Nodes.QueryMatch(ctx, &match)
	request := nodeapi.SealRequest{ReplicaQuery: nodeapi.NewReplicaQuery(&match.Assignment), Epoch: FindUnsealedEpoch(&match, &union)}
	if request.Epoch == match.Epoch {
		answers.Replicas = slices.DeleteFunc(answers.Replicas, func(replica nodeapi.Replica) bool { return !replica.Summary.HasEnd() })
	}
	if request.Epoch == 0 || !answers.CanProveAbsence() {
		return
	}
	// An encoder that has missed the confirmation repeats its last frames and its End, so only absent frames are fenced.
	// That is unsafe after an earlier seal of the whole epoch, whose limits may exclude others.
	if epoch := union.GetEpoch(request.Epoch); epoch.Ended && !union.IsSealed(epoch.Epoch) {
		request.FencedFrames = epoch.ListUnproven()
	}
	answers = s.sendSeal(ctx, request)
	lacksUnfencedFrame := len(request.FencedFrames) > 0 && !new(nodeapi.MergeSummaries(answers.Replicas)).HasFrames(&union)
	if !answers.CanProveAbsence() || lacksUnfencedFrame {
		return
	}
	limits := planLimits(answers, request.Epoch)
	for _, sequences := range request.FencedFrames { // for a node that has missed the request
		limits.Add(new(record.NewFrameFence("", request.Epoch, sequences)))
	}
	s.sendLimits(ctx, nodeapi.MergeRequest{ReplicaQuery: request.ReplicaQuery, Markers: limits})
}

// planLimits returns the seals that tell replays that a third node's other frames were not saved. answers must
// prove absence. The seals are permanent, so none may exclude a lost frame, which can return with an old disk.
func planLimits(answers *nodeapi.Answers, lastEpoch uint32) (limits record.Summary) {
	union := nodeapi.MergeSummaries(answers.Replicas)
	var lastTimestamp protocol.Microseconds
	for index := range lastEpoch {
		epoch := union.GetEpoch(index + 1)
		hasLoss, tail := hasLossRecord(epoch), epoch
		isOpen := !epoch.Ended && epoch.SequenceLimit == 0 && epoch.TimestampLimit == 0
		if epoch.Epoch == lastEpoch && isOpen && !hasLoss && answers.AreAllTrusted() {
			// The recording would change if the only node with the last frames crashed before their repair.
			tail = nodeapi.FindQuorumEpoch(answers.Replicas, epoch.Epoch)
		}
		last := tail.Frames.GetLast()
		lastTimestamp = max(lastTimestamp, tail.LastTimestamp)
		if epoch.SequenceLimit == 0 && !hasLostTail(epoch) {
			limits.Add(new(record.NewSeal("", epoch.Epoch, last+1, 0)))
		}
		if last > 0 && !hasLoss {
			for _, gap := range (record.RangeSet{{First: 1, Last: last}}).Subtract(epoch.Frames) {
				limits.Add(new(record.NewGapSeal("", epoch.Epoch, gap)))
			}
		}
	}
	if !slices.ContainsFunc(union.Epochs, hasLostTail) {
		limits.Add(new(record.NewSeal("", lastEpoch, 0, lastTimestamp+1)))
	}
	return limits
}

func hasLossRecord(epoch record.EpochSummary) bool {
	return len(epoch.Undeniable) > 0 || epoch.TailLossVersion != 0
}

func hasLostTail(epoch record.EpochSummary) bool {
	return epoch.ListLost().GetLast() > epoch.Frames.GetLast()
}

func (s *Service) sendSeal(ctx context.Context, request nodeapi.SealRequest) *nodeapi.Answers {
	nodes := request.ListHolders()
	responses := nodeapi.CallNodes[nodeapi.Replica](context.WithoutCancel(ctx), s.Nodes, nodes, nodeapi.SealPath, request)
	return nodeapi.CollectAnswers(ctx, request.ReplicaSet, responses, func(body nodeapi.Replica) nodeapi.Replica { return body },
		func(answers *nodeapi.Answers) (bool, time.Duration) {
			return answers.CanProveAbsence(), s.Nodes.StragglerTimeout
		})
}

// sendLimits waits for a quorum. Without the limits a replay needs more nodes, but is still right.
func (s *Service) sendLimits(ctx context.Context, request nodeapi.MergeRequest) {
	nodes, requests := request.ListHolders(), []nodeapi.MergeRequest{request}
	responses := nodeapi.CallNodes[[]nodeapi.Replica](context.WithoutCancel(ctx), s.Nodes, nodes, nodeapi.MergePath, requests)
	for count, storedCount := 0, 0; count < len(nodes) && storedCount < nodeapi.Quorum; count++ {
		select {
		case response := <-responses:
			if response.Err == nil {
				storedCount++
			}
		case <-ctx.Done():
			return
		}
	}
}
