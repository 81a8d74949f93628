package audience

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"tuvalo.example/spectator/internal/media/synthetic"
	"tuvalo.example/spectator/internal/netio/httpapi"
	"tuvalo.example/spectator/internal/netio/rawsocket"
	"tuvalo.example/spectator/internal/netio/wsconn"
	"tuvalo.example/spectator/internal/node/clock"
	"tuvalo.example/spectator/internal/testing/bench/checker"
	"tuvalo.example/spectator/internal/testing/bench/network"
	"tuvalo.example/spectator/internal/testing/bench/scenario"
	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

const (
	testMatch = "ranked-0"
	// testFrameCount frames fit in the 256 KiB write queue of wsconn, whose overflow closes the connection.
	testFrameCount   = 18
	testRequestCount = 40
	testRTT          = 100 * time.Millisecond
	testScenario     = `
name: test
duration: 60s
cluster: {coordinators: 1, origins: 1, relays: 2, archives: 3}
matches: [{name: ranked, count: 1}]
links:
  broadband: {rate_kbps: 50000, rtt_ms: 100, queue_ms: 100}
  slow: {rate_kbps: 400, rtt_ms: 100, queue_ms: 2000}
viewers: [{name: crowd, count: 1, matches: ranked, %s}]
`
)

// fakeCluster is a coordinator whose tickets name relay-0, and relays that run a script.
type fakeCluster struct {
	server  *httptest.Server
	start   time.Duration
	test    *viewerCase
	stopRun context.CancelFunc

	mutex       sync.Mutex
	connections []*fakeConnection
}

// fakeConnection is a relay's side of an accepted subscription.
type fakeConnection struct {
	*wsconn.Conn
	cluster        *fakeCluster
	index          int
	relay          string
	subscribe      *protocol.Subscribe
	subscribedAt   time.Duration
	sentBytes      uint64
	heartbeatCount int
	closeWhenAcked bool
	messages       []protocol.Message // guarded by cluster.mutex
}

func (c *fakeCluster) getEndpoint(relay string) protocol.Endpoint {
	return protocol.NewEndpoint(relay, c.server.URL, "/"+relay)
}

func (c *fakeCluster) getSeconds() float64 { return (clock.Now() - c.start).Seconds() }

func (c *fakeCluster) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	if request.Method == http.MethodPost {
		httpapi.WriteJSON(writer, http.StatusOK, protocol.Ticket{Match: testMatch, Relays: []protocol.Endpoint{c.getEndpoint("relay-0")}})
		return
	}
	socket, err := wsconn.Upgrade(writer, request)
	if err != nil {
		return
	}
	defer socket.Close()
	connection := &fakeConnection{Conn: socket, cluster: c, relay: request.URL.Path[1:]}
	for {
		data, err := socket.ReadMessage()
		if err != nil {
			return
		}
		message, _ := protocol.Parse(data)
		c.mutex.Lock()
		connection.messages = append(connection.messages, message)
		if subscribe, ok := message.(*protocol.Subscribe); ok && !subscribe.Paused {
			connection.index, connection.subscribe, connection.subscribedAt = len(c.connections), subscribe, clock.Now()-c.start
			c.connections = append(c.connections, connection)
			go connection.serve(request.Context())
		}
		c.mutex.Unlock()
	}
}

func (c *fakeConnection) serve(ctx context.Context) {
	c.cluster.test.script(c)
	for ; ctx.Err() == nil; time.Sleep(protocol.HeartbeatInterval / 2) {
		c.Send(&protocol.Heartbeat{})
		if c.heartbeatCount++; c.cluster.test.isDone(c) {
			c.cluster.stopRun()
		} else if c.closeWhenAcked && isAllAcked(c) {
			c.Close()
		}
	}
}

func isAllAcked(c *fakeConnection) bool {
	acks := listMessages[*protocol.Ack](c)
	return len(acks) > 0 && acks[len(acks)-1].ByteCount == c.sentBytes
}

// hasReconnected relies on a session's first Ping following its keyframe request. The
// additional second exposes a repeated request or reconnection.
func hasReconnected(c *fakeConnection) bool {
	return c.index == 1 && len(listMessages[*protocol.Ping](c)) > 0 && hasWaitedOneSecond(c)
}

