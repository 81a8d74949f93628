//go:build knownbugs

package replication

import (
	"fmt"
	"testing"

	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/testing/knownbug"
)

// As at the peak, two thirds of the archive nodes are slow. Each move copies a recording from them to the
// other third. The limit is no proposal for the cluster's budget of moves, but any such budget is below it.
func TestKnownBugHG163MostMatchesChangeTheirArchiveNodesAtOnce(t *testing.T) {
	const matchCount, maxMoveCount = 2000, 2000 / 4
	p, origin := newSlowPlanner("abcd", "")
	matches := make([]cluster.MatchRecord, matchCount)
	for index := range matches {
		match := &matches[index]
		match.Match = fmt.Sprint("m", index)
		for offset := range 3 {
			match.Archives = append(match.Archives, p.archives[(index+offset)%len(p.archives)].ID)
		}
		origin.Load.Matches = append(origin.Load.Matches, cluster.MatchLoad{Key: match.Key(), Publishing: true})
	}
	var failures []string
	if count := len(p.selectSlowVoters(matches, []cluster.NodeStatus{origin})); count > maxMoveCount {
		failures = append(failures, fmt.Sprintf("%d of %d matches start a move in one round", count, matchCount))
	}
	knownbug.Bug{ID: "HG163", Symptom: "start a move in one round$"}.ExpectFailures(t, failures)
}
