package audience

import (
	"context"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"tuvalo.example/spectator/internal/netio/httpapi"
	"tuvalo.example/spectator/internal/node/clock"
	"tuvalo.example/spectator/internal/testing/bench/scenario"
	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

const ticketScenario = `
duration: 30s
cluster: {coordinators: 1, origins: 1, relays: 1, archives: 0}
matches: [{name: final}]
links: {broadband: {rate_kbps: 50000, rtt_ms: 2, queue_ms: 50}}
viewers: [{name: fast, count: 1, matches: final, link: broadband}]
`

func TestRefusedTicketRequestsBackOffOnNewConnections(t *testing.T) {
	t.Parallel()
	const requestCount = 4
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var mutex sync.Mutex
	var times []time.Duration
	var addresses []string
	coordinator := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		mutex.Lock()
		defer mutex.Unlock()
		times, addresses = append(times, clock.Now()), append(addresses, request.RemoteAddr)
		if len(times) == requestCount {
			cancel()
		}
		httpapi.WriteError(writer, protocol.Errorf(protocol.CodeOverloaded, "no CPU"))
	}))
	source := testenv.Must(scenario.Parse([]byte(ticketScenario)))(t)
	config := Config{Scenario: source, WorkerCount: 1, Start: clock.Now(), Coordinators: []string{coordinator.URL}}
	_, _ = Run(ctx, config) // it returns the cancellation
	coordinator.Close()
	// A player waits at least 250, 500 and 1,000 ms.
	if len(times) != requestCount || times[3]-times[0] < 1750*time.Millisecond ||
		len(slices.Compact(addresses)) != requestCount {
		t.Errorf("requests at %v from %v; expected %d in at least 1.75 s, on different connections",
			times, addresses, requestCount)
	}
}

func TestServersOfTheOwnSiteComeFirst(t *testing.T) {
	urls := listServers([]string{"a", "b", "c", "d", "e", "f"}, []int{1, 4}).URLs
	slices.Sort(urls[:2])
	slices.Sort(urls[2:])
	if expected := []string{"b", "e", "a", "c", "d", "f"}; !slices.Equal(urls, expected) {
		t.Errorf("the sorted parts of the list are %v; expected %v", urls, expected)
	}
}

func TestTicketRequestNamesTheViewersSite(t *testing.T) {
	t.Parallel()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var site string
	relay := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		site = request.URL.Query().Get(protocol.SiteParameter)
		cancel()
	}))
	source := testenv.Must(scenario.Parse([]byte(strings.Replace(ticketScenario, "relays: 1", "relays: 1, sites: 1", 1))))(t)
	_, _ = Run(ctx, Config{Scenario: source, WorkerCount: 1, Start: clock.Now(), Coordinators: []string{relay.URL}}) // it returns the cancellation
	if relay.Close(); site != "site-0" {
		t.Errorf("the request has the site %q; expected site-0", site)
	}
}
