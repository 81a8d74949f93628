// Package store keeps match and node records in etcd, and a cache of the live
// ones that stays readable without a quorum and across restarts.
package store

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/node/clock"
	"tuvalo.example/spectator/internal/node/wait"
	"tuvalo.example/spectator/protocol"
)

// Key prefixes below Config.Prefix. Only currentPrefix is cached.
const (
	historyPrefix = "history/" // every match
	eventPrefix   = "events/"  // undelivered webhooks
	currentPrefix = "current/"
	livePrefix    = currentPrefix + "match/" // a copy of each cached match's record
	nodePrefix    = currentPrefix + "node/"  // origins and archive nodes
)

const (
	// requestTimeout covers one leader election.
	requestTimeout      = 2500 * time.Millisecond
	quorumCheckInterval = 500 * time.Millisecond
	maxCacheAge         = 3 * quorumCheckInterval
	spaceCheckInterval  = time.Second
	retryInterval       = 100 * time.Millisecond
)

// ErrConflict means that a record changed after it was read.
var ErrConflict = errors.New("record was changed concurrently")

// ErrNoQuorum means that a request needs etcd and etcd cannot answer.
var ErrNoQuorum = protocol.Errorf(protocol.CodeUnavailable, "this coordinator is not part of an etcd quorum")

// ErrFull means that etcd accepts only reads and deletions.
var ErrFull = protocol.Errorf(protocol.CodeUnavailable, "the coordinators' etcd database has reached its quota; delete matches or raise the quota")

// Node is the stored address of an origin or archive node.
type Node struct {
	cluster.Node
	// Removed is true once an operator has declared that the node will not return.
	Removed bool `json:"removed,omitempty"`
	// IsRemovalImported says that Removed comes from a tombstone or a backup. It then holds only for the node's disk.
	IsRemovalImported bool `json:"removal_imported,omitempty"`
	// IsRemovedDiskUnknown says that the imported removal names no disk, so it may be that of an earlier node with this ID.
	IsRemovedDiskUnknown bool `json:"removed_disk_unknown,omitempty"`
	// BackupDisk is the disk that a backup names for the node.
	BackupDisk string `json:"backup_disk,omitempty"`
	// Decommissioning is true while the matches of an archive node move to other nodes.
	Decommissioning bool `json:"decommissioning,omitempty"`
	// LogEnd is a recent report of an archive node, by which its next process detects a rollback.
	LogEnd cluster.LogEnd `json:"log_end,omitzero"`
	// ChangeID is random, and is replaced by each request of an operator that changes the node or is refused.
	ChangeID string `json:"change_id,omitempty"`
	// CreateRevision tells apart the records that one ID has had. Only ReadNodes and UpdateNode set it.
	CreateRevision int64 `json:"-"`
	// Revision is as in Match.
	Revision int64 `json:"-"`
}

// GetDisk returns the last known disk of an archive node, which for a removed one is the removed disk, or "".
func (n *Node) GetDisk() string {
	if n.IsRemovedDiskUnknown {
		return ""
	}
	return cmp.Or(n.LogEnd.Disk, n.BackupDisk)
}

// HasImportedRemoval is IsRemovalImported, also for a record of release 6194cdb, whose import stored only the ID.
func (n *Node) HasImportedRemoval() bool {
	return n.IsRemovalImported || n.Removed && n.InternalURL == "" && n.ChangeID == "" && n.GetDisk() == ""
}

// Config configures a Store.
type Config struct {
	// Prefix precedes every key.
	Prefix string
	// SnapshotPath is the file that holds a copy of the cache.
	SnapshotPath string
	// DeriveEvents, if set, returns the events that PutMatch stores together with a change.
	DeriveEvents func(previous, next *Match) []Event
	// OnWrite, if set, receives each match that this store has written, and the key of the schedule that
	// the write has replaced, or "". It must not block.
	OnWrite func(match Match, previousSchedule cluster.MatchKey)
	Logger  *slog.Logger
}

