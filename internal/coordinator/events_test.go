package coordinator

import (
	"context"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"tuvalo.example/spectator/internal/archive/nodeapi"
	"tuvalo.example/spectator/internal/archive/record"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/cluster/membership"
	"tuvalo.example/spectator/internal/coordinator/catalog"
	"tuvalo.example/spectator/internal/coordinator/webhook"
	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

// startFixtureWithWebhooks gives the coordinator a receiver that refuses every event, so all stay pending.
func startFixtureWithWebhooks(t *testing.T, config Config) *fixture {
	receiver := httptest.NewServer(http.NotFoundHandler())
	t.Cleanup(receiver.Close)
	secretPath := filepath.Join(t.TempDir(), "webhook.secret")
	testenv.RequireNoError(t, os.WriteFile(secretPath, []byte(strings.Repeat("abcd", 11)), 0o600))
	config.Webhook = webhook.Config{URL: receiver.URL, SecretFiles: []string{secretPath}}
	return startFixture(t, singleSpec, config)
}

func (f *fixture) listPendingEvents() (descriptions []string) {
	events, _, err := f.lastStore.ListEvents(f.t.Context(), 100)
	testenv.RequireNoError(f.t, err)
	for _, event := range events {
		description := event.Match.Match + " " + string(event.Type)
		if event.IsRestored {
			description += " restored"
		}
		descriptions = append(descriptions, description)
	}
	return descriptions
}

func TestRestoredRecordCausesOnlyAMarkedInterruptionUntilItHasAnEncoder(t *testing.T) {
	t.Parallel()
	f := startFixtureWithWebhooks(t, Config{AbandonTimeout: minAbandonTimeout})
	var page membership.MatchPage
	for _, id := range []string{"ended", "idle", "running"} {
		match := cluster.MatchRecord{State: protocol.MatchLive}
		match.Assignment = cluster.Assignment{Match: id, Incarnation: cluster.NewMatchKey(id, time.Now()), Epoch: 1, Origins: []string{"origin-0"}}
		match.Archives = []string{"archive-0", "archive-1", "archive-2"}
		page.Records = append(page.Records, match)
	}
	f.withState(func() { f.archivedEnds = []string{"ended"} })
	f.restorePage(page)
	f.waitForCondition("no match is live", func() bool { return len(f.listMatchIDs(0, "")) == 0 })
	testenv.RequireNoError(t, f.agents["origin-0"].EndMatch(t.Context(), f.getRecord(0, "running").Key(), lastFrame))
	requireEqual(t, "events", f.listPendingEvents(), []string{
		"idle match.interrupted restored", "running match.interrupted restored", "running match.ended", "running match.saved",
	})
}

// endedArchives stands for archive nodes that hold the End of every match.
type endedArchives struct{ emptyArchives }

func (endedArchives) ListInventory(_ context.Context, _ string, query nodeapi.InventoryQuery) (nodeapi.InventoryPage, error) {
	return nodeapi.InventoryPage{Entries: []nodeapi.InventoryEntry{{Match: cluster.MatchKey(query.Prefix)}}}, nil
}

func (endedArchives) ListReplicas(_ context.Context, node string, keys []cluster.MatchKey) ([]nodeapi.Replica, error) {
	replica := nodeapi.Replica{Node: node, Summary: record.Summary{Epochs: []record.EpochSummary{{Epoch: 1, Ended: true}}}}
	return slices.Repeat([]nodeapi.Replica{replica}, len(keys)), nil
}

func TestScheduleThatTurnsOutToBePlayedCausesNoEvents(t *testing.T) {
	t.Parallel()
	f := startFixtureWithWebhooks(t, Config{})
	testenv.Must(fetchReply[any](f, 0, http.MethodPost, "/v1/matches/final/schedule"))(t)
	var report membership.Report
	report.ID, report.Live = "archive-0", true
	importer := catalog.New(catalog.Config{
		Store: f.lastStore, Nodes: endedArchives{}, Logger: slog.New(slog.DiscardHandler),
		ListArchives: func() []membership.Report { return []membership.Report{report} },
	})
	testenv.Must(importer.RestoreMatches(t.Context(), []cluster.MatchRecord{f.getRecord(0, "final")}))(t)
	requireEqual(t, "state", f.getRecord(0, "final").State, protocol.MatchEnded)
	requireEqual(t, "events", f.listPendingEvents(), nil)
}

func TestRestoredMatchIsInterruptedWithAnEventIfItsNodesHoldNoEnd(t *testing.T) {
	t.Parallel()
	f := startFixtureWithWebhooks(t, Config{AbandonTimeout: minAbandonTimeout})
	f.serveGrowingReplicas()
	match := cluster.MatchRecord{State: protocol.MatchLive}
	match.Assignment = cluster.Assignment{Match: "final", Incarnation: cluster.NewMatchKey("final", time.Now()), Epoch: 1, Origins: []string{"origin-0"}}
	match.Archives = []string{"archive-0", "archive-1", "archive-2"}
	f.restorePage(membership.MatchPage{Records: []cluster.MatchRecord{match}})
	f.waitForCondition("the match is interrupted", func() bool { return f.getRecord(0, "final").Abandoned })
	requireEqual(t, "events", f.listPendingEvents(), []string{"final match.interrupted"})
}

func TestNewEpochRevokesTheTimeOfAnInterruption(t *testing.T) {
	t.Parallel()
	f := startFixture(t, singleSpec, Config{AbandonTimeout: minAbandonTimeout})
	f.startMatch(0, "final")
	f.waitForCondition("the match is interrupted", func() bool { return f.getRecord(0, "final").Abandoned })
	interruptedAt := f.getRecord(0, "final").EndedAt
	testenv.Must(f.requestGrant("final"))(t)
	requireEqual(t, "RevokedEnd", testenv.Must(f.lastStore.GetMatch(t.Context(), "final"))(t).RevokedEnd, interruptedAt)
}

func TestEachEventHasAHigherVersionThanTheOneBeforeIt(t *testing.T) {
	t.Parallel()
	f := startFixtureWithWebhooks(t, Config{AbandonTimeout: time.Hour})
	f.startMatch(0, "final")
	testenv.RequireNoError(t, f.callUntilFinal(http.MethodPost, "/v1/matches/final/end"))
	events, _, err := f.lastStore.ListEvents(t.Context(), 100)
	testenv.RequireNoError(t, err)
	if len(events) != 3 || events[0].Version >= events[1].Version || events[1].Version >= events[2].Version ||
		events[2].Version > f.getRecord(0, "final").RecordVersion {
		t.Errorf("the events are %+v; expected three with increasing versions, of which none exceeds the record's", events)
	}
}
