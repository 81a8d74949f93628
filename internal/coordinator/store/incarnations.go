package store

import (
	"context"
	"slices"

	clientv3 "go.etcd.io/etcd/client/v3"

	"tuvalo.example/spectator/internal/cluster"
)

// maxTransactionSize is etcd's default --max-txn-ops.
const maxTransactionSize = 128

// IsRenamed reports whether the match has an alias. It is then never live, because
// origins and relays know it by its original ID.
func (m *Match) IsRenamed() bool { return m.Match != m.Key().Name() }

// FindMatches returns the record of each key, whose Revision is 0 if there is none. If etcd has lost the start of
// a broadcast, that is the record of its schedule, with the broadcast's key.
func (s *Store) FindMatches(ctx context.Context, keys ...cluster.MatchKey) ([]Match, error) {
	matches := make([]Match, len(keys))
	for _, formatID := range []func(cluster.MatchKey) string{cluster.MatchKey.Name, cluster.MatchKey.FormatAlias} {
		var ids []string
		var indexes []int
		for index, key := range keys {
			if matches[index].Revision == 0 {
				ids, indexes = append(ids, formatID(key)), append(indexes, index)
			}
		}
		candidates, err := s.GetMatches(ctx, ids...)
		if err != nil {
			return nil, err
		}
		for position, index := range indexes {
			if candidate, key := candidates[position], keys[index]; candidate.Key() == key {
				matches[index] = candidate
			} else if candidate.Epoch == 0 && candidate.Key() == key.StreamKey() {
				candidate.Incarnation = key
				matches[index] = candidate
			}
		}
	}
	return matches, nil
}

// GetMatches returns the record of each ID, whose Revision is 0 if there is none.
func (s *Store) GetMatches(ctx context.Context, ids ...string) (matches []Match, err error) {
	for page := range slices.Chunk(ids, maxTransactionSize) {
		reads := make([]clientv3.Op, len(page))
		for index, id := range page {
			reads[index] = clientv3.OpGet(s.config.Prefix + historyPrefix + id)
		}
		response, err := s.executeOperation(ctx, clientv3.OpTxn(nil, reads, nil))
		if err != nil {
			return nil, err
		}
		for _, result := range response.Txn().Responses {
			var match Match
			if pairs := result.GetResponseRange().Kvs; len(pairs) > 0 {
				if match, err = decodeMatch(pairs[0]); err != nil {
					return nil, err
				}
			}
			matches = append(matches, match)
		}
	}
	return matches, nil
}
