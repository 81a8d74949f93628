package replication

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/coordinator/matchindex"
	"tuvalo.example/spectator/internal/coordinator/survey"
	"tuvalo.example/spectator/internal/testing/inventorytest"
)

const surveyedMatchCount = 3 * maxDeferrableCount

// buildSettledIndex has surveyedMatchCount matches on a, b and c, and as many on c, d and e.
func buildSettledIndex() *matchindex.Snapshot {
	builder := matchindex.NewBuilder()
	for index := range 2 * surveyedMatchCount {
		match, _ := inventorytest.NewSettledMatch(fmt.Sprint(index), time.Unix(1, 0), 1, strings.Fields([]string{"a b c", "c d e"}[index%2])...)
		builder.Add(matchindex.NewEntry(matchindex.Source{MatchRecord: &match, IsConfirmed: true}))
	}
	return builder.Build().GetSnapshot()
}

// newSurvey has answers from the nodes in complete and empty, which hold all of their matches or none.
func newSurvey(snapshot *matchindex.Snapshot, complete, empty string) *survey.Survey {
	nodes := survey.New(snapshot)
	for node := range strings.FieldsSeq(complete + " " + empty) {
		nodes.Results[node] = &survey.NodeResult{Pending: map[cluster.MatchKey]bool{}}
		for entry := range snapshot.ListShards(0, cluster.ShardCount) {
			if strings.Contains(empty, node) && slices.Contains(entry.Nodes.Archives, node) {
				nodes.Results[node].Pending[entry.Key] = false
			}
		}
	}
	return nodes
}

func TestAuditReadsFewMatchesAndCountsAllOthers(t *testing.T) {
	t.Parallel()
	snapshot := buildSettledIndex()
	const all, some = surveyedMatchCount, maxDeferrableCount
	for _, test := range []struct {
		name, complete, empty, removed string
		isDecommissioning              bool // node a
		readCount, underReplicated     int
	}{
		{name: "healthy", complete: "a b c d e"},
		{name: "two nodes down", complete: "b d e", underReplicated: 2 * all},
		{name: "one empty disk", complete: "b c d e", empty: "a", readCount: some, underReplicated: all - some},
		{name: "one empty disk and one node down", complete: "c d e", empty: "a", readCount: some, underReplicated: all - some},
		{name: "no complete copy", complete: "d e", empty: "a b c", readCount: all + some, underReplicated: all - some},
		{name: "removed", complete: "b c d e", removed: "a", readCount: some, underReplicated: all - some},
		{name: "all holders removed", complete: "d e", removed: "a b c", readCount: all + some, underReplicated: all - some},
		{name: "decommissioning", complete: "a b c d e", isDecommissioning: true, readCount: some},
	} {
		current, progress := audit{planner: planner{removed: map[string]bool{}}}, &cluster.DecommissionProgress{}
		for node := range strings.FieldsSeq(test.removed) {
			current.removed[node] = true
		}
		current.decommissioning, current.status.Decommissions = map[string]bool{"a": test.isDecommissioning}, map[string]*cluster.DecommissionProgress{"a": progress}
		selected, readOnFirstNode := current.selectMatches(newSurvey(snapshot, test.complete, test.empty)), 0
		for entry := range selected {
			if entry.Nodes.Archives[0] == "a" {
				readOnFirstNode++
			}
		}
		if len(selected) != test.readCount || current.status.UnderReplicatedCount != test.underReplicated || progress.MatchCount+readOnFirstNode != all {
			t.Errorf("%s: %d matches are read; of the others, %d are under-replicated and %d are on node a; expected %d, %d and %d", test.name,
				len(selected), current.status.UnderReplicatedCount, progress.MatchCount, test.readCount, test.underReplicated, all-readOnFirstNode)
		}
	}
}

func TestRemovalReadsEveryMatchWithoutTwoOtherCompleteCopies(t *testing.T) {
	t.Parallel()
	snapshot := buildSettledIndex()
	for _, test := range []struct {
		complete, empty string
		expected        int
	}{{"b c d e", "", 0}, {"b c", "", 0}, {"c d e", "", surveyedMatchCount}, {"c d e", "b", surveyedMatchCount}} {
		if actual := len(selectDoubtful(newSurvey(snapshot, test.complete, test.empty), "a")); actual != test.expected {
			t.Errorf("with the complete nodes %q and the empty ones %q, %d matches are read; expected %d", test.complete, test.empty, actual, test.expected)
		}
	}
}
