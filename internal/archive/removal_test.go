package archive

import (
	"cmp"
	"fmt"
	"net/http"
	"os"
	"strings"
	"testing"
	"time"

	"tuvalo.example/spectator/internal/testing/testenv"
)

// waitForRemovalResult repeats a removal until its error, or "<nil>", contains expected.
func (d *deployment) waitForRemovalResult(pathSuffix, expected string) {
	d.t.Helper()
	testenv.WaitUntil(d.t, testTimeout, func() error {
		err := d.callAPI(http.MethodDelete, "/v1/nodes/"+pathSuffix, nil)
		if strings.Contains(fmt.Sprint(err), expected) {
			return nil
		} else if err == nil {
			d.t.Fatalf("%s was removed; expected the error %q", pathSuffix, expected)
		}
		return err
	})
}

func TestRemovalWaitsForTheCopyOfTheLastReplacement(t *testing.T) {
	testenv.RequireLongTests(t)
	t.Parallel()
	d := startDeployment(t, Config{})
	testenv.RequireNoError(t, d.publishMatch("m").Finish(t.Context()))
	for range 2 {
		d.addArchive()
	}
	d.waitForFullReplication()
	for _, replacement := range d.archives[3:] {
		replacement.disk.FreeBytes.Store(defaultReserveMiB<<20 - 1) // it copies no frame
	}
	d.cutPower(d.archives[0])
	d.waitForRemovalResult("archive-0", "<nil>")
	if replication := d.fetchStatus().Replication; replication != nil && replication.UnderReplicatedCount == 0 {
		t.Fatal("the status has no under-replicated match after the removal")
	}
	d.cutPower(d.archives[1])
	d.waitForRemovalResult("archive-1", "1 matches have fewer than two copies")
	for _, replacement := range d.archives[3:] {
		replacement.disk.FreeBytes.Store(1 << 40)
	}
	d.waitForRemovalResult("archive-1", "<nil>")
}

func TestRemovalRefusesNodesWhoseMatchesMayBeUnknown(t *testing.T) {
	testenv.RequireLongTests(t)
	t.Parallel()
	d := startDeployment(t, Config{})
	testenv.RequireNoError(t, d.publishMatch("known").Finish(t.Context()))
	d.addArchive()
	d.waitForFullReplication()
	d.stopNode(coordinatorID)
	d.cutPower(d.archives[0])
	d.cutPower(d.archives[1])
	testenv.RequireNoError(t, os.RemoveAll(d.layout.FindNode(coordinatorID).DataDirectory))
	d.startCoordinator()
	d.waitForRemovalResult("archive-0", "only they may know some matches")
}

func TestLostFramesReturnWithAnOldDiskUnderANewID(t *testing.T) {
	testenv.RequireLongTests(t)
	t.Parallel()
	d := startDeployment(t, Config{})
	d.cutPower(d.archives[2])
	encoder := d.publishMatch("m")
	testenv.RequireNoError(t, encoder.Finish(t.Context()))
	for _, holder := range d.archives[:2] {
		d.addArchive()
		d.cutPower(holder)
	}
	d.startArchive(d.archives[2])
	d.waitForRemovalResult("archive-0?accept_data_loss=true", "<nil>")
	d.waitForRemovalResult("archive-1?accept_data_loss=true", "<nil>")
	waitForLostCount := func(expected int) {
		testenv.WaitUntil(t, testTimeout, func() error {
			if replication := d.fetchStatus().Replication; replication == nil || replication.LostCount != expected {
				return fmt.Errorf("the replication status is %+v; expected %d matches with lost frames", replication, expected)
			}
			return d.checkFullReplication()
		})
	}
	waitForLostCount(1)
	d.startArchive(&deployedArchive{id: "archive-9", disk: d.archives[0].disk})
	waitForLostCount(0)
	testenv.RequireNoError(t, cmp.Or(encoder.history.checkReplay(t.Context(), &testenv.Must(d.listRecords("all"))(t)[0])))
}

func TestCopyThatStoppedStoringALiveMatchIsIncomplete(t *testing.T) {
	testenv.RequireLongTests(t)
	t.Parallel()
	d := startDeploymentWithoutArchives(t, Config{}, time.Hour)
	d.addInitialArchives()
	encoder := d.publishMatch("m")
	encoder.waitUntilSaved(t)
	d.addArchive()
	d.waitForFullReplication()
	d.archives[0].disk.FreeBytes.Store(defaultReserveMiB<<20 - 1)
	testenv.RequireNoError(t, encoder.writeFrame(1000))
	encoder.waitUntilSaved(t)
	testenv.WaitUntil(t, testTimeout, func() error {
		if replication := d.fetchStatus().Replication; replication == nil || replication.UnderReplicatedCount != 1 {
			return fmt.Errorf("the replication status is %+v; expected 1 under-replicated match", replication)
		}
		return nil
	})
	d.cutPower(d.archives[1])
	d.waitForRemovalResult("archive-1", "1 matches have fewer than two copies")
}
