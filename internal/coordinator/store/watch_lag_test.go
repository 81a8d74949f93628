package store_test

import (
	"context"
	"errors"
	"log/slog"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"tuvalo.example/spectator/internal/auth"
	"tuvalo.example/spectator/internal/coordinator/consensus"
	"tuvalo.example/spectator/internal/coordinator/store"
	"tuvalo.example/spectator/internal/testing/testenv"
)

// pausableClient withholds the results of its watches and of Get while their mutexes are locked.
type pausableClient struct {
	clientv3.KV
	clientv3.Watcher
	readMutex, watchMutex sync.RWMutex
	readCount             atomic.Int64
}

func (c *pausableClient) Get(ctx context.Context, key string, options ...clientv3.OpOption) (*clientv3.GetResponse, error) {
	c.readMutex.RLock()
	defer c.readMutex.RUnlock()
	if len(options) == 0 { // a periodic check
		c.readCount.Add(1)
	}
	return c.KV.Get(ctx, key, options...)
}

func (c *pausableClient) Watch(ctx context.Context, key string, options ...clientv3.OpOption) clientv3.WatchChan {
	input, output := c.Watcher.Watch(ctx, key, options...), make(chan clientv3.WatchResponse)
	go func() {
		defer close(output)
		for response := range input {
			c.watchMutex.RLock()
			select {
			case output <- response:
			case <-ctx.Done():
			}
			c.watchMutex.RUnlock()
		}
	}()
	return output
}

func TestCacheIsNotCurrentAfterAPauseUntilItsWatchHasCaughtUp(t *testing.T) {
	t.Parallel()
	const selfURL = "http://127.0.0.1:7400"
	directory, logger, paused := t.TempDir(), slog.New(slog.DiscardHandler), new(pausableClient)
	member := testenv.Must(consensus.NewMember(consensus.MemberConfig{
		Directory: directory, SelfURL: selfURL, URLs: []string{selfURL}, Security: auth.NewInsecure(), Logger: logger,
	}))(t)
	s := store.New(store.Config{SnapshotPath: filepath.Join(directory, "live.json"), Logger: logger})
	var group sync.WaitGroup
	t.Cleanup(group.Wait)
	group.Go(func() {
		if err := member.Run(t.Context(), func(ctx context.Context, client *clientv3.Client) {
			paused.KV, paused.Watcher = client.KV, client.Watcher
			client.KV, client.Watcher = paused, paused
			s.UseClient(ctx, client)
		}); err != nil {
			t.Error(err)
		}
	})
	waitForCondition := func(description string, holds func() bool) {
		testenv.WaitUntil(t, time.Minute, func() error {
			if !holds() {
				return errors.New("expected: " + description)
			}
			return nil
		})
	}
	waitForCondition("the cache is current", s.IsCacheCurrent)
	resumeWatch := sync.OnceFunc(paused.watchMutex.Unlock)
	paused.watchMutex.Lock()
	defer resumeWatch()
	var match store.Match
	match.Match = "uncached" // only a progress notification tells the cache of its revision
	waitForCondition("the record is stored", func() bool {
		_, err := s.PutMatch(t.Context(), match)
		return err == nil || errors.Is(err, store.ErrConflict)
	})
	paused.readMutex.Lock()
	waitForCondition("the confirmation has expired", func() bool { return !s.IsCacheCurrent() })
	readCount := paused.readCount.Load()
	paused.readMutex.Unlock()
	waitForCondition("further reads have succeeded", func() bool { return paused.readCount.Load() >= readCount+3 && s.HasQuorum() })
	testenv.RequireEqual(t, "IsCacheCurrent while the watch lags", s.IsCacheCurrent(), false)
	resumeWatch()
	waitForCondition("the cache is current again", s.IsCacheCurrent)
}
