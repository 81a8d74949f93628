package coordinator

import (
	"net/http"
	"testing"
	"time"

	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/cluster/membership"
	"tuvalo.example/spectator/internal/coordinator/catalog"
	"tuvalo.example/spectator/internal/localcluster"
	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

// No archive node reports the first broadcast, as if its nodes had been added after the snapshot and were down.
func TestRollbackOfEtcdGrantsNoKeyTwice(t *testing.T) {
	t.Parallel()
	f := startFixture(t, singleSpec, Config{})
	testenv.RequireNoError(t, f.callUntilFinal(http.MethodPost, "/v1/matches/final/schedule"))
	f.stopNodes("coordinator-0")
	restoreDisk := f.backUpDisk(0)
	startBroadcast := func() cluster.MatchKey {
		restoreDisk()
		f.startNodes("coordinator-0")
		defer f.stopNodes("coordinator-0")
		f.startMatch(0, "final")
		return f.getRecord(0, "final").Key()
	}
	if first := startBroadcast(); startBroadcast() == first {
		t.Errorf("both broadcasts have the key %s", first)
	}
}

func TestScheduleKeepsItsViewersWhileTwoArchiveNodesStayDown(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Spec{Coordinators: 1, Origins: 1, Relays: 1, Archives: 3}, Config{})
	testenv.RequireNoError(t, f.callUntilFinal(http.MethodPost, "/v1/matches/final/schedule"))
	scheduledKey := f.getRecord(0, "final").Key()
	f.waitForCondition("the addresses are stored", func() bool { return f.hasSnapshotOf(0, "archive-0") && f.hasSnapshotOf(0, "archive-1") })
	f.stopNodes("coordinator-0", "archive-0", "archive-1")
	f.startNodes("coordinator-0")
	f.startMatch(0, "final")
	if key := f.getRecord(0, "final").Key(); key == scheduledKey || key.StreamKey() != scheduledKey {
		t.Errorf("key = %s, expected that of a broadcast of %s", key, scheduledKey)
	}
}

func TestChooseStartKey(t *testing.T) {
	t.Parallel()
	const schedule = cluster.MatchKey("final@1-A")
	for name, test := range map[string]struct {
		role     cluster.Role
		isLive   bool
		load     cluster.Load
		doubt    error
		expected string
	}{
		"relay":              {cluster.RoleRelay, true, cluster.Load{}, nil, "broadcast"},
		"relay that is down": {cluster.RoleRelay, false, cluster.Load{}, nil, "broadcast"},
		"doubted state":      {cluster.RoleRelay, true, cluster.Load{}, errStarting, "broadcast"},
		"origin with waiting viewers": {
			cluster.RoleOrigin, true, cluster.Load{Matches: []cluster.MatchLoad{{Key: schedule}}}, nil, "broadcast",
		},
		"origin with a broadcast": {
			cluster.RoleOrigin, true, cluster.Load{Matches: []cluster.MatchLoad{{Key: schedule.NewBroadcastKey(time.Now())}}}, nil, "unrelated",
		},
	} {
		status := cluster.NodeStatus{Node: cluster.Node{ID: "node", Role: test.role, Live: test.isLive}, Load: test.load}
		table := nodeTable{
			reports: map[string]membership.Report{"node": {NodeStatus: status, ReceivedAt: 1}},
			byRole:  map[cluster.Role][]cluster.NodeStatus{test.role: {status}},
		}
		lookup := catalog.Lookup{Doubt: test.doubt}
		lookup.Match.Match, lookup.Incarnation, lookup.State, lookup.Revision = "final", schedule, protocol.MatchScheduled, 1
		actual := "unrelated"
		if key := table.chooseStartKey(lookup); key == schedule {
			actual = "schedule"
		} else if key.StreamKey() == schedule {
			actual = "broadcast"
		}
		requireEqual(t, "key with "+name, actual, test.expected)
	}
}