// Store is safe for concurrent use. Its methods that take a context are
// linearizable, and fail with CodeUnavailable without a quorum.
type Store struct {
	*Cache
	config    Config
	follower  atomic.Pointer[indexFollower] // replaced before loadCount increases
	hasQuorum atomic.Bool
	// watchedRevision is one through which the cache has every change.
	watchedRevision atomic.Int64
	// currentUntil is maxCacheAge after the clock reading at which the last successful linearizable read began.
	currentUntil atomic.Int64
	loadCount    atomic.Uint64
	isFull       atomic.Bool

	clientMutex sync.RWMutex // read-locked during a request
	client      *clientv3.Client
}

// New returns a store whose cache holds the last snapshot, if there is one.
func New(config Config) *Store {
	store := &Store{Cache: newCache(config.Prefix), config: config}
	store.follower.Store(newIndexFollower())
	if err := store.readSnapshot(config.SnapshotPath); err != nil {
		config.Logger.Warn("ignoring the snapshot of live matches", "path", config.SnapshotPath, "error", err)
	}
	return store
}

// HasQuorum reports whether the last periodic linearizable read succeeded.
func (s *Store) HasQuorum() bool { return s.hasQuorum.Load() }

// IsCacheCurrent reports whether a quorum has confirmed the cache within maxCacheAge. Unlike HasQuorum, it does
// not wait for a read to time out, and is false after a pause of this process.
func (s *Store) IsCacheCurrent() bool {
	return s.HasQuorum() && clock.Now() < time.Duration(s.currentUntil.Load())
}

// confirmCache reads the key of the cached prefix, or with options its range, and extends IsCacheCurrent if that succeeds.
func (s *Store) confirmCache(
	ctx context.Context, client *clientv3.Client, options ...clientv3.OpOption,
) (*clientv3.GetResponse, error) {
	startedAt := clock.Now()
	response, err := client.Get(ctx, s.config.Prefix+currentPrefix, options...)
	// After a pause or a partition, the watch lacks the changes of that time. A read with options replaces the cache.
	needsWatch := len(options) == 0 && clock.Now() >= time.Duration(s.currentUntil.Load())
	if err == nil && (!needsWatch || s.waitForWatch(ctx, client, response.Header.Revision)) {
		s.currentUntil.Store(int64(startedAt + maxCacheAge))
	}
	return response, err
}

// waitForWatch reports whether the cache has every change through revision within quorumCheckInterval.
func (s *Store) waitForWatch(ctx context.Context, client *clientv3.Client, revision int64) bool {
	ctx, cancel := context.WithTimeout(ctx, quorumCheckInterval)
	defer cancel()
	// The context's metadata selects the stream of the watch, which has no event for a change of another key.
	if s.watchedRevision.Load() < revision && client.RequestProgress(clientv3.WithRequireLeader(ctx)) != nil {
		return false
	}
	for s.watchedRevision.Load() < revision {
		if wait.Sleep(ctx, cachePollInterval) != nil {
			return false
		}
	}
	return true
}

// LoadCount increases whenever the store connects to etcd, which may then have older contents.
func (s *Store) LoadCount() uint64 { return s.loadCount.Load() }

// CheckWritable returns ErrNoQuorum or ErrFull if the periodic checks show that a write would fail.
func (s *Store) CheckWritable() error {
	if !s.HasQuorum() {
		return ErrNoQuorum
	} else if s.isFull.Load() {
		return ErrFull
	}
	return nil
}

// UseClient serves requests and updates the cache through client until ctx is cancelled.
func (s *Store) UseClient(ctx context.Context, client *clientv3.Client) {
	s.setClient(client)
	defer s.setClient(nil)
	for ctx.Err() == nil {
		if err := s.followChanges(ctx, client); err != nil && ctx.Err() == nil {
			s.config.Logger.Warn("cannot read live matches from etcd", "error", err)
		}
		select {
		case <-ctx.Done():
		case <-time.After(retryInterval):
		}
	}
}

func (s *Store) setClient(client *clientv3.Client) {
	s.clientMutex.Lock()
	defer s.clientMutex.Unlock()
	s.client = client
}

