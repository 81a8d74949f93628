package coordinator

import (
	"net/http"
	"testing"
	"time"

	"tuvalo.example/spectator/internal/auth"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/localcluster"
	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

var activeEncoderStatus = protocol.EncoderStatus{Epoch: 1, ConnectedEpoch: 1, Publishing: true, LastTimestamp: 1}

// Each scope has its own fixture, because its matches would share one encoder status.
func TestEndRequestWaitsForTheEncoderToDisconnect(t *testing.T) {
	t.Parallel()
	for _, scope := range []auth.Scope{auth.ScopeAdmin, auth.ScopePublish} {
		t.Run(string(scope), func(t *testing.T) {
			spec := localcluster.Spec{Coordinators: 1, Origins: 1, Relays: 1, Archives: 3, TLS: true}
			f, probeCount, isFencedEarly := startFixture(t, spec, Config{AbandonTimeout: time.Hour}), 0, true
			f.startMatch(0, "final")
			f.setEncoderStatus("origin-0", activeEncoderStatus)
			f.withState(func() {
				f.fencedEpoch = 0
				f.onProbe = func(status *protocol.EncoderStatus) {
					if probeCount++; probeCount == 3 {
						isFencedEarly, status.Publishing = f.fencedEpoch != 0 || status.Epoch != 1, false
					}
				}
			})
			token := testenv.Must(f.layout.MintToken(scope, "final"))(t)
			testenv.RequireNoError(t, f.callWithToken(0, token, http.MethodPost, "/v1/matches/final/end", nil))
			f.withState(func() { requireEqual(t, "fenced before the disconnection", isFencedEarly, false) })
			requireEqual(t, "state", f.getRecord(0, "final").State, protocol.MatchEnded)
		})
	}
}

func TestAdminEndRequestFencesAnActiveEncoderAfterTheTimeout(t *testing.T) {
	t.Parallel()
	f := startFixture(t, singleSpec, Config{AbandonTimeout: time.Hour})
	f.startMatch(0, "final")
	f.setEncoderStatus("origin-0", activeEncoderStatus)
	startTime := time.Now()
	testenv.RequireNoError(t, f.callAPI(0, http.MethodPost, "/v1/matches/final/end", nil))
	requireEqual(t, "the request has waited for encoderExitTimeout", time.Since(startTime) >= encoderExitTimeout, true)
	f.withState(func() { requireEqual(t, "publishing", f.encoderStatus["origin-0"].Publishing, false) })
}

func TestCancellationWaitsForTheGrantOfAnIngestNode(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Spec{Coordinators: 1, Origins: 1, Relays: 1, Archives: 3, Ingests: 1}, Config{})
	f.waitForCondition("the ingest node is known", func() bool { return f.findNodeStatus("ingest-0").Role == cluster.RoleIngest })
	testenv.RequireNoError(t, f.callAPI(0, http.MethodPost, "/v1/matches/final/schedule", nil))
	startTime := time.Now()
	testenv.RequireNoError(t, f.callAPI(0, http.MethodPost, "/v1/matches/final/end", nil))
	requireEqual(t, "the request has waited for ingestGrantDelay", time.Since(startTime) >= ingestGrantDelay, true)
	requireEqual(t, "deleted matches", f.listMatchIDs(0, "state=deleted"), []string{"final"})
}

// The record is that of a request whose coordinator failed during the wait.
func TestPendingEndExcludesEncodersAndIsCompleted(t *testing.T) {
	t.Parallel()
	f := startFixture(t, singleSpec, Config{AbandonTimeout: time.Hour})
	f.startMatch(0, "final")
	f.waitForCondition("the end is pending", func() bool { // the ledger driver may write first
		pending := testenv.Must(f.lastStore.GetMatch(t.Context(), "final"))(t)
		pending.EndPending = true
		_, err := f.lastStore.PutMatch(t.Context(), pending)
		return err == nil
	})
	testenv.RequireCode(t, f.callAPI(0, http.MethodGet, "/v1/matches/final/publishable", nil), protocol.CodeMatchEnded)
	_, err := f.requestGrant("final")
	testenv.RequireCode(t, err, protocol.CodeMatchEnded)
	f.waitForCondition("the match has ended", func() bool { return f.getRecord(0, "final").State == protocol.MatchEnded })
}
