package store

import (
	"cmp"
	"context"
	"runtime"
	"slices"
	"sync"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"

	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/coordinator/matchindex"
	"tuvalo.example/spectator/internal/node/wait"
	"tuvalo.example/spectator/protocol"
)

const (
	// historyMarkerKey is written with every record, so its revision says how far the index must have advanced.
	// It immediately precedes historyPrefix, and the same watch covers both.
	historyMarkerKey = "history"
	// loadConcurrency pages are read and decoded at once while the index loads.
	loadConcurrency = 4
	// A garbage collection follows a load of minCollectedKeyCount records. The builder's buffers are as large as the
	// index, and the heap could otherwise grow to twice the size of both.
	minCollectedKeyCount = 100_000
)

// ErrIndexLoading means that this coordinator has not read all records since it connected to etcd.
var ErrIndexLoading = protocol.Errorf(protocol.CodeUnavailable, "this coordinator is still indexing the match records")

// indexFollower keeps the index of one connection to etcd, whose revisions may repeat those of another.
type indexFollower struct {
	mutex sync.Mutex
	index *matchindex.Index // nil while it loads
	// index has every change through revision. deletionRevision is that of this store's last DeleteMatch, which writes no marker.
	revision, deletionRevision int64
	// changed is closed and replaced after each change of index.
	changed chan struct{}
}

func newIndexFollower() *indexFollower { return &indexFollower{changed: make(chan struct{})} }

func (f *indexFollower) update(change func()) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	change()
	close(f.changed)
	f.changed = make(chan struct{})
}

// getSnapshot returns nil, and a channel that closes at the next change, if the index lacks revision.
func (f *indexFollower) getSnapshot(revision int64) (*matchindex.Snapshot, <-chan struct{}) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.index == nil || f.revision < max(revision, f.deletionRevision) {
		return nil, f.changed
	}
	return f.index.GetSnapshot(), nil
}

