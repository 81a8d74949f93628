package coordinator

import (
	"context"
	"net/http"
	"slices"
	"testing"
	"time"

	"tuvalo.example/spectator/internal/archive/nodeapi"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/cluster/membership"
	"tuvalo.example/spectator/internal/localcluster"
	"tuvalo.example/spectator/internal/testing/inventorytest"
	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

// emptyArchives stands for archive nodes that hold nothing. Package catalog tests the others.
type emptyArchives struct{}

func (emptyArchives) ListInventory(context.Context, string, nodeapi.InventoryQuery) (nodeapi.InventoryPage, error) {
	return nodeapi.InventoryPage{}, nil
}

func (emptyArchives) CompareCopies(_ context.Context, node string, query nodeapi.ComparisonQuery) (nodeapi.ComparisonPage, error) {
	return inventorytest.CompareCopies(node, nil, query)
}

func (emptyArchives) ListTombstones(context.Context, string, cluster.MatchKey) ([]cluster.MatchKey, error) {
	return nil, nil
}

func (emptyArchives) ListReplicas(_ context.Context, _ string, keys []cluster.MatchKey) ([]nodeapi.Replica, error) {
	return make([]nodeapi.Replica, len(keys)), nil
}

func (emptyArchives) StoreRecords(_ context.Context, _ string, records []cluster.MatchRecord) ([]nodeapi.Replica, error) {
	return make([]nodeapi.Replica, len(records)), nil
}

func (emptyArchives) StoreTombstones(context.Context, string, []cluster.MatchKey) error { return nil }

func TestOriginOfAnotherIncarnationChangesNoMatch(t *testing.T) {
	t.Parallel()
	f := startFixture(t, singleSpec, Config{AbandonTimeout: minAbandonTimeout})
	origin, otherKey := f.agents["origin-0"], cluster.NewMatchKey("a", time.Now())
	origin.SetLoadSource(func() cluster.Load {
		return cluster.Load{Matches: []cluster.MatchLoad{{Match: "a", Key: otherKey, Publishing: true}}}
	})
	f.startMatch(0, "a")
	testenv.RequireCode(t, origin.VerifyEpoch(t.Context(), otherKey, 1), protocol.CodeUnknownMatch)
	testenv.RequireCode(t, origin.EndMatch(t.Context(), otherKey, lastFrame), protocol.CodeUnknownMatch)
	f.waitForCondition("the match has left the live list", func() bool { return !slices.Contains(f.listMatchIDs(0, ""), "a") })
	requireEqual(t, "abandoned", f.getRecord(0, "a").Abandoned, true)
}

func TestEndRequestStopsTheEncoderOfAMatchWithAnAlias(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Spec{Coordinators: 1, Origins: 1, Relays: 1}, Config{})
	f.startMatch(0, "final")
	other := f.getRecord(0, "final")
	other.Incarnation = cluster.NewMatchKey("final", time.Now())
	f.restorePage(membership.MatchPage{Records: []cluster.MatchRecord{other}})
	alias := f.listMatchIDs(0, "state=interrupted")[0]
	f.setEncoderStatus("origin-0", protocol.EncoderStatus{Epoch: 1, Publishing: true})
	testenv.RequireNoError(t, f.callUntilFinal(http.MethodPost, "/v1/matches/"+alias+"/end"))
	requireEqual(t, "finished", new(f.getRecord(0, alias)).IsFinished(), true)
	f.withState(func() { requireEqual(t, "publishing", f.encoderStatus["origin-0"].Publishing, false) })
}