func (s *Store) followChanges(ctx context.Context, client *clientv3.Client) error {
	prefix := s.config.Prefix + currentPrefix
	loadContext, cancelLoad := context.WithTimeout(ctx, 2*requestTimeout)
	defer cancelLoad()
	response, err := s.confirmCache(loadContext, client, clientv3.WithPrefix())
	if err != nil {
		return err
	}
	if err := s.replaceAll(response.Header.Revision, response.Kvs); err != nil {
		return err
	}
	s.watchedRevision.Store(response.Header.Revision)
	follower := newIndexFollower()
	s.follower.Store(follower)
	s.loadCount.Add(1)
	ctx, cancel := context.WithCancel(ctx)
	var group sync.WaitGroup
	defer group.Wait()
	defer cancel()
	group.Go(func() { s.monitorQuorum(ctx, client) })
	group.Go(func() { s.followHistory(ctx, client, follower) })
	group.Go(func() { s.writeSnapshots(ctx) })
	group.Go(func() { s.monitorSpace(ctx) })
	group.Go(func() { s.advanceUptime(ctx) })
	// A member that is cut off from its leader would otherwise keep a silent watch open.
	for changes := range client.Watch(clientv3.WithRequireLeader(ctx), prefix, clientv3.WithPrefix(), clientv3.WithRev(response.Header.Revision+1)) {
		if err := errors.Join(changes.Err(), s.applyEvents(changes.Events)); err != nil {
			return err
		} else if changes.IsProgressNotify() {
			s.watchedRevision.Store(changes.Header.Revision)
		} else {
			s.watchedRevision.Store(max(s.watchedRevision.Load(), s.getRevision()))
		}
	}
	return nil
}

func (s *Store) monitorQuorum(ctx context.Context, client *clientv3.Client) {
	s.hasQuorum.Store(true)
	defer s.hasQuorum.Store(false)
	for interval := quorumCheckInterval; ; {
		select {
		case <-ctx.Done():
			return
		case <-time.After(interval):
		}
		readContext, cancel := context.WithTimeout(ctx, requestTimeout)
		_, err := s.confirmCache(readContext, client)
		cancel()
		if s.hasQuorum.Swap(err == nil) != (err == nil) && ctx.Err() == nil {
			s.config.Logger.Warn("etcd quorum changed", "has_quorum", err == nil, "error", err)
		}
		if interval = quorumCheckInterval; err != nil {
			interval = retryInterval
		}
	}
}

// monitorSpace submits a write whose condition never holds, which etcd checks against its quota
// like any other. Unlike the alarm API, that needs no permission beyond the key prefix.
func (s *Store) monitorSpace(ctx context.Context) {
	key := s.config.Prefix + "probe"
	never := clientv3.Compare(clientv3.ModRevision(key), "<", 0)
	probe := clientv3.OpTxn([]clientv3.Cmp{never}, []clientv3.Op{clientv3.OpPut(key, "")}, nil)
	for delay := time.Duration(0); wait.Sleep(ctx, delay) == nil; delay = spaceCheckInterval {
		_, err := s.executeOperation(ctx, probe)
		if isFull := errors.Is(err, ErrFull); (isFull || err == nil) && s.isFull.Swap(isFull) != isFull {
			s.config.Logger.Warn("etcd space alarm changed", "is_full", isFull)
		}
	}
}

func (s *Store) executeOperation(ctx context.Context, operation clientv3.Op) (clientv3.OpResponse, error) {
	s.clientMutex.RLock()
	defer s.clientMutex.RUnlock()
	if s.client == nil || !s.HasQuorum() {
		return clientv3.OpResponse{}, ErrNoQuorum
	}
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	response, err := s.client.Do(ctx, operation)
	if errors.Is(err, rpctypes.ErrNoSpace) {
		return response, ErrFull
	} else if err != nil {
		return response, protocol.Errorf(protocol.CodeUnavailable, "etcd request failed: %v", err)
	}
	return response, nil
}

func hasRevision(key string, revision int64) clientv3.Cmp {
	return clientv3.Compare(clientv3.ModRevision(key), "=", revision)
}

// compareAndSwap applies operations if key has expectedRevision, and returns the new revision.
func (s *Store) compareAndSwap(ctx context.Context, key string, expectedRevision int64, operations ...clientv3.Op) (int64, error) {
	return s.commitTransaction(ctx, []clientv3.Cmp{hasRevision(key, expectedRevision)}, operations...)
}

func (s *Store) commitTransaction(ctx context.Context, conditions []clientv3.Cmp, operations ...clientv3.Op) (int64, error) {
	response, err := s.executeOperation(ctx, clientv3.OpTxn(conditions, operations, nil))
	if err != nil {
		return 0, err
	}
	if !response.Txn().Succeeded {
		return 0, ErrConflict
	}
	return response.Txn().Header.Revision, nil
}

