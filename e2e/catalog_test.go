package e2e

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"

	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/localcluster"
	"tuvalo.example/spectator/internal/testing/testcluster"
	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

func readRecording(t *testing.T, c *testcluster.Cluster, match string) string {
	t.Helper()
	var recording string
	testenv.WaitUntil(t, testcluster.Timeout, func() (err error) { // restarted archive nodes reconcile first
		if recording, err = c.RunCommand(t, "replay", "--match="+match, "--output=-"); err != nil {
			testenv.RequireErrorContains(t, err, string(protocol.CodeUnavailable))
		}
		return err
	})
	return recording
}

func requireRecording(t *testing.T, c *testcluster.Cluster, match, expected string) {
	t.Helper()
	if actual := readRecording(t, c, match); actual != expected || expected == "" {
		t.Fatalf("the %d bytes of match %q differ from the %d that were saved", len(actual), match, len(expected))
	}
}

func recordMatch(t *testing.T, c *testcluster.Cluster, match string, seed int) string {
	t.Helper()
	testenv.Must(c.RunCommand(t, "publish", "--match="+match, "--duration=200ms", fmt.Sprint("--seed=", seed)))(t)
	return readRecording(t, c, match)
}

func waitForMatchCount(t *testing.T, c *testcluster.Cluster, expected int) (matches []protocol.MatchInfo) {
	t.Helper()
	testenv.WaitUntil(t, testcluster.Timeout, func() (err error) {
		if status := testenv.Must(c.RunCommand(t, "status"))(t); strings.Contains(status, "not yet compared") {
			return fmt.Errorf("an import is pending:\n%s", status)
		}
		if matches, err = c.Client.ListMatches(t.Context(), "all"); err == nil && len(matches) != expected {
			err = fmt.Errorf("matches = %+v, expected %d", matches, expected)
		}
		return err
	})
	return matches
}

func wipeCoordinators(t *testing.T, c *testcluster.Cluster) {
	for _, coordinator := range c.ListNodes(cluster.RoleCoordinator) {
		testenv.RequireNoError(t, coordinator.Wipe())
	}
}

func TestSavedMatchesSurviveTheLossOfAllCoordinatorDisks(t *testing.T) {
	runInParallel(t, clusterCoreCount)
	c := testcluster.Start(t, localcluster.Spec{Coordinators: 3, Archives: 4, TLS: true})
	publisher := c.StartMatch(t, "live")
	viewer := testcluster.StartViewer(t, c.Client, "live")
	recordMatch(t, c, "deleted", 1)
	backupPath := filepath.Join(t.TempDir(), "backup.gz")
	testenv.Must(c.RunCommand(t, "backup", "--output="+backupPath))(t)
	ended := recordMatch(t, c, "ended", 2)
	testenv.RequireNoError(t, c.Client.DeleteMatch(t.Context(), "deleted"))

	wipeCoordinators(t, c)
	testenv.RequireNoError(t, c.Start(testcluster.NewContext(t)))
	requireRecording(t, c, "ended", ended)
	testcluster.StartViewer(t, c.Client, "live")
	viewer.RequireEveryFrame(t, 1)
	testenv.RequireNoError(t, publisher.Stop(testcluster.NewContext(t)))
	testenv.Must(c.RunCommand(t, "restore", "--input="+backupPath))(t)
	if matches := waitForMatchCount(t, c, 2); matches[1].Match != "live" || matches[1].State != protocol.MatchEnded || matches[1].Abandoned {
		t.Errorf("matches = %+v, expected the live one to have ended", matches)
	}
}

func TestMatchesThatGotOneIDStaySeparate(t *testing.T) {
	runInParallel(t, clusterCoreCount)
	c := testcluster.Start(t, localcluster.Spec{Origins: 2, Archives: 6})
	oldArchives, newArchives := c.ListNodes(cluster.RoleArchive)[:3], c.ListNodes(cluster.RoleArchive)[3:]
	// restartWithout gives the coordinator an empty disk while some archive nodes are down.
	restartWithout := func(downNodes []*localcluster.Node) {
		wipeCoordinators(t, c)
		for _, node := range downNodes {
			node.Kill()
		}
		for _, node := range c.Nodes {
			if node.PID() == 0 && !slices.Contains(downNodes, node) {
				testenv.RequireNoError(t, node.Start())
			}
		}
	}
	restartWithout(newArchives)
	oldFinal := recordMatch(t, c, "final", 1)
	recordMatch(t, c, "reused", 2)
	testenv.RequireNoError(t, c.Client.DeleteMatch(t.Context(), "reused"))

	restartWithout(oldArchives)
	newFinal, reused := recordMatch(t, c, "final", 3), recordMatch(t, c, "reused", 4)
	testenv.RequireNoError(t, c.Start(testcluster.NewContext(t)))
	alias := waitForMatchCount(t, c, 3)[1].Match
	requireRecording(t, c, "final", newFinal)
	requireRecording(t, c, "reused", reused)
	testenv.RequireNoError(t, c.Client.DeleteMatch(t.Context(), "final"))
	if requireRecording(t, c, alias, oldFinal); oldFinal == newFinal || !strings.HasPrefix(alias, "final.") {
		t.Errorf("alias = %q; expected the ID with a suffix, and two different recordings", alias)
	}
}

// Without archive nodes, only a backup has the records.
func TestBackupRestoresRecordsThatNoArchiveHolds(t *testing.T) {
	runInParallel(t, clusterCoreCount)
	c := testcluster.Start(t, localcluster.Spec{})
	testenv.RequireNoError(t, c.Client.Call(t.Context(), http.MethodPost, "/v1/matches/final/publish", "final", nil))
	expected, path := waitForMatchCount(t, c, 1), filepath.Join(t.TempDir(), "backup.gz")
	testenv.Must(c.RunCommand(t, "backup", "--output="+path))(t)
	wipeCoordinators(t, c)
	_, err := c.RunCommand(t, "backup", "--output="+path)
	testenv.RequireErrorContains(t, err, "refused")
	testenv.RequireNoError(t, c.Start(testcluster.NewContext(t)))

	content := testenv.Must(os.ReadFile(path))(t)
	for _, damaged := range [][]byte{nil, content[:len(content)-1], []byte(`{"matches": []}`)} {
		testenv.RequireNoError(t, os.WriteFile(path+".damaged", damaged, 0o600))
		_, err := c.RunCommand(t, "restore", "--input="+path+".damaged")
		testenv.RequireErrorContains(t, err, "must be a complete, unchanged file")
	}
	waitForMatchCount(t, c, 0)
	for _, counts := range []string{"Restored: 1. Already present: 0.", "Restored: 0. Already present: 1."} {
		output := testenv.Must(c.RunCommand(t, "restore", "--input="+path))(t)
		if !strings.Contains(output, counts) {
			t.Errorf("output = %q, expected it to contain %q", output, counts)
		}
	}
	actual := waitForMatchCount(t, c, 1)
	// Stalled is not part of the record: it says that this coordinator has seen no frame for protocol.StallTimeout.
	actual[0].Stalled, expected[0].Stalled = false, false
	if !reflect.DeepEqual(actual, expected) {
		t.Errorf("matches = %+v, expected %+v", actual, expected)
	}
}
