package replication

import (
	"fmt"
	"strings"
	"testing"

	"tuvalo.example/spectator/internal/cluster"
)

// newSlowPlanner returns a planner for the nodes a to f, and an origin that finds those in slowNodes slow.
func newSlowPlanner(slowNodes, downNodes string) (*planner, cluster.NodeStatus) {
	p := &planner{chooseArchive: func(candidates []cluster.NodeStatus, _ cluster.Assignment) string { return candidates[0].ID }}
	origin := cluster.NodeStatus{Load: cluster.Load{ArchiveLinks: map[string]cluster.ArchiveLink{}}}
	for id := range strings.SplitSeq("abcdef", "") {
		lagMillis := int64(1000 * (strings.Index(slowNodes, id) + 1))
		origin.Load.ArchiveLinks[id] = cluster.ArchiveLink{IsSlow: lagMillis > 0, SlowLagMillis: lagMillis}
		node := cluster.Node{ID: id, Live: !strings.Contains(downNodes, id)}
		p.archives = append(p.archives, cluster.NodeStatus{Node: node, Ready: true, SlowLagMillis: lagMillis})
	}
	return p, origin
}

func TestSelectSlowVoters(t *testing.T) {
	// A match is its voters. In "dbc<a", d is replacing a.
	for _, test := range []struct {
		name, slowNodes, downNodes, matches string
		isOriginSlow                        bool
		expected                            string
	}{
		{"no slow node", "", "", "abc", false, "map[]"},
		{"every lagging match leaves the slower node", "ab", "", "abc abd cde", false, "map[m0:b m1:b]"},
		{"a slow and a dead node", "a", "b", "acd abc abd", false, "map[m0:a m1:a m2:a]"},
		{"one at a time with a quorum", "a", "", "abc acd", false, "map[m0:a]"},
		{"a copy is in progress", "a", "", "abc dbc<a", false, "map[]"},
		{"the target of that copy is dead", "a", "d", "abc dbc<a", false, "map[m0:a]"},
		{"one replacement in a match", "abc", "", "dbc<a", false, "map[]"},
		{"no healthy alternative", "abde", "f", "abc", false, "map[]"},
		{"the origin is the cause", "ab", "", "abc", true, "map[]"},
	} {
		p, origin := newSlowPlanner(test.slowNodes, test.downNodes)
		if test.isOriginSlow {
			origin.SlowLagMillis = 1000
		}
		var matches []cluster.MatchRecord
		for index, text := range strings.Fields(test.matches) {
			voters, predecessor, isReplacing := strings.Cut(text, "<")
			var match cluster.MatchRecord
			if match.Match, match.Archives = fmt.Sprint("m", index), strings.Split(voters, ""); isReplacing {
				match.RetiringArchives = []string{predecessor}
				match.Ledgers = match.Ledgers.Append(1, 0, nil).Append(1, 0, nil)
			}
			matches = append(matches, match)
			origin.Load.Matches = append(origin.Load.Matches, cluster.MatchLoad{Key: match.Key(), Publishing: true})
		}
		if actual := fmt.Sprint(p.selectSlowVoters(matches, []cluster.NodeStatus{origin})); actual != test.expected {
			t.Errorf("%s: the voters to replace are %s; expected %s", test.name, actual, test.expected)
		}
	}
}

func TestMatchesLeaveOneOfTwoStallingVotersOneAtATime(t *testing.T) {
	for _, test := range []struct{ stallingNodes, downNodes, expected string }{
		{"a", "", "map[]"}, {"ab", "", "map[m0:b]"}, {"ab", "c", "map[m1:b]"}, {"abcdef", "", "map[]"},
		{"abd", "", "map[m1:d]"}, {"abde", "", "map[]"}, // six nodes have at most one outlier, and none if most stall
	} {
		p, _ := newSlowPlanner("", test.downNodes)
		for index, node := range p.archives {
			if strings.Contains(test.stallingNodes, node.ID) {
				p.archives[index].Stalling, p.archives[index].Load.WithheldPercent = true, cluster.HandoverPercent+index
			}
		}
		matches := make([]cluster.MatchRecord, 2)
		for index, voters := range []string{"abc", "abd"} {
			matches[index].Match, matches[index].Archives = fmt.Sprint("m", index), strings.Split(voters, "")
		}
		if actual := fmt.Sprint(p.selectSlowVoters(matches, nil)); actual != test.expected {
			t.Errorf("the voters to replace are %s; expected %+v", actual, test)
		}
	}
}

func TestSlowReplacementsNeverReturnToANode(t *testing.T) {
	p, _ := newSlowPlanner("", "") // each node has recovered before the next one becomes slow
	set := cluster.ReplicaSet{Archives: []string{"a", "b", "c"}}
	var history []string
	for range 20 {
		answers := strings.Join(set.ListHolders(), ":voter:9 ") + ":voter:9"
		next, _ := p.planReplicaSet(newTestCopies("m", set, answers), set.Archives[0])
		if next.Version != set.Version {
			history = append(history, fmt.Sprint(next.Archives, next.RetiringArchives, next.RetiredArchives))
		}
		set = next
	}
	const expected = "[d b c] [a] [], [e b c] [d] [a], [f b c] [e] [a d], [f b c] [] [a d e]"
	if actual := strings.Join(history, ", "); actual != expected {
		t.Errorf("the voters, retiring and retired nodes were %s; expected %s", actual, expected)
	}
}

func TestSlowNodeIsReplacedOnlyIfItsLedgerCanBeDecided(t *testing.T) {
	for answers, expected := range map[string]string{
		"a:voter:9 c:voter:9":                   "[e b c]",
		"a:restarted:9 b:voter:9 c:restarted:9": "[e b c]",
		"a:restarted:9 c:voter:9":               "[a b c]",
	} {
		p, _ := newSlowPlanner("ad", "")
		next, _ := p.planReplicaSet(newTestCopies("m", cluster.ReplicaSet{Archives: []string{"a", "b", "c"}}, answers), "a")
		if actual := fmt.Sprint(next.Archives); actual != expected {
			t.Errorf("after the answers %s, the voters are %s; expected %s", answers, actual, expected)
		}
	}
}
