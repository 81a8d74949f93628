//go:build knownbugs

package coordinator

import (
	"fmt"
	"net/http"
	"testing"

	"tuvalo.example/spectator/internal/testing/knownbug"
	"tuvalo.example/spectator/internal/testing/testenv"
)

// No archive node reports the first broadcast, as if its nodes had been added after the snapshot and were down.
func TestKnownBugLD3RollbackOfEtcdGrantsAScheduledKeyTwice(t *testing.T) {
	t.Parallel()
	f := startFixture(t, singleSpec, Config{})
	testenv.RequireNoError(t, f.callUntilFinal(http.MethodPost, "/v1/matches/final/schedule"))
	f.stopNodes("coordinator-0")
	restoreDisk := f.backUpDisk(0)
	startBroadcast := func() string {
		restoreDisk()
		f.startNodes("coordinator-0")
		defer f.stopNodes("coordinator-0")
		return fmt.Sprint("epoch ", f.startMatch(0, "final").Epoch, " of ", f.getRecord(0, "final").Key())
	}
	var failures []string
	if first := startBroadcast(); startBroadcast() == first {
		failures = append(failures, "both broadcasts are "+first)
	}
	knownbug.Bug{ID: "LD3", Symptom: "^both broadcasts are epoch 1 "}.ExpectFailures(t, failures)
}
