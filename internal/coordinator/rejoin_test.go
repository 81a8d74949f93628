package coordinator

import (
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/netio/httpapi"
	"tuvalo.example/spectator/internal/testing/testenv"
)

// quorumObservationPeriod exceeds the time in which two coordinators form a quorum without the third.
const quorumObservationPeriod = 8 * time.Second

func (f *fixture) requireNoQuorum(coordinatorIndex int) {
	f.t.Helper()
	for start := time.Now(); time.Since(start) < quorumObservationPeriod; time.Sleep(refreshInterval) {
		requireEqual(f.t, "has_quorum", f.getStatus(coordinatorIndex).HasQuorum, false)
	}
}

// Match "b" is only on disks 0 and 1. Disk 0 forgets it, and coordinator 1 stays down.
func TestRestoredDiskWaitsForTheThirdCoordinator(t *testing.T) {
	testenv.RequireLongTests(t)
	t.Parallel()
	f := startFixture(t, replicatedSpec, Config{})
	f.startMatch(0, "a")
	f.stopNodes("coordinator-2")
	restoreDisk := f.backUpDisk(0)
	f.startMatch(0, "b")
	f.stopNodes("coordinator-0", "coordinator-1")
	restoreDisk()
	f.startNodes("coordinator-0", "coordinator-2")
	f.requireNoQuorum(0)
	f.startNodes("coordinator-1")
	f.requireMatchesEverywhere("a", "b")
}

func TestLeftoverForceNewClusterFormsNoSecondQuorum(t *testing.T) {
	testenv.RequireLongTests(t)
	t.Parallel()
	f := startFixture(t, replicatedSpec, Config{})
	f.startMatch(0, "a")
	startWithFlag := func() {
		f.config.ForceNewCluster = true
		f.startNodes("coordinator-0")
		f.config.ForceNewCluster = false
	}
	recoverFromTwoLostDisks := func(expected ...string) {
		f.stopNodes(allCoordinators...)
		f.wipeDisk(1)
		f.wipeDisk(2)
		startWithFlag()
		f.startNodes("coordinator-1", "coordinator-2")
		f.requireMatchesEverywhere(expected...)
	}
	recoverFromTwoLostDisks("a")

	f.stopNodes("coordinator-0")
	f.startMatch(1, "b")
	f.stopNodes("coordinator-1", "coordinator-2")
	startWithFlag()
	f.requireNoQuorum(0)
	f.startNodes("coordinator-1", "coordinator-2")
	f.requireMatchesEverywhere("a", "b")
	recoverFromTwoLostDisks("a", "b")
}

func TestCrashOfTheSecondMemberDuringItsJoinNeedsNoOperator(t *testing.T) {
	testenv.RequireLongTests(t)
	t.Parallel()
	f := startFixture(t, replicatedSpec, Config{})
	f.startMatch(0, "a")
	f.stopNodes(allCoordinators...)
	f.wipeDisk(1)
	f.wipeDisk(2)
	f.config.ForceNewCluster = true
	f.startNodes("coordinator-0")
	f.config.ForceNewCluster = false
	f.startMatch(0, "b")

	// Coordinator 1 asks to be added, and crashes before it has a log.
	peerClient := httpapi.NewClient(f.loadSecurity(cluster.RoleCoordinator).InternalClientTLS(cluster.RoleCoordinator))
	defer peerClient.CloseIdleConnections()
	testenv.RequireNoError(t, httpapi.CallJSON(t.Context(), peerClient, http.MethodPost,
		f.formatInternalURL("/internal/v1/etcd/replace"), map[string]string{"url": f.internalURLs[1]}, nil))
	f.waitForCondition("coordinator 0 has no leader", func() bool {
		var state map[string]any
		err := httpapi.CallJSON(t.Context(), peerClient, http.MethodGet, f.formatInternalURL("/internal/v1/etcd/state"), nil, &state)
		return err == nil && state["has_leader"] == false
	})
	f.startNodes("coordinator-1", "coordinator-2")
	f.requireMatchesEverywhere("a", "b")
}

func TestEtcdUsesTheLastValidNodeCertificate(t *testing.T) {
	testenv.RequireLongTests(t)
	t.Parallel()
	f := startFixture(t, replicatedSpec, Config{})
	f.startMatch(0, "a")
	directory := filepath.Join(f.layout.Spec.CredentialsDirectory, string(cluster.RoleCoordinator))
	for _, name := range []string{"node.pem", "ca.crt"} {
		content := testenv.Must(os.ReadFile(filepath.Join(directory, name)))(t)
		testenv.RequireNoError(t, os.WriteFile(filepath.Join(directory, name), append([]byte("\uFEFF"), content...), 0o600))
	}
	f.stopNodes("coordinator-0")
	f.startNodes("coordinator-0")
	testenv.RequireNoError(t, os.Truncate(filepath.Join(directory, "node.pem"), 100))
	f.startMatch(0, "b")
	f.requireMatchesEverywhere("a", "b")
}

// A connection without a request delays the end of the coordinator's public server, and so that of its etcd member.
func TestCoordinatorAnnouncesItsExitOnlyAfterEtcdHasStopped(t *testing.T) {
	t.Parallel()
	f := startFixture(t, replicatedSpec, Config{})
	f.startMatch(2, "a")
	f.waitForCompleteRegistries()
	leaving := f.coordinators[2]
	connection := testenv.Must(net.Dial("tcp", leaving.Public.String()))(t)
	defer connection.Close()
	testenv.RequireNoError(t, f.callUntilFinal(http.MethodPost, "/v1/nodes/"+leaving.ID+"/drain"))
	f.waitForCondition("the exit is announced", func() bool {
		return slices.ContainsFunc(f.getStatus(0).Nodes, func(node cluster.NodeStatus) bool { return node.ID == leaving.ID && !node.Live && !node.Silent })
	})
	if peerConnection, err := net.Dial("tcp", leaving.Internal.String()); err == nil {
		_ = peerConnection.Close()
		t.Error("the coordinator still accepts connections of its etcd peers")
	}
}
