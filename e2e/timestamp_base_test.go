package e2e

import (
	"testing"
	"time"

	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/localcluster"
	"tuvalo.example/spectator/internal/testing/testcluster"
	"tuvalo.example/spectator/internal/testing/testenv"
)

func TestNextEpochFollowsTheTimestampsThatOnlyARelayKnows(t *testing.T) {
	const unsavedSeconds, frameRate = 6, 30
	runInParallel(t, clusterCoreCount)
	c := testcluster.Start(t, localcluster.Spec{Archives: 3})
	encoder := c.StartMatch(t, "final")
	viewer := testcluster.StartViewer(t, c.Client, "final")
	killRoles(c, cluster.RoleArchive)
	viewer.WaitForFrames(t, unsavedSeconds*frameRate)
	encoder.Kill()
	killRoles(c, cluster.RoleOrigin, cluster.RoleCoordinator) // a coordinator would know the epoch's age
	testenv.RequireNoError(t, c.Start(testcluster.NewContext(t)))
	if base := newRawPublisher(t, c, "final").grant.TimestampBase.Duration(); base < unsavedSeconds*time.Second {
		t.Errorf("the timestamp base is %v, although a viewer has received %d s", base, unsavedSeconds)
	}
}
