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

// newTestMembers returns the members of a ledger on the first process and disk of each of nodes.
func newTestMembers(nodes []string) (members []cluster.Member) {
	for _, node := range nodes {
		members = append(members, cluster.Member{Node: node, Process: "1", Disk: "1"})
	}
	return members
}

// newTestCopies returns an interrupted match with one open ledger on set.Archives. If set has a Version, an earlier ledger has
// decided nine frames. Each answer is NODE:STATE:FRAME_COUNT, where the state is "voter", "restarted" or "emptied".
func newTestCopies(id string, set cluster.ReplicaSet, answers string, removed ...string) *matchCopies {
	match := cluster.MatchRecord{Assignment: cluster.Assignment{Match: id, Epoch: 1, ReplicaSet: set}, State: protocol.MatchEnded, Abandoned: true}
	if match.Ledgers = (cluster.LedgerSet{}); set.Version > 0 {
		match.ApplyDecision(cluster.Decision{
			Through: cluster.LedgerID{Epoch: 1, Number: 1}, Epochs: []cluster.DecidedEpoch{{Epoch: 1, Frames: cluster.NewRangeSet(1, 9)}},
		})
	}
	match.Ledgers = match.Ledgers.Append(1, 0, newTestMembers(set.Archives))
	var replicas []nodeapi.Replica
	for answer := range strings.FieldsSeq(answers) {
		fields := strings.Split(answer, ":")
		frameCount := uint32(fields[2][0] - '0')
		identity := map[string]string{"voter": "11", "restarted": "21", "emptied": "22"}[fields[1]]
		replicas = append(replicas, nodeapi.Replica{
			Node: fields[0], Process: identity[:1], Disk: identity[1:],
			Summary: record.Summary{
				Record: new(match), Ledgers: match.Ledgers, FrameBytes: int64(frameCount),
				Epochs: []record.EpochSummary{{Epoch: 1, Frames: cluster.NewRangeSet(1, frameCount)}},
			},
		})
	}
	isRemoved := map[string]bool{}
	for _, node := range removed {
		isRemoved[node] = true
	}
	return newMatchCopies(&match, replicas, isRemoved)
}

// newTestPlanner returns a planner that prefers the nodes in the order of ids. Each letter of fullNodes is a node with a storage error.
func newTestPlanner(ids, fullNodes string) planner {
	p := planner{chooseArchive: func(candidates []cluster.NodeStatus, _ cluster.Assignment) string { return candidates[0].ID }}
	for id := range strings.SplitSeq(ids, "") {
		node := cluster.NodeStatus{Node: cluster.Node{ID: id, Live: true}, Ready: !strings.Contains(fullNodes, id)}
		if !node.Ready {
			node.Load.Archive = &cluster.ArchiveHealth{Error: "disk is full"}
		}
		p.archives = append(p.archives, node)
	}
	return p
}

var (
	initialSet = cluster.ReplicaSet{Archives: []string{"a", "b", "c"}}
	// movingSet says that d replaces a.
	movingSet = cluster.ReplicaSet{Archives: []string{"d", "b", "c"}, RetiringArchives: []string{"a"}, Version: 1}
)

