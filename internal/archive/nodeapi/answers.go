package nodeapi

import (
	"context"
	"strings"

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

// QueryMatch returns as soon as further answers could add no saved frame. If not
// isFinal, the union may lack saved frames.
func (c *Client) QueryMatch(
	ctx context.Context, match *cluster.MatchRecord,
) (answers *Answers, union record.Summary, isFinal bool) {
	queries := []ReplicaQuery{NewReplicaQuery(&match.Assignment)}
	responses := CallNodes[[1]Replica](context.WithoutCancel(ctx), c, match.ListHolders(), ReplicasPath, queries)
	answers = &Answers{Set: match.ReplicaSet}
	for range match.ListHolders() {
		response := <-responses
		answers.Add(response.Body[0], response.Err)
		union, isFinal = MergeReplicas(match, answers.Replicas)
		if isFinal && !union.HasLostFrames() {
			break
		}
	}
	return answers, union, isFinal
}
