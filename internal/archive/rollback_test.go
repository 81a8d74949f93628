package archive

import (
	"bytes"
	"errors"
	"fmt"
	"net/http"
	"testing"
	"time"

	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/testing/archivetest"
	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

// killNode stops a node without a checkpoint, and keeps its unsynced writes as the page cache does.
func (c *testCluster) killNode(t *testing.T, id string) {
	segments := c.nodes[id].disk.ReadFiles(t, archivetest.SegmentDirectory)
	c.cutPower(id)
	for path, content := range segments {
		c.nodes[id].disk.WriteFile(t, path, content)
	}
}

// eraseFrame overwrites the header and the payload of a frame with zeros.
func eraseFrame(t *testing.T, disk *archivetest.Disk, match string, sequence uint32) {
	const headerSize = 32
	payload := archivetest.NewFrame(match, 1, sequence).Payload
	for path, content := range disk.ReadFiles(t, archivetest.SegmentDirectory) {
		if index := bytes.Index(content, payload); index >= 0 {
			clear(content[index-headerSize : index+len(payload)])
			disk.WriteFile(t, path, content)
		}
	}
}

func TestDamageToTheLastCommitOfEveryCopyIsALoss(t *testing.T) {
	for name, damage := range map[string]func(*testing.T, *archivetest.Disk){
		"payload": func(t *testing.T, disk *archivetest.Disk) {
			disk.FlipBit(t, archivetest.NewFrame("m", 1, 10).Payload, 0)
		},
		"header": func(t *testing.T, disk *archivetest.Disk) { eraseFrame(t, disk, "m", 10) },
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, Config{})
			w := c.startEpoch("m", 0).appendFrames(1, 9)
			c.waitForRepair("m", 9, nodeIDs...)
			c.waitForDecision("m", nodeIDs...)
			w.appendFrames(10, 10).waitForState("[{1 10}]")
			c.waitForRepair("m", 10, nodeIDs...)
			w.Close()
			for _, id := range nodeIDs {
				c.killNode(t, id)
				damage(t, c.nodes[id].disk)
			}
			c.restorePower(nodeIDs...)
			c.requireReplay("m", "map[1:[{1 9}]] [{1 10 10 lost}] data_loss")
		})
	}
}

// The damaged frame has no neighbor after it, and its match has no record after the damage.
func TestDamageBeforeIndexingIsALossOnlyForMatchesThatItCanHaveHit(t *testing.T) {
	c := startCluster(t, Config{})
	c.interruptMatch("earlier")
	for _, id := range nodeIDs {
		c.nodes[id].stop()
	}
	c.restorePower(nodeIDs...)
	c.startEpoch("m", 0).appendFrames(1, 10).waitForState("[{1 10}]").Close()
	c.waitForRepair("m", 10, nodeIDs...)
	c.startEpoch("later", 0).appendFrames(1, 1)
	c.waitForRepair("later", 1, nodeIDs...)
	c.cutPower(nodeIDs...)
	for _, node := range c.nodes {
		eraseFrame(t, node.disk, "m", 10)
	}
	c.restorePower(nodeIDs...)
	c.requireReplay("m", "map[1:[{1 9}]] [{1 10 10 lost}] data_loss")
	c.waitForEmptyBacklog(nodeIDs...)
	c.requireReplay("earlier", "map[1:[{1 5}]] [] complete")
}

// TestOperatorSequences shows that restarts alone give no data_loss.
func TestRollbackOfTwoDisksOfAnUnfinishedMatchIsALoss(t *testing.T) {
	testenv.RequireLongTests(t)
	t.Parallel()
	d := startDeployment(t, Config{})
	encoder := d.publishMatch("final")
	encoder.waitUntilSaved(t)
	d.cutPower(d.archives[2])
	snapshots := []*archivetest.Disk{
		d.archives[0].disk.CloneAfterPowerLoss(nil), d.archives[1].disk.CloneAfterPowerLoss(nil),
	}
	testenv.RequireNoError(t, encoder.writeFrame(1000))
	encoder.waitUntilSaved(t)
	encoder.Close()

	for index := range snapshots {
		d.waitForStoredLogEnd(d.archives[index])
	}
	for index, snapshot := range snapshots {
		d.cutPower(d.archives[index])
		d.archives[index].disk = snapshot
	}
	d.stopNode(coordinatorID)
	d.startCoordinator()
	for _, a := range d.archives {
		d.startArchive(a)
	}
	var violation error
	testenv.WaitUntil(t, testTimeout, func() (failure error) {
		var match cluster.MatchRecord
		d.waitForCall(http.MethodGet, "/v1/matches/final/assignment", &match)
		violation, failure = encoder.history.checkReplay(t.Context(), &match)
		return failure
	})
	testenv.RequireCode(t, violation, protocol.CodeDataLoss)
}

func (e *recordedEncoder) waitUntilSaved(t *testing.T) {
	testenv.WaitUntil(t, testTimeout, func() error {
		e.history.mutex.Lock()
		defer e.history.mutex.Unlock()
		if len(e.match.saved) < len(e.payloads) {
			return errors.New("not every frame is saved")
		}
		return nil
	})
}

