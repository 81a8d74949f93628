package fanout

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/gobwas/ws"
	"github.com/prometheus/client_golang/prometheus"

	"tuvalo.example/spectator/internal/cluster/revocation"
	"tuvalo.example/spectator/internal/node/clock"
	"tuvalo.example/spectator/internal/stream/overload"
	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

const (
	testTimeout       = 20 * time.Second
	testMatch         = "match-1"
	testFrameInterval = time.Second / 30
)

// getTestTLS returns a server and a client configuration for 127.0.0.1.
var getTestTLS = sync.OnceValues(func() (*tls.Config, *tls.Config) {
	server := httptest.NewTLSServer(nil)
	defer server.Close()
	return &tls.Config{Certificates: server.TLS.Certificates, SessionTicketsDisabled: true},
		server.Client().Transport.(*http.Transport).TLSClientConfig
})

type keyframeRequest struct {
	after  protocol.FrameID
	urgent bool
}

// fixture is an engine with one healthy stream and a listener of each kind.
type fixture struct {
	t                *testing.T
	engine           *Engine
	registry         *prometheus.Registry
	addresses        [kindCount]string
	clientTLS        *tls.Config
	keyframeRequests chan keyframeRequest
	reports          chan *protocol.Report
	revocations      atomic.Pointer[revocation.List]
	testSource
}

// runVariants runs test concurrently with and without TLS.
func runVariants(t *testing.T, config Config, test func(*testing.T, *fixture)) {
	var variants sync.WaitGroup
	for _, secure := range []bool{false, true} {
		variants.Go(func() {
			t.Run(fmt.Sprintf("tls=%v", secure), func(t *testing.T) { test(t, newFixture(t, config, secure)) })
		})
	}
	variants.Wait()
}

func newFixture(t *testing.T, config Config, secure bool) *fixture {
	f := &fixture{
		t: t, registry: prometheus.NewPedanticRegistry(),
		keyframeRequests: make(chan keyframeRequest, 1000), reports: make(chan *protocol.Report, 10),
	}
	var err error
	f.revocations.Store(new(revocation.List))
	checkSubject := func(subject revocation.SubjectHash) error {
		return f.revocations.Load().CheckSubject(subject, time.Now())
	}
	f.engine, err = New(config, Environment{NodeID: "relay-0", Metrics: f.registry, CheckSubject: checkSubject})
	testenv.RequireNoError(t, err)
	f.stream = f.engine.NewStream(testMatch, StreamHooks{
		OnKeyframeRequest: func(after protocol.FrameID, urgent bool) { f.keyframeRequests <- keyframeRequest{after, urgent} },
		OnReport:          func(_ uint64, report *protocol.Report) { f.reports <- report },
	})
	f.startEpoch(1)
	var serverTLS *tls.Config
	if secure {
		serverTLS, f.clientTLS = getTestTLS()
	}
	for kind := range kindCount {
		listener := listenOnLoopback(t)
		f.addresses[kind] = listener.Addr().String()
		testenv.RequireNoError(t, f.engine.StartListener(listener, ListenerConfig{
			Kind: kind, TLS: serverTLS,
			CheckRequest: checkTestOrigin, Authorize: checkTestToken, Admit: f.engine.findTestStream,
		}))
	}
	t.Cleanup(func() {
		f.engine.Close()
		f.checkTotalsAreZero()
	})
	return f
}

func listenOnLoopback(t *testing.T) *net.TCPListener {
	listener := testenv.Must(net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)}))(t)
	t.Cleanup(func() { _ = listener.Close() })
	return listener
}

func checkTestOrigin(_, origin string) error {
	if origin != "" {
		return protocol.Errorf(protocol.CodeForbidden, "origin %q is not allowed", origin)
	}
	return nil
}

func checkTestToken(subscribe *protocol.Subscribe) (revocation.SubjectHash, error) {
	if subscribe.Token == "expired" {
		return "", protocol.Errorf(protocol.CodeUnauthorized, "the token has expired")
	}
	return revocation.HashSubject(subscribe.Token), nil
}

