package fanout

import (
	"bufio"
	"bytes"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/gobwas/ws"
	"github.com/prometheus/client_golang/prometheus"

	"tuvalo.example/spectator/internal/stream/listener"
	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

func TestBadUpgradeRequestsGetSpecificResponses(t *testing.T) {
	const (
		upgrade = "Host: relay\r\nUpgrade: websocket\r\nConnection: Upgrade\r\nSec-WebSocket-Version: 13\r\n" +
			"Sec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\n"
		valid = "GET /v1/subscribe?a=b HTTP/1.1\r\nSec-WebSocket-Protocol: tuvalo.v1\r\n" + upgrade
	)
	runVariants(t, Config{}, func(t *testing.T, f *fixture) {
		for _, test := range []struct {
			request  string
			status   int
			bodyPart string
		}{
			{"GET /other HTTP/1.1\r\n" + upgrade, http.StatusBadRequest, "serves only /v1/subscribe"},
			{"GET /v1/subscribe HTTP/1.1\r\n" + upgrade, http.StatusBadRequest, "unsupported_version"},
			{"GET /v1/subscribe HTTP/1.1\r\nHost: relay\r\n", http.StatusBadRequest, "Upgrade"},
			{"POST /v1/subscribe HTTP/1.1\r\n" + upgrade, http.StatusMethodNotAllowed, "method"},
			{valid + "origin: https://other.example\r\n", http.StatusForbidden, "other.example"},
			{valid + "Cookie: " + strings.Repeat("x", listener.MaxHandshakeBytes) + "\r\n", http.StatusRequestHeaderFieldsTooLarge, ""},
		} {
			c := f.connect(Viewers)
			c.sendBytes([]byte(test.request + "\r\n"))
			response, err := http.ReadResponse(bufio.NewReader(c), nil)
			testenv.RequireNoError(t, err)
			body, err := io.ReadAll(response.Body)
			if err != nil || response.StatusCode != test.status || !strings.Contains(string(body), test.bodyPart) {
				t.Errorf("%.30q got status %d, body %q, error %v; expected %d and %q",
					test.request, response.StatusCode, body, err, test.status, test.bodyPart)
			}
		}
	})
}

func TestBadFirstMessagesGetSpecificErrors(t *testing.T) {
	runVariants(t, Config{}, func(_ *testing.T, f *fixture) {
		f.sendSubscribe(Viewers, protocol.Subscribe{Match: "absent"}).expectError(protocol.CodeUnknownMatch, "absent")
		f.sendSubscribe(Viewers, protocol.Subscribe{Match: "../x"}).expectError(protocol.CodeBadRequest, "match ID")
		f.sendSubscribe(Viewers, protocol.Subscribe{Token: strings.Repeat("x", 9000)}).expectError(protocol.CodeBadRequest, "8192 bytes")
		for messagePart, input := range map[string][]byte{
			"expected Subscribe": encodeClientMessage(&protocol.Ping{}),
			"invalid JSON":       encodeClientFrame(ws.OpBinary, true, []byte{byte(protocol.TypeSubscribe), '{'}),
			"within the first":   bytes.Repeat(encodeClientFrame(ws.OpPong, true, nil), listener.MaxHandshakeBytes/6),
		} {
			c := f.openWebSocket(Viewers)
			c.sendBytes(input)
			c.expectError(protocol.CodeBadRequest, messagePart)
		}
	})
}

func TestBadInputClosesOnlyItsSender(t *testing.T) {
	runVariants(t, Config{}, func(_ *testing.T, f *fixture) {
		other := f.subscribe(Viewers, protocol.Subscribe{})
		for _, test := range []struct {
			input       []byte
			code        protocol.ErrorCode
			messagePart string
		}{
			{encodeClientMessage(&protocol.Ack{ByteCount: 1}), protocol.CodeBadAck, "byte_count 1"},
			{encodeClientMessage(&protocol.Report{}), protocol.CodeForbidden, "only a relay"},
			{encodeClientMessage(&protocol.Subscribe{}), protocol.CodeBadRequest, "type 32"},
			{encodeClientFrame(ws.OpBinary, true, []byte{200}), protocol.CodeBadRequest, "type 200"},
			{encodeClientFrame(ws.OpBinary, true, nil), protocol.CodeBadRequest, "empty"},
			{encodeClientFrame(ws.OpBinary, true, []byte{byte(protocol.TypeAck)}), protocol.CodeBadRequest, "length"},
			{encodeClientFrame(ws.OpBinary, true, make([]byte, protocol.MaxViewerMessageSize+1)), protocol.CodeBadRequest, "8192 bytes"},
			{encodeClientFrame(ws.OpText, true, []byte("text")), protocol.CodeBadRequest, "binary"},
			{ws.MustCompileFrame(ws.NewBinaryFrame([]byte{1})), protocol.CodeBadRequest, "masked"},
			{bytes.Repeat(encodeClientMessage(&protocol.Ack{}), 3000), protocol.CodeRateLimited, "100 messages"},
		} {
			c := f.subscribe(Viewers, protocol.Subscribe{})
			c.sendBytes(test.input)
			c.expectError(test.code, test.messagePart)
		}
		f.waitForCloses(closedBadInput, 9)
		f.waitForCloses(closedRateLimited, 1)
		f.appendFrame(protocol.Keyframe, 500)
		other.expectFrames(1, 1)
	})
}

func TestKeyframeSpammerKeepsWatchingAndIsMostlyIgnored(t *testing.T) {
	t.Parallel()
	runVariants(t, Config{}, func(t *testing.T, f *fixture) {
		const frameCount = 80
		c := f.subscribe(Viewers, protocol.Subscribe{})
		f.startPublishing(500, 1000)
		keyframe := c.readFrame().FrameID
		for sequence := uint32(2); sequence < 2+frameCount; sequence++ {
			c.sendMessage(&protocol.KeyframeRequest{After: protocol.FrameID{Epoch: 9, Sequence: 9}})
			c.expectFrames(sequence, sequence)
		}
		waitForValue(t, "ignored requests", frameCount-1, f.engine.counters.ignoredKeyframeRequests.Load)
		waitForValue(t, "forwarded requests", 1, func() int { return len(f.keyframeRequests) })
		requireEqual(t, "request", <-f.keyframeRequests, keyframeRequest{keyframe, false})
	})
}

func TestJoiningViewersShareKeyframeRequests(t *testing.T) {
	runVariants(t, Config{}, func(t *testing.T, f *fixture) {
		start := time.Now()
		var clients []*testClient
		for range 30 {
			clients = append(clients, f.subscribe(Viewers, protocol.Subscribe{}))
		}
		f.cursor.Sequence, f.cursor.BaseSequence = 1, 1
		waitForValue(t, "a request was repeated", true, func() bool {
			f.appendFrame(protocol.T0, 500)
			return len(f.keyframeRequests) > 1
		})
		if count, limit := len(f.keyframeRequests), int(time.Since(start)/joinRequestInterval)+1; count > limit {
			t.Errorf("%d requests reached the hook; expected at most %d", count, limit)
		}
		requireEqual(t, "urgent", (<-f.keyframeRequests).urgent, true)
		keyframe := f.appendFrame(protocol.Keyframe, 500)
		for _, c := range clients {
			requireEqual(t, "first frame", c.readFrame().FrameID, keyframe)
		}
	})
}

func TestSilentClientsDoNotBlockHandshakes(t *testing.T) {
	f := newFixture(t, Config{}, true)
	for range len(f.engine.workspaces) + 1 {
		f.connect(Viewers)
		_, err := f.connect(Viewers).tcp.Write([]byte{22, 3, 1, 1, 0, 1}) // the start of a ClientHello
		testenv.RequireNoError(t, err)
		f.openWebSocket(Viewers)
	}
	f.subscribe(Viewers, protocol.Subscribe{}).exchangePing()
	requireEqual(t, "pending handshakes", f.engine.Listeners.GetStatistics().PendingCount, 3*(len(f.engine.workspaces)+1))
}

func TestSilentClientIsClosedAtTheHandshakeTimeout(t *testing.T) {
	testenv.RequireLongTests(t)
	t.Parallel()
	f := newFixture(t, Config{}, false)
	beforeUpgrade, beforeSubscribe := f.connect(Viewers), f.openWebSocket(Viewers)
	beforeSubscribe.expectError(protocol.CodeUnavailable, "handshake timeout")
	beforeUpgrade.expectEndOfInput()
}

func TestExcessiveCoalesceDelayNamesTheFlag(t *testing.T) {
	_, err := New(Config{CoalesceDelay: time.Second}, Environment{})
	testenv.RequireErrorContains(t, err, "--coalesce-delay")
}

func TestUnusableCongestionControlNamesTheFlag(t *testing.T) {
	engine := testenv.Must(New(Config{CongestionControl: "absent"}, Environment{Metrics: prometheus.NewRegistry()}))(t)
	defer engine.Close()
	err := engine.StartListener(listenOnLoopback(t), ListenerConfig{Admit: engine.findTestStream})
	if err == nil || !strings.Contains(err.Error(), "--congestion-control") {
		t.Errorf("StartListener returned %v; expected an error that names --congestion-control", err)
	}
}
