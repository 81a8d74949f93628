package coordinator

import (
	"slices"
	"testing"
	"time"

	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/cluster/membership"
	"tuvalo.example/spectator/internal/localcluster"
	"tuvalo.example/spectator/internal/testing/testenv"
)

func TestViewersAreNotCountedTwiceInAFailover(t *testing.T) {
	const failureTime = 5200 * time.Millisecond
	var history audienceHistory
	reports := map[string]membership.Report{}
	report := func(now time.Duration, id string, viewerCount int) {
		load := cluster.Load{ViewerCount: viewerCount, Matches: []cluster.MatchLoad{{Match: "final", ViewerCount: viewerCount}}}
		node := cluster.Node{ID: id, Role: cluster.RoleRelay, Live: true}
		reports[id] = membership.Report{NodeStatus: cluster.NodeStatus{Node: node, Load: load}, ReceivedAt: now}
	}
	for now := time.Second; now < 12*time.Second; now += 100 * time.Millisecond {
		switch phase := now % membership.HeartbeatInterval; {
		case phase == 0 && now < failureTime:
			report(now, "failed", 60)
		case phase == 400*time.Millisecond && now < failureTime:
			report(now, "survivor", 40)
		case phase == 400*time.Millisecond:
			report(now, "survivor", 100)
		}
		table := &nodeTable{reports: reports, byRole: map[cluster.Role][]cluster.NodeStatus{}, readyCounts: map[cluster.Role]int{}}
		table.buildIndexes()
		history = history.addReports(now, table)
		if total, byMatch := history.countViewers(); now >= 2*time.Second && (total != 100 || byMatch["final"] != 100) {
			t.Fatalf("at %v the counts are %d and %v; expected 100", now, total, byMatch)
		}
	}
}

func TestOriginLearnsWhichRelaysHaveLeftAMatch(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Spec{Coordinators: 1, Origins: 1, Relays: 2, TLS: true}, Config{})
	f.agents["relay-0"].SetLoadSource(func() cluster.Load { return cluster.Load{Matches: []cluster.MatchLoad{{Match: "final"}}} })
	f.agents["relay-1"].SetLoadSource(func() cluster.Load { return cluster.Load{Matches: []cluster.MatchLoad{{Match: "other"}}} })
	f.waitForCondition("only relay-1 has left the match", func() bool {
		relays, _ := f.agents["origin-0"].FindDepartedRelays(t.Context(), "final", []string{"relay-0", "relay-1", "unknown"})
		return slices.Equal(relays, []string{"relay-1"})
	})
}

func TestUnheardRelayHasDepartedOnlyIfItAnnouncedItsExit(t *testing.T) {
	for _, test := range []struct{ hasExited, isLive bool }{{hasExited: true}, {}, {isLive: true}} {
		registry := membership.NewRegistry(0, "coordinator", 1, 1)
		node := cluster.Node{ID: "relay", Role: cluster.RoleRelay, InternalURL: "http://relay", Live: !test.hasExited}
		testenv.Must(registry.HandleHeartbeat(time.Second, &membership.Heartbeat{NodeStatus: cluster.NodeStatus{Node: node}, Instance: 1}))(t)
		report := registry.ListReports()[0]
		report.Live = test.isLive // another coordinator may have contact with it
		table := &nodeTable{reports: map[string]membership.Report{"relay": report}}
		if hasDeparted := table.hasRelayDeparted(time.Minute, "relay", "final"); hasDeparted != test.hasExited {
			t.Errorf("%+v: 59s after the last heartbeat, hasRelayDeparted is %v", test, hasDeparted)
		}
	}
}
