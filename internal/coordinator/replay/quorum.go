package replay

import (
	"context"
	"fmt"
	"strings"
	"time"

	"tuvalo.example/spectator/internal/archive/nodeapi"
	"tuvalo.example/spectator/internal/archive/record"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/protocol"
)

// sealTimeout bounds how long a new epoch waits for the archive.
const sealTimeout = time.Second

// quorum collects the answers of a match's nodes.
type quorum struct {
	set      cluster.ReplicaSet
	replicas []nodeapi.Replica
	// reasons says why each node that has answered or failed cannot deny a frame.
	reasons []string
}

func (q *quorum) addAnswer(replica nodeapi.Replica, err error) {
	if err != nil {
		q.reasons = append(q.reasons, err.Error())
		return
	}
	q.replicas = append(q.replicas, replica)
	if replica.Trust != record.TrustFull {
		q.reasons = append(q.reasons, replica.Node+": not reconciled with its peers yet")
	} else if nodeapi.IsOutdated(q.set, []nodeapi.Replica{replica}) {
		q.reasons = append(q.reasons, replica.Node+": the match has moved to other nodes")
	}
}

func (q *quorum) canDeny() bool { return nodeapi.CanDeny(q.set, q.replicas) }

// queryReplicas returns as soon as further answers could add no saved frame. If not
// isFinal, the union may lack saved frames.
func (s *Service) queryReplicas(ctx context.Context, match *cluster.MatchRecord) (answers *quorum, union record.Summary, isFinal bool) {
	queries := []nodeapi.ReplicaQuery{nodeapi.NewReplicaQuery(&match.Assignment)}
	responses := nodeapi.CallNodes[[1]nodeapi.Replica](ctx, s.nodes, match.ListHolders(), nodeapi.ReplicasPath, queries)
	answers = &quorum{set: match.ReplicaSet}
	for range match.ListHolders() {
		response := <-responses
		answers.addAnswer(response.Body[0], response.Err)
		if union, isFinal = nodeapi.MergeReplicas(match, answers.replicas); isFinal && !union.HasLostFrames() {
			break
		}
	}
	return answers, union, isFinal
}

// SealEpoch stops the acknowledgements of match.Epoch, and returns a timestamp that
// no acknowledged frame exceeds. After an error, last is the highest that is known,
// and the next epoch's origin seals before it acknowledges a frame. The error is
// CodeMatchEnded if the archive holds the epoch's end, and nil proves that it does not.
func (s *Service) SealEpoch(ctx context.Context, match cluster.MatchRecord) (last protocol.Microseconds, err error) {
	ctx, cancel := context.WithTimeout(ctx, sealTimeout)
	defer cancel()
	request := nodeapi.SealRequest{ReplicaQuery: nodeapi.NewReplicaQuery(&match.Assignment), Epoch: match.Epoch}
	answers := s.sendSeal(ctx, request)
	union := nodeapi.MergeSummaries(answers.replicas)
	for _, epoch := range union.Epochs {
		last = max(last, epoch.LastTimestamp)
	}
	if union.GetEpoch(match.Epoch).Ended {
		return last, protocol.Errorf(protocol.CodeMatchEnded, "the encoder of epoch %d ended match %q", match.Epoch, match.Match)
	}
	if !answers.canDeny() {
		return last, fmt.Errorf("too few reconciled archive nodes sealed epoch %d of match %s (%s)",
			match.Epoch, match.Match, strings.Join(answers.reasons, "; "))
	}
	// The third node may hold later frames. The limit tells replays that they were not saved.
	request.TimestampLimit = last + 1
	s.sendSeal(ctx, request)
	return last, nil
}

func (s *Service) sendSeal(ctx context.Context, request nodeapi.SealRequest) *quorum {
	nodes := request.ListHolders()
	responses := nodeapi.CallNodes[nodeapi.Replica](context.WithoutCancel(ctx), s.nodes, nodes, nodeapi.SealPath, request)
	answers := &quorum{set: request.ReplicaSet}
	for count := 0; count < len(nodes) && !answers.canDeny(); count++ {
		select {
		case response := <-responses:
			answers.addAnswer(response.Body, response.Err)
		case <-ctx.Done():
			answers.addAnswer(nodeapi.Replica{}, ctx.Err())
			return answers
		}
	}
	return answers
}
