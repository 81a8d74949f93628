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
	nodeCount int
	replicas  []nodeapi.Replica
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
	}
}

func (q *quorum) countReplicas(minTrust record.Trust) (count int) {
	for _, replica := range q.replicas {
		if replica.Trust >= minTrust {
			count++
		}
	}
	return count
}

// canDeny reports whether a frame that none of the replicas holds was never saved.
// Two nodes that lost nothing overlap with every pair that saved a frame. The union of
// all nodes is what reconciling would give, so restarted nodes count in it.
func (q *quorum) canDeny() bool {
	return q.countReplicas(record.TrustFull) >= nodeapi.Quorum ||
		len(q.replicas) == q.nodeCount && q.countReplicas(record.TrustVote) >= nodeapi.Quorum
}

// isSelfContained reports whether a summary proves by itself that no frame is missing.
func isSelfContained(summary *record.Summary, lastEpoch uint32) bool {
	for index := range lastEpoch {
		epoch := summary.GetEpoch(index + 1)
		if !epoch.Ended || epoch.EndSequence > 0 && len(record.RangeSet{{First: 1, Last: epoch.EndSequence}}.Subtract(epoch.Frames)) > 0 {
			return false
		}
	}
	return true
}

// queryReplicas returns as soon as further answers could add no saved frame.
func (s *Service) queryReplicas(ctx context.Context, match *cluster.MatchRecord) *quorum {
	queries := []nodeapi.ReplicaQuery{nodeapi.NewReplicaQuery(&match.Assignment)}
	responses := nodeapi.CallNodes[[1]nodeapi.Replica](ctx, s.nodes, match.Archives, nodeapi.ReplicasPath, queries)
	answers := &quorum{nodeCount: len(match.Archives)}
	for range match.Archives {
		response := <-responses
		answers.addAnswer(response.Body[0], response.Err)
		if union := nodeapi.MergeSummaries(answers.replicas); answers.canDeny() || isSelfContained(&union, match.Epoch) {
			break
		}
	}
	return answers
}

// SealEpoch stops the acknowledgements of match.Epoch, and returns a timestamp that
// no acknowledged frame exceeds. After an error, last is the highest that is known,
// and the next epoch's origin seals before it acknowledges a frame. The error is
// CodeMatchEnded if the archive holds the epoch's end, and nil proves that it does not.
func (s *Service) SealEpoch(ctx context.Context, match cluster.MatchRecord) (last protocol.Microseconds, err error) {
	ctx, cancel := context.WithTimeout(ctx, sealTimeout)
	defer cancel()
	request := nodeapi.SealRequest{ReplicaQuery: nodeapi.NewReplicaQuery(&match.Assignment), Epoch: match.Epoch}
	answers := s.sendSeal(ctx, match.Archives, request)
	union := nodeapi.MergeSummaries(answers.replicas)
	for _, epoch := range union.Epochs {
		last = max(last, epoch.LastTimestamp)
	}
	if union.GetEpoch(match.Epoch).Ended {
		return last, protocol.Errorf(protocol.CodeMatchEnded, "the encoder of epoch %d ended match %q", match.Epoch, match.Match)
	}
	if !answers.canDeny() {
		return last, fmt.Errorf("only %d archive nodes that are reconciled sealed epoch %d of match %s (%s)",
			answers.countReplicas(record.TrustFull), match.Epoch, match.Match, strings.Join(answers.reasons, "; "))
	}
	// The third node may hold later frames. The limit tells replays that they were not saved.
	request.TimestampLimit = last + 1
	s.sendSeal(ctx, match.Archives, request)
	return last, nil
}

func (s *Service) sendSeal(ctx context.Context, nodes []string, request nodeapi.SealRequest) *quorum {
	responses := nodeapi.CallNodes[nodeapi.Replica](context.WithoutCancel(ctx), s.nodes, nodes, nodeapi.SealPath, request)
	answers := &quorum{nodeCount: len(nodes)}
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
