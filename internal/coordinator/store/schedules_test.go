package store_test

import (
	"errors"
	"fmt"
	"sync"
	"testing"

	"tuvalo.example/spectator/internal/coordinator/store"
	"tuvalo.example/spectator/internal/testing/storetest"
	"tuvalo.example/spectator/protocol"
)

func TestConcurrentSchedulesDoNotExceedTheLimit(t *testing.T) {
	const limit = 10
	s, _ := storetest.Start(t, 1<<30)
	var group sync.WaitGroup
	for index := range 10 * limit {
		group.Go(func() {
			var match store.Match
			match.Match, match.State = fmt.Sprint("match-", index), protocol.MatchScheduled
			for err := store.ErrConflict; errors.Is(err, store.ErrConflict); {
				_, err = s.CreateSchedule(t.Context(), match, limit)
			}
		})
	}
	group.Wait()
	if matches, _, err := s.ScanMatches(t.Context(), "", 10*limit); len(matches) != limit {
		t.Errorf("%d matches are scheduled (%v), expected %d", len(matches), err, limit)
	}
}
