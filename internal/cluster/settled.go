package cluster

import (
	"encoding/binary"
	"slices"

	"github.com/cespare/xxhash/v2"

	"tuvalo.example/spectator/protocol"
)

// Coordinators and archive nodes compare their settled records by a digest of each shard, which is the sum of the
// records' fingerprints modulo 2^64. Archive nodes store both, so a change to this file needs a new version of that index.

// ShardCount gives a shard about 250 matches of each million.
const ShardCount = 4096

// GetShard returns a number below ShardCount.
func (k MatchKey) GetShard() int { return int(xxhash.Sum64String(string(k)) % ShardCount) }

// IsSettled reports whether the match has ended or is interrupted, and its decision names every frame that it can have.
func (m *MatchRecord) IsSettled() bool {
	open := m.Ledgers.Open
	isDecided := m.Decision.IsFinal() || len(open) == 1 && open[0].IsClosing() && m.Abandoned && m.Decision.Through == m.Ledgers.DecidedThrough
	return m.State == protocol.MatchEnded && m.RecordVersion > 0 && len(m.Archives) > 0 && isDecided &&
		!slices.ContainsFunc(m.Decision.Epochs, DecidedEpoch.HasLoss)
}

// ComputeFingerprint returns 0 unless m is settled. The version alone would not do, because etcd repeats it after a rollback.
func (m *MatchRecord) ComputeFingerprint() uint64 {
	if !m.IsSettled() {
		return 0
	}
	through, last := m.Decision.Through, m.Ledgers.GetLast()
	data := make([]byte, 0, 256)
	for _, number := range []uint64{
		m.RecordVersion, uint64(m.Epoch), uint64(m.KeepVersion), uint64(m.Version), uint64(m.Decision.Floor.Epoch),
		uint64(through.Number), uint64(through.Nonce), uint64(last.Number), uint64(last.Nonce),
		uint64(m.Decision.EpochAfterEnd), uint64(m.EndedAt.UnixMicro()), uint64(m.StartsAt.UnixMicro()),
	} {
		data = binary.AppendUvarint(data, number)
	}
	for _, text := range append([]string{string(m.Key()), m.Title}, m.Archives...) {
		data = append(append(data, text...), 0)
	}
	return xxhash.Sum64(data) | 1
}