func TestPlanReplicaSet(t *testing.T) {
	for _, test := range []struct {
		name                                              string
		set                                               cluster.ReplicaSet
		decommissioning, removed, full, answers, expected string
	}{
		{"a node that is only down stays", initialSet, "", "", "", "b:voter:9 c:voter:9", "0 [a b c] []"},
		{"a move starts", initialSet, "a", "", "", "a:voter:9 b:voter:9 c:restarted:9", "1 [d b c] [a]"},
		{"a move waits until it can be decided", initialSet, "a", "", "", "a:voter:9 b:restarted:9", "0 [a b c] []"},
		{"two voters let a move start", initialSet, "a", "", "", "a:voter:9 b:voter:9", "1 [d b c] [a]"},
		{"a replacement that must leave first finishes its copy", movingSet, "d", "", "", "a:voter:9 b:voter:9 c:voter:9 d:voter:1", "1 [d b c] [a]"},
		{"a move waits for the previous one", movingSet, "b", "", "", "a:voter:9 b:voter:9 c:voter:9 d:voter:8", "1 [d b c] [a]"},
		{"the old copy stays while a voter lags", movingSet, "a", "", "", "a:voter:9 b:voter:9 c:voter:5 d:voter:9", "1 [d b c] [a]"},
		{"the old copy stays while a voter is down", movingSet, "a", "", "", "a:voter:9 b:voter:9 d:voter:9", "1 [d b c] [a]"},
		{"a move ends", movingSet, "a", "", "", "a:voter:9 b:voter:9 c:voter:9 d:voter:9", "2 [d b c] []"},
		{"a removal does not wait for a move", movingSet, "a", "b", "", "a:voter:9 c:voter:9 d:voter:1", "2 [d e c] [a]"},
		{"a removed node stops retiring", movingSet, "", "a", "", "b:voter:9 c:voter:9 d:voter:1", "2 [d b c] []"},
		{"a removed replacement is replaced", movingSet, "a", "d", "", "a:voter:9 b:voter:9 c:voter:9", "2 [e b c] [a]"},
		{"a removed replacement after a disk loss", movingSet, "a", "d", "", "a:restarted:9 b:emptied:1 c:voter:9", "2 [e b c] [a]"},
		{"a removed replacement of an emptied node", movingSet, "a", "d", "", "a:emptied:1 b:voter:9 c:voter:9", "2 [e b c] [a]"},
		{"a removed replacement of a silent node", movingSet, "a", "d", "", "b:voter:9 c:voter:9", "2 [e b c] [a]"},
		{"a full replacement of a node that lags", movingSet, "a", "", "d", "a:voter:5 b:voter:9 c:voter:9 d:voter:1", "2 [e b c] [a d]"},
		{"a full replacement is replaced", movingSet, "a", "", "d", "a:voter:9 b:voter:9 c:voter:9 d:voter:1", "2 [e b c] [a d]"},
		{"a full replacement has no alternative", movingSet, "a", "", "de", "a:voter:9 b:voter:9 c:voter:9 d:voter:1", "1 [d b c] [a]"},
		{"a full node stays without a move", initialSet, "", "", "b", "a:voter:9 b:voter:1 c:voter:9", "0 [a b c] []"},
		{"a retiring node fills a vacancy", movingSet, "e", "b", "", "a:voter:9 c:voter:9 d:voter:1", "2 [d a c] []"},
	} {
		p := newTestPlanner(strings.ReplaceAll("bcdea", test.decommissioning, "")+test.decommissioning, test.full)
		p.removed, p.decommissioning = map[string]bool{test.removed: true}, map[string]bool{test.decommissioning: true}
		next, _ := p.planReplicaSet(newTestCopies("m", test.set, test.answers, test.removed), "")
		if actual := fmt.Sprint(next.Version, next.Archives, next.RetiringArchives); actual != test.expected {
			t.Errorf("%s: the version, nodes and retiring nodes are %s; expected %s", test.name, actual, test.expected)
		}
	}
}

func TestNodeRetiresOnlyOnceItsLedgerIsDecided(t *testing.T) {
	copies := newTestCopies("m", movingSet, "a:voter:9 b:voter:9 c:voter:9 d:voter:9")
	copies.Ledgers = copies.Ledgers.Append(1, 0, newTestMembers(initialSet.Archives))
	if next := new(newTestPlanner("abcd", "")).retireNodes(copies); len(next.RetiredArchives) > 0 {
		t.Errorf("%v have retired, although an open ledger names them", next.RetiredArchives)
	}
}

func TestMatchWithoutALedgerMovesToTheNodesThatAreHeard(t *testing.T) {
	p := newTestPlanner("abcde", "")
	p.processes = Processes{"c": {}, "e": {}}
	match := cluster.MatchRecord{Assignment: cluster.Assignment{ReplicaSet: initialSet}, State: protocol.MatchLive}
	next, _ := p.planReplicaSet(newMatchCopies(&match, nil, nil), "")
	if actual := fmt.Sprint(next.Archives); actual != "[e b c]" {
		t.Errorf("the nodes are %s; expected [e b c]", actual)
	}
}

