package archive

import (
	"path"
	"testing"
	"time"

	"tuvalo.example/spectator/internal/archive/record"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/testing/archivetest"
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
	c.startServer(environment{id: "a", directory: archivetest.Directory, fileSystem: ballastDisk{disk}}).disk = disk
	c.startNode("d", archivetest.NewDisk())
	c.updateMatch("m", func(match *cluster.MatchRecord) {
		match.Match, match.State, match.Epoch, match.Archives = "m", "live", 1, nodeIDs
	})
	c.storeFrames(1, 10, nodeIDs...)
	disk.FreeBytes.Store(0)
	return c
}

func TestNewDiskStoresItsClaimOnAFullNode(t *testing.T) {
	t.Parallel()
	for name, set := range map[string]cluster.ReplicaSet{"voter": {Archives: nodeIDs}, "retiring_node": replacementSet} {
		t.Run(name, func(t *testing.T) {
			c := startWithFullNode(t)
			c.nodes["d"].isCutFromCatalog.Store(true)
			c.updateMatch("m", func(match *cluster.MatchRecord) { match.ReplicaSet = set })
			c.nodes["b"].stop()
			c.startNode("b", archivetest.NewDisk())
			c.waitForRepair("m", 10, "b")
		})
	}
}

func TestFullNodeIsReplaced(t *testing.T) {
	c := startWithFullNode(t)
	c.updateMatch("m", func(match *cluster.MatchRecord) { match.ReplicaSet = replacementSet })
	c.reconcileReplacement()
}

func TestFullNodeKeepsItsBallastDuringItsOwnRepair(t *testing.T) {
	a := startWithFullNode(t).nodes["a"]
	manifest := record.NewManifest("m", record.Manifest{ReplicaSet: cluster.ReplicaSet{Archives: nodeIDs}, Title: "Final"})
	if err := a.store.Merge(t.Context(), manifest); err == nil || a.disk.FreeBytes.Load() != 0 {
		t.Errorf("Merge returned %v with %d bytes free; expected an error and 0", err, a.disk.FreeBytes.Load())
	}
}
