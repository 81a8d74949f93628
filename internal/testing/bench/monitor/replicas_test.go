package monitor

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"tuvalo.example/spectator/internal/cluster"
)

func TestTreeRecordsEachPeriodOfAReplicaSet(t *testing.T) {
	tree := NewTree()
	for second, archives := range []string{"a b c", "a b c", "", "d b c", "a b c"} {
		origin := newStatus(cluster.RoleOrigin, "origin", "", 0, 0)
		origin.Load.Matches[0].Archives = strings.Fields(archives)
		tree.AddSample(time.Duration(second)*time.Second, []cluster.NodeStatus{origin})
	}
	const expected = "[{[a b c] 0s 1s} {[d b c] 3s 3s} {[a b c] 4s 4s}]"
	if actual := fmt.Sprint(tree.GetHistory().ReplicaPeriods["final"]); actual != expected {
		t.Errorf("the periods are %s; expected %s", actual, expected)
	}
}
