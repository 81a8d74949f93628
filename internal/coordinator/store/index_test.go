package store_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/coordinator/store"
	"tuvalo.example/spectator/internal/testing/inventorytest"
	"tuvalo.example/spectator/internal/testing/storetest"
	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

func TestIndexShowsEachWriteAndDeletionThatPrecedesItsRead(t *testing.T) {
	t.Parallel()
	s, _ := storetest.Start(t, 1<<30)
	var writers errgroup.Group
	for writer := range 8 {
		writers.Go(func() error {
			for index := range 20 {
				var match store.Match
				match.MatchRecord, _ = inventorytest.NewSettledMatch(fmt.Sprint(writer, "-", index), time.Now(), 1, "a", "b", "c")
				match, err := s.PutMatch(t.Context(), match)
				if err == nil && index%2 == 0 {
					err, match.Revision = s.DeleteMatch(t.Context(), match), 0
				}
				if err != nil {
					return err
				}
				snapshot, err := s.ReadIndex(t.Context())
				if err != nil {
					return err
				} else if entry := snapshot.FindKey(match.Key()); (entry == nil) != (match.Revision == 0) {
					return fmt.Errorf("the entry of revision %d of match %s is %+v", match.Revision, match.Match, entry)
				}
			}
			return nil
		})
	}
	testenv.RequireNoError(t, writers.Wait())
}

func TestPagesByEndTimeFollowAChangedEnd(t *testing.T) {
	t.Parallel()
	s, _ := storetest.Start(t, 1<<30)
	for index, id := range []string{"c", "a", "d", "b", "a"} {
		match := testenv.Must(s.GetMatch(t.Context(), id))(t)
		match.MatchRecord, _ = inventorytest.NewSettledMatch(id, time.Unix(int64(1+index), 999), 1, "a", "b", "c")
		testenv.Must(s.PutMatch(t.Context(), match))(t)
	}
	var ids []string
	for query := (cluster.ListQuery{States: []protocol.MatchState{protocol.MatchEnded}, IsByEnd: true, Limit: 3}); ids == nil || query.After != ""; {
		matches, next, err := s.FindMatchPage(t.Context(), query)
		testenv.RequireNoError(t, err)
		for _, match := range matches {
			ids = append(ids, match.Match)
		}
		ids, query.After = append(ids, "|"), next
	}
	if expected := []string{"a", "b", "d", "|", "c", "|"}; !slices.Equal(ids, expected) {
		t.Errorf("pages = %v, expected %v", ids, expected)
	}
}