// interruptMatch saves frames 1 to 5 of a new match on every node, and returns its record once they have the decision.
func (c *testCluster) interruptMatch(id string) cluster.MatchRecord {
	w := c.startEpoch(id, 0).appendFrames(1, 5).waitForState("[{1 5}]")
	c.waitForRepair(id, 5, nodeIDs...)
	w.Close()
	c.recordInterruption(id)
	return c.waitForDecision(id, nodeIDs...)
}

// resumeMatch saves the frames from 6 to last of the interrupted match m on every node.
func (c *testCluster) resumeMatch(last uint32) {
	w := c.openWriter(c.recordResumption("m"), 5).appendFrames(6, last).waitForState(fmt.Sprintf("[{6 %d}]", last))
	c.waitForRepair("m", last, nodeIDs...)
	w.Close()
}

// copySegments returns a backup of a node without its index.
func (c *testCluster) copySegments(id string) *archivetest.Disk {
	disk := c.nodes[id].disk.CloneAfterPowerLoss(nil)
	testenv.RequireNoError(c.t, disk.RemoveAll(archivetest.Directory+"/index"))
	return disk
}

func (c *testCluster) copyFiles(id string) *archivetest.Disk { return c.nodes[id].disk.CopyFiles() }

func (c *testCluster) copyBlocks(id string) *archivetest.Disk {
	return c.nodes[id].disk.CloneAfterPowerLoss(nil)
}

func TestSegmentsAloneProveTheEndOfAMatchThatHasNotContinued(t *testing.T) {
	c := startCluster(t, Config{})
	c.interruptMatch("interrupted")
	c.interruptMatch("continued")
	c.recordResumption("continued")
	for _, node := range c.nodes {
		node.stop()
		node.disk = c.copySegments(node.id)
	}
	c.recordInterruption("continued")
	c.restorePower(nodeIDs...)
	c.requireReplay("interrupted", "map[1:[{1 5}]] [] complete")
	c.requireReplay("continued", "map[1:[{1 5}]] [{1 6 6 lost}] data_loss")
}

// The backups of the coordinators and of some nodes are from the interruption. The others have frames 6 to 10,
// and none has frames 11 to 15. The coordinators know no later end of a log.
func TestRestoredNodesDenyNoFrameOfAMatchThatAnotherSawContinue(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		backUp       func(*testCluster, string) *archivetest.Disk
		continuedIDs []string
		isLive       bool
	}{
		"imported_as_live":  {(*testCluster).copySegments, []string{"c"}, true},
		"one_later_backup":  {(*testCluster).copySegments, []string{"c"}, false},
		"two_later_backups": {(*testCluster).copySegments, []string{"b", "c"}, false},
		"with_indexes":      {(*testCluster).copyFiles, []string{"c"}, false},
		"block_snapshots":   {(*testCluster).copyBlocks, []string{"c"}, false},
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, Config{})
			restored, backups := c.interruptMatch("m"), map[string]*archivetest.Disk{}
			for _, id := range nodeIDs {
				backups[id] = test.backUp(c, id)
			}
			c.resumeMatch(10)
			for _, id := range test.continuedIDs {
				backups[id] = test.backUp(c, id)
			}
			c.storeFrames(11, 15, nodeIDs...)
			c.cutPower(nodeIDs...)
			if test.isLive {
				restored.State, restored.Abandoned, restored.EndedAt = protocol.MatchLive, false, time.Time{}
			}
			c.restoreRecord(restored)
			for _, id := range nodeIDs {
				c.startNode(id, backups[id])
			}
			c.waitForRepair("m", 10, nodeIDs...)
			if name == "block_snapshots" { // they equal three power losses
				c.requireRecoveredReplay("map[1:[{1 10}]] [] complete")
			} else {
				c.requireReplay("m", "map[1:[{1 10}]] [{1 11 11 lost}] data_loss")
			}
		})
	}
}

// Nodes a and b return with rebuilt indexes, and save further frames while c is down. No node repairs until c has returned.
func TestRebuiltIndexesLoseNothingOfAMatchThatTheySawResume(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		epoch, first, lastOnC uint32
		expected              string
	}{
		"same_epoch":        {1, 6, 5, "map[1:[{1 10}]] [] complete"},
		"next_epoch":        {2, 1, 5, "map[1:[{1 5}] 2:[{1 10}]] [] complete"},
		"later_backup_of_c": {2, 1, 7, "map[1:[{1 7}] 2:[{1 10}]] [{1 8 8 lost}] data_loss"},
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, Config{})
			restored, backupOfA, backupOfB := c.interruptMatch("m"), c.copySegments("a"), c.copySegments("b")
			if test.lastOnC > 5 {
				c.resumeMatch(test.lastOnC)
			}
			c.cutPower(nodeIDs...)
			c.restoreRecord(restored)
			c.arePeersCut.Store(true)
			c.startNode("a", backupOfA)
			c.startNode("b", backupOfB)
			var grant cluster.Assignment
			if test.epoch == 1 {
				grant = c.recordResumption("m")
			} else {
				grant = c.grantEpoch("m", time.Second)
			}
			c.openWriter(grant, test.first-1).appendFrames(test.first, 10).waitForState(fmt.Sprintf("[{%d 10}]", test.first)).Close()
			c.waitForDecision("m", "a", "b")
			c.restorePower("c")
			c.arePeersCut.Store(false)
			c.waitForDecision("m", nodeIDs...)
			c.waitForRepair("m", test.lastOnC, nodeIDs...)
			c.requireReplay("m", test.expected)
		})
	}
}