func hasWaitedOneSecond(c *fakeConnection) bool { return c.heartbeatCount > 20 }

// hasSpammed allows five times the time that testRequestCount requests should take.
func hasSpammed(c *fakeConnection) bool {
	return len(listMessages[*protocol.KeyframeRequest](c)) >= testRequestCount || c.heartbeatCount > 5*testRequestCount
}

func isThirdAttempt(c *fakeConnection) bool { return c.index >= 2 }

// encodeFrames returns testFrameCount frames at their common capture time, so that
// slow encoding on a busy machine does not use up their deadline.
func (c *fakeCluster) encodeFrames() []protocol.Frame {
	frames := make([]protocol.Frame, testFrameCount)
	for lead := testRTT; ; {
		capturedAt := (clock.Now() - c.start + lead).Truncate(time.Microsecond)
		encoder, _ := synthetic.NewEncoder(synthetic.DefaultConfig(testMatch))
		encoder.StartEpoch(1, 0)
		for index := range frames {
			frame := encoder.Encode(capturedAt)
			frames[index] = protocol.Frame{FrameHeader: frame.FrameHeader, Payload: slices.Clone(frame.Payload)}
		}
		remaining := c.start + capturedAt - clock.Now()
		if remaining >= 0 {
			time.Sleep(remaining)
			return frames
		}
		lead *= 2
	}
}

func (c *fakeConnection) acceptViewer() {
	now := clock.Now() - c.cluster.start
	c.Send(&protocol.Accept{ClientTime: c.subscribe.ClientTime, ServerTime: protocol.ToMicroseconds(now), AckIntervalMillis: 100})
}

// sendFrames accepts the subscription and sends testFrameCount frames, all captured
// now. editChunk, if not nil, may change a chunk or return false to omit it.
func (c *fakeConnection) sendFrames(editChunk func(*protocol.Chunk) bool) {
	c.acceptViewer()
	for _, frame := range c.cluster.encodeFrames() {
		for chunk := range protocol.SplitFrame(&frame, 1500) {
			if editChunk == nil || editChunk(&chunk) {
				c.sentBytes += uint64(protocol.ChunkHeaderSize + len(chunk.Data))
				c.Send(&chunk)
			}
		}
	}
}

func sendAllFrames(c *fakeConnection) { c.sendFrames(nil) }

func listMessages[T protocol.Message](c *fakeConnection) (messages []T) {
	c.cluster.mutex.Lock()
	defer c.cluster.mutex.Unlock()
	for _, message := range c.messages {
		if typed, ok := message.(T); ok {
			messages = append(messages, typed)
		}
	}
	return messages
}

// viewerCase is one viewer against one script. All cases run at once.
type viewerCase struct {
	name, viewerFields string
	withoutTLS         bool
	script             func(*fakeConnection)
	// isDone ends the run. It is called with the latest connection.
	isDone      func(*fakeConnection) bool
	checkResult func(*testing.T, *checker.Result, []*fakeConnection)
}

func (test *viewerCase) run(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	cluster := &fakeCluster{test: test, start: clock.Now(), stopRun: cancel}
	cluster.server = httptest.NewUnstartedServer(cluster)
	if network.IsIsolated() { // Behind a kernel link, 127.0.0.1 is the viewer's own address.
		cluster.server.Listener = testenv.Must(net.Listen("tcp", "127.1.0.1:0"))(t)
	}
	if cluster.server.Listener = (rawsocket.Listener{Listener: cluster.server.Listener}); test.withoutTLS {
		cluster.server.Start()
	} else {
		cluster.server.StartTLS()
	}
	defer cluster.server.Close()
	clientTLS := cluster.server.Client().Transport.(*http.Transport).TLSClientConfig
	if clientTLS != nil {
		clientTLS.ServerName = "127.0.0.1" // The certificate has no other IPv4 address.
	}
	result, err := Run(ctx, Config{
		Scenario: testenv.Must(scenario.Parse(fmt.Appendf(nil, testScenario, test.viewerFields)))(t), WorkerCount: 1, Start: cluster.start,
		Coordinators: []string{cluster.server.URL}, Relays: []protocol.Endpoint{cluster.getEndpoint("relay-0"), cluster.getEndpoint("relay-1")},
		TLS:   clientTLS,
		Token: func(_ context.Context, match string) (string, error) { return "token-" + match, nil },
	})
	if !errors.Is(err, context.Canceled) {
		t.Fatalf("Run returned %v before the case was done; errors: %v", err, result.Groups[0].Errors)
	}
	cluster.mutex.Lock()
	connections := slices.Clone(cluster.connections)
	cluster.mutex.Unlock()
	test.checkResult(t, result, connections)
}

