package store

import (
	"context"
	"errors"
	"slices"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
)

// AddReleasedIDs makes ReleaseGuard.HasID true for each of hashes, which it sorts. It writes only the shards that lack one.
func (s *Store) AddReleasedIDs(ctx context.Context, hashes []IDHash) error {
	slices.Sort(hashes)
	var shards [][]IDHash
	for start, index := 0, 1; index <= len(hashes); index++ {
		if index == len(hashes) || hashes[index].getShard() != hashes[start].getShard() {
			shards, start = append(shards, hashes[start:index]), index
		}
	}
	for page := range slices.Chunk(shards, maxTransactionSize) {
		err := ErrConflict
		for errors.Is(err, ErrConflict) {
			err = s.extendShards(ctx, page)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// extendShards takes the hashes of each of some shards. It returns ErrConflict if a release or recall has changed one.
func (s *Store) extendShards(ctx context.Context, shards [][]IDHash) error {
	reads := make([]clientv3.Op, len(shards))
	for index, hashes := range shards {
		reads[index] = clientv3.OpGet(s.formatShardKey(hashes[0].getShard()))
	}
	response, err := s.executeOperation(ctx, clientv3.OpTxn(nil, reads, nil))
	if err != nil {
		return err
	}
	var conditions []clientv3.Cmp
	var writes []clientv3.Op
	for index, result := range response.Txn().Responses {
		var revision int64
		var value []byte
		if pairs := result.GetResponseRange().Kvs; len(pairs) > 0 {
			revision, value = pairs[0].ModRevision, slices.Clone(pairs[0].Value)
		}
		storedSize, isStored := len(value), map[string]bool{}
		for entry := range slices.Chunk(value, idHashSize) {
			isStored[string(entry)] = true
		}
		for _, hash := range shards[index] {
			if entry := hash.encodeEntry(); !isStored[string(entry)] {
				value, isStored[string(entry)] = append(value, entry...), true
			}
		}
		if key := string(reads[index].KeyBytes()); len(value) > storedSize {
			conditions, writes = append(conditions, hasRevision(key, revision)), append(writes, clientv3.OpPut(key, string(value)))
		}
	}
	if len(writes) > 0 {
		_, err = s.commitTransaction(ctx, conditions, writes...)
	}
	return err
}

// ReadImportTime returns the value of the last PutImportTime for directory, or the zero time.
func (s *Store) ReadImportTime(ctx context.Context, directory string) (importedAt time.Time, err error) {
	response, err := s.executeOperation(ctx, clientv3.OpGet(s.config.Prefix+importPrefix+directory))
	if err == nil && len(response.Get().Kvs) > 0 {
		err = importedAt.UnmarshalText(response.Get().Kvs[0].Value)
	}
	return importedAt, err
}

// PutImportTime records that etcd has the record or the IDHash of each match in directory that ended before importedAt.
func (s *Store) PutImportTime(ctx context.Context, directory string, importedAt time.Time) error {
	_, err := s.commitTransaction(ctx, nil, clientv3.OpPut(s.config.Prefix+importPrefix+directory, importedAt.Format(time.RFC3339Nano)))
	return err
}
