package store_test

import (
	"errors"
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