func TestRetentionIgnoresBytesWithoutARecordAndAnUnknownTime(t *testing.T) {
	health := cluster.ArchiveHealth{StoredBytes: 1 << 40, Retention: cluster.Retention{MaxBytes: 20, MaxAge: time.Second}}
	usages := newRetention([]cluster.NodeStatus{
		{Node: cluster.Node{ID: "a", Live: true}, Load: cluster.Load{Archive: &health}},
		{Node: cluster.Node{ID: "b", Live: true}, Load: cluster.Load{Archive: &health}},
	})
	for age, expected := range []string{"[]", "[]", "[{m2 7 true}]"} {
		set := cluster.ReplicaSet{Archives: []string{"a", "b", "c"}}
		copies := newTestCopies(fmt.Sprint("m", age), set, "a:voter:9 b:voter:9")
		copies.EndedAt = time.Unix(1000-int64(age), 0)
		usages.addMatch(copies, 7, store.EndMark{EndedAt: copies.EndedAt})
		if actual := fmt.Sprint(slices.Collect(maps.Keys(usages.listExpired(time.Time{}, 0)))); actual != expected {
			t.Errorf("of %d matches, %s are expired; expected %s", age+1, actual, expected)
		}
	}
}

func TestRemovalNeedsTwoCopiesWithoutAKnownLoss(t *testing.T) {
	for answers, expected := range map[string]bool{
		"a:voter:9 c:voter:9": false, "a:restarted:9 c:voter:9": false,
		"a:restarted:8 c:voter:9": true, "a:emptied:9 c:voter:9": true, "c:voter:9": true,
	} {
		if actual := newTestCopies("m", initialSet, answers, "b").needsNode("b"); actual != expected {
			t.Errorf("with the answers %s, needsNode returned %v; expected %v", answers, actual, expected)
		}
	}
}

func TestDecidedLossPreventsOnlyTheRemovalOfANodeThatMayHoldMore(t *testing.T) {
	for _, test := range []struct {
		node, answers string
		expected      bool
	}{
		{"d", "a:voter:9 b:voter:9 c:voter:9", false},
		{"d", "a:voter:9 b:emptied:9 c:voter:9", true},
		{"a", "b:voter:9 c:voter:9 d:voter:9", true},
	} {
		copies := newTestCopies("m", movingSet, test.answers, test.node)
		copies.Decision.Epochs[0].HasLostTail = true
		copies = newMatchCopies(copies.MatchRecord, copies.replicas, map[string]bool{test.node: true})
		if actual := copies.needsNode(test.node); actual != test.expected {
			t.Errorf("with the answers %s, needsNode(%s) = %v; expected %v", test.answers, test.node, actual, test.expected)
		}
	}
}

func TestDecommissionNamesTheVoterWithAStorageError(t *testing.T) {
	for name, test := range map[string]struct{ fullNodes, answers, expectedNode string }{
		"full replacement":            {"d", "a:voter:9 b:voter:9 c:voter:9 d:voter:1", "d"},
		"replacement does not answer": {"d", "a:voter:9 b:voter:9 c:voter:9", "d"},
		"full voter lacks frames":     {"b", "a:voter:9 b:voter:5 c:voter:9 d:voter:9", "b"},
		"full voter is complete":      {"b", "a:voter:9 b:voter:9 c:voter:9 d:voter:1", ""},
		"full node is no voter":       {"a", "a:voter:5 b:voter:9 c:voter:9 d:voter:1", ""},
	} {
		progress := &cluster.DecommissionProgress{}
		current := audit{planner: newTestPlanner("abcd", test.fullNodes)}
		current.decommissioning, current.status.Decommissions = map[string]bool{"a": true}, map[string]*cluster.DecommissionProgress{"a": progress}
		copies := newTestCopies("m", movingSet, test.answers)
		_, planError := current.planReplicaSet(copies, "")
		current.countMatch(copies, planError)
		actual, _, _ := strings.Cut(progress.Error, "; no other node")
		expected := ""
		if test.expectedNode != "" {
			expected = "match m: node " + test.expectedNode + " cannot store its copy (disk is full)"
		}
		if actual != expected {
			t.Errorf("%s: the error is %q; expected %q", name, progress.Error, expected)
		}
	}
}

func TestFramesOfAnotherGrantAreNoCopy(t *testing.T) {
	held := newTestCopies("m", cluster.ReplicaSet{Archives: []string{"a", "b", "c"}}, "a:voter:5 b:voter:5 c:voter:9")
	for index, nonce := range []uint32{8, 8, 7} {
		held.replicas[index].Summary.Epochs[0].Descriptor = &record.Descriptor{Nonce: nonce}
	}
	copies := newMatchCopies(held.MatchRecord, held.replicas, nil)
	if copies.isComplete("c") || copies.countComplete() != 2 {
		t.Errorf("c is complete: %v, of %d nodes; expected only a and b", copies.isComplete("c"), copies.countComplete())
	}
}
