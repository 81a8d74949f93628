package store_test

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"tuvalo.example/spectator/internal/coordinator/store"
	"tuvalo.example/spectator/internal/testing/storetest"
	"tuvalo.example/spectator/internal/testing/testenv"
)

const (
	testTimeout = 45 * time.Second
	// largeRecordSize fills a database in few writes.
	largeRecordSize = 128 << 10
)

func newLargeMatch(id string) store.Match {
	match := store.Match{RequestID: strings.Repeat("x", largeRecordSize)}
	match.Match = id
	return match
}

func TestDatabaseShrinksToItsCurrentRecords(t *testing.T) {
	t.Parallel()
	s, databasePath := storetest.Start(t, 1<<30)
	match := newLargeMatch("a")
	for range 8 << 20 / largeRecordSize {
		match = testenv.Must(s.PutMatch(t.Context(), match))(t)
	}
	testenv.WaitUntil(t, testTimeout, func() error {
		if size := testenv.Must(os.Stat(databasePath))(t).Size(); size > 4<<20 {
			return fmt.Errorf("database has %d bytes for one record of %d", size, largeRecordSize)
		}
		return nil
	})
	if stored := testenv.Must(s.GetMatch(t.Context(), "a"))(t); stored.Revision != match.Revision {
		t.Errorf("revision = %d, expected %d", stored.Revision, match.Revision)
	}
}

func TestFullDatabaseRecoversAfterDeletions(t *testing.T) {
	t.Parallel()
	s, _ := storetest.Start(t, 1<<20)
	var matches []store.Match
	testenv.WaitUntil(t, testTimeout, func() error {
		if match, err := s.PutMatch(t.Context(), newLargeMatch(fmt.Sprint(len(matches)))); err == nil {
			matches = append(matches, match)
		}
		if err := s.CheckWritable(); !errors.Is(err, store.ErrFull) {
			return fmt.Errorf("database is not full after %d records", len(matches))
		}
		return nil
	})
	for _, match := range matches {
		testenv.RequireNoError(t, s.DeleteMatch(t.Context(), match))
	}
	testenv.WaitUntil(t, testTimeout, s.CheckWritable)
	testenv.Must(s.PutMatch(t.Context(), newLargeMatch("next")))(t)
}
