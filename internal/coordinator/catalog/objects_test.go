package catalog

import (
	"context"
	"testing"

	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/coordinator/store"
	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

// fixedObjectStore has one record, or fails with err.
type fixedObjectStore struct {
	stored cluster.MatchRecord
	err    error
}

func (s fixedObjectStore) FindStored(context.Context, cluster.MatchKey) (store.StoredState, error) {
	if s.err != nil {
		return store.StoredState{}, s.err
	}
	return store.StoredState{Record: &s.stored, IsOwned: true}, nil
}

func (fixedObjectStore) PurgeMatch(context.Context, store.Match) error { return nil }

// Node a0 has missed the tombstone of a move, and is the only one that answers an import during an outage.
func TestObjectStoreConfirmsARecordThatWasImportedFromALeftoverCopy(t *testing.T) {
	t.Parallel()
	f := newFixture(t, largeQuota)
	key := f.saveMatch("final")
	moved := cluster.MatchRecord{State: protocol.MatchEnded, RecordVersion: 7, Object: cluster.StoredObject{Name: "frames"}}
	moved.Match, moved.Incarnation, moved.Epoch, moved.Archives, moved.EndedAt = "final", key, 1, holderIDs, firstTime
	testenv.Must(f.StoreRecords(t.Context(), "a0", []cluster.MatchRecord{moved}))(t)
	for _, node := range holderIDs[1:] {
		testenv.RequireNoError(t, f.StoreTombstones(t.Context(), node, []cluster.MatchKey{key}))
	}
	f.Objects = fixedObjectStore{err: context.DeadlineExceeded}
	f.setDownNodes(holderIDs[1:]...)
	f.requireImport("final unconfirmed")

	f.Objects = fixedObjectStore{stored: moved.ToReleased()}
	f.setDownNodes()
	f.requireImport("final ended")
	if match := f.findMatch(key); !match.IsReleased() {
		t.Errorf("archives = %q, expected a released record", match.Archives)
	}
}
