package coordinator

import (
	"net/http"
	"strings"
	"testing"

	"tuvalo.example/spectator/internal/auth"
	"tuvalo.example/spectator/internal/cluster/membership"
	"tuvalo.example/spectator/internal/localcluster"
	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

func TestScheduledMatchAndForcedEnd(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Spec{Coordinators: 1, Origins: 4, Relays: 1, TLS: true}, Config{})
	admin := testenv.Must(f.layout.NewClient())(t)
	t.Cleanup(admin.Close)
	for _, invalid := range []protocol.Schedule{{Title: strings.Repeat("é", maxTitleLength+1)}, {Title: "a\x1b[2J"}, {BitrateKbps: -1}} {
		testenv.RequireCode(t, admin.ScheduleMatch(t.Context(), "final", invalid), protocol.CodeBadRequest)
	}
	title := strings.Repeat("é", maxTitleLength)
	for _, match := range []string{"cancelled", "final"} {
		testenv.RequireNoError(t, f.callAPI(0, http.MethodPost, "/v1/matches/"+match+"/schedule", nil))
		testenv.RequireNoError(t, admin.ScheduleMatch(t.Context(), match, protocol.Schedule{Title: title}))
	}
	ticket := testenv.Must(admin.GetWaitingTicket(t.Context(), "final"))(t)
	requireEqual(t, "ticket state", ticket.State, protocol.MatchScheduled)
	requireEqual(t, "live and ended matches", f.listMatchIDs(0, "state=all"), nil)
	testenv.RequireNoError(t, admin.EndMatch(t.Context(), "cancelled"))

	scheduled := f.getRecord(0, "final")
	backup := testenv.Must(fetchReply[membership.MatchPage](f, 0, http.MethodGet, "/v1/backup"))(t)
	testenv.RequireNoError(t, f.lastStore.DeleteMatch(t.Context(), testenv.Must(f.lastStore.GetMatch(t.Context(), "final"))(t)))
	testenv.RequireNoError(t, admin.Post(t.Context(), "/v1/restore", "*", backup, nil))
	scheduled.RecordVersion++
	requireEqual(t, "restored record", f.getRecord(0, "final"), scheduled)
	requireEqual(t, "scheduled matches", f.listMatchIDs(0, "state=scheduled"), []string{"final"})

	f.startMatch(0, "final")
	live := f.getRecord(0, "final")
	requireEqual(t, "first epoch", []any{live.Epoch, live.Title, live.Origins, string(live.Key().StreamKey())}, []any{uint32(1), title, scheduled.Origins, ticket.Incarnation})
	testenv.RequireCode(t, admin.ScheduleMatch(t.Context(), "final", protocol.Schedule{}), protocol.CodeEncoderActive)

	f.withState(func() { f.encoderStatus[live.Origins[0]] = protocol.EncoderStatus{Epoch: 1, Publishing: true} })
	for scope, expected := range map[auth.Scope]protocol.ErrorCode{auth.ScopeWatch: protocol.CodeForbidden, auth.ScopePublish: protocol.CodeEncoderActive} {
		token := testenv.Must(f.layout.MintToken(scope, "final"))(t)
		testenv.RequireCode(t, f.callWithToken(0, token, http.MethodPost, "/v1/matches/final/end", nil), expected)
	}

	// A coordinator commits the last epoch and fails before it has fenced the encoder.
	ending := testenv.Must(f.lastStore.GetMatch(t.Context(), "final"))(t)
	ending.Epoch, ending.Ending = 2, true
	testenv.Must(f.lastStore.PutMatch(t.Context(), ending))(t)
	_, err := f.requestGrant("final")
	testenv.RequireCode(t, err, protocol.CodeMatchEnded)
	f.waitForCondition("the match has ended", func() bool { return f.getRecord(0, "final").State == protocol.MatchEnded })
	f.withState(func() { requireEqual(t, "encoder", f.encoderStatus[live.Origins[0]], protocol.EncoderStatus{Epoch: 2}) })
}
