package store

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"go.etcd.io/etcd/server/v3/storage/datadir"

	"tuvalo.example/spectator/internal/auth"
	"tuvalo.example/spectator/internal/coordinator/consensus"
	"tuvalo.example/spectator/internal/testing/testenv"
)

const (
	testTimeout = 45 * time.Second
	// largeRecordSize fills a database in few writes.
	largeRecordSize = 128 << 10
)

func startStore(t *testing.T, quotaBytes int64) (s *Store, databasePath string) {
	const selfURL = "http://127.0.0.1:7400" // a single member opens no port and dials no peer
	directory, logger := t.TempDir(), slog.New(slog.NewTextHandler(t.Output(), nil))
	member := testenv.Must(consensus.NewMember(consensus.MemberConfig{
		Directory: directory, SelfURL: selfURL, URLs: []string{selfURL}, QuotaBytes: quotaBytes, Security: auth.NewInsecure(), Logger: logger,
	}))(t)
	s = New(Config{SnapshotPath: filepath.Join(directory, "live.json"), Logger: logger})
	ctx, cancel := context.WithCancel(t.Context())
	var group sync.WaitGroup
	group.Go(func() {
		if err := member.Run(ctx, s.UseClient); err != nil {
			t.Error(err)
		}
	})
	t.Cleanup(func() { cancel(); group.Wait() })
	testenv.WaitUntil(t, testTimeout, s.CheckWritable)
	return s, datadir.ToBackendFileName(filepath.Join(directory, "etcd"))
}

func newLargeMatch(id string) Match {
	match := Match{RequestID: strings.Repeat("x", largeRecordSize)}
	match.Match = id
	return match
}

func TestDatabaseShrinksToItsCurrentRecords(t *testing.T) {
	t.Parallel()
	s, databasePath := startStore(t, 1<<30)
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
	s, _ := startStore(t, 1<<20)
	var matches []Match
	testenv.WaitUntil(t, testTimeout, func() error {
		if match, err := s.PutMatch(t.Context(), newLargeMatch(fmt.Sprint(len(matches)))); err == nil {
			matches = append(matches, match)
		}
		if err := s.CheckWritable(); !errors.Is(err, ErrFull) {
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
