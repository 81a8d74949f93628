package coordinator

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"tuvalo.example/spectator/internal/auth"
	"tuvalo.example/spectator/internal/localcluster"
	"tuvalo.example/spectator/internal/netio/httpapi"
	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

func TestReplayTicketWithoutAQuorumIsStaleAndHasNoSharedURL(t *testing.T) {
	t.Parallel()
	const cacheURL = "https://cache.test"
	f := startFixture(t, localcluster.Spec{Coordinators: 3, Origins: 1, Relays: 1, Archives: 3, TLS: true}, Config{ReplayURL: cacheURL, AbandonTimeout: time.Hour})
	f.startMatch(0, "final")
	request := testenv.Must(http.NewRequestWithContext(t.Context(), http.MethodGet, f.coordinators[0].PublicURL+"/v1/matches/final/replay-ticket", nil))(t)
	request.Header.Set("Authorization", "Bearer "+testenv.Must(f.layout.Minter.MintForViewer(auth.ScopeReplay, "final", auth.Viewer{Subject: "42"}, time.Hour))(t))
	waitForTicket := func(description string, isStale bool) {
		f.waitForCondition(description, func() bool {
			var ticket protocol.ReplayTicket
			response, err := f.httpClient.Do(request)
			return err == nil && httpapi.ReadResponse(response, &ticket) == nil && ticket.Stale == isStale &&
				(response.Header.Get(protocol.StaleHeader) != "") == isStale && strings.HasPrefix(ticket.URLs[0], cacheURL) != isStale
		})
	}
	waitForTicket("a current ticket with the shared URL", false)
	f.stopNodes("coordinator-1", "coordinator-2")
	waitForTicket("a stale ticket without the shared URL", true)
}
