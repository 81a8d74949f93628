//go:build knownbugs

package catalog

import (
	"fmt"
	"testing"
	"time"

	"tuvalo.example/spectator/internal/archive/record"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/testing/knownbug"
	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

func TestKnownBugWA178RestoreSchedulesADeletedMatchWhileItsTombstonesAreDown(t *testing.T) {
	t.Parallel()
	f, schedule := newFixture(t, largeQuota), newSchedule("final")
	f.addRecords(holderIDs, record.NewMarker(record.TypeTombstone, schedule.Key().NewBroadcastKey(time.Now()), protocol.FrameID{}))
	f.setDownNodes(holderIDs...)
	testenv.Must(f.RestoreMatches(t.Context(), []cluster.MatchRecord{schedule}))(t)
	f.setDownNodes()
	testenv.RequireNoError(t, f.ImportMatches(t.Context()))
	var failures []string
	if match := testenv.Must(f.Store.GetMatch(t.Context(), "final"))(t); match.Revision != 0 && match.State != protocol.MatchDeleted {
		failures = append(failures, fmt.Sprint("the deleted match is ", match.State))
	}
	knownbug.Bug{ID: "WA178", Symptom: "is scheduled$"}.ExpectFailures(t, failures)
}
