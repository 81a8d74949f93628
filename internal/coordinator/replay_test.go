package coordinator

import (
	"net/http"
	"path"
	"testing"
	"time"

	"tuvalo.example/spectator/internal/auth"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

func TestReplayURLOfALiveMatchIsLimitedByItsToken(t *testing.T) {
	t.Parallel()
	f := startFixture(t, secureSpec, Config{})
	f.startMatch(0, "a")
	const tokenLifetime = time.Minute
	token := testenv.Must(f.layout.Minter.Mint(auth.ScopeReplay, "a", tokenLifetime))(t)
	latestLimit := time.Now().Add(tokenLifetime + 10*time.Minute)
	var ticket protocol.ReplayTicket
	testenv.RequireNoError(t, f.callWithToken(0, token, http.MethodGet, "/v1/matches/a/replay-ticket", &ticket))
	relay := testenv.Must(auth.LoadRole(f.layout.Spec.CredentialsDirectory, cluster.RoleRelay))(t)
	urlToken := testenv.Must(relay.VerifyURLToken(path.Base(ticket.URLs[0]), time.Now()))(t)
	if !urlToken.CaptureLimit.After(time.Now()) || urlToken.CaptureLimit.After(latestLimit) {
		t.Errorf("the capture limit is %v; expected one between now and %v", urlToken.CaptureLimit, latestLimit)
	}
}