func (e *Engine) findTestStream(subscribe *protocol.Subscribe, _ *protocol.Accept) (*Stream, error) {
	for _, stream := range e.listStreams() {
		if stream.match == subscribe.Match {
			return stream, nil
		}
	}
	return nil, protocol.Errorf(protocol.CodeUnknownMatch, "match %s does not exist", subscribe.Match)
}

func (f *fixture) checkTotalsAreZero() {
	for index, group := range f.stream.groups {
		if len(group.members) > 0 || group.hasMembers.Load() {
			f.t.Errorf("the group of loop %d has members after Close", index)
		}
	}
	status := f.engine.Controller.GetStatus()
	for name, total := range map[string]int64{
		"reservations": int64(status.ViewerCount + status.RelayCount + status.StandbyCount), "reserved CPU": int64(1e9 * status.Utilizations[overload.CPU]),
		"unsent bytes": f.engine.unsentBytes.Load(), "ring bytes": f.engine.ringBudget.UsedBytes(),
		"handshakes":         int64(f.engine.Listeners.GetStatistics().PendingCount),
		"viewers":            int64(f.stream.audience.viewerCount),
		"struggling viewers": int64(f.stream.audience.strugglingCount), "standbys": f.engine.standbyStream.subscriberCount.Load(),
	} {
		if total != 0 {
			f.t.Errorf("%s = %d after Close; expected 0", name, total)
		}
	}
}

// testSource appends an L1T2 stream. One goroutine at a time may use it.
type testSource struct {
	stream *Stream
	cursor protocol.Cursor
}

func (s *testSource) startEpoch(epoch uint32) {
	s.stream.SetState(protocol.StateHealthy)
	s.stream.SetConfig(protocol.StreamConfig{Epoch: epoch, Codec: "vp8", Width: 64, Height: 64, BitrateKbps: 2500})
	s.cursor.FrameID = protocol.FrameID{Epoch: epoch}
}

// payloadPattern has a prime period, so that a shifted payload differs.
var payloadPattern = func() []byte {
	pattern := make([]byte, protocol.MaxFrameSize+256)
	for index := range pattern {
		pattern[index] = byte(index % 251)
	}
	return pattern
}()

func getPayload(sequence uint32, size int) []byte { return payloadPattern[sequence%251:][:size] }

func (s *testSource) appendFrame(kind protocol.FrameKind, size int) protocol.FrameID {
	header := protocol.FrameHeader{
		FrameID: protocol.FrameID{Epoch: s.cursor.Epoch, Sequence: s.cursor.Sequence + 1},
		Kind:    kind, CaptureTime: clock.Now(),
	}
	header.Timestamp = s.cursor.Timestamp.Duration() + testFrameInterval.Truncate(time.Microsecond)
	if kind != protocol.Keyframe {
		header.Reference = s.cursor.BaseSequence
	}
	s.cursor.Advance(&header)
	s.stream.Append(&protocol.Frame{FrameHeader: header, Payload: getPayload(header.Sequence, size)})
	return header.FrameID
}

// getFrameKind returns the kind of the frame at a zero-based index.
func getFrameKind(index, gopLength int) protocol.FrameKind {
	switch {
	case index%gopLength == 0:
		return protocol.Keyframe
	case index%2 == 0:
		return protocol.T0
	}
	return protocol.T1
}

// startPublishing appends frames of size bytes at 30 frames per second until the test ends.
func (f *fixture) startPublishing(size, gopLength int) {
	var publisher sync.WaitGroup
	f.t.Cleanup(publisher.Wait)
	publisher.Go(func() {
		for index := 0; f.t.Context().Err() == nil; index++ {
			f.appendFrame(getFrameKind(index, gopLength), size)
			time.Sleep(testFrameInterval)
		}
	})
}

func (f *fixture) waitForCloses(reason closeReason, expected uint64) {
	f.t.Helper()
	waitForValue(f.t, "closes with reason "+closeReasonLabels[reason], expected, f.engine.counters.closes[reason].Load)
}

