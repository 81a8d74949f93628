package e2e

import (
	"bytes"
	"fmt"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"

	"tuvalo.example/spectator/client"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/testing/testcluster"
	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

// upProcess is a running tuvalo up.
type upProcess struct {
	command      *exec.Cmd
	url, rtmpURL string
	client       *client.Client
	status       cluster.Status // at start
}

// launchUp returns once tuvalo up has printed its URL, and sets no client or status.
func launchUp(t *testing.T, binary, dataDirectory string, flags ...string) *upProcess {
	t.Helper()
	output := testenv.Must(os.Create(filepath.Join(t.TempDir(), "output")))(t)
	defer output.Close()
	arguments := append([]string{"up", "--listen=127.0.0.1:0", "--data-dir=" + dataDirectory}, flags...)
	up := &upProcess{command: exec.CommandContext(t.Context(), binary, arguments...)}
	up.command.Dir, up.command.Stdout, up.command.Stderr = t.TempDir(), output, output
	up.command.Cancel = func() error { return up.command.Process.Signal(syscall.SIGTERM) }
	testenv.RequireNoError(t, up.command.Start())
	t.Cleanup(func() { _ = up.command.Wait() })
	testenv.WaitUntil(t, testcluster.Timeout, func() error {
		content := testenv.Must(os.ReadFile(output.Name()))(t)
		submatches := regexp.MustCompile(`running at (\S+)\nOBS publishes to (\S+) `).FindSubmatch(content)
		if submatches == nil {
			return fmt.Errorf("no URL in the output: %s", content)
		}
		up.url, up.rtmpURL = string(submatches[1]), string(submatches[2])
		return nil
	})
	return up
}

func startUp(t *testing.T, binary, dataDirectory string, flags ...string) *upProcess {
	t.Helper()
	up := launchUp(t, binary, dataDirectory, flags...)
	up.client = testenv.Must(client.New(client.Options{Coordinators: []string{up.url}}))(t)
	testenv.RequireNoError(t, up.client.Call(t.Context(), http.MethodGet, "/readyz", "*", nil))
	testenv.RequireNoError(t, up.client.Call(t.Context(), http.MethodGet, "/v1/status", "*", &up.status))
	return up
}

func (up *upProcess) requireDemoMatches(t *testing.T, expectedCount int) {
	t.Helper()
	matches := testenv.Must(up.client.ListMatches(t.Context(), protocol.MatchLive))(t)
	if len(matches) != expectedCount {
		t.Fatalf("live matches = %+v, expected %d", matches, expectedCount)
	}
	for _, info := range matches {
		testcluster.StartViewer(t, up.client, info.Match).RequireEveryFrame(t, 10)
	}
}

// stopWithSignal waits until no node listens, and returns the exit status as an error.
func (up *upProcess) stopWithSignal(t *testing.T, signal syscall.Signal) error {
	t.Helper()
	testenv.RequireNoError(t, up.command.Process.Signal(signal))
	exitError := up.command.Wait()
	testenv.WaitUntil(t, testcluster.Timeout, func() error {
		for _, node := range up.status.Nodes {
			if conn, err := net.Dial("tcp", strings.TrimPrefix(node.AdminURL, "http://")); err == nil {
				conn.Close()
				return fmt.Errorf("%s still listens", node.ID)
			}
		}
		return nil
	})
	return exitError
}

func TestUpServesDemoMatchesUntilInterrupted(t *testing.T) {
	runInParallel(t, clusterCoreCount)
	dataDirectory := t.TempDir()
	up := startUp(t, testenv.BuildBinary(t, "tuvalo"), dataDirectory, "--relays=2", "--matches=2")
	if count := len(up.status.Nodes); count != 9 {
		t.Errorf("node count = %d, expected 1 coordinator, 2 origins, 3 archive nodes, 2 relays and 1 ingest node", count)
	}
	_, err := testcluster.RunBinary(t, nil, "up", "--listen=127.0.0.1:0", "--data-dir="+dataDirectory)
	testenv.RequireErrorContains(t, err, "in use by another 'tuvalo up'")
	_, err = testcluster.RunBinary(t, nil, "up", "--listen="+strings.TrimPrefix(up.url, "http://"))
	testenv.RequireErrorContains(t, err, "address already in use")
	up.requireDemoMatches(t, 2)
	testenv.RequireNoError(t, up.stopWithSignal(t, syscall.SIGINT))
}

func TestUpReceivesRTMPAtItsPrintedURL(t *testing.T) {
	runInParallel(t, clusterCoreCount)
	up := startUp(t, testenv.BuildBinary(t, "tuvalo"), t.TempDir(), "--relays=1", "--matches=0", "--rtmp-listen=127.0.0.1:0")
	startRTMPSender(t, encodeLikeOBS(t, 60, "-g 30"), up.rtmpURL+"/final")
	readBothTracks(t, watchWithSound(t, up.client, "final"), 1)
	testenv.RequireNoError(t, up.stopWithSignal(t, syscall.SIGINT))
}

func TestUpDeletesOnlyItsOwnMatchesAndKeepsTheArchiveAfterSIGKILL(t *testing.T) {
	runInParallel(t, clusterCoreCount)
	const userMatch = "demo-1-00000000" // the form of a demo match's ID
	binary, dataDirectory := testenv.BuildBinary(t, "tuvalo"), t.TempDir()
	up := startUp(t, binary, dataDirectory, "--relays=1", "--matches=1", "--match-duration=1s")
	replayUserMatch := func() []byte {
		path := filepath.Join(t.TempDir(), "replay.h264")
		testenv.Must(testcluster.RunBinary(t, nil, "replay", "--coordinator="+up.url, "--match="+userMatch, "--output="+path))(t)
		return testenv.Must(os.ReadFile(path))(t)
	}
	waitForMatchCount := func(state protocol.MatchState, isExpected func(count int) bool) {
		testenv.WaitUntil(t, testcluster.Timeout, func() error {
			if matches := testenv.Must(up.client.ListMatches(t.Context(), state))(t); !isExpected(len(matches)) {
				return fmt.Errorf("matches in state %s = %+v", state, matches)
			}
			return nil
		})
	}
	testenv.Must(testcluster.RunBinary(t, nil, "publish", "--coordinator="+up.url, "--match="+userMatch, "--duration=1s"))(t)
	before := replayUserMatch()
	waitForMatchCount(protocol.MatchDeleted, func(count int) bool { return count > 0 })
	testenv.RequireErrorContains(t, up.stopWithSignal(t, syscall.SIGKILL), "killed")

	up = startUp(t, binary, dataDirectory, "--relays=1", "--matches=0")
	if after := replayUserMatch(); len(before) == 0 || !bytes.Equal(before, after) {
		t.Errorf("replay has %d bytes before the restart and %d after, expected equal contents", len(before), len(after))
	}
	waitForMatchCount("all", func(count int) bool { return count == 1 })
	replayUserMatch()
	testenv.RequireNoError(t, up.stopWithSignal(t, syscall.SIGTERM))
}

func TestUpDoesNotDeleteAKeptDemoMatch(t *testing.T) {
	runInParallel(t, clusterCoreCount)
	binary, dataDirectory := testenv.BuildBinary(t, "tuvalo"), t.TempDir()
	up := startUp(t, binary, dataDirectory, "--relays=1", "--matches=2")
	up.requireDemoMatches(t, 2)
	matches := testenv.Must(up.client.ListMatches(t.Context(), protocol.MatchLive))(t)
	testenv.RequireNoError(t, up.client.SetKept(t.Context(), matches[0].Match, true))
	testenv.RequireNoError(t, up.stopWithSignal(t, syscall.SIGTERM))

	// Deletion proceeds in ID order, so the kept match precedes the other.
	up = startUp(t, binary, dataDirectory, "--relays=1", "--matches=0")
	testenv.WaitUntil(t, testcluster.Timeout, func() error {
		if deleted := testenv.Must(up.client.ListMatches(t.Context(), protocol.MatchDeleted))(t); len(deleted) != 1 || deleted[0].Match != matches[1].Match {
			return fmt.Errorf("deleted matches = %+v, expected only %s", deleted, matches[1].Match)
		}
		return nil
	})
}
