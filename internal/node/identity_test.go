package node

import (
	"testing"

	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/testing/testenv"
)

func TestCoordinatorKeepsLearnedIdentitiesAfterARestart(t *testing.T) {
	directory := t.TempDir()
	configure := func(c *Config) {
		c.DataDirectory, c.Coordinators = directory, []string{"http://127.0.0.1:1", "http://127.0.0.1:2", "http://127.0.0.1:3"}
	}
	former, unrelated := cluster.NewIdentity("127.0.0.1:1"), cluster.NewIdentity("127.0.0.1:4")
	rt := testenv.Must(newCoordinator(t, configure))(t)
	rt.Identities.JoinCluster([]cluster.Identity{rt.Self.Cluster, former, unrelated})
	rt.Close()

	restarted := testenv.Must(newCoordinator(t, configure))(t)
	testenv.RequireNoError(t, restarted.Identities.CheckPeer(former))
	testenv.RequireErrorContains(t, restarted.Identities.CheckPeer(unrelated), "belongs to cluster")
}
