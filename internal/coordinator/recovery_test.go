package coordinator

import (
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tuvalo.example/spectator/internal/coordinator/grant"
	"tuvalo.example/spectator/internal/localcluster"
	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

var (
	replicatedSpec  = localcluster.Spec{Coordinators: 3, Origins: 2, Relays: 2, Archives: 3, TLS: true}
	allCoordinators = []string{"coordinator-0", "coordinator-1", "coordinator-2"}
)

// durableFiles hides the temporary files that a running coordinator may rename during a copy.
type durableFiles struct{ fs.FS }

func (d durableFiles) ReadDir(name string) ([]fs.DirEntry, error) {
	entries, err := fs.ReadDir(d.FS, name)
	return slices.DeleteFunc(entries, func(entry fs.DirEntry) bool {
		return filepath.Ext(entry.Name()) == ".tmp" || strings.HasPrefix(entry.Name(), ".")
	}), err
}

// backUpDisk returns a function that restores a coordinator's data directory to its present state.
func (f *fixture) backUpDisk(coordinatorIndex int) (restore func()) {
	directory, backup := f.coordinators[coordinatorIndex].DataDirectory, f.t.TempDir()
	testenv.RequireNoError(f.t, os.CopyFS(backup, durableFiles{os.DirFS(directory)}))
	return func() {
		f.wipeDisk(coordinatorIndex)
		testenv.RequireNoError(f.t, os.CopyFS(directory, os.DirFS(backup)))
	}
}

func (f *fixture) wipeDisk(coordinatorIndex int) {
	testenv.RequireNoError(f.t, os.RemoveAll(f.coordinators[coordinatorIndex].DataDirectory))
}

func (f *fixture) requireMatchesEverywhere(expected ...string) {
	f.t.Helper()
	for index := range f.coordinators {
		requireEqual(f.t, "stored matches", f.listMatchIDs(index, "state=all"), expected)
	}
}

func TestCoordinatorRejoinsWithOldOrEmptyDisk(t *testing.T) {
	t.Parallel()
	f := startFixture(t, replicatedSpec, Config{})
	f.startMatch(0, "a")
	restoreDisk := f.backUpDisk(0)
	f.startMatch(0, "b")

	f.stopNodes("coordinator-0")
	restoreDisk()
	f.startNodes("coordinator-0")
	f.requireMatchesEverywhere("a", "b")

	f.stopNodes("coordinator-1")
	f.wipeDisk(1)
	f.startMatch(0, "c")
	f.startNodes("coordinator-1")
	f.requireMatchesEverywhere("a", "b", "c")

	// The two that rejoined are now the only quorum.
	f.stopNodes("coordinator-2")
	f.startMatch(1, "d")
	requireEqual(t, "stored matches", f.listMatchIDs(0, "state=all"), []string{"a", "b", "c", "d"})
}

// Match "b" is only on disks 0 and 1, and disk 0 then forgets it. Coordinators 0
// and 2 must not form a quorum that loses it.
func TestClusterRestartWithOneOldDiskLosesNoMatch(t *testing.T) {
	t.Parallel()
	f := startFixture(t, replicatedSpec, Config{})
	f.startMatch(0, "a")
	f.stopNodes("coordinator-2")
	restoreDisk := f.backUpDisk(0)
	f.startMatch(0, "b")
	f.stopNodes("coordinator-0", "coordinator-1")
	restoreDisk()
	f.startNodes("coordinator-0", "coordinator-2", "coordinator-1")
	f.requireMatchesEverywhere("a", "b")
}

func TestDiskLossDuringAnotherRejoinNeedsNoOperator(t *testing.T) {
	testenv.RequireLongTests(t)
	t.Parallel()
	f := startFixture(t, replicatedSpec, Config{})
	f.startMatch(0, "a")

	// Coordinator 0 stops after the removal of its identity, with its log intact.
	f.stopNodes("coordinator-0")
	restoreDisk := f.backUpDisk(0)
	f.startNodes("coordinator-0")
	f.requireMatchesEverywhere("a")
	f.startMatch(1, "b")
	f.stopNodes("coordinator-0", "coordinator-1")
	restoreDisk()
	f.wipeDisk(1)
	f.startNodes("coordinator-0", "coordinator-1")
	f.requireMatchesEverywhere("a", "b")

	// Coordinator 2 stops after it has deleted its log.
	f.startMatch(0, "c")
	f.stopNodes(allCoordinators...)
	testenv.RequireNoError(t, os.RemoveAll(filepath.Join(f.coordinators[2].DataDirectory, "etcd")))
	f.wipeDisk(1)
	f.startNodes(allCoordinators...)
	f.requireMatchesEverywhere("a", "b", "c")
}

func TestLiveMatchesAreServedWithoutQuorum(t *testing.T) {
	testenv.RequireLongTests(t)
	t.Parallel()
	f := startFixture(t, replicatedSpec, Config{})
	f.startMatch(1, "a")
	f.waitForCondition("the snapshot has the match", func() bool { return f.hasSnapshotOf(0, "a") })
	requireService := func() {
		f.waitForQuorum(0, false)
		ticket := testenv.Must(fetchReply[protocol.Ticket](f, 0, http.MethodPost, "/v1/matches/a/watch"))(t)
		requireEqual(t, "live matches", f.listMatchIDs(0, ""), []string{"a"})
		_, route, err := f.agents["relay-0"].LookupMatch(t.Context(), "a")
		testenv.RequireNoError(t, err)
		requireEqual(t, "route", route, ticket.Route)
		testenv.RequireCode(t, f.callAPI(0, http.MethodPost, "/v1/matches/b/watch", nil), protocol.CodeUnavailable)
		testenv.RequireCode(t, f.callAPI(0, http.MethodPost, "/v1/matches/b/publish", nil), protocol.CodeUnavailable)
	}
	f.stopNodes("coordinator-1", "coordinator-2")
	requireService()
	f.stopNodes("coordinator-0")
	f.startNodes("coordinator-0")
	requireService()

	f.startNodes("coordinator-1")
	f.startMatch(0, "b")
}

func TestTwoEmptyDisksNeedForceNewCluster(t *testing.T) {
	testenv.RequireLongTests(t)
	t.Parallel()
	f := startFixture(t, replicatedSpec, Config{})
	f.startMatch(0, "a")
	f.stopNodes(allCoordinators...)
	f.wipeDisk(1)
	f.wipeDisk(2)
	f.startNodes(allCoordinators...)
	f.waitForCondition("a relay has registered", func() bool { return f.findNodeStatus("relay-0").Live })
	testenv.RequireCode(t, f.callAPI(1, http.MethodGet, "/v1/matches", nil), protocol.CodeUnavailable)

	f.stopNodes("coordinator-0")
	f.config.ForceNewCluster = true
	f.startNodes("coordinator-0")
	f.requireMatchesEverywhere("a")
}

func TestConcurrentEncodersGetOneGrant(t *testing.T) {
	t.Parallel()
	f := startFixture(t, replicatedSpec, Config{})
	for index := range f.coordinators {
		f.waitForQuorum(index, true)
	}
	var grantCount, failureCount atomic.Uint32
	var grantedEpochs sync.Map
	var group sync.WaitGroup
	startedAt := time.Now()
	for index := range 12 {
		group.Go(func() {
			var reply protocol.Grant
			testenv.WaitUntil(t, testTimeout, func() error {
				err := f.callAPI(index%3, http.MethodPost, "/v1/matches/a/publish", &reply)
				if err == nil || isEncoderActive(err) {
					return nil
				}
				failureCount.Add(1) // its grant may have been committed
				return err
			})
			if reply.Epoch == 0 {
				return
			}
			grantCount.Add(1)
			if _, isDuplicate := grantedEpochs.LoadOrStore(reply.Epoch, true); isDuplicate {
				t.Errorf("epoch %d was granted twice", reply.Epoch)
			}
			// No encoder connects, so each grant excludes the others only for ConnectGrace.
			if elapsed := time.Since(startedAt); elapsed < time.Duration(reply.Epoch-1)*grant.ConnectGrace {
				t.Errorf("epoch %d was granted within %v", reply.Epoch, elapsed)
			}
		})
	}
	group.Wait()
	if epoch := f.getRecord(2, "a").Epoch; epoch < grantCount.Load() || epoch > grantCount.Load()+failureCount.Load() {
		t.Errorf("the epoch is %d after %d grants and %d requests without a result", epoch, grantCount.Load(), failureCount.Load())
	}
}
