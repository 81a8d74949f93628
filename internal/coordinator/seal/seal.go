// Package seal closes an epoch on its archive nodes before its replacement, and finds the epochs that have ended.
package seal

import (
	"context"
	"fmt"

	"tuvalo.example/spectator/internal/archive/nodeapi"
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
	// The third node may hold later frames. The limit tells replays that they were not saved.
	request.TimestampLimit = last + 1
	s.sendSeal(ctx, request)
	return last, nil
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
