package catalog

import (
	"fmt"
	"testing"

	"tuvalo.example/spectator/internal/archive/nodeapi"
	"tuvalo.example/spectator/internal/testing/inventorytest"
	"tuvalo.example/spectator/internal/testing/testenv"
)

func TestLaterCoordinatorRebuildsUnlessAnotherProgresses(t *testing.T) {
	t.Parallel()
	f := newFixture(t, largeQuota)
	f.GetRank = func() int { return 1 }
	for index := range minRebuildSize {
		_, records := inventorytest.NewSettledMatch(fmt.Sprint("match-", index), firstTime, 1, holderIDs...)
		f.addRecords(holderIDs[:nodeapi.Quorum], records...)
	}
	empty := testenv.Must(f.Store.ReadIndex(t.Context()))(t)
	testenv.RequireNoError(t, f.ImportMatches(t.Context()))
	rebuilt := testenv.Must(f.Store.ReadIndex(t.Context()))(t)
	if count := countSettled(rebuilt); count != minRebuildSize {
		t.Fatalf("the rebuild has %d settled records; expected %d", count, minRebuildSize)
	}
	if !f.waitForRebuild(t.Context(), empty, 0) || f.waitForRebuild(t.Context(), rebuilt, 0) {
		t.Error("expected progress only since the snapshot from before the rebuild")
	}
}
