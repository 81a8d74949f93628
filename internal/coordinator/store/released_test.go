package store_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"tuvalo.example/spectator/internal/coordinator/store"
	"tuvalo.example/spectator/internal/testing/inventorytest"
	"tuvalo.example/spectator/internal/testing/storetest"
	"tuvalo.example/spectator/internal/testing/testenv"
)

// A coordinator reads the bucket and pauses. Others then delete the match and forget its record.
func TestRecallOfARecordThatHasChangedSinceItsReadFails(t *testing.T) {
	t.Parallel()
	s, _ := storetest.Start(t, 1<<30)
	readGuard := func(id string, hasID bool) store.ReleaseGuard {
		t.Helper()
		guard := testenv.Must(s.ReadReleaseGuard(t.Context(), id))(t)
		if guard.HasID != hasID {
			t.Fatalf("HasID of %s = %t, expected %t", id, guard.HasID, hasID)
		}
		return guard
	}
	var match store.Match
	match.MatchRecord, _ = inventorytest.NewSettledMatch("final", time.Now(), 1, "a", "b", "c")
	outdated := testenv.Must(s.PutMatch(t.Context(), match))(t)
	match = testenv.Must(s.PutMatch(t.Context(), outdated))(t)
	if err := s.ReleaseMatch(t.Context(), outdated); !errors.Is(err, store.ErrConflict) {
		t.Fatalf("the release of an outdated record returned %v", err)
	}
	readGuard("final", false)
	testenv.RequireNoError(t, s.ReleaseMatch(t.Context(), match))
	readGuard("other", false)

	pausedGuard := readGuard("final", true)
	recalled := testenv.Must(s.RecallMatch(t.Context(), match, readGuard("final", true)))(t)
	if readGuard("final", false); recalled.RecordVersion != match.RecordVersion {
		t.Errorf("the recall has changed the version from %d to %d", match.RecordVersion, recalled.RecordVersion)
	}
	testenv.RequireNoError(t, s.DeleteMatch(t.Context(), recalled))
	if _, err := s.RecallMatch(t.Context(), match, pausedGuard); !errors.Is(err, store.ErrConflict) {
		t.Fatalf("the late recall returned %v, expected ErrConflict", err)
	}
}

func TestAddedIDsJoinTheReleasedOnesOnce(t *testing.T) {
	t.Parallel()
	s, _ := storetest.Start(t, 1<<30)
	var match store.Match
	match.MatchRecord, _ = inventorytest.NewSettledMatch("final", time.Now(), 1, "a", "b", "c")
	testenv.RequireNoError(t, s.ReleaseMatch(t.Context(), testenv.Must(s.PutMatch(t.Context(), match))(t)))
	// The IDs fill several transactions, and the last two are in the shard of the released one.
	var ids []string
	var hashes []store.IDHash
	for index := 0; len(ids) < 302; index++ {
		if id := fmt.Sprint(index); len(ids) < 300 || store.HashID(id)>>48 == store.HashID("final")>>48 {
			ids, hashes = append(ids, id), append(hashes, store.HashID(id), store.HashID(id))
		}
	}
	testenv.RequireNoError(t, s.AddReleasedIDs(t.Context(), hashes))
	added := testenv.Must(s.ReadReleaseGuard(t.Context(), "final"))(t)
	testenv.RequireNoError(t, s.AddReleasedIDs(t.Context(), hashes))
	for _, id := range append(ids, "final", "other") {
		if guard := testenv.Must(s.ReadReleaseGuard(t.Context(), id))(t); guard.HasID != (id != "other") {
			t.Errorf("HasID of %s = %t", id, guard.HasID)
		} else if id == "final" && guard.Revision != added.Revision {
			t.Errorf("the repetition has changed the shard's revision from %d to %d", added.Revision, guard.Revision)
		}
	}
}
