//go:build knownbugs

package archive

import (
	"errors"
	"slices"
	"testing"
	"time"

	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/testing/knownbug"
	"tuvalo.example/spectator/internal/testing/testenv"
)

func TestKnownBugT12OneWrongClockMakesRetentionDeleteALaterMatch(t *testing.T) {
	t.Parallel()
	d, encoder := startDeploymentWithOldMatch(t)
	d.archives[0].clockOffset.Store(int64(1000 * time.Hour))
	d.cutPower(d.archives[1])
	d.cutPower(d.archives[2])
	d.stopNode(coordinatorID)
	encoder.Close()
	d.startCoordinator()
	testenv.WaitUntil(t, testTimeout, func() error {
		if !slices.ContainsFunc(d.fetchStatus().Nodes, func(node cluster.NodeStatus) bool { return node.ID == d.archives[0].id && node.Live }) {
			return errors.New("the coordinator has no reading of the wrong clock")
		}
		return nil
	})
	liveRecords, _ := d.listRecords("live") // empty if the match was abandoned before that reading
	d.waitForFirstRecord("ended")
	d.archives[0].clockOffset.Store(0)
	d.startArchive(d.archives[1])
	d.startArchive(d.archives[2])
	d.waitForFullReplication()
	d.publishMiddleMatch()
	bug := knownbug.Bug{ID: "T12", Symptom: "^retention deleted middle$", IsTimingDependent: len(liveRecords) == 0}
	bug.ExpectFailures(t, d.listWrongDeletions())
}
