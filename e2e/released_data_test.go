package e2e

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"

	"tuvalo.example/spectator/client"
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
	for _, release := range []string{releaseWithoutLifeCycle, "3c65ee8", "6194cdb"} {
		for name, hasCoordinatorData := range map[string]bool{"whole": true, "without the coordinator": false} {
			t.Run(release+" "+name, func(t *testing.T) {
				runInParallel(t, clusterCoreCount)
				checkReleasedData(t, release, hasCoordinatorData)
			})
		}
	}
}

func extractFixture(t *testing.T, name, directory string) {
	path := testenv.Must(filepath.Glob("testdata/released/" + name + ".tar.?z"))(t)[0]
	tar := exec.CommandContext(t.Context(), testenv.RequireProgram(t, "tar"), "-xf", path, "-C", directory)
	testenv.RequireNoError(t, tar.Run())
}

func checkReleasedData(t *testing.T, release string, hasCoordinatorData bool) {
	directory := t.TempDir()
	extractFixture(t, release, directory)
	extractFixture(t, "exports", directory)
	readExpected := func(name string) []byte {
		return testenv.Must(os.ReadFile(filepath.Join(directory, "expected", name)))(t)
	}
	useFixture := func(node *localcluster.NodeSpec) {
		if hasCoordinatorData || node.Role != cluster.RoleCoordinator {
			node.Arguments = []string{"--data-dir=" + filepath.Join(directory, node.ID)}
		}
	}
	archiveCount := len(testenv.Must(filepath.Glob(filepath.Join(directory, "archive-?")))(t))
	c := testcluster.Start(t, localcluster.Spec{Origins: 2, Archives: archiveCount, ConfigureNode: useFixture})
	var released protocol.MatchList
	testenv.RequireNoError(t, json.Unmarshal(readExpected("matches.json"), &released))
	// An audit computes the durations that releaseWithoutLifeCycle lacks from the frames.
	durations := map[string]protocol.Microseconds{"abandoned": 933_333, "ended": 966_666, "epochs": 2_867_167}
	var matches []protocol.MatchInfo
	testenv.WaitUntil(t, testcluster.Timeout, func() error {
		matches = waitForMatchCount(t, c, len(released.Matches))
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
		if !strings.HasPrefix(actual.Match, "lost-") { // whose frame streams have the others
			requireRecording(t, c, actual.Match, string(readExpected(actual.Match)))
		}
		waitForFirstDecision(t, c, actual.Match)
		requireReleasedExports(t, c, actual.Match, filepath.Join(directory, "exports", release))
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

// waitForFirstDecision waits until the coordinators have decided a released match. Until then its playlist stops at a gap.
func waitForFirstDecision(t *testing.T, c *testcluster.Cluster, id string) {
	t.Helper()
	testenv.WaitUntil(t, testcluster.Timeout, func() error {
		var match cluster.MatchRecord
		err := c.Client.Call(t.Context(), http.MethodGet, "/v1/matches/"+id+"/assignment", id, &match)
		if err == nil && (match.HasOnlyLegacyLedger() || match.NeedsDecision()) {
			return fmt.Errorf("match %q has the undecided ledgers %+v", id, match.Ledgers.Open)
		}
		return err
	})
}

// requireReleasedExports compares the resources of match with the answers of release 6194cdb in directory.
// A resource without a file must fail, as it did then.
func requireReleasedExports(t *testing.T, c *testcluster.Cluster, match, directory string) {
	t.Helper()
	recording := testenv.Must(c.Client.OpenRecording(t.Context(), match))(t)
	for _, name := range []string{"replay", "media.m3u8", "recording.mp4"} {
		expected, err := os.ReadFile(filepath.Join(directory, match+"."+name))
		if !errors.Is(err, fs.ErrNotExist) {
			testenv.RequireNoError(t, err)
		}
		actual := downloadResource(t, recording, name)
		switch name {
		case "replay":
			expected, actual = selectFramesAndGaps(t, expected), selectFramesAndGaps(t, actual)
		case "recording.mp4":
			expected, actual = maskCorrectedFields(expected), maskCorrectedFields(actual)
		}
		if !bytes.Equal(actual, expected) {
			t.Errorf("%s of match %q has %d bytes, which differ from the released %d", name, match, len(actual), len(expected))
		}
	}
}

// maskCorrectedFields clears the fields of an MP4 file that release 6194cdb got wrong. No correction moves
// another byte, so a download can be resumed across the upgrade.
func maskCorrectedFields(file []byte) []byte {
	for boxType, field := range map[string]struct{ offset, size int }{
		"ftyp": {12, 16}, // the brands of a growing file
		"mfhd": {8, 4},   // the sequence numbers of later epochs
		"stsd": {16, 4},  // avc3 in place of avc1
	} {
		for _, box := range bytes.SplitAfter(file, []byte(boxType))[1:] {
			clear(box[field.offset-len(boxType):][:field.size])
		}
	}
	return file
}

// downloadResource returns nil after a final error.
func downloadResource(t *testing.T, recording *client.Recording, name string) (content []byte) {
	t.Helper()
	testenv.WaitUntil(t, testcluster.Timeout, func() error {
		response, err := recording.Get(t.Context(), name)
		if err == nil {
			defer response.Body.Close()
			content, err = io.ReadAll(response.Body)
		} else if !protocol.AsError(err).IsRetryable() {
			content, err = nil, nil
		}
		return err
	})
	return content
}

// selectFramesAndGaps returns the messages of a frame stream that no release may change.
func selectFramesAndGaps(t *testing.T, stream []byte) (selected []byte) {
	for source, buffer := bytes.NewReader(stream), new([protocol.MaxMessageSize]byte); source.Len() > 0; {
		switch message := testenv.Must(protocol.ReadPrefixed(source, buffer))(t); message := message.(type) {
		case *protocol.Chunk, *protocol.ReplayEnd:
			selected = protocol.AppendPrefixed(selected, message)
		case *protocol.ReplayGap:
			selected = fmt.Append(selected, message.Epoch, message.First, message.Last, message.Lost)
		}
	}
	return selected
}
