package coordinator

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/localcluster"
	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

func TestConcurrentRequestsLeaveThreeArchiveNodes(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Spec{Coordinators: 3, Origins: 1, Relays: 1, Archives: 4}, Config{})
	ids := []string{"archive-0", "archive-1", "archive-2"}
	for index, id := range ids {
		f.waitForCondition("the address of "+id+" is stored", func() bool { return f.hasSnapshotOf(index, id) })
	}
	for index, id := range ids {
		f.stopNodes(id)
		f.waitForCondition(id+" is not live", func() bool {
			return !slices.ContainsFunc(f.getStatus(index).Nodes, func(node cluster.NodeStatus) bool { return node.ID == id && node.Live })
		})
	}
	for _, request := range []struct{ method, suffix string }{
		{http.MethodPost, "/decommission"}, {http.MethodDelete, "?accept_data_loss=true"},
	} {
		var successCount atomic.Int32
		var group sync.WaitGroup
		for index, id := range ids {
			group.Go(func() {
				f.waitForCondition("a final answer", func() bool {
					err := f.callAPI(index, request.method, "/v1/nodes/"+id+request.suffix, nil)
					if err == nil {
						successCount.Add(1)
					}
					return err == nil || !protocol.AsError(err).IsRetryable()
				})
			})
		}
		group.Wait()
		requireEqual(t, "successful requests for "+request.suffix, successCount.Load(), 1)
	}
}

func TestStatusNamesACoordinatorThatWasNeverHeard(t *testing.T) {
	t.Parallel()
	f := startFixture(t, replicatedSpec, Config{})
	f.waitForCondition("the address of coordinator-2 is stored", func() bool { return f.hasSnapshotOf(0, "coordinator-2") })
	f.stopNodes(allCoordinators...)
	f.startNodes("coordinator-0", "coordinator-1")
	f.waitForCondition("coordinator-2 is named as down", func() bool {
		return slices.ContainsFunc(f.getStatus(0).Health.Problems, func(problem cluster.NodeProblem) bool {
			return problem.Summary == "Down" && slices.Equal(problem.Nodes, allCoordinators[2:])
		})
	})
}

// Only the three first nodes of the match answer, so no replacement gets a copy.
func TestRemovalCountsNoCopyOnARemovedNode(t *testing.T) {
	t.Parallel()
	for _, isConcurrent := range []bool{false, true} {
		t.Run(fmt.Sprint("concurrent=", isConcurrent), func(t *testing.T) {
			t.Parallel()
			f := startFixture(t, localcluster.Spec{Coordinators: 1, Origins: 1, Relays: 1, Archives: 6}, Config{})
			var holders []*localcluster.Node
			for _, id := range f.getRecord(0, f.startMatch(0, "final").Match).Archives {
				holders = append(holders, f.layout.FindNode(id))
				testenv.RequireNoError(t, f.callUntilFinal(http.MethodPost, "/v1/nodes/"+id+"/decommission"))
			}
			f.serveReplicasOn(holders, func(string) uint32 { return 1 })
			var successCount atomic.Int32
			var group sync.WaitGroup
			for _, holder := range holders {
				group.Go(func() {
					f.waitForCondition("the copies are counted", func() bool {
						err := f.callAPI(0, http.MethodDelete, "/v1/nodes/"+holder.ID, nil)
						if err == nil {
							successCount.Add(1)
						}
						return err == nil || !protocol.AsError(err).IsRetryable() || strings.Contains(err.Error(), "are unknown")
					})
				})
				if !isConcurrent {
					group.Wait()
				}
			}
			group.Wait()
			requireEqual(t, "removed nodes", successCount.Load(), 1)
		})
	}
}

func TestRemovalOfADrainingNodeIsRetryable(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Spec{Coordinators: 1, Origins: 1, Relays: 2}, Config{})
	f.agents["relay-0"].SetDraining()
	f.waitForCondition("the removal is refused as unavailable", func() bool {
		err := f.callAPI(0, http.MethodDelete, "/v1/nodes/relay-0", nil)
		return err != nil && protocol.AsError(err).Code == protocol.CodeUnavailable && strings.Contains(err.Error(), "is draining")
	})
}