// testClient is a subscriber that shares no code with the engine.
type testClient struct {
	t *testing.T
	net.Conn
	tcp           *net.TCPConn
	assembler     protocol.Assembler
	receivedBytes uint64
	cursor        protocol.Cursor
	configEpoch   uint32
}

// connect opens a connection without the WebSocket upgrade.
func (f *fixture) connect(kind Kind) *testClient {
	f.t.Helper()
	return f.connectTo(f.addresses[kind])
}

func (f *fixture) connectTo(address string) *testClient {
	f.t.Helper()
	connection, err := net.Dial("tcp", address)
	testenv.RequireNoError(f.t, err)
	f.t.Cleanup(func() { _ = connection.Close() })
	testenv.RequireNoError(f.t, connection.SetDeadline(time.Now().Add(testTimeout)))
	c := &testClient{t: f.t, Conn: connection, tcp: connection.(*net.TCPConn)}
	if f.clientTLS != nil {
		config := f.clientTLS.Clone()
		config.ServerName = "127.0.0.1"
		c.Conn = tls.Client(connection, config)
	}
	return c
}

func (f *fixture) openWebSocket(kind Kind) *testClient {
	f.t.Helper()
	c := f.connect(kind)
	dialer := ws.Dialer{
		Protocols: []string{"tuvalo.v0", protocol.Subprotocol, "tuvalo.v9"},
		NetDial:   func(context.Context, string, string) (net.Conn, error) { return c.Conn, nil },
	}
	_, _, _, err := dialer.Dial(context.Background(), "ws://"+f.addresses[kind]+protocol.SubscribePath)
	testenv.RequireNoError(f.t, err)
	testenv.RequireNoError(f.t, c.SetDeadline(time.Now().Add(testTimeout)))
	return c
}

func (f *fixture) sendSubscribe(kind Kind, request protocol.Subscribe) *testClient {
	f.t.Helper()
	c := f.openWebSocket(kind)
	if request.Match == "" {
		request.Match = testMatch
	}
	c.cursor = request.Cursor
	c.sendMessage(&request)
	return c
}

func (f *fixture) subscribe(kind Kind, request protocol.Subscribe) *testClient {
	f.t.Helper()
	c := f.sendSubscribe(kind, request)
	readUntil[*protocol.Accept](c)
	return c
}

func encodeClientFrame(opCode ws.OpCode, final bool, payload []byte) []byte {
	return ws.MustCompileFrame(ws.MaskFrame(ws.NewFrame(opCode, final, payload)))
}

func encodeClientMessage(message protocol.Message) []byte {
	return encodeClientFrame(ws.OpBinary, true, protocol.Append(nil, message))
}

func (c *testClient) sendBytes(data []byte) {
	c.t.Helper()
	_, err := c.Write(data)
	testenv.RequireNoError(c.t, err)
}

func (c *testClient) sendMessage(message protocol.Message) {
	c.t.Helper()
	c.sendBytes(encodeClientMessage(message))
}

// readWebSocketFrame returns the payload of the next frame that has opCode.
func (c *testClient) readWebSocketFrame(opCode ws.OpCode) []byte {
	c.t.Helper()
	for {
		header, err := ws.ReadHeader(c)
		testenv.RequireNoError(c.t, err)
		testenv.RequireNoError(c.t, ws.CheckHeader(header, ws.StateClientSide))
		payload := make([]byte, min(header.Length, protocol.MaxMessageSize+1))
		_, err = io.ReadFull(c, payload)
		testenv.RequireNoError(c.t, err)
		if header.OpCode == opCode {
			return payload
		}
	}
}

func (c *testClient) readMessage() protocol.Message {
	c.t.Helper()
	data := c.readWebSocketFrame(ws.OpBinary)
	message, err := protocol.Parse(data)
	testenv.RequireNoError(c.t, err)
	switch message := message.(type) {
	case *protocol.StreamConfig:
		c.configEpoch = message.Epoch
	case *protocol.Chunk:
		c.receivedBytes += uint64(len(data))
		requireEqual(c.t, "epoch of the last StreamConfig", c.configEpoch, message.Epoch)
	}
	return message
}

