package e2e

import (
	"bytes"
	"flag"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/localcluster"
	"tuvalo.example/spectator/internal/testing/testcluster"
	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

var outageDuration = flag.Duration("outage", 8*time.Second, "how long browsers cannot reach relays and origins")

// outageProxy stands between a browser and every relay and origin.
type outageProxy struct {
	t *testing.T

	mutex       sync.Mutex
	isDown      bool
	endedAt     time.Time
	connections []net.Conn // the WebSockets
	// failedCounts holds the WebSocket handshakes during the outage, by node.
	failedCounts map[string]int
	// returnTimes holds the time from the outage's end to the first handshake, by path.
	returnTimes map[string]time.Duration
}

// startOutageProxy returns the URL of a coordinator whose tickets and grants name the proxy.
func startOutageProxy(t *testing.T, c *testcluster.Cluster) (p *outageProxy, coordinatorURL string) {
	p = &outageProxy{t: t, failedCounts: map[string]int{}, returnTimes: map[string]time.Duration{}}
	var addressPairs []string
	for _, node := range slices.Concat(c.ListNodes(cluster.RoleRelay), c.ListNodes(cluster.RoleOrigin)) {
		target := testenv.Must(url.Parse(node.PublicURL))(t)
		server := httptest.NewUnstartedServer(p.newHandler(node.ID, target))
		server.Config.ConnState = p.recordConnection
		server.Start()
		t.Cleanup(server.Close)
		addressPairs = append(addressPairs, target.Host+"/", server.Listener.Addr().String()+"/")
	}
	coordinator := httputil.NewSingleHostReverseProxy(testenv.Must(url.Parse(c.CoordinatorURLs()[0]))(t))
	coordinator.ModifyResponse = func(response *http.Response) error {
		defer response.Body.Close()
		body, err := io.ReadAll(response.Body)
		response.Body = io.NopCloser(bytes.NewBufferString(strings.NewReplacer(addressPairs...).Replace(string(body))))
		response.Header.Del("Content-Length")
		return err
	}
	server := httptest.NewServer(refuseJoins(coordinator))
	t.Cleanup(server.Close)
	return p, server.URL
}

func (p *outageProxy) recordConnection(connection net.Conn, state http.ConnState) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if state == http.StateHijacked {
		p.connections = append(p.connections, connection)
	}
}

// newHandler fails like a crashed node for a role's first node, and like its proxy for the others.
func (p *outageProxy) newHandler(node string, target *url.URL) http.HandlerFunc {
	proxy := httputil.NewSingleHostReverseProxy(target)
	return func(writer http.ResponseWriter, request *http.Request) {
		switch {
		case p.admitRequest(node, request):
			proxy.ServeHTTP(writer, request)
		case strings.HasSuffix(node, "-0"):
			panic(http.ErrAbortHandler) // closes the connection
		default:
			writer.WriteHeader(http.StatusBadGateway)
		}
	}
}

func (p *outageProxy) admitRequest(node string, request *http.Request) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	switch {
	case request.Header.Get("Upgrade") == "":
	case p.isDown:
		p.failedCounts[node]++
	case !p.endedAt.IsZero() && p.returnTimes[request.URL.Path] == 0:
		p.returnTimes[request.URL.Path] = time.Since(p.endedAt)
	}
	return !p.isDown
}

func (p *outageProxy) runOutage(http.ResponseWriter, *http.Request) {
	p.mutex.Lock()
	p.isDown = true
	for _, connection := range p.connections {
		_ = connection.Close() // some are already closed
	}
	p.mutex.Unlock()
	time.Sleep(*outageDuration)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.isDown, p.endedAt = false, time.Now()
}

func (p *outageProxy) logRecovery(_ http.ResponseWriter, request *http.Request) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.t.Logf("the %s works again %v after the outage", request.PathValue("role"), time.Since(p.endedAt))
}

// checkHandshakes requires so few failed handshakes that no browser delays the next one.
func (p *outageProxy) checkHandshakes() {
	const maxReturnTime = 5 * time.Second
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for node, count := range p.failedCounts {
		if maxCount := 2 + int(*outageDuration/time.Minute); count > maxCount {
			p.t.Errorf("%d WebSocket handshakes with %s failed; expected at most %d", count, node, maxCount)
		}
	}
	for _, path := range []string{protocol.SubscribePath, protocol.PublishPath} {
		if returnTime := p.returnTimes[path]; returnTime == 0 || returnTime > maxReturnTime {
			p.t.Errorf("the first WebSocket to %s came %v after the outage; expected within %v",
				path, returnTime, maxReturnTime)
		}
	}
}

func TestBrowsersReturnSoonAfterAnOutage(t *testing.T) {
	for name, openPage := range map[string]func(m *browserMatch, mux *http.ServeMux, path string) (failure string){
		"Chromium": func(m *browserMatch, mux *http.ServeMux, path string) string {
			mux.Handle("/", http.FileServer(http.Dir("testdata/browser")))
			server := httptest.NewServer(mux)
			defer server.Close()
			m.runActions(chromedp.Navigate(server.URL + path))
			time.Sleep(*outageDuration)
			m.waitUntil("window.report")
			return testenv.Must(evaluateScript[string](m.browserTab, "report.error ?? ''"))(m.t)
		},
		"Firefox": func(m *browserMatch, mux *http.ServeMux, path string) string {
			return runFirefox(m.t, mux, path).Error
		},
	} {
		t.Run(name, func(t *testing.T) {
			runInParallel(t, browserCoreCount)
			m := startBrowserMatch(t, localcluster.Spec{Coordinators: 1, Origins: 2, Relays: 2, Archives: 3}, 300)
			proxy, coordinatorURL := startOutageProxy(t, m.cluster)
			mux := http.NewServeMux()
			mux.HandleFunc("POST /outage", proxy.runOutage)
			mux.HandleFunc("POST /recovered/{role}", proxy.logRecovery)
			if failure := openPage(m, mux, "/outage.html#"+coordinatorURL); failure != "" {
				t.Fatal(failure)
			}
			proxy.checkHandshakes()
		})
	}
}
