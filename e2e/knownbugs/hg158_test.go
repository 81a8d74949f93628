//go:build knownbugs

package knownbugs

import (
	"errors"
	"fmt"
	"net/http"
	"os/exec"
	"slices"
	"testing"
	"time"

	"tuvalo.example/spectator/internal/auth"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/localcluster"
	"tuvalo.example/spectator/internal/testing/knownbug"
	"tuvalo.example/spectator/internal/testing/testcluster"
	"tuvalo.example/spectator/internal/testing/testenv"
)

// moveObservationPeriod is several times as long as an encoder without a delay takes to leave such an origin.
const moveObservationPeriod = 5 * time.Second

func waitForActiveOrigin(t *testing.T, c *testcluster.Cluster) (id string) {
	testenv.WaitUntil(t, testcluster.Timeout, func() error {
		var status cluster.Status
		err := c.Client.Call(t.Context(), http.MethodGet, "/v1/status", auth.AnyMatch, &status)
		for _, node := range status.Nodes {
			if slices.ContainsFunc(node.Load.Matches, func(load cluster.MatchLoad) bool { return load.Publishing }) {
				id = node.ID
				return nil
			}
		}
		return errors.Join(err, errors.New("no origin receives a match"))
	})
	return id
}

func TestKnownBugHG158EncoderOfAnUnrecordedDelayedMatchStaysOnACutOrigin(t *testing.T) {
	t.Parallel()
	RunIsolated(t, func() {
		c := testcluster.Start(t, localcluster.Spec{Origins: 2})
		c.StartMatch(t, "final", "--delay=1s", "--bitrate-kbps=200")
		testcluster.StartViewer(t, c.Client, "final")
		active := c.FindNode(waitForActiveOrigin(t, c))
		rules := fmt.Sprintf("add table inet cut; add chain inet cut input { type filter hook input priority 0; }; "+
			"add rule inet cut input tcp dport %d drop; add rule inet cut input tcp sport %[1]d drop", active.Internal.Port)
		testenv.RequireNoError(t, exec.Command(testenv.RequireProgram(t, "nft"), rules).Run())
		time.Sleep(moveObservationPeriod)
		var failures []string
		if waitForActiveOrigin(t, c) == active.ID {
			failures = append(failures, "the encoder stays on the origin that no relay reaches")
		}
		// A stall of the test's own host can move the encoder.
		knownbug.Bug{ID: "HG158", Symptom: "^the encoder stays", IsTimingDependent: true}.ExpectFailures(t, failures)
	})
}
