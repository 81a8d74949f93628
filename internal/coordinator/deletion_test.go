package coordinator

import (
	"net"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"tuvalo.example/spectator/internal/archive/nodeapi"
	"tuvalo.example/spectator/internal/archive/record"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/localcluster"
	"tuvalo.example/spectator/internal/netio/httpapi"
	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

// serveReplicas makes the archive nodes answer that they hold the frames of a match through getLastSequence.
func (f *fixture) serveReplicas(getLastSequence func(match string) uint32) {
	f.serveReplicasOn(f.layout.ListNodes(cluster.RoleArchive), getLastSequence)
}

func (f *fixture) serveReplicasOn(members []*localcluster.Node, getLastSequence func(match string) uint32) {
	for _, member := range members {
		server := &http.Server{Handler: jsonHandler(func(request *http.Request, _ string) (any, error) {
			if request.URL.Path == nodeapi.ComparisonPath { // no match is settled
				return nodeapi.ComparisonPage{EndShard: cluster.ShardCount}, nil
			}
			var queries []nodeapi.ReplicaQuery
			err := httpapi.ReadJSON(request, 1<<20, &queries)
			replicas := make([]nodeapi.Replica, len(queries))
			for index, query := range queries {
				frames := record.RangeSet{{First: 1, Last: getLastSequence(query.Match.Name())}}
				replicas[index] = nodeapi.Replica{Node: member.ID, HasLegacyVotes: true}
				replicas[index].Summary.Epochs = []record.EpochSummary{{Epoch: 1, Frames: frames}}
			}
			return replicas, err
		})}
		listener := testenv.Must(net.Listen("tcp", member.Internal.String()))(f.t)
		go func() { _ = server.Serve(listener) }()
		f.t.Cleanup(func() { _ = server.Close() })
	}
}

// serveGrowingReplicas gives the match "saving" a further frame in each answer.
func (f *fixture) serveGrowingReplicas() {
	var lastSequence atomic.Uint32
	f.serveReplicas(func(match string) uint32 {
		if match == "saving" {
			return lastSequence.Add(1)
		}
		return 1
	})
}

func TestDeletionWithAnUnreachableOriginNeedsEvidenceFromTheArchive(t *testing.T) {
	t.Parallel()
	f := startFixture(t, singleSpec, Config{AbandonTimeout: time.Hour})
	f.startMatch(0, "saving")
	f.startMatch(0, "idle")
	f.setEncoderStatus("origin-1", protocol.EncoderStatus{Epoch: 1, LastTimestamp: 1})
	f.stopAndWaitUntilDead("origin-0")
	testenv.RequireCode(t, f.callAPI(0, http.MethodDelete, "/v1/matches/saving", nil), protocol.CodeUnavailable)

	f.serveGrowingReplicas()
	for match, expected := range map[string]protocol.ErrorCode{"saving": protocol.CodeEncoderActive, "idle": ""} {
		testenv.RequireCode(t, f.callUntilFinal(http.MethodDelete, "/v1/matches/"+match), expected)
	}
}

// callUntilFinal is fetchReply for a request that returns nothing.
func (f *fixture) callUntilFinal(method, path string) (err error) {
	f.t.Helper()
	f.waitForCondition("a final answer to "+path, func() bool {
		err = f.callAPI(0, method, path, nil)
		return err == nil || !protocol.AsError(err).IsRetryable()
	})
	return err
}

// The origin could be cut off from the archive too, while its encoder and viewers continue.
func TestDeletionNeedsAnAnswerFromAnOrigin(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Spec{Coordinators: 1, Origins: 1, Relays: 1, Archives: 3}, Config{AbandonTimeout: minAbandonTimeout})
	f.serveGrowingReplicas()
	f.startMatch(0, "idle")
	f.stopAndWaitUntilDead("origin-0")
	f.waitForCondition("the match is interrupted", func() bool { return f.getRecord(0, "idle").Abandoned })
	testenv.RequireErrorContains(t, f.callAPI(0, http.MethodDelete, "/v1/matches/idle", nil), "end the match first")
	testenv.RequireNoError(t, f.callUntilFinal(http.MethodDelete, "/v1/nodes/origin-0"))
	testenv.RequireNoError(t, f.callUntilFinal(http.MethodDelete, "/v1/matches/idle"))
}

func TestMatchThatIsBeingSavedIsNotAbandoned(t *testing.T) {
	t.Parallel()
	f := startFixture(t, singleSpec, Config{AbandonTimeout: 2 * minAbandonTimeout})
	f.serveGrowingReplicas()
	f.startMatch(0, "saving")
	f.startMatch(0, "stopped") // a sweep reaches it last
	f.waitForCondition("the later match is interrupted", func() bool { return f.getRecord(0, "stopped").Abandoned })
	requireEqual(t, "state", f.getRecord(0, "saving").State, protocol.MatchLive)
}
