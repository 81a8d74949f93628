package e2e

import (
	"errors"
	"net/http"
	"testing"

	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/localcluster"
	"tuvalo.example/spectator/internal/testing/testcluster"
	"tuvalo.example/spectator/internal/testing/testenv"
)

func TestMatchThatEndsRightAfterAdoptingArchiveNodesIsSaved(t *testing.T) {
	runInParallel(t, clusterCoreCount)
	c := testcluster.StartWithout(t, localcluster.Spec{Archives: 3}, cluster.RoleArchive)
	publisher := publishOneFrame(t, c, "final")
	for _, node := range c.ListNodes(cluster.RoleArchive) {
		testenv.RequireNoError(t, node.Start())
	}
	testenv.WaitUntil(t, testcluster.Timeout, func() error {
		var assignment cluster.Assignment
		err := c.Client.Call(t.Context(), http.MethodGet, "/v1/matches/final/assignment", "final", &assignment)
		if err == nil && len(assignment.Archives) == 0 {
			return errors.New("the match has no archive nodes")
		}
		return err
	})
	testenv.RequireNoError(t, publisher.Finish(testcluster.NewContext(t)))
}

func TestReconnectedEncoderKeepsAdoptedArchiveNodesWithoutCoordinators(t *testing.T) {
	runInParallel(t, clusterCoreCount)
	c := testcluster.StartWithout(t, localcluster.Spec{Archives: 3}, cluster.RoleArchive)
	p := newRawPublisher(t, c, "final")
	testenv.RequireNoError(t, c.Start(testcluster.NewContext(t)))
	p.activateOrigin(0, 0)
	p.waitForMissingRange()
	p.saveFrames(1, 3)
	killRoles(c, cluster.RoleCoordinator)
	p.activateOrigin(0, 3)
	p.saveFrames(4, 6)
}
