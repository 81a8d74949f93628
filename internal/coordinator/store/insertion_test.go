package store_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/coordinator/store"
	"tuvalo.example/spectator/internal/testing/inventorytest"
	"tuvalo.example/spectator/internal/testing/storetest"
	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

func newEndedMatch(id string, seconds int64) (match store.Match) {
	match.MatchRecord, _ = inventorytest.NewSettledMatch(id, time.Unix(seconds, 0), 1, "a", "b", "c")
	match.Incarnation = cluster.NewMatchKey(id, match.EndedAt)
	return match
}

func TestInsertionsShareOneTransaction(t *testing.T) {
	t.Parallel()
	s, _ := storetest.Start(t, 1<<30)
	var matches []store.Match
	for index := range store.MaxInsertionCount {
		matches = append(matches, newEndedMatch(fmt.Sprint("final-", index), 1))
	}
	testenv.RequireNoError(t, errors.Join(s.InsertMatches(t.Context(), matches)...))
	stored, _, err := s.ScanMatches(t.Context(), "", 2*len(matches))
	if err != nil || len(stored) != len(matches) {
		t.Fatalf("the index has %d records, with the error %v; expected %d", len(stored), err, len(matches))
	}
	for _, match := range stored {
		if match.Revision != stored[0].Revision || !match.EndMark.IsImported || match.EndMark.Uptime == 0 {
			t.Errorf("match %s has the revision %d and the mark %+v; expected %d and an imported mark",
				match.Match, match.Revision, match.EndMark, stored[0].Revision)
		}
	}
}

func TestEachInsertionOfABatchHasItsOwnResult(t *testing.T) {
	t.Parallel()
	s, _ := storetest.Start(t, 1<<30)
	existing, renamed, repeated, later := newEndedMatch("old", 1), newEndedMatch("old", 2), newEndedMatch("new", 1), newEndedMatch("new", 2)
	testenv.RequireNoError(t, s.InsertMatch(t.Context(), existing))
	matches := []store.Match{existing, renamed, repeated, repeated, later}
	expectedIDs := []string{"", renamed.Key().FormatAlias(), "new", "", ""} // empty for a conflict
	for index := range 4 {                                                  // together they exceed the size of a request
		large, schedule := newEndedMatch(fmt.Sprint("large-", index), 1), store.Match{}
		large.RequestID = strings.Repeat("x", 512<<10)
		schedule.Match, schedule.State = fmt.Sprint("scheduled-", index), protocol.MatchScheduled
		matches, expectedIDs = append(matches, large, schedule), append(expectedIDs, large.Match, schedule.Match)
	}
	for index, err := range s.InsertMatches(t.Context(), matches) {
		key, expectedID := matches[index].Key(), expectedIDs[index]
		if expectedID == "" && !errors.Is(err, store.ErrConflict) {
			t.Errorf("insertion %d has the error %v; expected a conflict", index, err)
		} else if expectedID != "" && (err != nil || new(testenv.Must(s.GetMatch(t.Context(), expectedID))(t)).Key() != key) {
			t.Errorf("insertion %d has the error %v; expected its record under the ID %s", index, err, expectedID)
		}
	}
}