func TestViewers(t *testing.T) {
	t.Parallel()
	var group sync.WaitGroup
	for _, test := range []viewerCase{
		{"TLS", "link: broadband", false, sendAllFrames, isAllAcked, checkEveryFrame(9 * testRTT / 2)},
		{"plain", "link: broadband", true, sendAllFrames, isAllAcked, checkEveryFrame(7 * testRTT / 2)},
		{"slow link", "link: slow", false, sendAllFrames, isAllAcked, checkBackpressure},
		{"lost reference and lost chunk", "link: broadband", false, sendBrokenFrames, isAllAcked, checkBrokenFrames},
		{"resume", "link: broadband, initial_relay: 1", false, closeFirstConnection, hasReconnected, checkReconnection(testFrameCount-1, 0)},
		{"no_resume", "link: broadband, initial_relay: 1, behavior: no_resume", false, closeFirstConnection, hasReconnected, checkReconnection(0, 1)},
		{"stalled", "link: broadband, behavior: stalled", false, sendAfterStall, hasWaitedOneSecond, checkStall},
		{"keyframe_spam", "link: broadband, behavior: keyframe_spam", false, sendAllFrames, hasSpammed, checkSpam},
		{"shed at once", "link: broadband", false, shedViewer, isThirdAttempt, checkRefusal},
		{"refused", "link: broadband", false, refuseViewer, isThirdAttempt, checkRefusal},
	} {
		group.Go(func() { t.Run(test.name, test.run) })
	}
	group.Wait()
}

// checkEveryFrame takes the link's share of the time to subscribe: a round trip for
// the ticket and for each handshake, and half of one for the Subscribe message.
func checkEveryFrame(minSubscribeTime time.Duration) func(*testing.T, *checker.Result, []*fakeConnection) {
	return func(t *testing.T, result *checker.Result, connections []*fakeConnection) {
		counters, first := result.Groups[0], connections[0]
		if counters.FramesReceived != testFrameCount || counters.FramesPresented != testFrameCount || len(result.Findings.Counts) > 0 {
			t.Errorf("%d frames received and %d presented, with findings %+v", counters.FramesReceived, counters.FramesPresented, result.Findings)
		}
		if first.subscribedAt < minSubscribeTime || first.subscribe.Token != "token-"+testMatch {
			t.Errorf("subscribed at %v with %+v; the link allows %v at the earliest", first.subscribedAt, first.subscribe, minSubscribeTime)
		}
		if acks := listMessages[*protocol.Ack](first); len(acks) == 0 || int64(acks[len(acks)-1].ByteCount) <= counters.BytesReceived {
			t.Errorf("%d acknowledgements do not cover the %d payload bytes", len(acks), counters.BytesReceived)
		}
	}
}

// checkBackpressure relies on the frames' 240 kB taking almost 5 s on the slow link,
// whose queue holds 2 s of them.
func checkBackpressure(t *testing.T, result *checker.Result, connections []*fakeConnection) {
	counters := result.Groups[0]
	if float64(counters.BytesReceived) > 400_000/8*connections[0].cluster.getSeconds() ||
		counters.StaleArrivals == 0 || counters.FramesPresented+counters.StaleArrivals > counters.FramesReceived {
		t.Errorf("%d bytes in %d frames, %d stale and %d presented", counters.BytesReceived, counters.FramesReceived, counters.StaleArrivals, counters.FramesPresented)
	}
	if examples := result.Findings.Examples[checker.Late]; len(examples) == 0 || !strings.Contains(examples[0].Detail, "left the relay's kernel late") {
		t.Errorf("no frame was held back in the sender's kernel: %+v", examples)
	}
	if len(result.Viewers[0].LateReceipts) == 0 {
		t.Error("no late frame had entered the link in time")
	}
}

