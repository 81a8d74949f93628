//go:build knownbugs

package coordinator

import (
	"testing"

	"tuvalo.example/spectator/internal/localcluster"
	"tuvalo.example/spectator/internal/testing/knownbug"
)

func TestKnownBugLD19NodeJoinsAnotherClusterWithTheSameAddresses(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Spec{Coordinators: 1, Origins: 1, Relays: 1}, Config{})
	n := f.startRuntimeNode(f.internalURLs)
	f.restartCoordinators(1, false)
	f.waitForCondition("the other cluster has answered the node", func() bool { return n.wasRefused.Load() || f.findNodeStatus("extra").Live })
	var failures []string
	if !n.wasRefused.Load() {
		failures = append(failures, "the node has joined the other cluster")
	}
	knownbug.Bug{ID: "LD19", Symptom: "has joined"}.ExpectFailures(t, failures)
}
