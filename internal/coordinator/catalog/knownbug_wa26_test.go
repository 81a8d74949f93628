//go:build knownbugs

package catalog

import (
	"fmt"
	"testing"

	"tuvalo.example/spectator/internal/archive/record"
	"tuvalo.example/spectator/internal/testing/knownbug"
	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

func TestKnownBugWA26RebuildListsADeletedMatchWhileItsTombstonesAreDown(t *testing.T) {
	t.Parallel()
	f := newFixture(t, largeQuota)
	key := f.saveMatch("final")
	f.addRecords(holderIDs[:2], record.Record{Type: record.TypeTombstone, Match: key})
	f.setDownNodes(holderIDs[:2]...)
	testenv.RequireNoError(t, f.ImportMatches(t.Context()))
	var failures []string
	if match := f.findMatch(key); match.Revision != 0 && match.State != protocol.MatchDeleted {
		failures = append(failures, fmt.Sprint("the deleted match is ", match.State))
	}
	knownbug.Bug{ID: "WA26", Symptom: "is live$"}.ExpectFailures(t, failures)
}
