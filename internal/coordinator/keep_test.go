package coordinator

import (
	"errors"
	"net/http"
	"testing"
	"time"

	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

// Otherwise one node could hold a cancellation whose version no later keep is known to exceed.
func TestOnlyAKeepTakesEffectWithoutAQuorumOfArchiveNodes(t *testing.T) {
	t.Parallel()
	const path = "/v1/matches/final/keep"
	f := startFixture(t, singleSpec, Config{AbandonTimeout: time.Hour})
	f.startMatch(0, "final")
	f.withState(func() { f.recordError = errors.New("the node is down") })
	f.waitForCondition("the match is kept", func() bool {
		testenv.RequireCode(t, f.callAPI(0, http.MethodPost, path, nil), protocol.CodeUnavailable)
		return new(f.getRecord(0, "final")).IsKept()
	})
	testenv.RequireCode(t, f.callAPI(0, http.MethodDelete, path, nil), protocol.CodeUnavailable)
	requireEqual(t, "kept after a refused cancellation", new(f.getRecord(0, "final")).IsKept(), true)

	f.withState(func() { f.recordError = nil })
	testenv.WaitUntil(t, testTimeout, func() error { return f.callAPI(0, http.MethodDelete, path, nil) })
	requireEqual(t, "kept after a cancellation", new(f.getRecord(0, "final")).IsKept(), false)
}