// readUntil returns the next message of type T. It skips only heartbeats and other
// messages that the server may send at any time.
func readUntil[T protocol.Message](c *testClient) T {
	c.t.Helper()
	for {
		message := c.readMessage()
		if expected, ok := message.(T); ok {
			return expected
		}
		switch message.(type) {
		case *protocol.Heartbeat, *protocol.Deadline, *protocol.Delivery, *protocol.StreamConfig:
		default:
			c.t.Fatalf("received %T %.200v; expected %T", message, fmt.Sprint(message), *new(T))
		}
	}
}

// readFrame returns the next whole frame, and checks its payload and its order. It
// acknowledges often enough for the scheduler and stays within the input rate.
func (c *testClient) readFrame() protocol.FrameHeader {
	c.t.Helper()
	for {
		chunk := readUntil[*protocol.Chunk](c)
		frame, complete, err := c.assembler.Add(chunk)
		testenv.RequireNoError(c.t, err)
		if complete || chunk.Kind == protocol.Keyframe {
			c.sendMessage(&protocol.Ack{ByteCount: c.receivedBytes, ReceiveTime: clock.Now()})
		}
		if !complete {
			continue
		}
		if !bytes.Equal(frame.Payload, getPayload(frame.Sequence, len(frame.Payload))) || !c.cursor.Precedes(&frame.FrameHeader) {
			c.t.Fatalf("frame %v after cursor %+v is corrupt or out of order", frame.FrameID, c.cursor)
		}
		c.cursor.Advance(&frame.FrameHeader)
		return frame.FrameHeader
	}
}

// expectFrames reads the frames with the sequences from first to last.
func (c *testClient) expectFrames(first, last uint32) {
	c.t.Helper()
	for sequence := first; sequence <= last; sequence++ {
		requireEqual(c.t, "sequence", c.readFrame().Sequence, sequence)
	}
}

// exchangePing returns once the server has handled all earlier messages. It fails
// if a chunk precedes the Pong.
func (c *testClient) exchangePing() *protocol.Pong {
	c.t.Helper()
	c.sendMessage(&protocol.Ping{ClientTime: time.Second})
	return readUntil[*protocol.Pong](c)
}

func (c *testClient) waitForState(state protocol.SourceState) {
	c.t.Helper()
	for readUntil[*protocol.Heartbeat](c).State != state {
		continue
	}
}

// expectError reads an Error, a close frame and the end of the connection.
func (c *testClient) expectError(code protocol.ErrorCode, messagePart string) {
	c.t.Helper()
	refusal := readUntil[*protocol.Error](c)
	if refusal.Code != code || !bytes.Contains([]byte(refusal.Message), []byte(messagePart)) {
		c.t.Fatalf("error is %q; expected code %s and a message with %q", refusal, code, messagePart)
	}
	c.readWebSocketFrame(ws.OpClose)
	c.expectEndOfInput()
}

func (c *testClient) expectEndOfInput() {
	c.t.Helper()
	if _, err := io.Copy(io.Discard, c); isTimeout(err) {
		c.t.Fatalf("the server did not close the connection: %v", err)
	}
	_ = c.tcp.Close()
}

func isTimeout(err error) bool { return errors.Is(err, os.ErrDeadlineExceeded) }

func requireEqual[T comparable](t testing.TB, name string, actual, expected T) {
	t.Helper()
	testenv.RequireEqual(t, name, actual, expected)
}

func waitForValue[T comparable](t testing.TB, name string, expected T, getValue func() T) {
	t.Helper()
	testenv.WaitUntil(t, testTimeout, func() error {
		if actual := getValue(); actual != expected {
			return fmt.Errorf("%s = %+v; expected %+v", name, actual, expected)
		}
		return nil
	})
}
