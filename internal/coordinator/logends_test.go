package coordinator

import (
	"testing"

	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/localcluster"
	"tuvalo.example/spectator/internal/testing/testenv"
)

func TestNewMatchGetsASilentArchiveNodeOnlyAfterStartup(t *testing.T) {
	t.Parallel()
	s := &server{store: startFixture(t, localcluster.Spec{Coordinators: 1, Origins: 1, Relays: 1}, Config{}).lastStore}
	set := &cluster.ReplicaSet{Archives: []string{"a", "b", "c"}}
	testenv.RequireErrorContains(t, s.addDisks(&nodeTable{}, set), errStarting.Error())
	testenv.RequireNoError(t, s.addDisks(&nodeTable{complete: true}, set))
}