// GetMatch returns the record of id, whose Revision is 0 if there is none.
func (s *Store) GetMatch(ctx context.Context, id string) (Match, error) {
	response, err := s.executeOperation(ctx, clientv3.OpGet(s.config.Prefix+historyPrefix+id))
	if err != nil || len(response.Get().Kvs) == 0 {
		return Match{}, err
	}
	return decodeMatch(response.Get().Kvs[0])
}

// PutMatch stores match with the next RecordVersion, or returns ErrConflict if match.Revision is not current.
func (s *Store) PutMatch(ctx context.Context, match Match) (Match, error) {
	events, err := s.prepareEvents(ctx, &match)
	if err != nil {
		return Match{}, err
	}
	return s.putMatch(ctx, match, events)
}

// CorrectMatch is PutMatch for a change that only the archive nodes know. It repeats one that etcd has lost, and causes
// no events, unless it is the End of an interrupted or Ending match, which no coordinator has recorded yet.
func (s *Store) CorrectMatch(ctx context.Context, match Match) error {
	match.isImported = true
	previous, err := s.GetMatch(ctx, match.Match)
	if err == nil && (previous.Abandoned || previous.Ending) && match.IsFinished() && previous.Epoch == match.Epoch {
		_, err = s.PutMatch(ctx, match)
	} else if err == nil {
		_, err = s.putMatch(ctx, match, nil)
	}
	return err
}

// DeleteMatch removes the record of match, also from a full database, or returns
// ErrConflict if match.Revision is not current.
func (s *Store) DeleteMatch(ctx context.Context, match Match) (err error) {
	historyKey, liveKey := s.config.Prefix+historyPrefix+match.Match, s.config.Prefix+livePrefix+match.Match
	follower, isStored := s.follower.Load(), match.Revision != 0
	if match.Revision, err = s.compareAndSwap(ctx, historyKey, match.Revision, clientv3.OpDelete(historyKey), clientv3.OpDelete(liveKey)); err == nil && isStored {
		follower.update(func() { follower.deletionRevision = max(follower.deletionRevision, match.Revision) })
		match.State = protocol.MatchDeleted
		s.applyOwnWrite(match)
	}
	return err
}

// ScanCachedMatches is ScanMatches for the current records of the matches that belong in the cache.
func (s *Store) ScanCachedMatches(ctx context.Context, after string, limit int) (matches []Match, next string, err error) {
	prefix := s.config.Prefix + livePrefix
	response, err := s.executeOperation(ctx, clientv3.OpGet(prefix+after+"\x00",
		clientv3.WithRange(clientv3.GetPrefixRangeEnd(prefix)), clientv3.WithLimit(int64(limit))))
	if err != nil {
		return nil, "", err
	}
	if matches, err = decodeMatches(response.Get().Kvs); err != nil {
		return nil, "", err
	}
	if response.Get().More {
		next = matches[len(matches)-1].Match
	}
	return matches, next, nil
}

// PutNode stores node, or returns ErrConflict if node.Revision is not current or a condition fails.
func (s *Store) PutNode(ctx context.Context, node Node, conditions ...clientv3.Cmp) error {
	value, err := json.Marshal(node)
	if err != nil {
		return err
	}
	key := s.config.Prefix + nodePrefix + node.ID
	node.Revision, err = s.commitTransaction(ctx, append(conditions, hasRevision(key, node.Revision)), clientv3.OpPut(key, string(value)))
	if err == nil {
		s.applyOwnNodeWrite(node)
	}
	return err
}

// DeleteNode deletes node, or returns ErrConflict if node.Revision is not current.
func (s *Store) DeleteNode(ctx context.Context, node Node) error {
	key := s.config.Prefix + nodePrefix + node.ID
	_, err := s.compareAndSwap(ctx, key, node.Revision, clientv3.OpDelete(key))
	return err
}

func decodeValue(pair *mvccpb.KeyValue, record any) error {
	if err := decodeRecord(pair.Value, record); err != nil {
		return fmt.Errorf("decode etcd key %q: %w", pair.Key, err)
	}
	return nil
}
