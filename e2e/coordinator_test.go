package e2e

import (
	"context"
	"fmt"
	"net/http"
	"os"
	"sync"
	"testing"
	"time"

	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/localcluster"
	"tuvalo.example/spectator/internal/testing/testcluster"
	"tuvalo.example/spectator/internal/testing/testenv"
)

// grantLog requests grants for new matches without pause, and records those that succeed.
type grantLog struct {
	mutex   sync.Mutex
	matches []string
}

func (l *grantLog) requestGrants(ctx context.Context, c *testcluster.Cluster) {
	for index := 0; ctx.Err() == nil; index++ {
		match := fmt.Sprint("granted-", index)
		if c.Client.Call(ctx, http.MethodPost, "/v1/matches/"+match+"/publish", match, nil) == nil {
			l.mutex.Lock()
			l.matches = append(l.matches, match)
			l.mutex.Unlock()
		}
		time.Sleep(10 * time.Millisecond)
	}
}

func (l *grantLog) listMatches() []string {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.matches
}

func (l *grantLog) waitForGrants(t *testing.T) {
	t.Helper()
	expected := len(l.listMatches()) + 10
	testenv.WaitUntil(t, testcluster.Timeout, func() error {
		if count := len(l.listMatches()); count < expected {
			return fmt.Errorf("%d grants succeeded, expected %d", count, expected)
		}
		return nil
	})
}

func TestCoordinatorFaultsLoseNoGrantAndNoFrame(t *testing.T) {
	runInParallel(t, clusterCoreCount)
	c := testcluster.Start(t, localcluster.Spec{Coordinators: 3, Origins: 2, Relays: 2, Archives: 3, TLS: true})
	coordinators := c.ListNodes(cluster.RoleCoordinator)
	c.StartMatch(t, "final")
	viewer := testcluster.StartViewer(t, c.Client, "final")
	var log grantLog
	var group sync.WaitGroup
	ctx, stopGrants := context.WithCancel(t.Context())
	group.Go(func() { log.requestGrants(ctx, c) })
	defer group.Wait()
	defer stopGrants()
	restartNodes := func() {
		testenv.RequireNoError(t, c.Start(testcluster.NewContext(t)))
		log.waitForGrants(t)
	}

	// One of the three is the leader when its turn comes, because only a fault moves the leadership.
	for _, coordinator := range coordinators {
		backup := t.TempDir()
		testenv.RequireNoError(t, coordinator.Pause())
		testenv.RequireNoError(t, os.CopyFS(backup, os.DirFS(coordinator.DataDirectory)))
		testenv.RequireNoError(t, coordinator.Resume())
		log.waitForGrants(t)
		testenv.RequireNoError(t, coordinator.Wipe())
		testenv.RequireNoError(t, os.CopyFS(coordinator.DataDirectory, os.DirFS(backup)))
		restartNodes()
	}
	for _, coordinator := range coordinators {
		coordinator.Kill()
	}
	testenv.RequireNoError(t, coordinators[0].Wipe())
	restartNodes()

	stopGrants()
	for _, match := range log.listMatches() {
		testenv.RequireNoError(t, c.Client.Call(testcluster.NewContext(t), http.MethodGet, "/v1/matches/"+match, match, nil))
	}
	viewer.RequireEveryFrame(t, 30)
}
