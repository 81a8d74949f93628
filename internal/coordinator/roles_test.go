package coordinator

import (
	"fmt"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/cluster/membership"
	"tuvalo.example/spectator/internal/netio/httpapi"
	"tuvalo.example/spectator/internal/node"
	"tuvalo.example/spectator/internal/node/clock"
	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

func TestWrongClocksMakeNoMatchOlder(t *testing.T) {
	const month = 31 * 24 * time.Hour
	for name, offsets := range map[string]map[cluster.Role]time.Duration{
		"relays are ahead":         {cluster.RoleRelay: month},
		"relays are behind":        {cluster.RoleRelay: -month},
		"exposed roles are ahead":  {cluster.RoleRelay: month, cluster.RoleOrigin: month},
		"archive nodes are ahead":  {cluster.RoleArchive: month},
		"archive nodes are behind": {cluster.RoleArchive: -month},
	} {
		table := &nodeTable{reports: map[string]membership.Report{}, complete: true}
		for role, count := range map[cluster.Role]int{cluster.RoleArchive: 3, cluster.RoleOrigin: 2, cluster.RoleRelay: 9} {
			for index := range count {
				report := membership.Report{ReceivedAt: clock.Now()}
				report.Role, report.Live, report.Load.WallTime = role, true, time.Now().Add(offsets[role])
				table.reports[fmt.Sprint(role, index)] = report
			}
		}
		s := &server{runtime: &node.Runtime{}}
		s.nodes.Store(table)
		if now, _, isReliable := s.getTimeBounds(); !isReliable || time.Until(now) > time.Hour {
			t.Errorf("%s: retention's time is %v (reliable: %v), expected no later than the true time", name, now, isReliable)
		}
		if endedAt := s.getEndTime(); time.Since(endedAt) > time.Hour {
			t.Errorf("%s: a match ends at %v, expected no earlier than the true time", name, endedAt)
		}
	}
}

// newServerWithClocks returns a coordinator with a correct clock. Each character of archives and relays is a node
// with a correct clock (=), with a fast (+) or slow (-) one, or that is down (x).
func newServerWithClocks(archives, relays string) *server {
	const month = 31 * 24 * time.Hour
	table := &nodeTable{reports: map[string]membership.Report{}, complete: true}
	for role, states := range map[cluster.Role]string{cluster.RoleArchive: archives, cluster.RoleRelay: relays} {
		for index, state := range states {
			report := membership.Report{ReceivedAt: clock.Now()}
			report.Role, report.Live = role, state != 'x'
			report.Load.WallTime = time.Now().Add(map[rune]time.Duration{'+': month, '-': -month}[state])
			table.reports[fmt.Sprint(role, index)] = report
		}
	}
	s := &server{runtime: &node.Runtime{}}
	s.nodes.Store(table)
	return s
}

func TestNodesThatAreDownGiveWrongClocksNoMajority(t *testing.T) {
	for _, test := range []struct{ archives, relays string }{
		{"++x", "++=xx"}, {"--x", "--=xx"}, {"++xx", "xxx"},
		{"+=xxxx", "=xxxx"}, // one clock alone does not date an end
	} {
		earliest, latest, _ := newServerWithClocks(test.archives, test.relays).getTimeBounds()
		if time.Until(earliest) > time.Hour || time.Since(latest) > time.Hour || test.archives[1] == '=' && time.Until(latest) > time.Hour {
			t.Errorf("%+v: the time is between %v and %v, expected %v", test, earliest, latest, time.Now())
		}
	}
}

func TestNodesThatACoordinatorHasNotHeardGiveWrongClocksNoMajority(t *testing.T) {
	// A restart has made the coordinator forget any number of relays that are down.
	s := newServerWithClocks("++++x", "+++=")
	if earliest, _, _ := s.getTimeBounds(); time.Until(earliest) > time.Hour {
		t.Errorf("retention's time is %v, although two clocks have %v", earliest, time.Now())
	}
	s.nodes.Load().complete = false
	if _, _, isReliable := s.getTimeBounds(); isReliable {
		t.Error("the time is reliable before the coordinator has heard every running node")
	}

	s = newServerWithClocks("--x", "--=")
	s.coordinatorURLs = []string{"self", "down-0", "down-1"}
	s.nodes.Load().byRole = map[cluster.Role][]cluster.NodeStatus{cluster.RoleCoordinator: make([]cluster.NodeStatus, 1)}
	if endedAt := s.getEndTime(); time.Since(endedAt) > time.Hour {
		t.Errorf("four slow clocks of nine date an end at %v", endedAt)
	}
}

func TestStartingCoordinatorDatesNoEndBeforeItHearsTheOtherClocks(t *testing.T) {
	for _, archives := range []string{"--x", "--", "---"} { // etcd does not list the relays that it has yet to hear
		synctest.Test(t, func(t *testing.T) {
			s, startedAt := newServerWithClocks(archives, "-"), time.Now()
			s.nodes.Load().complete = false
			defer time.AfterFunc(time.Second-1, func() { s.nodes.Store(newServerWithClocks("---", "-====").nodes.Load()) }).Stop()
			if endedAt := s.getEndTime(); time.Since(endedAt) > time.Hour || time.Since(startedAt) != time.Second {
				t.Errorf("with archive nodes %q the end is dated %v after %v; expected %v after 1s", archives, endedAt, time.Since(startedAt), time.Now())
			}
		})
	}
}

func TestRelayCannotTakeTheIDOfAnotherRole(t *testing.T) {
	t.Parallel()
	f := startFixture(t, secureSpec, Config{})
	relayClient := httpapi.NewClient(f.loadSecurity(cluster.RoleRelay).InternalClientTLS(cluster.RoleCoordinator))
	defer relayClient.CloseIdleConnections()
	for _, id := range []string{"archive-0", "origin-0", "coordinator-0"} {
		heartbeat := membership.Heartbeat{Instance: 7}
		heartbeat.Node = cluster.Node{ID: id, Role: cluster.RoleRelay, InternalURL: f.layout.FindNode("relay-0").InternalURL, Live: true}
		heartbeat.Load.WallTime = time.Now()
		err := httpapi.CallJSON(t.Context(), relayClient, http.MethodPost, f.formatInternalURL(membership.HeartbeatPath), heartbeat, nil)
		testenv.RequireCode(t, err, protocol.CodeForbidden)
		requireEqual(t, "role of "+id, f.findNodeStatus(id).Role, f.layout.FindNode(id).Role)
	}
}
