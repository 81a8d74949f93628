package membership

import (
	"fmt"
	"slices"
	"strconv"
	"testing"
	"time"

	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/testing/testenv"
)

// Nodes 10 to 99 fall silent after second 9. Node 0 is the coordinator, whose own heartbeat can be late from second 11 on.
func TestMassSilenceLastsOnlyWhileHeartbeatsAreLateOrNodesReturn(t *testing.T) {
	for name, test := range map[string]struct {
		lateSeconds, returnsPerSecond int
		// expirySecond is the first second at which a node is not live, or 0.
		expirySecond int
	}{
		"no late heartbeat":              {expirySecond: 13},
		"one late heartbeat":             {lateSeconds: 1, expirySecond: 17},
		"the coordinator stays late":     {lateSeconds: 29},
		"the nodes reconnect one by one": {lateSeconds: 1, returnsPerSecond: 1},
	} {
		registry, expirySecond := NewRegistry(0, "0", 1, 12), 0
		for second := 0; second < 40 && expirySecond == 0; second++ {
			for index := 0; index < 10+max(0, second-12)*test.returnsPerSecond || index < 100 && second < 10; index++ {
				heartbeat := buildHeartbeat(strconv.Itoa(index), 1)
				heartbeat.WasDelayed = index == 0 && second >= 11 && second < 11+test.lateSeconds
				testenv.Must(registry.HandleHeartbeat(time.Duration(second)*time.Second, heartbeat))(t)
			}
			if dead := slices.DeleteFunc(registry.ListReports(), func(report Report) bool { return report.Live }); len(dead) > 0 {
				expirySecond = second
				testenv.RequireEqual(t, name+": expired nodes", len(dead), 90)
			}
		}
		testenv.RequireEqual(t, name+": second of the expiry", expirySecond, test.expirySecond)
	}
}

func TestOverloadedRegistryDoesNotVouchForASilentNode(t *testing.T) {
	for name, test := range map[string]struct {
		isPeerOverloaded, reachesPeer bool
		expected                      string
	}{
		"the peer finds it down":     {expected: "live false, unconfirmed false"},
		"the peer is overloaded too": {isPeerOverloaded: true, expected: "live true, unconfirmed true"},
		"the peer has contact":       {reachesPeer: true, expected: "live true, unconfirmed false"},
	} {
		registries, merged := []*Registry{NewRegistry(0, "0", 1, 12), NewRegistry(0, "1", 2, 12)}, newMerger(2)
		for second := range 20 {
			for index, registry := range registries {
				for _, id := range []string{"silent", "1", "0"} {
					heartbeat, now := buildHeartbeat(id, 1), time.Duration(second)*time.Second
					if id != "silent" {
						heartbeat.Role, heartbeat.Known = cluster.RoleCoordinator, merged.replicas[index].version
						heartbeat.WasDelayed = second >= 9 && id == registry.selfID && (index == 0 || test.isPeerOverloaded)
					} else if second >= 10 && (index == 0 || !test.reachesPeer) {
						continue
					}
					if reply := testenv.Must(registry.HandleHeartbeat(now, heartbeat))(t); id == "0" {
						merged.applyReply(now, index, &reply)
					}
				}
			}
		}
		actual := fmt.Sprintf("live %t, unconfirmed %t", merged.view.Nodes["silent"].Live, merged.unconfirmed["silent"])
		testenv.RequireEqual(t, name, actual, test.expected)
	}
}
