package store

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"maps"
	"slices"
	"strings"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"tuvalo.example/spectator/internal/cluster/revocation"
	"tuvalo.example/spectator/internal/node/wait"
	"tuvalo.example/spectator/protocol"
)

const (
	// revokedSubjectPrefix precedes a revocation.SubjectHash, and holds a protocol.Revocation.
	revokedSubjectPrefix = currentPrefix + "revocation/subject/"
	// revocationUpdateKey holds the latest revocation.Update. It is the last of these keys, in a
	// transaction and in key order, so the cache has all of the update's subjects when it arrives.
	revocationUpdateKey = currentPrefix + "revocation/update"
	// retainedUpdateCount covers several heartbeat intervals at the highest rate of changes.
	retainedUpdateCount = 2000
	cachePollInterval   = time.Millisecond
)

// Revocations is one version of the revoked subjects, with those whose time has passed. It is immutable.
type Revocations struct {
	revocation.List
	BySubject map[revocation.SubjectHash]protocol.Revocation
	// revision is that of revocationUpdateKey in etcd.
	revision int64
}

// revocationCache is guarded by Cache.mutex.
type revocationCache struct {
	current *Revocations
	// stored has the keys below revokedSubjectPrefix, which precede current during a transaction's events.
	stored map[revocation.SubjectHash]protocol.Revocation
	// updates are consecutive, and lead to current.
	updates []revocation.Update
}

func newRevocationCache() revocationCache {
	return revocationCache{
		current: &Revocations{List: revocation.List{Version: revocation.InitialVersion}},
		stored:  map[revocation.SubjectHash]protocol.Revocation{},
	}
}

// putPair takes a pair whose key, without the store's prefix, is name. It ignores other keys.
func (c *revocationCache) putPair(name string, pair *mvccpb.KeyValue) (err error) {
	if subject, isSubject := strings.CutPrefix(name, revokedSubjectPrefix); isSubject {
		var entry protocol.Revocation
		err = decodeValue(pair, &entry)
		c.stored[revocation.SubjectHash(subject)] = entry
	} else if name == revocationUpdateKey {
		var update revocation.Update
		err = decodeValue(pair, &update)
		c.updates = append(c.updates[max(len(c.updates)+1-retainedUpdateCount, 0):], update)
		list := revocation.List{Version: update.Version, EndTimes: make(map[revocation.SubjectHash]int64, len(c.stored))}
		for subject, entry := range c.stored {
			list.EndTimes[subject] = entry.Until.Unix()
		}
		c.current = &Revocations{List: list, BySubject: maps.Clone(c.stored), revision: pair.ModRevision}
	}
	return err
}

// GetRevocations returns the cached list, or nil unless IsLoaded.
func (c *Cache) GetRevocations() *revocation.List {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	if !c.loaded {
		return nil
	}
	return &c.revocations.current.List
}

func (c *Cache) getRevocationState() (current *Revocations, updates []revocation.Update) {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	return c.revocations.current, c.revocations.updates
}

// ReadRevocations returns a version that is at least as new as the call.
func (s *Store) ReadRevocations(ctx context.Context) (*Revocations, error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	response, err := s.executeOperation(ctx, clientv3.OpGet(s.config.Prefix+revocationUpdateKey, clientv3.WithKeysOnly()))
	if err != nil {
		return nil, err
	}
	for pairs := response.Get().Kvs; len(pairs) > 0 && s.getRevision() < pairs[0].ModRevision; {
		if wait.Sleep(ctx, cachePollInterval) != nil {
			return nil, protocol.Errorf(protocol.CodeUnavailable, "this coordinator's copy of the revocations lags behind etcd")
		}
	}
	current, _ := s.getRevocationState()
	return current, nil
}

// FindRevocationUpdate returns what a relay with knownVersion lacks, or nil. A version that the cache has not
// passed through may be a later one, as may the one that a relay had before its restart. Only a list that a quorum confirms replaces those.
func (s *Store) FindRevocationUpdate(ctx context.Context, knownVersion string) *revocation.Update {
	if !s.IsLoaded() {
		return nil
	}
	isCurrent := s.IsCacheCurrent()
	current, updates := s.getRevocationState()
	if knownVersion == current.Version {
		return nil
	} else if knownVersion == "" && isCurrent { // a read among distant coordinators would outlast the heartbeat
		return &revocation.Update{List: current.List}
	}
	followsKnown := func(update revocation.Update) bool { return knownVersion != "" && update.BaseVersion == knownVersion }
	if index := slices.IndexFunc(updates, followsKnown); index >= 0 {
		return revocation.MergeUpdates(updates[index:])
	}
	current, err := s.ReadRevocations(ctx)
	if err != nil || knownVersion == current.Version {
		return nil
	}
	return &revocation.Update{List: current.List}
}

// ChangeRevocations stores changes, of which those without Until remove their subjects, and invalidates guard.
// It returns ErrConflict unless base and guard are current.
func (s *Store) ChangeRevocations(
	ctx context.Context, base *Revocations, guard RefusalGuard, changes []protocol.Revocation,
) error {
	update := revocation.Update{BaseVersion: base.Version}
	update.Version, update.EndTimes = rand.Text(), map[revocation.SubjectHash]int64{}
	operations := []clientv3.Op{clientv3.OpPut(guard.Key, "")}
	for _, change := range changes {
		subject := revocation.HashSubject(change.Subject)
		key := s.config.Prefix + revokedSubjectPrefix + string(subject)
		if change.Until.IsZero() {
			operations, update.EndTimes[subject] = append(operations, clientv3.OpDelete(key)), 0
			continue
		}
		value, err := json.Marshal(change)
		if err != nil {
			return err
		}
		operations, update.EndTimes[subject] = append(operations, clientv3.OpPut(key, string(value))), change.Until.Unix()
	}
	value, _ := json.Marshal(update) // strings and integers always encode
	updateKey := s.config.Prefix + revocationUpdateKey
	conditions := []clientv3.Cmp{hasRevision(guard.Key, guard.Revision), hasRevision(updateKey, base.revision)}
	_, err := s.commitTransaction(ctx, conditions, append(operations, clientv3.OpPut(updateKey, string(value)))...)
	return err
}
