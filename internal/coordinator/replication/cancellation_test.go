package replication

import (
	"fmt"
	"slices"
	"testing"
)

func TestPredecessorReturnsIfItsReplacementCannotFinish(t *testing.T) {
	const copying, unchanged = "a:full:9 b:full:9 c:full:9 d:none:1", "[d b c] [d] [a] [] map[d:a]"
	for name, test := range map[string]struct {
		removed, fullNodes, answers string
		isFenced, isFinished        bool
		expected                    string
	}{
		"removed":                     {"d", "", "a:full:9 b:full:9 c:full:9", false, false, "[a b c] [] [] [] map[]"},
		"removed after a disk loss":   {"d", "", "a:vote:9 b:none:1 c:full:9", false, false, "[a b c] [] [] [] map[]"},
		"removed, may have voted":     {"d", "", "a:full:9 b:full:9 c:full:9", true, false, "[e b c] [e] [a] [] map[]"},
		"removed, predecessor empty":  {"d", "", "a:none:1 b:full:9 c:full:9", false, false, "[e b c] [e] [a] [] map[]"},
		"removed, predecessor silent": {"d", "", "b:full:9 c:full:9", false, false, "[e b c] [e] [a] [] map[]"},
		"full":                        {"", "d", copying, false, true, "[a b c] [] [] [d] map[]"},
		"full, predecessor complete":  {"", "d", copying, true, true, "[a b c] [] [] [d] map[]"},
		"full, predecessor behind":    {"", "d", "a:full:5 b:full:9 c:full:9 d:none:1", true, true, unchanged},
		"full, may still vote":        {"", "d", copying, false, false, unchanged},
		"full, no other node":         {"", "de", copying, false, true, unchanged},
		"healthy":                     {"", "", copying, false, true, unchanged},
	} {
		p, copies := newReplacementPlanner(test.fullNodes), newReplacementCopies(test.answers)
		p.removed, copies.Abandoned = map[string]bool{test.removed: true}, !test.isFinished
		if test.isFenced {
			copies.replicas[0].Summary.Manifest.ReplicaSet = copies.ReplicaSet
		}
		next, _ := p.planReplicaSet(copies, "")
		if actual := fmt.Sprint(next.Archives, next.AddedArchives, next.RetiringArchives, next.RetiredArchives, next.Predecessors); actual != test.expected {
			t.Errorf("%s: voters, added, retiring and retired nodes and predecessors are %s; expected %s", name, actual, test.expected)
		}
	}
}

func TestReplacementThatIsBeingDecommissionedContinuesItsCopy(t *testing.T) {
	p := newReplacementPlanner("")
	p.decommissioning["d"] = true
	next, _ := p.planReplicaSet(newReplacementCopies("a:full:9 b:full:9 c:full:9 d:none:1"), "")
	if !slices.Equal(next.Archives, []string{"d", "b", "c"}) || next.Predecessors["d"] != "a" {
		t.Errorf("the replica set is %+v; expected d to remain the replacement of a", next)
	}
}