// sendBrokenFrames omits T0 frame 5, which frames 6 and 7 reference, and a chunk of T1 frame 10.
func sendBrokenFrames(c *fakeConnection) {
	c.sendFrames(func(chunk *protocol.Chunk) bool {
		return chunk.Sequence != 5 && (chunk.Sequence != 10 || chunk.Offset != 1500)
	})
}

func checkBrokenFrames(t *testing.T, result *checker.Result, _ []*fakeConnection) {
	counts := result.Findings.Counts
	if presentedCount := result.Groups[0].FramesPresented; counts[checker.Undecodable] != 2 || counts[checker.Corrupt] != 1 || presentedCount != 4 {
		t.Errorf("violations are %v with %d frames presented; expected 2 undecodable, 1 corrupt and 4 presented", counts, presentedCount)
	}
}

func closeFirstConnection(c *fakeConnection) {
	if c.sendFrames(func(*protocol.Chunk) bool { return c.index == 0 }); c.index == 0 {
		c.closeWhenAcked = true
	}
}

func checkReconnection(baseSequence uint32, requestCount int) func(*testing.T, *checker.Result, []*fakeConnection) {
	return func(t *testing.T, result *checker.Result, connections []*fakeConnection) {
		if len(connections) != 2 || result.Groups[0].ReconnectCount != 1 || connections[0].relay != "relay-1" || connections[1].relay != "relay-0" {
			t.Fatalf("%d connections, the first to %s; expected initial_relay and then the ticket's relay", len(connections), connections[0].relay)
		}
		if examples := result.Groups[0].ReconnectExamples; !strings.HasPrefix(examples[0].Detail, "moved to relay-0: read: ") {
			t.Errorf("the example does not name the failed read: %+v", examples)
		}
		cursor, requests := connections[1].subscribe.Cursor, listMessages[*protocol.KeyframeRequest](connections[1])
		if cursor.Sequence != testFrameCount || cursor.BaseSequence != baseSequence || len(requests) != requestCount {
			t.Errorf("resumed from %+v with %d keyframe requests", cursor, len(requests))
		}
	}
}

func sendAfterStall(c *fakeConnection) {
	waitForStall := sync.OnceFunc(func() { time.Sleep(2 * time.Second) })
	c.sendFrames(func(*protocol.Chunk) bool { waitForStall(); return true })
}

func checkStall(t *testing.T, result *checker.Result, connections []*fakeConnection) {
	if acks := listMessages[*protocol.Ack](connections[0]); len(connections) != 1 || len(acks) > 0 || result.Groups[0].FramesReceived > 0 {
		t.Errorf("%d connections, %d acknowledgements and %d frames; expected 1, 0 and 0", len(connections), len(acks), result.Groups[0].FramesReceived)
	}
}

func checkSpam(t *testing.T, _ *checker.Result, connections []*fakeConnection) {
	count, seconds := len(listMessages[*protocol.KeyframeRequest](connections[0])), connections[0].cluster.getSeconds()
	if count < testRequestCount || float64(count) > 20*seconds {
		t.Errorf("%d keyframe requests in %.1f s; expected 20 a second", count, seconds)
	}
}

func refuseViewer(c *fakeConnection) {
	c.Send(&protocol.Error{Code: protocol.CodeOverloaded, Message: "full"})
}

func shedViewer(c *fakeConnection) {
	if c.index == 0 {
		c.acceptViewer()
	}
	refuseViewer(c)
}

func checkRefusal(t *testing.T, result *checker.Result, _ []*fakeConnection) {
	if counters := result.Groups[0]; counters.RefusedCount != 1 || counters.Errors["relay: overloaded"] < 2 {
		t.Errorf("refused_count is %d with errors %v; expected 1 after several attempts", counters.RefusedCount, counters.Errors)
	}
}

func TestLagMeterDetectsFallingBehind(t *testing.T) {
	for _, test := range []struct {
		interval time.Duration
		count    int
		isValid  bool
	}{{90 * time.Millisecond, 100, true}, {200 * time.Millisecond, 4, true}, {200 * time.Millisecond, 6, false}, {501 * time.Millisecond, 1, false}} {
		meter := lagMeter{totalTime: 100 * time.Second}
		for range test.count {
			meter.addInterval(0, test.interval)
		}
		if err := meter.checkLimits(); (err == nil) != test.isValid {
			t.Errorf("%+v: checkLimits returned %v", test, err)
		}
	}
}
