package coordinator

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"tuvalo.example/spectator/internal/auth"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/cluster/membership"
	"tuvalo.example/spectator/internal/localcluster"
	"tuvalo.example/spectator/internal/testing/testenv"
)

func (f *fixture) restorePage(page any) {
	f.t.Helper()
	admin := testenv.Must(f.layout.NewClient())(f.t)
	defer admin.Close()
	testenv.RequireNoError(f.t, admin.Post(f.t.Context(), "/v1/restore", auth.AnyMatch, page, nil))
}

func TestBackupIsRefusedWhileArchiveNodesMayHoldFurtherMatches(t *testing.T) {
	t.Parallel()
	f := startFixture(t, singleSpec, Config{})
	f.restorePage(membership.MatchPage{ArchiveNodes: []string{"down-0", "down-1"}})
	testenv.RequireErrorContains(t, f.callAPI(0, http.MethodGet, "/v1/backup", nil), "down-0, down-1")
}

func TestBackupRestoresTheRemovalOfAnArchiveNode(t *testing.T) {
	t.Parallel()
	first := startFixture(t, localcluster.Spec{Coordinators: 1, Origins: 1, Relays: 1, Archives: 5}, Config{})
	for _, id := range []string{"archive-0", "archive-4"} {
		first.stopAndWaitUntilDead(id)
		testenv.RequireNoError(t, first.callUntilFinal(http.MethodDelete, "/v1/nodes/"+id+"?accept_data_loss=true"))
	}
	second := startFixture(t, singleSpec, Config{})
	second.restorePage(testenv.Must(fetchReply[any](first, 0, http.MethodGet, "/v1/backup"))(t))
	requireEqual(t, "archive-4 is removed", second.lastStore.IsRemovedArchive("archive-4"), true)
	requireEqual(t, "the running archive-0 is removed", second.lastStore.IsRemovedArchive("archive-0"), false)
}

func TestPageOfLargeRecordsEndsAtItsSizeLimit(t *testing.T) {
	t.Parallel()
	records := make([]cluster.MatchRecord, 30)
	for index := range records {
		records[index].Match, records[index].Title = fmt.Sprint("match-", index), strings.Repeat("x", 300<<10) // as the largest decision
	}
	first := limitPageSize(membership.MatchPage{Records: records}, getMatchID)
	second := limitPageSize(membership.MatchPage{Records: records[len(first.Records):], Next: "later"}, getMatchID)
	requireEqual(t, "record counts and cursors", []any{len(first.Records), first.Next, len(second.Records), second.Next},
		[]any{20, "match-19", 10, "later"})
}
