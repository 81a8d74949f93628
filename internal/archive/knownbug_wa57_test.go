//go:build knownbugs

package archive

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"tuvalo.example/spectator/internal/archive/record"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/testing/knownbug"
)

// The limit passes between the last capture bound and the crash.
func TestKnownBugWA57CrashesMakeASignedURLRefuseRecentFrames(t *testing.T) {
	c := startCluster(t, Config{})
	c.updateMatch("m", func(match *cluster.MatchRecord) { match.StartedAt = time.Now() })
	w := c.startEpoch("m", 0).appendFrames(1, 5)
	c.waitForSummary(func(held *record.Summary) bool { return len(held.Manifest.CaptureBounds) > 0 }, nodeIDs...)
	w.appendFrames(6, 25).waitForState("[{1 25}]")
	c.waitForRepair("m", 25, nodeIDs...)
	limit := time.Now().Truncate(time.Second).Add(time.Second)
	time.Sleep(time.Until(limit) + time.Second)
	w.appendFrames(26, 30).waitForState("[{1 30}]").Close()
	c.waitForRepair("m", 30, nodeIDs...)
	c.cutPower(nodeIDs...)
	c.restorePower(nodeIDs...)
	var failures []string
	if response := c.startLimitedRelay(c.getMatch("m"), limit)("replay?from=1s&to=1500ms"); response.Code != http.StatusOK {
		failures = append(failures, fmt.Sprintf("status %d: %s", response.Code, response.Body))
	}
	// A checkpoint of the index before the crash preserves the frames' times.
	knownbug.Bug{ID: "WA57", Symptom: "^status 401", IsTimingDependent: true}.ExpectFailures(t, failures)
}
