package e2e

import (
	"cmp"
	"crypto/sha256"
	"crypto/tls"
	"encoding/base64"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"tuvalo.example/spectator/internal/auth"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/localcluster"
	"tuvalo.example/spectator/internal/session/subscription"
	"tuvalo.example/spectator/internal/testing/bench/kernellink"
	"tuvalo.example/spectator/internal/testing/bench/link"
	"tuvalo.example/spectator/internal/testing/linktest"
	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

// countingProxy records the requests and the bytes, with TLS and without video, that a browser's visits cost.
type countingProxy struct {
	net.Listener
	url       string
	keyHash   string // the base64 SHA-256 of its certificate's public key
	byteCount atomic.Int64

	mutex    sync.Mutex
	requests []string
}

type countingConnection struct {
	net.Conn
	byteCount   *atomic.Int64
	isWebSocket *atomic.Bool
}

func (c countingConnection) Write(data []byte) (int, error) {
	if !c.isWebSocket.Load() {
		c.byteCount.Add(int64(len(data)))
	}
	return c.Conn.Write(data)
}

func (p *countingProxy) Accept() (net.Conn, error) {
	connection, err := p.Listener.Accept()
	return countingConnection{connection, &p.byteCount, new(atomic.Bool)}, err
}

func startCountingProxy(t *testing.T, targetURL string) *countingProxy {
	p, proxy := &countingProxy{}, httputil.NewSingleHostReverseProxy(testenv.Must(url.Parse(targetURL))(t))
	proxy.Transport = &http.Transport{TLSClientConfig: &tls.Config{InsecureSkipVerify: true}}
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		p.mutex.Lock()
		p.requests = append(p.requests, request.URL.Path)
		p.mutex.Unlock()
		proxy.ServeHTTP(w, request)
	}))
	p.Listener, server.Listener = server.Listener, p
	server.Config.ConnState = func(connection net.Conn, state http.ConnState) {
		connection.(*tls.Conn).NetConn().(countingConnection).isWebSocket.Store(state == http.StateHijacked)
	}
	server.StartTLS()
	t.Cleanup(server.Close)
	keyHash := sha256.Sum256(server.Certificate().RawSubjectPublicKeyInfo)
	p.url, p.keyHash = server.URL, base64.StdEncoding.EncodeToString(keyHash[:])
	return p
}

// takeRequests returns the paths of the requests since the previous call.
func (p *countingProxy) takeRequests() (paths []string) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	paths, p.requests = p.requests, nil
	return paths
}

func TestBrowserFirstVisit(t *testing.T) {
	runInParallel(t, browserCoreCount)
	linktest.RunIsolated(t, func() {
		m := startBrowserMatch(t, localcluster.Spec{TLS: true}, fullMatchKbps)
		path := "/watch?match=final#token=" + testenv.Must(m.cluster.MintToken(auth.ScopeWatch, "final"))(t)
		relay := m.cluster.ListNodes(cluster.RoleRelay)[0]
		// Until its snapshot has the new match, a relay refers a join to a ticket request.
		waitForSnapshotTicket(t, m.cluster, func(protocol.Ticket) bool { return true })
		checkVisitCost(t, relay, path)
		checkVisitRoundTrips(t, relay, path)
	})
}

func addJoinProbe(t *testing.T, tab *browserTab) {
	tab.runBeforePages(string(testenv.Must(os.ReadFile("testdata/browser/join-probe.js"))(t)))
}

func waitForJoinTimes(t *testing.T, tab *browserTab) map[string]float64 {
	tab.waitUntil("joinTimes.picture && joinTimes.keyframe")
	return testenv.Must(evaluateScript[map[string]float64](tab, "joinTimes"))(t)
}

func checkVisitCost(t *testing.T, relay *localcluster.Node, path string) {
	const maxRequestCount, maxByteCount = 5, 60_000
	const socketCount = 1 // the standby, which bypasses the proxy
	proxy := startCountingProxy(t, relay.PublicURL)
	// Chromium caches nothing from a server whose certificate error it has ignored, unless it trusts the key.
	tab := startBrowser(t, chromedp.Flag("ignore-certificate-errors-spki-list", proxy.keyHash))
	addJoinProbe(t, tab)
	visitPage := func() []string {
		tab.runActions(chromedp.Navigate("about:blank"), chromedp.Navigate(proxy.url+path))
		tab.waitUntil("player.state === 'playing'")
		return proxy.takeRequests()
	}
	paths, byteCount := visitPage(), proxy.byteCount.Load()
	times := waitForJoinTimes(t, tab)
	t.Logf("the first visit takes %d bytes for %v; the steps in ms are %v", byteCount, paths, times)
	// A join that a busy machine has not answered within HedgeDelay also requests one ticket.
	isHedged := times["subscription"]-times["worker"] >= float64(subscription.ViewerTiming.HedgeDelay.Milliseconds())
	if index := slices.Index(paths, "/v1/matches/final/watch"); isHedged && index >= 0 {
		paths = slices.Delete(paths, index, index+1)
	}
	if len(paths)+socketCount > maxRequestCount || byteCount > maxByteCount {
		t.Errorf("expected at most %d requests and %d bytes", maxRequestCount, maxByteCount)
	}
	paths = visitPage()
	if slices.ContainsFunc(paths, func(path string) bool { return !strings.HasPrefix(path, "/v1/") }) {
		t.Errorf("the second visit requests %v; expected only API requests", paths)
	}
}

func checkVisitRoundTrips(t *testing.T, relay *localcluster.Node, path string) {
	const minRoundTripCount, maxRoundTripCount = 6, 8 // fewer would mean that a connection bypassed the link
	// The default is long, so that the speed of the machine hardly changes the count.
	roundTrip := testenv.Must(time.ParseDuration(cmp.Or(os.Getenv("VISIT_ROUND_TRIP"), "500ms")))(t)
	linktest.ShapePorts(t, kernellink.Config{Profile: link.NewConstant(20_000, roundTrip, roundTrip)}, relay.Public.Port)
	tab := startBrowser(t)
	addJoinProbe(t, tab)
	tab.runActions(chromedp.Navigate(relay.PublicURL + path))
	times := waitForJoinTimes(t, tab)
	roundTripMillis, keyframeMillis := float64(roundTrip.Milliseconds()), times["keyframe"]-times["subscription"]
	t.Logf("the first picture takes %.1f round trips and %.0f ms for the keyframe; the steps in ms are %v",
		(times["picture"]-keyframeMillis)/roundTripMillis, keyframeMillis, times)

	// Each step counts its whole round trips, which leaves out the CPU time of a busy machine.
	roundTripCount, previousTime := 0, 0.0
	for _, step := range []string{"document", "script", "dial", "socket", "subscription"} {
		roundTripCount += int((times[step] - previousTime) / roundTripMillis)
		previousTime = times[step]
	}
	if roundTripCount < minRoundTripCount || roundTripCount > maxRoundTripCount {
		t.Errorf("the steps take %d round trips; expected %d to %d",
			roundTripCount, minRoundTripCount, maxRoundTripCount)
	}
}
