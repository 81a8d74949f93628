package replication

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"tuvalo.example/spectator/internal/archive/nodeapi"
	"tuvalo.example/spectator/internal/archive/record"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/coordinator/store"
	"tuvalo.example/spectator/protocol"
)

// newTestCopies returns an abandoned match. Each answer has the form NODE:TRUST:FRAME_COUNT.
func newTestCopies(id string, set cluster.ReplicaSet, answers string) *matchCopies {
	match := cluster.MatchRecord{Assignment: cluster.Assignment{Match: id, Epoch: 1, ReplicaSet: set}, State: protocol.MatchEnded, Abandoned: true}
	var replicas []nodeapi.Replica
	for answer := range strings.FieldsSeq(answers) {
		fields := strings.Split(answer, ":")
		frameCount := fields[2][0] - '0'
		replicas = append(replicas, nodeapi.Replica{
			Node: fields[0], Trust: record.Trust(slices.Index([]string{"none", "vote", "full"}, fields[1])),
			Summary: record.Summary{
				FrameBytes: int64(frameCount), Epochs: []record.EpochSummary{{Epoch: 1, Frames: record.RangeSet{{First: 1, Last: uint32(frameCount)}}}},
			},
		})
	}
	return newMatchCopies(&match, replicas)
}

func TestPlanReplicaSet(t *testing.T) {
	initial := cluster.ReplicaSet{Archives: []string{"a", "b", "c"}}
	moving := cluster.ReplicaSet{
		Archives: []string{"d", "b", "c"}, RetiringArchives: []string{"a"}, Version: 1, AddedArchives: []string{"d"}, AddedVersions: map[string]uint32{"d": 1},
	}
	for _, test := range []struct {
		name                                        string
		set                                         cluster.ReplicaSet
		decommissioning, removed, answers, expected string
	}{
		{"a node that is only down stays", initial, "", "", "b:full:9 c:full:9", "0 [a b c] [] map[]"},
		{"a move starts", initial, "a", "", "a:full:9 b:full:9 c:vote:9", "1 [d b c] [a] map[d:1]"},
		{"a move waits for the other voters", initial, "a", "", "a:full:9 b:full:9", "0 [a b c] [] map[]"},
		{"a move waits for the previous one", moving, "b", "", "a:full:9 b:full:9 c:full:9 d:none:9", "1 [d b c] [a] map[d:1]"},
		{"the old copy stays while a voter lags", moving, "a", "", "a:full:9 b:full:9 c:full:5 d:full:9", "2 [d b c] [a] map[]"},
		{"a move ends", moving, "a", "", "a:full:9 b:full:9 c:full:9 d:full:9", "2 [d b c] [] map[]"},
		{"a removal does not revoke an earlier replacement's trust", moving, "a", "b", "a:full:9 c:full:9 d:vote:9", "2 [d e c] [a] map[d:1 e:2]"},
		{"a removed node stops retiring", moving, "", "a", "b:full:9 c:full:9 d:none:1", "2 [d b c] [] map[d:1]"},
	} {
		p := planner{removed: map[string]bool{test.removed: true}, decommissioning: map[string]bool{test.decommissioning: true}}
		p.chooseArchive = func(candidates []cluster.NodeStatus, _ cluster.Assignment) string { return candidates[0].ID }
		for _, id := range []string{"b", "c", "d", "e", "a"} {
			p.archives = append(p.archives, cluster.NodeStatus{Node: cluster.Node{ID: id, Live: true}, Ready: true})
		}
		next, _ := p.planReplicaSet(newTestCopies("m", test.set, test.answers), "")
		if actual := fmt.Sprint(next.Version, next.Archives, next.RetiringArchives, next.AddedVersions); actual != test.expected {
			t.Errorf("%s: version, voters, retiring and added nodes are %s; expected %s", test.name, actual, test.expected)
		}
	}
}

func TestRetentionIgnoresBytesWithoutARecordAndAnUnknownTime(t *testing.T) {
	health := cluster.ArchiveHealth{StoredBytes: 1 << 40, Retention: cluster.Retention{MaxBytes: 20, MaxAge: time.Second}}
	usages := newRetention([]cluster.NodeStatus{
		{Node: cluster.Node{ID: "a", Live: true}, Load: cluster.Load{Archive: &health}},
		{Node: cluster.Node{ID: "b", Live: true}, Load: cluster.Load{Archive: &health}},
	})
	for age, expected := range []string{"[]", "[]", "[{m2 7}]"} {
		set := cluster.ReplicaSet{Archives: []string{"a", "b", "c"}}
		copies := newTestCopies(fmt.Sprint("m", age), set, "a:full:9 b:full:9")
		copies.EndedAt = time.Unix(1000-int64(age), 0)
		usages.addMatch(copies, 7, store.EndMark{EndedAt: copies.EndedAt})
		if actual := fmt.Sprint(slices.Collect(maps.Keys(usages.listExpired(time.Time{}, 0)))); actual != expected {
			t.Errorf("of %d matches, %s are expired; expected %s", age+1, actual, expected)
		}
	}
}

