package archive

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"tuvalo.example/spectator/internal/archive/record"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

// startDeploymentWithOldMatch saves the live match "old" on all nodes. The size limit holds two matches.
// The match is abandoned only after the coordinator's next start.
func startDeploymentWithOldMatch(t *testing.T) (*deployment, *recordedEncoder) {
	d := startDeploymentWithoutArchives(t, Config{RetentionMiB: 1}, time.Hour)
	d.addInitialArchives()
	d.abandonTimeout = 2 * time.Second
	encoder := d.publishMatch("old")
	d.waitForSummaries(func(held *record.Summary) bool { return held.GetLastFrame().Sequence == 10 })
	return d, encoder
}

// waitForSummaries waits until isExpected holds for every listed match on every running archive node.
func (d *deployment) waitForSummaries(isExpected func(*record.Summary) bool) {
	testenv.WaitUntil(d.t, testTimeout, func() error {
		records, err := d.listRecords("all")
		for _, match := range records {
			for node, summary := range d.readSummaries(match.Key()) {
				if !isExpected(&summary) {
					return fmt.Errorf("%s holds %+v", node, summary)
				}
			}
		}
		return err
	})
}

func (d *deployment) waitForFirstRecord(state string) (records []cluster.MatchRecord) {
	testenv.WaitUntil(d.t, testTimeout, func() (err error) {
		if records, err = d.listRecords(state); err == nil && len(records) == 0 {
			return fmt.Errorf("no match is %s", state)
		}
		return err
	})
	return records
}

func (d *deployment) publishMiddleMatch() {
	testenv.RequireNoError(d.t, d.publishMatch("middle").Finish(d.t.Context()))
	d.waitForSummaries(func(held *record.Summary) bool {
		return held.Record != nil && held.Record.State == protocol.MatchEnded && !held.Record.NeedsDecision()
	})
}

// requireDeletionOfOldMatch exceeds the size limit with a third match. Retention must then delete only "old".
func (d *deployment) requireDeletionOfOldMatch() {
	testenv.RequireNoError(d.t, d.publishMatch("new").Finish(d.t.Context()))
	for _, match := range d.waitForFirstRecord("deleted") {
		if match.Match != "old" {
			d.t.Errorf("retention deleted %q, expected only \"old\"", match.Match)
		}
	}
}

func TestRestoredCoordinatorDeletesAnInterruptedMatchInItsTurn(t *testing.T) {
	t.Parallel()
	d, encoder := startDeploymentWithOldMatch(t)
	backup := d.copyCoordinatorDisk()
	encoder.Close()
	d.waitForFirstRecord("ended")
	d.publishMiddleMatch()
	d.restoreCoordinatorDisk(backup)
	d.requireDeletionOfOldMatch()
}

func TestMatchThatAWrongClockHasDatedIsDeletedInItsTurn(t *testing.T) {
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
	d.waitForFirstRecord("ended")
	d.archives[0].clockOffset.Store(0)
	d.startArchive(d.archives[1])
	d.startArchive(d.archives[2])
	d.waitForFullReplication()
	d.publishMiddleMatch()
	d.requireDeletionOfOldMatch()
}

func TestSecondInterruptionDuringAnArchiveOutageKeepsTheOrderOfRetention(t *testing.T) {
	t.Parallel()
	d, encoder := startDeploymentWithOldMatch(t)
	backup := d.copyCoordinatorDisk()
	encoder.Close()
	d.waitForFirstRecord("ended")
	d.publishMiddleMatch()
	for _, a := range d.archives {
		d.cutPower(a)
	}
	d.restoreCoordinatorDisk(backup)
	d.waitForFirstRecord("ended")
	for _, a := range d.archives {
		d.startArchive(a)
	}
	d.waitForFullReplication()
	d.requireDeletionOfOldMatch()
}
