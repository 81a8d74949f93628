package store

import (
	"context"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/cespare/xxhash/v2"
	clientv3 "go.etcd.io/etcd/client/v3"

	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/protocol"
)

// etcd keeps four bytes of each match that only the object store has: a hash of its ID, in one of 65,536 shards.
// That shows which IDs are taken while the object store does not answer. See journal/decisions/object-store.md.
const (
	releasedPrefix = "objects/ids/"
	importPrefix   = "objects/imports/"
	idHashSize     = 4
)

// ReleasedRevision is the Revision of a record that only the object store has. No write accepts it before RecallMatch.
const ReleasedRevision = -1

// ReleaseGuard is the shard of one ID. Every release and every recall of that ID changes its Revision.
type ReleaseGuard struct {
	Revision    int64
	key         string
	hash        []byte
	otherHashes []byte
	// HasID is true if this cluster has released a match with the ID, or has outdated copies of one in another directory.
	// After etcd has lost data, it can be false until AddReleasedIDs.
	HasID bool
}

// StoredState is what the object store knows of one broadcast.
type StoredState struct {
	// Record is nil unless the broadcast has moved and is not deleted.
	Record *cluster.MatchRecord
	// IsDeleted is true if there is no Record, but a tombstone.
	IsDeleted bool
	// IsOwned is true if the record or the tombstone is in a directory of this cluster.
	IsOwned bool
	// Guard was read before the object store. It is also set if that has not answered.
	Guard ReleaseGuard
}

// ErrNoObjectStore is the answer of a coordinator without --object-store where only the object store can know better.
var ErrNoObjectStore = protocol.Errorf(protocol.CodeUnavailable,
	"matches of this cluster have moved to an object store, but this coordinator has no --object-store")

// RequireUnreleased makes the next write of m return ErrConflict if a match with its ID was released since guard was read.
// A release removes the record, so the Revision 0 does not rule that out.
func (m *Match) RequireUnreleased(guard ReleaseGuard) {
	m.releaseCondition = RefusalGuard{Key: guard.key, Revision: guard.Revision}
}

// CheckNoneReleased returns ErrNoObjectStore once the cluster has released a match. It must follow the read of etcd that it validates.
func (s *Store) CheckNoneReleased(ctx context.Context) error {
	response, err := s.executeOperation(ctx, clientv3.OpGet(s.config.Prefix+releasedPrefix, clientv3.WithPrefix(), clientv3.WithCountOnly()))
	if err == nil && response.Get().Count > 0 {
		return ErrNoObjectStore
	}
	return err
}

// IDHash identifies the ID under which a match was created. Its first two bytes name its shard, which stores the last four.
type IDHash uint64

// HashID returns the hash of an original ID.
func HashID(id string) IDHash { return IDHash(xxhash.Sum64String(id)) }

func (h IDHash) getShard() uint16 { return uint16(h >> 48) }

func (h IDHash) encodeEntry() []byte { return binary.BigEndian.AppendUint32(nil, uint32(h)) }

func (s *Store) formatShardKey(shard uint16) string {
	return fmt.Sprintf("%s%s%04x", s.config.Prefix, releasedPrefix, shard)
}

// ReadReleaseGuard takes the ID under which a match was created.
func (s *Store) ReadReleaseGuard(ctx context.Context, id string) (ReleaseGuard, error) {
	hash := HashID(id)
	guard := ReleaseGuard{key: s.formatShardKey(hash.getShard()), hash: hash.encodeEntry()}
	response, err := s.executeOperation(ctx, clientv3.OpGet(guard.key))
	if err != nil || len(response.Get().Kvs) == 0 {
		return guard, err
	}
	shard := response.Get().Kvs[0]
	guard.Revision = shard.ModRevision
	for stored := range slices.Chunk(shard.Value, idHashSize) {
		if slices.Equal(stored, guard.hash) {
			guard.HasID = true
		} else {
			guard.otherHashes = append(guard.otherHashes, stored...)
		}
	}
	return guard, nil
}

func (g *ReleaseGuard) newWrite(hasID bool) clientv3.Op {
	if hasID {
		return clientv3.OpPut(g.key, string(g.otherHashes)+string(g.hash))
	}
	return clientv3.OpPut(g.key, string(g.otherHashes))
}

// ReleaseMatch removes a record that the object store has, or returns ErrConflict if match.Revision is not current.
func (s *Store) ReleaseMatch(ctx context.Context, match Match) error {
	guard, err := s.ReadReleaseGuard(ctx, match.Key().Name())
	if err != nil {
		return err
	}
	historyKey, liveKey := s.config.Prefix+historyPrefix+match.Match, s.config.Prefix+livePrefix+match.Match
	conditions := []clientv3.Cmp{hasRevision(historyKey, match.Revision), hasRevision(guard.key, guard.Revision)}
	match.Revision, err = s.commitTransaction(ctx, conditions,
		clientv3.OpDelete(historyKey), clientv3.OpDelete(liveKey), guard.newWrite(guard.HasID || !match.IsRenamed()))
	if err == nil {
		match.State = protocol.MatchDeleted
		s.applyOwnWrite(match)
	}
	return err
}

// RecallMatch stores a released record again, with its RecordVersion and without events. guard must have been read before
// the record. The result is ErrConflict if the ID is taken, or if the record may have changed since.
func (s *Store) RecallMatch(ctx context.Context, match Match, guard ReleaseGuard) (Match, error) {
	match.Revision, match.RecordVersion = 0, match.RecordVersion-1
	write := guard.newWrite(guard.HasID && match.IsRenamed())
	match.RequireUnreleased(guard)
	match, err := s.putMatch(ctx, match, []clientv3.Op{write})
	match.IsRecalled = err == nil
	return match, err
}

// FinishPurge clears match.NeedsPurge, and keeps the RecordVersion that the deletion has reported.
func (s *Store) FinishPurge(ctx context.Context, match Match) error {
	match.NeedsPurge, match.RecordVersion = false, match.RecordVersion-1
	_, err := s.putMatch(ctx, match, nil)
	return err
}
