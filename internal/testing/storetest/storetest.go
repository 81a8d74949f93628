// Package storetest gives tests a coordinator store on an embedded etcd.
package storetest

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"go.etcd.io/etcd/server/v3/storage/datadir"

	"tuvalo.example/spectator/internal/auth"
	"tuvalo.example/spectator/internal/coordinator/consensus"
	"tuvalo.example/spectator/internal/coordinator/store"
	"tuvalo.example/spectator/internal/testing/testenv"
)

// Start returns a writable store that stops with the test, and the path of its database file.
func Start(t testing.TB, quotaBytes int64, options ...func(*store.Config)) (s *store.Store, databasePath string) {
	const selfURL = "http://127.0.0.1:7400" // a single member opens no port and dials no peer
	directory, logger := t.TempDir(), slog.New(slog.NewTextHandler(t.Output(), &slog.HandlerOptions{Level: slog.LevelWarn}))
	member := testenv.Must(consensus.NewMember(consensus.MemberConfig{
		Directory: directory, SelfURL: selfURL, URLs: []string{selfURL}, QuotaBytes: quotaBytes, Security: auth.NewInsecure(), Logger: logger,
	}))(t)
	storeConfig := store.Config{SnapshotPath: filepath.Join(directory, "live.json"), Logger: logger}
	for _, applyOption := range options {
		applyOption(&storeConfig)
	}
	s = store.New(storeConfig)
	ctx, cancel := context.WithCancel(t.Context())
	var group sync.WaitGroup
	group.Go(func() {
		if err := member.Run(ctx, s.UseClient); err != nil {
			t.Error(err)
		}
	})
	t.Cleanup(func() { cancel(); group.Wait() })
	testenv.WaitUntil(t, time.Minute, s.CheckWritable)
	return s, datadir.ToBackendFileName(filepath.Join(directory, "etcd"))
}

// FillDatabase stores large records until s reports store.ErrFull.
func FillDatabase(t testing.TB, s *store.Store) {
	filler, writeCount := store.Match{RequestID: strings.Repeat("x", 128<<10)}, 0
	testenv.WaitUntil(t, time.Minute, func() error {
		writeCount++ // also after a failure: etcd applies the write that raises its alarm
		filler.Match = fmt.Sprint("filler-", writeCount)
		if _, err := s.PutMatch(t.Context(), filler); !errors.Is(err, store.ErrFull) || !errors.Is(s.CheckWritable(), store.ErrFull) {
			return fmt.Errorf("database is not full after %d writes", writeCount)
		}
		return nil
	})
}
