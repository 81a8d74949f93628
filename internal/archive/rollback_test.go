package archive

import (
	"bytes"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"testing"
	"time"

	"tuvalo.example/spectator/internal/archive/nodeapi"
	"tuvalo.example/spectator/internal/archive/record"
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

// interruptMatch saves frames 1 to 5 of match m on every node, and waits until their manifests have its interruption.
func (c *testCluster) interruptMatch() {
	w := c.startEpoch("m", 0).appendFrames(1, 5).waitForState("[{1 5}]")
	c.waitForRepair("m", 5, nodeIDs...)
	w.Close()
	c.updateMatch("m", func(match *cluster.MatchRecord) {
		match.State, match.Abandoned, match.EndedAt = protocol.MatchEnded, true, time.Now()
	})
	c.waitForManifest("m")
}

// Nodes a and b rebuild their indexes, and save further frames while c is down. No node repairs until c has returned.
func TestRebuiltIndexesKeepTheirTrustInAMatchThatTheySawResume(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		epoch, first, lastOnC uint32
		expected              string
	}{
		"same_epoch":        {1, 6, 5, "map[1:[{1 10}]] [] complete"},
		"next_epoch":        {2, 1, 5, "map[1:[{1 5}] 2:[{1 10}]] [] complete"},
		"later_backup_of_c": {2, 1, 7, "map[1:[{1 7}] 2:[{1 10}]] [{1 8 8 lost} {2 11 11 lost}] data_loss"},
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, Config{})
			c.interruptMatch()
			for _, id := range []string{"a", "b"} {
				c.nodes[id].stop()
				testenv.RequireNoError(t, c.nodes[id].disk.RemoveAll(archivetest.Directory+"/index"))
			}
			c.storeFrames(6, test.lastOnC, "c")
			c.nodes["c"].stop()
			c.arePeersCut.Store(true)
			c.restorePower("a", "b")
			c.updateMatch("m", func(match *cluster.MatchRecord) {
				match.State, match.Abandoned, match.EndedAt, match.Epoch = protocol.MatchLive, false, time.Time{}, test.epoch
				match.TimestampBase = protocol.ToMicroseconds(time.Duration(test.epoch-1) * time.Second)
			})
			w := c.openWriter(c.getMatch("m").Assignment, test.first-1).appendFrames(test.first, 10)
			w.waitForState(fmt.Sprintf("[{%d 10}]", test.first)).Close()
			c.restorePower("c")
			c.arePeersCut.Store(false)
			c.waitForRepair("m", test.lastOnC, nodeIDs...)
			c.requireReplay("m", test.expected)
		})
	}
}

// The manifest of the node ends at frame 5 of epoch 1.
func TestOnlyFramesThatANodeHasMissedVoidItsTrustedEnd(t *testing.T) {
	newEpoch := func(number, nonce, first, last uint32) record.EpochSummary {
		return record.EpochSummary{Epoch: number, Descriptor: &record.Descriptor{Nonce: nonce}, Frames: record.RangeSet{{First: first, Last: last}}}
	}
	for name, test := range map[string]struct {
		held, offered record.EpochSummary
		expected      bool
	}{
		"no_later_frame":        {newEpoch(1, 1, 3, 5), newEpoch(1, 1, 1, 5), false},
		"missed_frame":          {newEpoch(1, 1, 1, 5), newEpoch(1, 1, 1, 6), true},
		"missed_epoch":          {newEpoch(1, 1, 1, 6), newEpoch(2, 2, 1, 1), true},
		"frames_in_flight":      {newEpoch(2, 2, 1, 3), newEpoch(2, 2, 1, 9), false},
		"peer_joined_later":     {newEpoch(2, 2, 1, 3), newEpoch(2, 2, 4, 9), false},
		"missed_start_of_epoch": {newEpoch(2, 2, 7, 9), newEpoch(2, 2, 1, 9), true},
		"epoch_granted_twice":   {newEpoch(2, 2, 1, 9), newEpoch(2, 3, 1, 9), true},
	} {
		node, peer := nodeapi.Replica{TrustedEnd: &protocol.FrameID{Epoch: 1, Sequence: 5}}, nodeapi.Replica{}
		node.Summary.Epochs, peer.Summary.Epochs = []record.EpochSummary{test.held}, []record.EpochSummary{test.offered}
		if actual := node.HasMissedContinuation([]nodeapi.Replica{node, peer}); actual != test.expected {
			t.Errorf("%s: HasMissedContinuation = %t", name, actual)
		}
	}
}