// ReadIndex returns an outline of all records that has every write that preceded the call. It may still
// have a record that another coordinator has just removed with DeleteMatch.
func (s *Store) ReadIndex(ctx context.Context) (*matchindex.Snapshot, error) {
	follower := s.follower.Load()
	response, err := s.executeOperation(ctx, clientv3.OpGet(s.config.Prefix+historyMarkerKey))
	if err != nil {
		return nil, err
	}
	var revision int64
	if pairs := response.Get().Kvs; len(pairs) > 0 {
		revision = pairs[0].ModRevision
	}
	for timeout := time.After(requestTimeout); ; {
		snapshot, changed := follower.getSnapshot(revision)
		if snapshot != nil {
			return snapshot, nil
		}
		select {
		case <-changed:
		case <-timeout:
			return nil, ErrIndexLoading
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

// followHistory keeps the index of follower current until ctx ends.
func (s *Store) followHistory(ctx context.Context, client *clientv3.Client, follower *indexFollower) {
	for delay := time.Duration(0); wait.Sleep(ctx, delay) == nil; delay = time.Second {
		err := s.loadAndWatchHistory(ctx, client, follower)
		if follower.update(func() { follower.index = nil }); err != nil && ctx.Err() == nil {
			s.config.Logger.Warn("cannot index the match records", "error", err)
		}
	}
}

// loadAndWatchHistory opens the watch first, because etcd may compact the revisions that pass during the load.
// The client buffers its events, and applying them in order leaves each record in its latest state.
func (s *Store) loadAndWatchHistory(ctx context.Context, client *clientv3.Client, follower *indexFollower) error {
	// With the same metadata as the cache's watch, it shares that stream. A second one would end the session with an external etcd.
	watchContext, cancel := context.WithCancel(clientv3.WithRequireLeader(ctx))
	defer cancel()
	marker, prefix := s.config.Prefix+historyMarkerKey, s.config.Prefix+historyPrefix
	watch := client.Watch(watchContext, marker, clientv3.WithRange(clientv3.GetPrefixRangeEnd(prefix)), clientv3.WithCreatedNotify())
	created, isOpen := <-watch
	if !isOpen || created.Err() != nil {
		return created.Err()
	}
	index, err := loadIndex(ctx, client, prefix)
	if err != nil {
		return err
	}
	follower.update(func() { follower.index, follower.revision = index, created.Header.Revision })
	for changes := range watch {
		if err := changes.Err(); err != nil {
			return err
		} else if err := follower.applyEvents(prefix, changes.Events); err != nil {
			return err
		}
	}
	return nil
}

func (f *indexFollower) applyEvents(prefix string, events []*clientv3.Event) (err error) {
	entries := make([]*matchindex.Entry, len(events))
	for position, event := range events {
		if event.Type == clientv3.EventTypePut && len(event.Kv.Key) > len(prefix) {
			if entries[position], err = decodeEntry(prefix, event.Kv); err != nil {
				return err
			}
		}
	}
	f.update(func() {
		for position, event := range events {
			if entries[position] != nil {
				f.index.Put(entries[position])
			} else if len(event.Kv.Key) > len(prefix) {
				f.index.Delete(string(event.Kv.Key[len(prefix):]))
			}
			f.revision = event.Kv.ModRevision
		}
	})
	return nil
}

func newEntry(match *Match) *matchindex.Entry {
	return matchindex.NewEntry(matchindex.Source{
		MatchRecord: &match.MatchRecord, Revision: match.Revision, IsConfirmed: match.IsConfirmed(),
		EndUptime: match.EndMark.Uptime, IsEndImported: match.EndMark.IsImported,
	})
}

// decodeEntry decodes the whole record only if it was stored without an entry of this version.
func decodeEntry(prefix string, pair *mvccpb.KeyValue) (*matchindex.Entry, error) {
	encoded, _ := splitEntry(pair.Value)
	if entry := matchindex.DecodeEntry(pair.Key[len(prefix):], pair.ModRevision, encoded); entry != nil {
		return entry, nil
	}
	match, err := decodeMatch(pair)
	return newEntry(&match), err
}

// loadIndex pages through the keys, which etcd has in memory, and reads the values of several pages at once.
func loadIndex(ctx context.Context, client clientv3.KV, prefix string) (*matchindex.Index, error) {
	loaders, ctx := errgroup.WithContext(ctx)
	loaders.SetLimit(loadConcurrency)
	builder, keyCount := matchindex.NewBuilder(), 0
	err := visitKeys(ctx, client, prefix, loadPageSize, func(keys []*mvccpb.KeyValue) {
		if keyCount += len(keys); len(keys) == 0 {
			return
		}
		loaders.Go(func() error {
			response, err := readRange(ctx, client, string(keys[0].Key), string(keys[len(keys)-1].Key)+"\x00")
			if err != nil {
				return err
			}
			entries := make([]*matchindex.Entry, len(response.Kvs))
			for index, pair := range response.Kvs {
				if entries[index], err = decodeEntry(prefix, pair); err != nil {
					return err
				}
			}
			builder.Add(entries...)
			return nil
		})
	})
	if err := cmp.Or(loaders.Wait(), err); err != nil {
		return nil, err
	}
	index := builder.Build()
	if keyCount >= minCollectedKeyCount {
		runtime.GC()
	}
	return index, nil
}

// FindMatchPage returns the confirmed records on the page of query. next is the query's After for the following page, or empty.
// The page can be short.
func (s *Store) FindMatchPage(ctx context.Context, query cluster.ListQuery) (matches []Match, next string, err error) {
	return s.findPage(ctx, query, (*matchindex.Snapshot).SelectPage)
}

// FindFinishedPage is FindMatchPage for a query of the ended matches, but reads no interrupted one.
func (s *Store) FindFinishedPage(ctx context.Context, query cluster.ListQuery) (matches []Match, next string, err error) {
	return s.findPage(ctx, query, (*matchindex.Snapshot).SelectFinishedPage)
}

func (s *Store) findPage(
	ctx context.Context, query cluster.ListQuery, selectPage func(*matchindex.Snapshot, cluster.ListQuery) ([]string, string, error),
) (matches []Match, next string, err error) {
	snapshot, err := s.ReadIndex(ctx)
	if err != nil {
		return nil, "", err
	}
	ids, next, err := selectPage(snapshot, query)
	if err == nil {
		matches, err = s.GetMatches(ctx, ids...)
	}
	matches = slices.DeleteFunc(matches, func(match Match) bool {
		return !match.IsConfirmed() || !query.Selects(&match.MatchRecord) || next != "" && query.FormatCursor(&match.MatchRecord) > next
	})
	if query.IsByEnd { // an end may have changed
		slices.SortFunc(matches, func(first, second Match) int {
			return cmp.Or(cmp.Compare(second.EndedAt.UnixMicro(), first.EndedAt.UnixMicro()), cmp.Compare(first.Match, second.Match))
		})
	}
	return matches, next, err
}

// ScanMatches returns up to limit records in any state whose IDs follow after.
// next is the after of the following page, or empty if no record follows.
func (s *Store) ScanMatches(ctx context.Context, after string, limit int) (matches []Match, next string, err error) {
	snapshot, err := s.ReadIndex(ctx)
	if err != nil {
		return nil, "", err
	}
	ids, next := snapshot.SelectIDs(after, limit)
	matches, err = s.GetMatches(ctx, ids...)
	return slices.DeleteFunc(matches, func(match Match) bool { return match.Revision == 0 }), next, err
}
