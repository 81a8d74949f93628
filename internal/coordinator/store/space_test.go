package store_test

import (
	"fmt"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"tuvalo.example/spectator/internal/coordinator/store"
	"tuvalo.example/spectator/internal/testing/storetest"
	"tuvalo.example/spectator/internal/testing/testenv"
)

const (
	testTimeout = 45 * time.Second
	// largeRecordSize makes a long history in few writes.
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
		// bbolt extends its file by a sparse 16 MiB, so only the allocated blocks show its size.
		if size := testenv.Must(os.Stat(databasePath))(t).Sys().(*syscall.Stat_t).Blocks * 512; size > 4<<20 {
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
	storetest.FillDatabase(t, s)
	matches, _, err := s.ScanMatches(t.Context(), "", 1000)
	testenv.RequireNoError(t, err)
	for _, match := range matches {
		testenv.RequireNoError(t, s.DeleteMatch(t.Context(), match))
	}
	// CheckWritable may still show the state from before the deletions, so a write comes first.
	attemptCount := 0
	testenv.WaitUntil(t, testTimeout, func() error {
		attemptCount++
		_, err := s.PutMatch(t.Context(), newLargeMatch(fmt.Sprint("next-", attemptCount)))
		return err
	})
	testenv.WaitUntil(t, testTimeout, s.CheckWritable)
}
