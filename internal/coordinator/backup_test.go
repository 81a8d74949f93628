package coordinator

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"tuvalo.example/spectator/internal/auth"
	"tuvalo.example/spectator/internal/cluster/membership"
	"tuvalo.example/spectator/internal/coordinator/store"
	"tuvalo.example/spectator/internal/localcluster"
	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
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

func TestPagesOfLargeRecordsAreBoundedAndComplete(t *testing.T) {
	t.Parallel()
	const matchCount = 30
	f := startFixture(t, singleSpec, Config{AbandonTimeout: time.Hour})
	for index := range matchCount {
		var match store.Match
		match.Match, match.Epoch, match.State, match.Archives = fmt.Sprint("match-", index), 1, protocol.MatchLive, []string{"archive-0"}
		match.Title = strings.Repeat("x", 300<<10) // the size of the largest decision
		testenv.Must(f.lastStore.PutMatch(t.Context(), match))(t)
	}
	first := testenv.Must(fetchReply[membership.MatchPage](f, 0, http.MethodGet, "/v1/backup"))(t)
	second := testenv.Must(fetchReply[membership.MatchPage](f, 0, http.MethodGet, "/v1/backup?after="+first.Next))(t)
	requireEqual(t, "records of the backup's pages", []int{len(first.Records), len(second.Records)}, []int{20, 10})
	current := testenv.Must(f.agents["archive-0"].ListCurrentMatches(t.Context()))(t)
	requireEqual(t, "current matches", len(current.Records), matchCount)
}
