package e2e

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"tuvalo.example/spectator/internal/auth"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/cluster/membership"
	"tuvalo.example/spectator/internal/localcluster"
	"tuvalo.example/spectator/internal/testing/testcluster"
	"tuvalo.example/spectator/internal/testing/testenv"
)

func TestCoordinatorReportsNoOutageAfterItsOwnPause(t *testing.T) {
	runInParallel(t, clusterCoreCount)
	f := testcluster.Start(t, localcluster.Spec{Relays: 2, Archives: 3})
	waitForOutput(t, f, "Relay failover: ok. The cluster would survive", "status")
	waitForOutput(t, f, "Watching: ok", "status")
	coordinator := f.FindNode("coordinator-0")
	testenv.RequireNoError(t, coordinator.Pause())
	time.Sleep(2 * membership.LivenessTimeout)
	testenv.RequireNoError(t, coordinator.Resume())
	resumedAt := time.Now()
	testenv.WaitUntil(t, testcluster.Timeout, func() error {
		var status cluster.Status
		if err := f.Client.Call(t.Context(), http.MethodGet, "/v1/status", auth.AnyMatch, &status); err != nil {
			return err
		}
		if status.Health.Level == cluster.HealthOutage {
			t.Fatalf("%v after the pause, health is %+v", time.Since(resumedAt), status.Health)
		}
		if time.Since(resumedAt) < membership.LivenessTimeout || status.Health.Watching.Level != cluster.HealthOK {
			return fmt.Errorf("health is %+v", status.Health)
		}
		return nil
	})
}

func TestStatusShowsVersionsAndThePublishersActiveOrigin(t *testing.T) {
	runInParallel(t, clusterCoreCount)
	f := testcluster.Start(t, localcluster.Spec{Origins: 2})
	publisher := f.StartMatch(t, "final")
	waitForOutput(t, f, "active for 1 of 1 matches", "status")
	status := testenv.Must(f.RunCommand(t, "status"))(t)
	release := strings.Fields(testenv.Must(f.RunCommand(t, "version"))(t))[1]
	if count := strings.Count(status, release); count != len(f.Nodes) {
		t.Errorf("%d nodes have the version %s; expected %d:\n%s", count, release, len(f.Nodes), status)
	}
	testenv.WaitUntil(t, testcluster.Timeout, func() error { // the encoder moves if its origin's host stalls
		reports := strings.Split(readText(t, publisher.LogPath), "the active origin is ")
		for line := range strings.Lines(testenv.Must(f.RunCommand(t, "status"))(t)) {
			node, _, _ := strings.Cut(line, " ")
			if isActive := strings.HasPrefix(reports[len(reports)-1], node+"\n"); isActive != strings.Contains(line, "active for 1 ") {
				return fmt.Errorf("the status has %q, but the publisher reports isActive = %t", line, isActive)
			}
		}
		return nil
	})
}
