package e2e

import (
	"path/filepath"
	"testing"
	"time"

	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/localcluster"
	"tuvalo.example/spectator/internal/testing/testcluster"
	"tuvalo.example/spectator/internal/testing/testenv"
)

// Both clusters have the same node IDs and no credentials. One is identified as tuvalo up
// does it, and the other by its coordinator's address, as nodes that were started by hand are.
func TestAnotherClusterOnTheSamePortsGetsNoFrameAndNoViewer(t *testing.T) {
	runInParallel(t, clusterCoreCount)
	c := testcluster.Start(t, localcluster.Spec{Origins: 2, Relays: 2, Archives: 3})
	publisher := c.StartMatch(t, "final", "--bitrate-kbps=300")
	viewer := testcluster.StartViewer(t, c.Client, "final")
	for _, id := range []string{"origin-0", "origin-1", "relay-0", "relay-1", "archive-0"} {
		c.FindNode(id).Kill()
	}

	foreign := testcluster.Start(t, localcluster.Spec{Archives: 3, ConfigureNode: func(node *localcluster.NodeSpec) {
		node.Environment = []string{"TUVALO_CLUSTER_ID="}
		if node.Index == 0 && node.Role != cluster.RoleCoordinator {
			node.Public, node.Internal = c.FindNode(node.ID).Public, c.FindNode(node.ID).Internal
		}
	}})
	time.Sleep(3 * time.Second) // exceeds the clients' backoff, so they have dialed the foreign nodes
	testenv.RequireNoError(t, c.FindNode("origin-1").Start())
	testenv.RequireNoError(t, c.FindNode("relay-1").Start())
	viewer.WaitForFrames(t, 10)
	testenv.RequireNoError(t, publisher.Stop(testcluster.NewContext(t))) // it fails unless every frame is saved
	pattern := filepath.Join(foreign.Spec.Directory, "archive-*", "segments", "*")
	if segments := testenv.Must(filepath.Glob(pattern))(t); len(segments) > 0 {
		t.Errorf("the other cluster has written %s", segments)
	}
}
