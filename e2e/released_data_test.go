package e2e

import (
	"cmp"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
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

// releaseWithoutLifeCycle stores no schedules and no durations, and its archive stores no times.
const releaseWithoutLifeCycle = "8af61b8"

func TestReleasedDataOpensWhole(t *testing.T) {
	t.Parallel()
	for _, release := range []string{releaseWithoutLifeCycle, "3c65ee8"} {
		for name, hasCoordinatorData := range map[string]bool{"whole": true, "without the coordinator": false} {
			t.Run(release+" "+name, func(t *testing.T) {
				runInParallel(t, clusterCoreCount)
				checkReleasedData(t, release, hasCoordinatorData)
			})
		}
	}
}

func checkReleasedData(t *testing.T, release string, hasCoordinatorData bool) {
	fixturePath := "testdata/released/" + release + ".tar.gz"
	directory := t.TempDir()
	tar := exec.CommandContext(t.Context(), testenv.RequireProgram(t, "tar"), "-xzf", fixturePath, "-C", directory)
	testenv.RequireNoError(t, tar.Run())
	readExpected := func(name string) []byte {
		return testenv.Must(os.ReadFile(filepath.Join(directory, "expected", name)))(t)
	}
	useFixture := func(node *localcluster.NodeSpec) {
		if hasCoordinatorData || node.Role != cluster.RoleCoordinator {
			node.Arguments = []string{"--data-dir=" + filepath.Join(directory, node.ID)}
		}
	}
	c := testcluster.Start(t, localcluster.Spec{Origins: 2, Archives: 3, ConfigureNode: useFixture})
	var released protocol.MatchList
	testenv.RequireNoError(t, json.Unmarshal(readExpected("matches.json"), &released))
	// An audit computes the durations that releaseWithoutLifeCycle lacks from the frames.
	durations := map[string]protocol.Microseconds{"abandoned": 933_333, "ended": 966_666, "epochs": 2_867_167}
	var matches []protocol.MatchInfo
	testenv.WaitUntil(t, testcluster.Timeout, func() error {
		matches = waitForMatchCount(t, c, 3)
		if slices.ContainsFunc(matches, func(match protocol.MatchInfo) bool { return match.Duration == 0 }) {
			return fmt.Errorf("matches = %+v, expected a duration for each", matches)
		}
		return nil
	})
	for index, actual := range matches {
		expected := released.Matches[index]
		expected.Duration = cmp.Or(expected.Duration, durations[expected.Match])
		if !hasCoordinatorData && release == releaseWithoutLifeCycle {
			expected.StartedAt, expected.EndedAt = actual.StartedAt, actual.EndedAt
		}
		if !reflect.DeepEqual(actual, expected) {
			t.Errorf("match = %+v, expected %+v", actual, expected)
		}
		requireRecording(t, c, actual.Match, string(readExpected(actual.Match)))
	}
	_, err := c.RunCommand(t, "replay", "--match=deleted", "--output=-")
	testenv.RequireErrorContains(t, err, string(protocol.CodeUnknownMatch))
	if hasCoordinatorData {
		_, err = c.RunCommand(t, "publish", "--match=deleted", "--duration=100ms")
		testenv.RequireErrorContains(t, err, string(protocol.CodeMatchEnded))
	}
	before, after := string(readExpected("abandoned")), recordMatch(t, c, "abandoned", 9)
	if len(after) <= len(before) || !strings.HasPrefix(after, before) {
		t.Errorf("the continued match has %d bytes, expected the released %d and a new epoch", len(after), len(before))
	}
	if hasCoordinatorData && release != releaseWithoutLifeCycle {
		var released protocol.MatchList
		testenv.RequireNoError(t, json.Unmarshal(readExpected("scheduled.json"), &released))
		actual := testenv.Must(c.Client.ListMatches(t.Context(), protocol.MatchScheduled))(t)
		if len(actual) != 1 || !reflect.DeepEqual(actual, released.Matches) {
			t.Errorf("scheduled matches = %+v, expected %+v", actual, released.Matches)
		}
		recordMatch(t, c, "scheduled", 10)
	}
}