func TestPredecessorThatFillsAVacancyRemainsAPredecessor(t *testing.T) {
	set := cluster.ReplicaSet{
		Archives: []string{"d", "b", "c"}, RetiringArchives: []string{"a"}, Version: 1, AddedArchives: []string{"d"},
		AddedVersions: map[string]uint32{"d": 1}, Predecessors: map[string]string{"d": "a"},
	}
	p := planner{removed: map[string]bool{"b": true}, archives: []cluster.NodeStatus{{Node: cluster.Node{ID: "a"}}}}
	p.chooseArchive = func(candidates []cluster.NodeStatus, _ cluster.Assignment) string { return candidates[0].ID }
	next, _ := p.planReplicaSet(newTestCopies("m", set, "a:full:9 c:full:9 d:none:1"), "")
	if actual, expected := fmt.Sprint(next.Archives, next.Predecessors), "[d a c] map[d:a]"; actual != expected {
		t.Errorf("the voters and predecessors are %s; expected %s", actual, expected)
	}
}

func TestRemovalNeedsTwoCopiesWithoutAKnownLoss(t *testing.T) {
	for answers, expected := range map[string]bool{
		"a:full:9 c:full:9": false, "a:vote:9 c:full:9": false,
		"a:vote:8 c:full:9": true, "a:none:9 c:full:9": true, "c:full:9": true,
	} {
		copies := newTestCopies("m", cluster.ReplicaSet{Archives: []string{"a", "b", "c"}}, answers)
		if actual := copies.needsNode("b"); actual != expected {
			t.Errorf("with the answers %s, needsNode returned %v; expected %v", answers, actual, expected)
		}
	}
}

// newReplacementPlanner returns a planner that decommissions "a" and prefers "e". Each letter of fullNodes is a node with a storage error.
func newReplacementPlanner(fullNodes string) planner {
	p := planner{decommissioning: map[string]bool{"a": true}}
	p.chooseArchive = func(candidates []cluster.NodeStatus, _ cluster.Assignment) string { return candidates[0].ID }
	for _, id := range []string{"e", "a", "b", "c", "d"} {
		node := cluster.NodeStatus{Node: cluster.Node{ID: id, Live: true}, Ready: !strings.Contains(fullNodes, id)}
		if !node.Ready {
			node.Load.Archive = &cluster.ArchiveHealth{Error: "disk is full"}
		}
		p.archives = append(p.archives, node)
	}
	return p
}

// newReplacementCopies returns a match in which "d" replaces "a".
func newReplacementCopies(answers string) *matchCopies {
	return newTestCopies("m", cluster.ReplicaSet{
		Archives: []string{"d", "b", "c"}, RetiringArchives: []string{"a"}, Version: 1,
		AddedArchives: []string{"d"}, AddedVersions: map[string]uint32{"d": 1}, Predecessors: map[string]string{"d": "a"},
	}, answers)
}

func TestDecommissionNamesTheVoterWithAStorageError(t *testing.T) {
	for name, test := range map[string]struct{ fullNodes, answers, expectedNode string }{
		"full replacement":            {"d", "a:full:9 b:full:9 c:full:9 d:none:1", "d"},
		"replacement does not answer": {"d", "a:full:9 b:full:9 c:full:9", "d"},
		"full voter lacks frames":     {"b", "a:full:9 b:full:5 c:full:9 d:full:9", "b"},
		"full voter is complete":      {"b", "a:full:9 b:full:9 c:full:9 d:none:1", ""},
		"full nodes are not voters":   {"ae", "a:full:5 b:full:9 c:full:9 d:none:1", ""},
	} {
		progress := &cluster.DecommissionProgress{}
		current := audit{planner: newReplacementPlanner(test.fullNodes)}
		current.status.Decommissions = map[string]*cluster.DecommissionProgress{"a": progress}
		copies := newReplacementCopies(test.answers)
		next, planError := current.planReplicaSet(copies, "")
		current.countMatch(copies, planError)
		actual, _, _ := strings.Cut(progress.Error, "; no other node")
		expected := ""
		if test.expectedNode != "" {
			expected = "match m: node " + test.expectedNode + " cannot store its copy (disk is full)"
		}
		if actual != expected {
			t.Errorf("%s: the error is %q; expected %q", name, progress.Error, expected)
		}
		if len(next.AddedArchives) > 0 && next.Predecessors[next.AddedArchives[0]] != "a" {
			t.Errorf("%s: the predecessors of %v are %v; expected a", name, next.AddedArchives, next.Predecessors)
		}
	}
}
