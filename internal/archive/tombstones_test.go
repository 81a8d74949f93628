package archive

import (
	"errors"
	"fmt"
	"net/http"
	"slices"
	"testing"

	"tuvalo.example/spectator/internal/archive/nodeapi"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/cluster/membership"
	"tuvalo.example/spectator/internal/testing/testenv"
)

func (d *deployment) removeArchive(a *deployedArchive) {
	d.stopNode(a.id)
	d.waitForCall(http.MethodDelete, "/v1/nodes/"+a.id, nil)
	d.waitForFullReplication()
}

func TestTombstoneIsCopiedToTheReplacementOfARemovedNode(t *testing.T) {
	t.Parallel()
	d := startDeployment(t, Config{})
	testenv.RequireNoError(t, d.publishMatch("final").Finish(t.Context()))
	var match cluster.MatchRecord
	d.waitForCall(http.MethodGet, "/v1/matches/final/assignment", &match)
	d.waitForCall(http.MethodDelete, "/v1/matches/final", nil)
	d.addArchive()
	d.removeArchive(d.archives[0])

	nodes := nodeapi.NewClient(d.originRuntime.Membership.View, nil)
	defer nodes.Close()
	testenv.WaitUntil(t, testTimeout, func() error {
		replicas, err := nodes.ListReplicas(t.Context(), d.archives[3].id, []nodeapi.ReplicaQuery{{Match: match.Key()}})
		if err == nil && !replicas[0].Summary.Deleted {
			return errors.New("the replacement has no tombstone")
		}
		return err
	})
}

func TestNodeThatWasRemovedAfterTheBackupStaysRemoved(t *testing.T) {
	t.Parallel()
	d := startDeployment(t, Config{})
	var backup membership.MatchPage
	d.waitForCall(http.MethodGet, "/v1/backup", &backup)
	d.addArchive()
	d.waitForFullReplication()
	d.removeArchive(d.archives[0])
	d.restoreCoordinatorDisk(t.TempDir())
	d.waitForStartupToEnd()
	testenv.RequireNoError(t, d.restoreBackup(backup))
	testenv.WaitUntil(t, testTimeout, func() error {
		var page membership.MatchPage
		if err := d.callAPI(http.MethodGet, "/v1/backup", &page); !slices.Equal(page.RemovedArchiveNodes, []string{"archive-0"}) {
			return errors.Join(err, fmt.Errorf("the removed nodes are %v", page.RemovedArchiveNodes))
		}
		return nil
	})
}
