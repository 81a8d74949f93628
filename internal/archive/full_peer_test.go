package archive

import (
	"errors"
	"path"
	"testing"
	"time"

	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/coordinator/store"
	"tuvalo.example/spectator/internal/testing/archivetest"
	"tuvalo.example/spectator/internal/testing/testenv"
)

// ballastDisk gains 16 MiB of free space when its ballast is removed.
type ballastDisk struct{ *archivetest.Disk }

func (d ballastDisk) Remove(name string) error {
	err := d.Disk.Remove(name)
	if err == nil && path.Base(name) == "ballast" {
		d.FreeBytes.Add(16 << 20)
	}
	return err
}

// startWithFullNode returns a cluster that repairs only at a start and on request. Another program has filled the disk of a
// after frame 10 of the live match m. Node d is a spare.
func startWithFullNode(t *testing.T) *testCluster {
	c, disk := startCluster(t, Config{SweepInterval: time.Hour}), archivetest.NewDisk()
	c.nodes["a"].stop()
	c.startServer(environment{id: "a", directory: archivetest.Directory, fileSystem: ballastDisk{disk}}, disk)
	c.startNode("d", archivetest.NewDisk())
	w := c.startEpoch("m", 0).appendFrames(1, 10).waitForState("[{1 10}]")
	c.waitForRepair("m", 10, nodeIDs...)
	w.Close()
	disk.FreeBytes.Store(0)
	return c
}

func TestNewDiskVotesAlthoughAPeerCanStoreNoFence(t *testing.T) {
	t.Parallel()
	for name, prepare := range map[string]func(*testCluster){
		"voter":         func(*testCluster) {},
		"retiring_node": func(c *testCluster) { c.replaceNode("m", "a", "d") },
		"without_ballast": func(c *testCluster) {
			testenv.RequireNoError(c.t, c.nodes["a"].disk.Remove(archivetest.Directory+"/ballast"))
		},
		"hung_disk": func(c *testCluster) {
			disk := c.nodes["a"].disk
			disk.FreeBytes.Store(1 << 40)
			disk.SyncMutex.Lock()
			c.t.Cleanup(disk.SyncMutex.Unlock)
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := startWithFullNode(t)
			c.nodes["d"].isCutFromCatalog.Store(true)
			prepare(c)
			c.nodes["b"].stop()
			c.startNode("b", archivetest.NewDisk())
			c.openWriter(c.getMatch("m").Assignment, 10).appendFrames(11, 20).waitForState("[{11 20}]")
			c.waitForRepair("m", 20, "b")
		})
	}
}

func TestFullNodeIsReplaced(t *testing.T) {
	c := startWithFullNode(t)
	c.replaceNode("m", "a", "d")
	c.waitForDecision("m", "d")
	c.waitForRepair("m", 10, "d")
}

func TestFullNodeFencesInMemoryAndKeepsItsBallast(t *testing.T) {
	c := startWithFullNode(t)
	c.isDriverPaused.Store(true)
	granted, a := c.getMatch("m"), c.nodes["a"]
	a.isCutFromCatalog.Store(true)
	c.arePeersCut.Store(true)
	closed := c.updateStoredMatch("m", func(match *store.Match) { match.CloseLedger() }).MatchRecord
	replica := testenv.Must(a.mergeRecords(t.Context(), []cluster.MatchRecord{closed}))(t)[0]
	if !replica.IsUnsynced || !replica.Summary.Ledgers.GetLast().IsClosing() || a.disk.FreeBytes.Load() != 0 {
		t.Errorf("the answer is %+v with %d bytes free; expected an unsynced fence and 0", replica, a.disk.FreeBytes.Load())
	}
	a.disk.FreeBytes.Store(1 << 40)
	c.cutPower("b")
	c.isOriginIsolated = true
	w := c.openWriter(granted.Assignment, 10).appendFrames(11, 20)
	testenv.WaitUntil(t, testTimeout, func() error {
		var load cluster.MatchLoad
		if w.Describe(&load); !load.AwaitsLedger {
			return errors.New("the origin has not learned of the fence")
		}
		return nil
	})
	testenv.RequireNoError(t, w.checkState("[]"))
}
