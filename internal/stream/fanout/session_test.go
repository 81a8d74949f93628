package fanout

import (
	"crypto/tls"
	"errors"
	"fmt"
	"os"
	"runtime"
	"slices"
	"testing"
	"time"
	"weak"

	"github.com/gobwas/ws"

	"tuvalo.example/spectator/internal/netio/rawsocket"
	"tuvalo.example/spectator/internal/netio/wsframe"
	"tuvalo.example/spectator/internal/node/clock"
	"tuvalo.example/spectator/internal/stream/listener"
	"tuvalo.example/spectator/internal/stream/socket"
	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

// manualSession is a viewer's session on a real socket, without a loop: the test
// runs it and supplies the time.
type manualSession struct {
	t *testing.T
	*session
	client *testClient
}

func (f *fixture) newManualSession() *manualSession {
	tcp := listenOnLoopback(f.t)
	client := f.connectTo(tcp.Addr().String())
	limits := limitsByKind[Viewers]
	options := socket.Options{MaxUnsentBytes: limits.maxUnsentBytes}
	s := newSession(f.engine, Viewers, &listener.Request{
		Socket:  testenv.Must(socket.New(clock.Now(), testenv.Must(tcp.Accept())(f.t), options))(f.t),
		Decoder: wsframe.NewDecoder(ws.StateServerSide, limits.maxMessageSize),
	})
	s.ready = 0
	if secureClient, ok := client.Conn.(*tls.Conn); ok {
		serverTLS, _ := getTestTLS()
		clientResult := make(chan error, 1)
		go func() { clientResult <- secureClient.Handshake() }()
		testenv.RequireNoError(f.t, s.socket.AcceptTLS(serverTLS))
		testenv.RequireNoError(f.t, <-clientResult)
		s.socket.PrepareForViewer()
	}
	config := &ListenerConfig{Admit: f.engine.findTestStream}
	testenv.RequireNoError(f.t, s.subscribe(clock.Now(), config, &protocol.Subscribe{Match: testMatch}, new(protocol.Accept), 0))
	testenv.Must(s.socket.EnablePolling())(f.t)
	s.workspace = new(workspace)
	s.socket.BeginBatch(&s.workspace.output)
	f.t.Cleanup(s.Abort)
	return &manualSession{t: f.t, session: s, client: client}
}

func TestFloodingViewerHasCloseTimeoutToReadItsError(t *testing.T) {
	s, now := newFixture(t, Config{}, false).newManualSession(), clock.Now()
	s.client.sendBytes(slices.Repeat(encodeClientMessage(&protocol.Ack{}), 1500))
	waitForValue(t, "phase", phaseClosing, func() phase {
		s.run(now, s.workspace, rawsocket.Readable)
		return s.phase
	})
	s.client.sendBytes(make([]byte, 4*inputUnitSize))
	s.client.expectError(protocol.CodeRateLimited, "100 messages")
	s.run(now, s.workspace, rawsocket.Readable)
	requireEqual(t, "phase after more input", s.phase, phaseClosing)
	s.run(now+listener.CloseTimeout, s.workspace, 0)
	requireEqual(t, "phase after closeTimeout", s.phase, phaseClosed)
}

func countDescriptors(t *testing.T) int {
	entries, err := os.ReadDir("/dev/fd")
	testenv.RequireNoError(t, err)
	return len(entries)
}

// waitForRelease waits until the process has no more goroutines and descriptors than given.
func waitForRelease(t *testing.T, goroutineCount, descriptorCount int) {
	t.Helper()
	testenv.WaitUntil(t, testTimeout, func() error {
		if goroutines, descriptors := runtime.NumGoroutine(), countDescriptors(t); goroutines > goroutineCount || descriptors > descriptorCount {
			return fmt.Errorf("%d goroutines and %d descriptors; expected at most %d and %d", goroutines, descriptors, goroutineCount, descriptorCount)
		}
		return nil
	})
}

func TestStreamsAndViewersLeakNothing(t *testing.T) {
	goroutineCount, descriptorCount := runtime.NumGoroutine(), countDescriptors(t)
	t.Run("engine", func(t *testing.T) {
		f := newFixture(t, Config{}, true)
		f.subscribe(Viewers, protocol.Subscribe{}).exchangePing()
		goroutineCount, descriptorCount := runtime.NumGoroutine(), countDescriptors(t)
		var streams []weak.Pointer[Stream]
		for index := range 20 {
			streams = append(streams, f.runShortMatch(fmt.Sprint("short-", index)))
		}
		waitForRelease(t, goroutineCount, descriptorCount)
		waitForValue(t, "a closed stream is reachable", false, func() bool {
			runtime.GC()
			return slices.ContainsFunc(streams, func(stream weak.Pointer[Stream]) bool { return stream.Value() != nil })
		})
		f.connect(Viewers) // Close must end a pending handshake too
	})
	waitForRelease(t, goroutineCount, descriptorCount)
}

// runShortMatch serves one frame to two viewers. One leaves and one is disconnected.
func (f *fixture) runShortMatch(match string) weak.Pointer[Stream] {
	source := testSource{stream: f.engine.NewStream(match, f.stream.hooks)}
	source.startEpoch(1)
	leaving, staying := f.subscribe(Viewers, protocol.Subscribe{Match: match}), f.subscribe(Viewers, protocol.Subscribe{Match: match})
	source.appendFrame(protocol.Keyframe, 500)
	leaving.readFrame()
	staying.readFrame()
	testenv.RequireNoError(f.t, leaving.Close())
	source.stream.Close()
	staying.expectError(protocol.CodeUnavailable, match)
	return weak.Make(source.stream)
}

func TestMetricsCountFramesAndDrops(t *testing.T) {
	f := newFixture(t, Config{}, false)
	c := f.subscribe(Viewers, protocol.Subscribe{BaseLayerOnly: true})
	for index := range 4*frameAgeSampleInterval - 1 {
		f.appendFrame(getFrameKind(index, 60), 500)
	}
	for index := range uint32(2 * frameAgeSampleInterval) {
		c.expectFrames(2*index+1, 2*index+1)
	}
	waitForValue(t, "layer_limit drops", 2*frameAgeSampleInterval-1, func() uint64 { return f.engine.GetLoad().Drops["layer_limit"] })
	if load := f.engine.GetLoad(); load.ViewerCount != 1 || load.EgressBytes < c.receivedBytes || load.Utilization <= 0 {
		t.Errorf("GetLoad = %+v; expected one viewer, at least %d bytes and a positive utilization", load, c.receivedBytes)
	}
	families, err := f.registry.Gather()
	testenv.RequireNoError(t, err)
	sampleCounts := map[string]uint64{}
	for _, family := range families {
		for _, metric := range family.GetMetric() {
			sampleCounts[family.GetName()] += metric.GetHistogram().GetSampleCount()
		}
	}
	const viewingFamilyCount = 4
	const engineFamilyCount = 23
	requireEqual(t, "metric families", len(families), engineFamilyCount+viewingFamilyCount)
	requireEqual(t, "frames in the age histograms", sampleCounts["tuvalo_fanout_frame_age_seconds"], 2)
	requireEqual(t, "first frames", sampleCounts["tuvalo_viewer_first_frame_seconds"], 1)
}

// FuzzSessionInput checks that any input is either handled or answered with a protocol error.
func FuzzSessionInput(fuzzer *testing.F) {
	for _, message := range []protocol.Message{
		&protocol.Ack{ByteCount: 100, ReceiveTime: time.Second}, &protocol.Ping{}, &protocol.Pause{}, &protocol.Report{},
		&protocol.Resume{Cursor: protocol.Cursor{BaseSequence: 1}}, &protocol.KeyframeRequest{},
	} {
		// With a mask of zeros the fuzzer's mutations reach the payload unchanged.
		fuzzer.Add(ws.MustCompileFrame(ws.MaskFrameWith(ws.NewBinaryFrame(protocol.Append(nil, message)), [4]byte{})))
	}
	fuzzer.Fuzz(func(t *testing.T, input []byte) {
		f := newFixture(t, Config{}, false)
		m := f.newManualSession()
		f.appendFrame(protocol.Keyframe, 5000)
		m.run(clock.Now(), m.workspace, 0)
		m.decoder.AddInput(slices.Clone(input))
		err := m.consumeInput(clock.Now())
		if err != nil && !errors.Is(err, rawsocket.ErrWouldBlock) && protocol.AsError(err).Code == protocol.CodeUnavailable {
			t.Fatalf("error %v has no specific code", err)
		}
		m.run(clock.Now()+statusInterval, m.workspace, 0)
	})
}

func TestOutputBetweenRunsStaysOutOfTheSharedBuffer(t *testing.T) {
	runVariants(t, Config{}, func(t *testing.T, f *fixture) {
		m := f.newManualSession()
		m.run(clock.Now(), m.workspace, 0)
		m.socket.WritePlaintext(wsframe.AppendFrame(nil, ws.OpPong, []byte("between runs")))
		requireEqual(t, "bytes in the workspace", len(m.workspace.output), 0)
		requireEqual(t, "payload", string(m.client.readWebSocketFrame(ws.OpPong)), "between runs")
	})
}
