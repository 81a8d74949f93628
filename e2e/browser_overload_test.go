package e2e

import (
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"path"
	"sync/atomic"
	"testing"

	"tuvalo.example/spectator/internal/localcluster"
	"tuvalo.example/spectator/internal/netio/httpapi"
	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

// startRefusingProxy returns the URL of a proxy to coordinatorURL. For each last path element in
// names, it aborts the first request's connection and answers the second with CodeOverloaded.
func startRefusingProxy(t *testing.T, coordinatorURL string, names ...string) string {
	proxy := httputil.NewSingleHostReverseProxy(testenv.Must(url.Parse(coordinatorURL))(t))
	requestCounts := map[string]*atomic.Int64{}
	for _, name := range names {
		requestCounts[name] = new(atomic.Int64)
	}
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		if count := requestCounts[path.Base(request.URL.Path)]; count != nil {
			switch count.Add(1) {
			case 1:
				panic(http.ErrAbortHandler)
			case 2:
				w.Header().Set("Access-Control-Allow-Origin", "*")
				httpapi.WriteError(w, protocol.Errorf(protocol.CodeOverloaded, "refused by the test's proxy"))
				return
			}
		}
		refuseJoins(proxy).ServeHTTP(w, request)
	}))
	server.Config.SetKeepAlivesEnabled(false) // Chromium itself retries a request on a reused connection
	server.Start()
	t.Cleanup(func() {
		server.CloseClientConnections()
		server.Close()
		for name, count := range requestCounts {
			if count.Load() < 3 {
				t.Errorf("%s was requested %d times; expected at least 3", name, count.Load())
			}
		}
	})
	return server.URL
}

func TestBrowserRetriesOverloadedCoordinator(t *testing.T) {
	runInParallel(t, browserCoreCount)
	m := startBrowserMatch(t, localcluster.Spec{Archives: 3}, smallMatchKbps)
	proxyURL := startRefusingProxy(t, m.coordinatorURL, "replay-ticket", "watch", "publish")
	m.runScript("await embedPlayer(%q, {match: 'final', replay: ''})", m.coordinatorURL)
	m.waitUntil("player.statistics?.endSeconds > 1") // a seek cannot pass the end of the recording
	m.openGame(proxyURL, http.NewServeMux())

	// The seek is sent to a worker whose first tickets are refused.
	m.runScript("await embedPlayer(%q, {match: 'final', replay: ''}); player.seek(1)", proxyURL)
	m.waitForPictures(5)
	if timestamp := m.takePictures()[0].Timestamp; timestamp == 0 {
		t.Error("the replay started at timestamp 0; expected the position of the seek")
	}
	m.runScript("player.removeAttribute('replay')")
	m.waitUntil("player.state === 'playing' && player.statistics?.relay && !window.errorCode")

	m.runScript("await publishGame(%q, {match: 'canvas', bitrateKbps: 1000})", proxyURL)
	m.waitUntil("publisher.statistics.savedCount > 0")
}

func TestBrowserPublisherStartsOnceFullOriginHasCapacity(t *testing.T) {
	runInParallel(t, browserCoreCount)
	m := startBrowserMatch(t, localcluster.Spec{Origins: 1, Archives: 3, ConfigureNode: func(node *localcluster.NodeSpec) {
		node.Environment = []string{"TUVALO_MAX_MATCHES=1"}
	}}, smallMatchKbps)
	// The coordinator refuses the match, or the origin does if its load report is late.
	m.runScript(`const { fetch } = window;
		window.fetch = async (...parameters) => {
			const response = await fetch(...parameters);
			window.wasRefused ||= response.status === 503;
			return response;
		};
		window.WebSocket = class extends WebSocket {
			close() { window.wasRefused = true; super.close(); }
		};
		publishGame(%q, {match: 'canvas', bitrateKbps: 1000})`, m.coordinatorURL)
	m.waitUntil("window.wasRefused && !window.publisher")
	m.endMatch()
	m.waitUntil("window.publisher?.statistics.frameCount > 0")
}
