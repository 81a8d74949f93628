package e2e

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/testing/s3test"
	"tuvalo.example/spectator/internal/testing/testcluster"
	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

// These exceed the requests to the object store of one move and of one deletion by one.
const (
	moveStepCount     = 15
	deletionStepCount = 10
)

// stepGate stops each match at another step: the one at index N of its list gets N requests to the object store.
// The last gets all that it needs.
type stepGate struct {
	matches []string
	// firstMethod is that of the first request that counts, which names a tombstone.
	firstMethod string

	mutex  sync.Mutex
	counts map[string]int
}

func (g *stepGate) serveRequest(w http.ResponseWriter, request *http.Request, server http.Handler) {
	name := request.URL.Path + request.URL.Query().Get("prefix")
	index := slices.IndexFunc(g.matches[:len(g.matches)-1], func(match string) bool { return isOfMatch(name, match) })
	isHeld := false
	g.mutex.Lock()
	if index >= 0 && (g.counts[g.matches[index]] > 0 || request.Method == g.firstMethod && strings.Contains(request.URL.Path, "/deleted/")) {
		g.counts[g.matches[index]]++
		isHeld = g.counts[g.matches[index]] > index
	}
	if g.mutex.Unlock(); isHeld {
		holdRequest(w, request, server)
	}
	server.ServeHTTP(w, request)
}

// checkStopped returns nil once every match but the last has reached its step.
func (g *stepGate) checkStopped() error {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	for index, match := range g.matches[:len(g.matches)-1] {
		if g.counts[match] <= index {
			return fmt.Errorf("match %s has sent %d requests", match, g.counts[match])
		}
	}
	return nil
}

func newStepGate(name, firstMethod string, stepCount int) *stepGate {
	g := &stepGate{firstMethod: firstMethod, counts: map[string]int{}}
	for step := range stepCount {
		g.matches = append(g.matches, fmt.Sprintf("%s%02d", name, step))
	}
	return g
}

// killAtEveryStep kills the coordinator and the archive nodes while one match is at each step of its move, and one at
// each step of its deletion. The last of each has taken all steps.
func (c *bucketCluster) killAtEveryStep() (moved, deleted []string) {
	moves, deletions := newStepGate("moved", http.MethodGet, moveStepCount), newStepGate("deleted", http.MethodPut, deletionStepCount)
	c.publishMatches(deletions.matches...)
	c.waitForRelease(deletions.matches...)
	c.SetFault(func(w http.ResponseWriter, request *http.Request, server http.Handler) {
		moves.serveRequest(w, request, http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
			deletions.serveRequest(w, request, server)
		}))
	})
	// The last one goes first, so that it waits for no upload that is held.
	c.publishMatches(moves.matches[moveStepCount-1])
	c.waitForRelease(moves.matches[moveStepCount-1])
	for _, match := range slices.Backward(moves.matches[:moveStepCount-1]) {
		c.publishMatches(match)
	}
	testenv.WaitUntil(c.t, testcluster.Timeout, moves.checkStopped)
	c.waitForAnswer("", func() error { return c.Client.DeleteMatch(c.t.Context(), deletions.matches[deletionStepCount-1]) })
	var requests sync.WaitGroup
	ctx, cancel := context.WithCancel(c.t.Context())
	for _, match := range deletions.matches[:deletionStepCount-1] {
		requests.Go(func() { _ = c.Client.DeleteMatch(ctx, match) }) // it gets no answer
	}
	testenv.WaitUntil(c.t, testcluster.Timeout, deletions.checkStopped)
	killRoles(c.Cluster, cluster.RoleCoordinator, cluster.RoleArchive)
	cancel()
	requests.Wait()
	c.SetFault(nil)
	return moves.matches, deletions.matches
}

// requireMoved also requires that repeated steps have left no further frames, and that the nodes' space is free.
func (c *bucketCluster) requireMoved(matches ...string) {
	c.t.Helper()
	c.requireReplays("", matches...)
	c.waitForRelease(matches...)
	c.requireReplays("", matches...)
	for _, match := range matches {
		if kinds := c.listObjectKinds(match); !slices.Equal(kinds, []string{"ends", "frames", "records"}) {
			c.t.Errorf("match %s has the objects %v", match, kinds)
		}
	}
}

func checkCrashAtEveryStepAndRollback(t *testing.T, server *s3test.Server) {
	c := startBucketCluster(t, server.NewConfig(t), nil)
	moved, deleted := c.killAtEveryStep()
	server.Kill()
	coordinator, snapshot := c.ListNodes(cluster.RoleCoordinator)[0], filepath.Join(t.TempDir(), "snapshot")
	testenv.RequireNoError(t, os.CopyFS(snapshot, os.DirFS(coordinator.DataDirectory)))
	testenv.RequireNoError(t, errors.Join(server.Start(), c.Start(testcluster.NewContext(t))))
	c.requireReplays("", moved[:moveStepCount-1]...)
	c.requireReplays(protocol.CodeUnknownMatch, deleted...)

	server.WaitUntilReady(t)
	c.requireMoved(moved...)
	for _, match := range deleted {
		c.waitForObjects(match, "deleted")
	}
	c.requireList("state=ended&limit=4", moved...)

	// The snapshot has the record of every step, and the nodes now have only tombstones.
	laterDeleted, kept := []string{moved[0], moved[moveStepCount-2]}, moved[1]
	for _, match := range laterDeleted {
		c.waitForAnswer("", func() error { return c.Client.DeleteMatch(t.Context(), match) })
	}
	c.waitForAnswer("", func() error { return c.Client.SetKept(t.Context(), kept, true) })
	testenv.RequireNoError(t, coordinator.Wipe())
	testenv.RequireNoError(t, os.CopyFS(coordinator.DataDirectory, os.DirFS(snapshot)))
	testenv.RequireNoError(t, c.Start(testcluster.NewContext(t)))
	c.requireReplays(protocol.CodeUnknownMatch, append(deleted, laterDeleted...)...)
	c.requireMoved(slices.DeleteFunc(moved, func(match string) bool { return slices.Contains(laterDeleted, match) })...)
	if record := c.getRecord(kept); !record.IsKept() {
		t.Errorf("match %s is no longer kept", kept)
	}
}

func checkLossOfEtcdAtEveryStep(t *testing.T, server *s3test.Server) {
	c := startBucketCluster(t, server.NewConfig(t), nil)
	moved, deleted := c.killAtEveryStep()
	testenv.RequireNoError(t, c.ListNodes(cluster.RoleCoordinator)[0].Wipe())
	testenv.RequireNoError(t, c.Start(testcluster.NewContext(t)))
	c.requireMoved(moved...)
	// The first deletion has reached no durable place, and was not confirmed.
	c.requireReplays(protocol.CodeUnknownMatch, deleted[1:]...)
	c.requireList("state=ended&limit=4", append(deleted[:1:1], moved...)...)
	c.waitForAnswer(protocol.CodeMatchEnded, func() error { return c.requestGrant(deleted[0]) })
	c.waitForAnswer("", func() error { return c.Client.DeleteMatch(t.Context(), deleted[0]) }) // the directory is still its own
	c.waitForObjects(deleted[0], "deleted")
}
