//go:build knownbugs

package archive

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/testing/knownbug"
)

// The nodes crash before repair has recorded a capture bound for the frames.
func TestKnownBugWA57CrashesMakeASignedURLRefuseRecentFrames(t *testing.T) {
	c := startCluster(t, Config{})
	c.updateMatch("m", func(match *cluster.MatchRecord) { match.StartedAt = time.Now() })
	c.startEpoch("m", 0).appendFrames(1, 25).waitForState("[{1 25}]").Close()
	c.waitForRepair("m", 25, nodeIDs...)
	c.cutPower(nodeIDs...)
	limit := time.Now().Truncate(time.Second).Add(time.Second)
	time.Sleep(time.Until(limit) + time.Second)
	c.restorePower(nodeIDs...)
	var failures []string
	if response := c.startLimitedRelay(c.getMatch("m"), limit)("replay"); response.Code != http.StatusOK {
		failures = append(failures, fmt.Sprintf("status %d: %s", response.Code, response.Body))
	}
	// A checkpoint of the index before the crash preserves the frames' times.
	knownbug.Bug{ID: "WA57", Symptom: "^status 401", IsTimingDependent: true}.ExpectFailures(t, failures)
}
