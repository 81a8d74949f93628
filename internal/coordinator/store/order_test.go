package store

import (
	"maps"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"tuvalo.example/spectator/protocol"
)

func TestCachedListsStayOrderedThroughChanges(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		cache, drawID := newCache(""), rapid.StringMatching("[a-f]")
		states := []protocol.MatchState{protocol.MatchLive, protocol.MatchScheduled, protocol.MatchEnded}
		var revision int64
		t.Repeat(map[string]func(*rapid.T){
			"put": func(t *rapid.T) {
				revision++
				match := Match{Revision: revision}
				match.Match, match.State = drawID.Draw(t, "id"), rapid.SampledFrom(states).Draw(t, "state")
				cache.putMatch(match)
			},
			"delete": func(t *rapid.T) { cache.deleteKey(livePrefix + drawID.Draw(t, "id")) },
			"list": func(t *rapid.T) {
				state := rapid.SampledFrom(states).Draw(t, "state")
				var expected []*LiveMatch
				for _, id := range slices.Sorted(maps.Keys(cache.matches)) {
					if match := cache.matches[id]; match.Record.State == state {
						expected = append(expected, match)
					}
				}
				if actual := cache.ListMatches(state); !slices.Equal(actual, expected) {
					t.Fatalf("the %s matches are %v, expected %v", state, actual, expected)
				}
			},
		})
	})
}
