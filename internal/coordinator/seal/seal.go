// Package seal closes an epoch on its archive nodes before its replacement, and finds the epochs that have ended.
package seal

import (
	"context"
	"fmt"
	"slices"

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
	limits := nodeapi.MergeRequest{ReplicaQuery: request.ReplicaQuery, Markers: planLimits(&union, match.Epoch, last)}
	s.sendLimits(ctx, limits)
	return last, nil
}

// planLimits returns the seals that tell replays that a third node's later frames were not saved.
// They are permanent, so none may exclude a lost frame, which can return with an old disk.
func planLimits(union *record.Summary, lastEpoch uint32, lastTimestamp protocol.Microseconds) (limits record.Summary) {
	for index := range lastEpoch {
		if epoch := union.GetEpoch(index + 1); epoch.SequenceLimit == 0 && !hasLostTail(epoch) {
			limits.Add(new(record.NewSeal("", epoch.Epoch, epoch.Frames.GetLast()+1, 0)))
		}
	}
	if !slices.ContainsFunc(union.Epochs, hasLostTail) {
		limits.Add(new(record.NewSeal("", lastEpoch, 0, lastTimestamp+1)))
	}
	return limits
}

func hasLostTail(epoch record.EpochSummary) bool {
	return epoch.ListLost().GetLast() > epoch.Frames.GetLast()
}

func (s *Service) sendSeal(ctx context.Context, request nodeapi.SealRequest) *nodeapi.Answers {
	nodes := request.ListHolders()
	responses := nodeapi.CallNodes[nodeapi.Replica](context.WithoutCancel(ctx), s.Nodes, nodes, nodeapi.SealPath, request)
	answers := &nodeapi.Answers{Set: request.ReplicaSet}
	for count := 0; count < len(nodes) && !answers.CanProveAbsence(); count++ {
		select {
		case response := <-responses:
			answers.Add(response.Body, response.Err)
		case <-ctx.Done():
			answers.Add(nodeapi.Replica{}, ctx.Err())
			return answers
		}
	}
	return answers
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
