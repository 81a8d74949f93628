//go:build knownbugs

package catalog

import (
	"fmt"
	"testing"
	"time"

	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/testing/knownbug"
	"tuvalo.example/spectator/internal/testing/testenv"
)

func TestKnownBugWA204RestoredCopyOfARebuiltRecordIgnoresStartsAt(t *testing.T) {
	f, startsAt := newFixture(t, largeQuota), time.Unix(2_000_000_000, 0)
	key := f.saveMatch("final")
	f.requireImport("final live")
	rebuilt := f.findMatch(key).MatchRecord
	original := rebuilt
	original.StartsAt = startsAt

	f = newFixture(t, largeQuota) // the second loss of etcd
	f.saveMatch("final")
	for _, saved := range []cluster.MatchRecord{rebuilt, original} {
		testenv.Must(f.RestoreMatches(t.Context(), []cluster.MatchRecord{saved}))(t)
	}
	var failures []string
	if actual := f.findMatch(key).StartsAt; !actual.Equal(startsAt) {
		failures = append(failures, fmt.Sprintf("StartsAt = %v, expected %v", actual, startsAt))
	}
	knownbug.Bug{ID: "WA204", Symptom: "^StartsAt = 0001-01-01 "}.ExpectFailures(t, failures)
}
