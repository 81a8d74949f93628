package e2e

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"

	"golang.org/x/sync/errgroup"

	"tuvalo.example/spectator/internal/auth"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/localcluster"
	"tuvalo.example/spectator/internal/testing/testcluster"
	"tuvalo.example/spectator/internal/testing/testenv"
)

// The first viewers' tickets name only the two relays that then stop together.
func TestDoublingAndHalvingTheRelaysCostsNoFrame(t *testing.T) {
	const viewersPerStep = 12
	runInParallel(t, clusterCoreCount)
	c := testcluster.StartWithout(t, localcluster.Spec{Relays: 4}, cluster.RoleRelay)
	relays := c.ListNodes(cluster.RoleRelay)
	waitForProtectedViewers := func(relayCount, viewerCount int) {
		t.Helper()
		testenv.WaitUntil(t, testcluster.Timeout, func() error {
			var status cluster.Status
			if err := c.Client.Call(t.Context(), http.MethodGet, "/v1/status", auth.AnyMatch, &status); err != nil {
				return err
			}
			if slices.ContainsFunc(status.Health.Problems, func(problem cluster.NodeProblem) bool { return problem.Summary == "Draining" }) {
				t.Fatalf("a relay that leaves is among the problems %+v", status.Health.Problems)
			}
			audience := status.Audience
			problems := slices.DeleteFunc(slices.Clone(status.Health.Problems), func(problem cluster.NodeProblem) bool {
				return strings.HasPrefix(problem.Summary, "The host has withheld CPU time") // the test cannot prevent that
			})
			if status.Health.Watching.Summary != fmt.Sprintf("%d of %[1]d relays accept viewers.", relayCount) ||
				len(problems) > 0 || audience == nil || audience.ViewerCount != viewerCount || audience.UnprotectedCount > 0 {
				return fmt.Errorf("the health is %+v, and the audience %+v", status.Health, audience)
			}
			return nil
		})
	}
	var viewers []*testcluster.Viewer
	for step, added := range [][]*localcluster.Node{relays[:2], relays[2:]} {
		for _, relay := range added {
			testenv.RequireNoError(t, relay.Start())
		}
		testenv.RequireNoError(t, c.WaitReady(testcluster.NewContext(t)))
		if step == 0 {
			c.StartMatch(t, "final", "--bitrate-kbps=300")
		}
		for range viewersPerStep {
			viewers = append(viewers, testcluster.StartViewer(t, c.Client, "final"))
		}
		waitForProtectedViewers(2*(step+1), len(viewers))
	}

	var stops errgroup.Group
	for _, relay := range relays[:2] {
		stops.Go(func() error { return relay.Stop(t.Context()) })
	}
	waitForProtectedViewers(2, len(viewers))
	testenv.RequireNoError(t, stops.Wait())
	waitForProtectedViewers(2, len(viewers)) // the first call may have counted standbys on the relays that drained
	waitForOutput(t, c, "stopped", "status")
	for _, viewer := range viewers {
		viewer.RequireEveryFrame(t, 1)
	}
}
