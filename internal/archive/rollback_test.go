package archive

import (
	"bytes"
	"errors"
	"net/http"
	"slices"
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
			c.waitForManifest("m")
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

// waitForManifest waits until every node has stored the end time that the record of match has now.
func (c *testCluster) waitForManifest(match string) {
	for _, node := range c.nodes {
		testenv.WaitUntil(c.t, testTimeout, func() error {
			held, err := node.store.GetSummary(cluster.MatchKey(match))
			if len(held.Manifest.Archives) == 0 || !held.Manifest.EndedAt.Equal(c.getMatch(match).EndedAt) {
				return errors.New(node.id + " lacks the manifest")
			}
			return err
		})
	}
}

// The damaged frame has no neighbor after it, and its match has no record after the damage.
func TestDamageBeforeIndexingIsALossOnlyForMatchesThatItCanHaveHit(t *testing.T) {
	c := startCluster(t, Config{})
	c.startEpoch("earlier", 0).appendFrames(1, 5).waitForState("[{1 5}]").Close()
	c.waitForRepair("earlier", 5, nodeIDs...)
	c.updateMatch("earlier", func(match *cluster.MatchRecord) {
		match.State, match.Abandoned, match.EndedAt = protocol.MatchEnded, true, time.Now()
	})
	c.waitForManifest("earlier")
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

	time.Sleep(2 * auditPeriod) // until etcd has the end of each log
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

func TestSegmentsAloneProveTheEndOfAMatchThatHasNotContinued(t *testing.T) {
	c := startCluster(t, Config{})
	abandon := func(match *cluster.MatchRecord) {
		match.State, match.Abandoned, match.EndedAt = protocol.MatchEnded, true, time.Now()
	}
	for _, match := range []string{"interrupted", "continued"} {
		c.startEpoch(match, 0).appendFrames(1, 5).waitForState("[{1 5}]").Close()
		c.waitForRepair(match, 5, nodeIDs...)
		c.updateMatch(match, abandon)
		c.waitForManifest(match)
	}
	for _, node := range c.nodes {
		node.stop()
		testenv.RequireNoError(t, node.disk.RemoveAll(archivetest.Directory+"/index"))
	}
	c.updateMatch("continued", abandon)
	c.restorePower(nodeIDs...)
	c.requireReplay("interrupted", "map[1:[{1 5}]] [] complete")
	c.requireReplay("continued", "map[1:[{1 5}]] [{1 6 6 lost}] data_loss")
}

// The backup of c is later than those of a and b, and has frames from after the interruption.
func TestRestoredNodesDenyNoFrameOfAMatchThatAnotherSawContinue(t *testing.T) {
	c := startCluster(t, Config{})
	c.startEpoch("m", 0).appendFrames(1, 5).waitForState("[{1 5}]").Close()
	c.waitForRepair("m", 5, nodeIDs...)
	c.updateMatch("m", func(match *cluster.MatchRecord) {
		match.State, match.Abandoned, match.EndedAt = protocol.MatchEnded, true, time.Now()
	})
	c.waitForManifest("m")
	c.nodes["a"].stop()
	c.nodes["b"].stop()
	c.storeFrames(6, 10, "c")
	c.nodes["c"].stop()
	for _, node := range c.nodes {
		testenv.RequireNoError(t, node.disk.RemoveAll(archivetest.Directory+"/index"))
	}
	c.updateMatch("m", func(match *cluster.MatchRecord) {
		match.Archives, match.State, match.Abandoned, match.EndedAt = nil, protocol.MatchLive, false, time.Time{}
	})
	c.restorePower(nodeIDs...)
	c.importMatch()
	const expected = "map[1:[{1 10}]] [{1 11 11 lost}] data_loss"
	c.waitForRepair("m", 10, nodeIDs...)
	c.requireReplay("m", expected)
}

// The coordinators know the interruption, from the earliest backup, before the nodes start.
func TestRestoredNodesDenyNoFrameOfAMatchThatIsListedAsInterrupted(t *testing.T) {
	t.Parallel()
	for name, continuedIDs := range map[string][]string{"one_later_backup": {"c"}, "two_later_backups": {"b", "c"}} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, Config{})
			c.startEpoch("m", 0).appendFrames(1, 5).waitForState("[{1 5}]").Close()
			c.waitForRepair("m", 5, nodeIDs...)
			c.updateMatch("m", func(match *cluster.MatchRecord) {
				match.State, match.Abandoned, match.EndedAt = protocol.MatchEnded, true, time.Now()
			})
			c.waitForManifest("m")
			for _, id := range nodeIDs {
				if slices.Contains(continuedIDs, id) {
					c.storeFrames(6, 10, id)
				}
				c.nodes[id].stop()
				testenv.RequireNoError(t, c.nodes[id].disk.RemoveAll(archivetest.Directory+"/index"))
			}
			c.importMatch()
			c.restorePower(nodeIDs...)
			c.waitForRepair("m", 10, nodeIDs...)
			c.requireReplay("m", "map[1:[{1 10}]] [{1 11 11 lost}] data_loss")
		})
	}
}
