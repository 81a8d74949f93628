package coordinator

import (
	"context"
	"fmt"
	"log/slog"
	"net/http"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"tuvalo.example/spectator/internal/auth"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/cluster/membership"
	"tuvalo.example/spectator/internal/localcluster"
	"tuvalo.example/spectator/internal/node"
	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

// runtimeNode is a node without credentials or --cluster-id, whose role does nothing.
type runtimeNode struct {
	*node.Runtime
	wasRefused atomic.Bool
}

func (n *runtimeNode) Write(logLine []byte) (int, error) {
	if strings.Contains(string(logLine), "belongs to cluster") {
		n.wasRefused.Store(true)
	}
	return len(logLine), nil
}

func (f *fixture) startRuntimeNode(role cluster.Role, coordinatorURLs []string) *runtimeNode {
	const anyPort = "127.0.0.1:0"
	n, config := &runtimeNode{}, node.Config{ID: "extra", Coordinators: coordinatorURLs, PublicListen: anyPort, InternalListen: anyPort, AdminListen: anyPort}
	n.Runtime = testenv.Must(node.New(role, config, slog.New(slog.NewTextHandler(n, nil))))(f.t)
	var group sync.WaitGroup
	group.Go(func() { _ = n.Run(f.t.Context(), func(ctx context.Context) error { <-ctx.Done(); return nil }) })
	f.t.Cleanup(group.Wait)
	f.waitForCondition("the node has joined", func() bool { return n.Identities.GetInstallation() != "" })
	return n
}

// restartCoordinators runs the first count coordinators, with only those in --coordinators.
func (f *fixture) restartCoordinators(count int, keepsData bool) {
	f.internalURLs = nil
	for index, coordinator := range f.coordinators {
		if f.stopNodes(coordinator.ID); !keepsData {
			testenv.RequireNoError(f.t, os.RemoveAll(coordinator.DataDirectory))
		}
		if index < count {
			f.internalURLs = append(f.internalURLs, coordinator.InternalURL)
		}
	}
	for _, coordinator := range f.coordinators[:count] {
		f.startNodes(coordinator.ID)
	}
}

var identitySpec = localcluster.Spec{Coordinators: 3, Origins: 2, Relays: 1}

func TestNodeDoesNotJoinAnotherClusterAtItsCoordinatorsAddress(t *testing.T) {
	testenv.RequireLongTests(t)
	t.Parallel()
	for name, coordinatorCounts := range map[string]struct{ own, foreign int }{"smaller": {3, 1}, "larger": {1, 3}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := startFixture(t, identitySpec, Config{})
			f.restartCoordinators(coordinatorCounts.own, false)
			n := f.startRuntimeNode(cluster.RoleRelay, f.internalURLs)
			f.restartCoordinators(coordinatorCounts.foreign, false)
			f.waitForCondition("the other cluster has answered the node", func() bool { return n.wasRefused.Load() || f.findNodeStatus("extra").Live })
			requireEqual(t, "the node in the other cluster", f.findNodeStatus("extra").ID, "")
		})
	}
}

func TestNodeKeepsItsClusterThroughGrowthAndALossOfAllCoordinatorDisks(t *testing.T) {
	testenv.RequireLongTests(t)
	t.Parallel()
	f := startFixture(t, identitySpec, Config{})
	f.restartCoordinators(1, false)
	n, firstGrant := f.startRuntimeNode(cluster.RoleRelay, f.internalURLs), f.startMatch(0, "first")
	for _, keepsData := range []bool{true, false} {
		f.restartCoordinators(3, keepsData)
		f.waitForCondition("the node has joined again", func() bool {
			if !keepsData {
				f.restorePage(membership.MatchPage{})
			}
			return f.findNodeStatus("extra").Live
		})
		for _, signed := range []string{firstGrant.Signed, f.startMatch(2, "second").Signed} {
			testenv.WaitUntil(t, testTimeout, func() error {
				_, err := n.Security.VerifyAssignment(auth.PurposeGrant, signed)
				return err
			})
		}
	}
}

func TestEmptyCoordinatorRefusesRunningNodesUntilARestore(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Spec{Coordinators: 1, Origins: 1, Relays: 1}, Config{})
	n := f.startRuntimeNode(cluster.RoleRelay, f.internalURLs)
	f.restartCoordinators(1, false)
	f.waitForQuorum(0, true)
	f.waitForCondition("the coordinator has answered the node", func() bool { return n.wasRefused.Load() || f.findNodeStatus("extra").Live })
	requireEqual(t, "the node before the restore", f.findNodeStatus("extra").ID, "")
	f.restorePage(membership.MatchPage{})
	requireEqual(t, "the node is live after the restore", f.findNodeStatus("extra").Live, true)
}

func TestEmptyCoordinatorDeniesAndStartsNoMatchWhileItRefusesAnArchiveNode(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Spec{Coordinators: 1, Origins: 1, Relays: 1}, Config{})
	f.startRuntimeNode(cluster.RoleArchive, f.internalURLs)
	f.restartCoordinators(1, false)
	f.waitForQuorum(0, true)
	f.waitForCondition("the startup is over", func() bool { return !f.getStatus(0).Incomplete })
	attemptCount := 0
	for _, request := range []struct{ method, pathFormat string }{
		{http.MethodGet, "/v1/matches/match-%d"},
		{http.MethodPost, "/v1/matches/match-%d/publish"},
		{http.MethodPost, "/v1/matches/match-%d/schedule"},
		{http.MethodGet, "/v1/backup?after=match-%d"},
	} {
		f.waitForCondition(request.pathFormat+" asks for a restore", func() bool {
			attemptCount++
			err := f.callAPI(0, request.method, fmt.Sprintf(request.pathFormat, attemptCount), nil)
			return err != nil && protocol.AsError(err).Code == protocol.CodeUnavailable && strings.Contains(err.Error(), "tuvalo restore")
		})
	}
	f.restorePage(membership.MatchPage{})
	f.waitForCondition("an absent match is unknown after the restore", func() bool {
		err := f.callAPI(0, http.MethodGet, "/v1/matches/absent", nil)
		return err != nil && protocol.AsError(err).Code == protocol.CodeUnknownMatch
	})
}
