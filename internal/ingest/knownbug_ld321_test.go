//go:build knownbugs

package ingest

import (
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tuvalo.example/spectator/client"
	"tuvalo.example/spectator/internal/netio/httpapi"
	"tuvalo.example/spectator/internal/testing/knownbug"
	"tuvalo.example/spectator/internal/testing/mediatest"
	"tuvalo.example/spectator/internal/testing/rtmptest"
	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

var errNoQuorum = protocol.Errorf(protocol.CodeUnavailable, "no quorum")

// acceptInOutage returns the node's side of a connection whose encoder has sent a few frames.
func acceptInOutage(t *testing.T, isClosed bool) *connection {
	listener := testenv.Must(net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)}))(t)
	defer listener.Close()
	sender := testenv.Must(net.DialTCP("tcp", nil, listener.Addr().(*net.TCPAddr)))(t)
	t.Cleanup(func() { _ = sender.Close() })
	go func() { _, _ = io.Copy(io.Discard, sender) }()
	encoder := rtmptest.Encoder{ChunkSize: 4096}
	chunks := encoder.EncodeSetup("live", "final")
	for _, next := range rtmptest.SplitFLV(mediatest.BuildFLV(mediatest.ListFLVTags(400 * time.Millisecond))) {
		chunks = encoder.AppendMessage(chunks, next)
	}
	if testenv.Must(sender.Write(chunks))(t); isClosed {
		testenv.RequireNoError(t, sender.CloseWrite())
	}
	socket := testenv.Must(listener.AcceptTCP())(t)
	t.Cleanup(func() { _ = socket.Close() })
	c, _, err := new(server).openConnection(socket)
	testenv.RequireNoError(t, err)
	testenv.Must(c.ReadRequest())(t)
	testenv.RequireNoError(t, c.AcceptStream())
	return c
}

// newFakeClient returns a client whose coordinator answers with the error of answer.
func newFakeClient(t *testing.T, answer func(isGrantRequest bool) error) *client.Client {
	coordinator := httptest.NewServer(httpapi.GuardHandler(
		http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { httpapi.WriteJSON(w, http.StatusOK, struct{}{}) }),
		func(request *http.Request) error { return answer(request.Method == http.MethodPost) }))
	t.Cleanup(coordinator.Close)
	clusterClient := testenv.Must(client.New(client.Options{Coordinators: []string{coordinator.URL}}))(t)
	t.Cleanup(clusterClient.Close)
	return clusterClient
}

// startPublishing publishes c on a node of its own.
func startPublishing(t *testing.T, c *connection, answer func(isGrantRequest bool) error) <-chan error {
	clusterClient, result := newFakeClient(t, answer), make(chan error, 1)
	go func() {
		result <- new(server).publishStream(t.Context(), c, clusterClient, &streamStatus{match: "final"}, slog.New(slog.DiscardHandler))
	}()
	return result
}

// The outage ends for both nodes at once, between two retries of the closed stream. The first grant request after it wins.
func TestKnownBugLD321ClosedStreamLosesTheGrantAfterAnOutage(t *testing.T) {
	var mutex sync.Mutex
	var hasClosedStreamRequested, isRecovered bool
	var grantHolder string
	newHandler := func(stream string) func(bool) error {
		return func(isGrantRequest bool) error {
			mutex.Lock()
			defer mutex.Unlock()
			if stream == "closed" {
				hasClosedStreamRequested = true
			} else if hasClosedStreamRequested {
				isRecovered = true
			}
			switch {
			case !isRecovered:
				return errNoQuorum
			case stream == "closed" && grantHolder == "connected":
				return protocol.Errorf(protocol.CodeEncoderActive, "another encoder is publishing")
			case !isGrantRequest:
				return nil
			}
			grantHolder = stream
			return protocol.Errorf(protocol.CodeMatchEnded, "stands for a grant, because the test has no origin")
		}
	}
	closedResult := startPublishing(t, acceptInOutage(t, true), newHandler("closed"))
	connectedResult := startPublishing(t, acceptInOutage(t, false), newHandler("connected"))
	testenv.RequireCode(t, <-connectedResult, protocol.CodeMatchEnded)
	var failures []string
	if err := <-closedResult; err != nil && protocol.AsError(err).Code != protocol.CodeMatchEnded {
		failures = append(failures, "the closed stream's frames are discarded: "+err.Error())
	}
	knownbug.Bug{ID: "LD321", Symptom: "discarded: encoder_active"}.ExpectFailures(t, failures)
}

// The closed stream's node reaches a coordinator only after the encoder's next connection has won the match on another node.
func TestKnownBugLD321ClosedStreamOnANodeWithALongerOutageIsRefused(t *testing.T) {
	var isGranted atomic.Bool
	closedResult := startPublishing(t, acceptInOutage(t, true), func(bool) error {
		if isGranted.Load() {
			return protocol.Errorf(protocol.CodeEncoderActive, "another encoder is publishing")
		}
		return errNoQuorum
	})
	connectedResult := startPublishing(t, acceptInOutage(t, false), func(isGrantRequest bool) error {
		if !isGrantRequest {
			return nil
		}
		isGranted.Store(true)
		return protocol.Errorf(protocol.CodeMatchEnded, "stands for a grant, because the test has no origin")
	})
	testenv.RequireCode(t, <-connectedResult, protocol.CodeMatchEnded)
	var failures []string
	if err := <-closedResult; err != nil {
		failures = append(failures, "the closed stream's frames are discarded: "+err.Error())
	}
	knownbug.Bug{ID: "LD321", Symptom: "discarded: encoder_active"}.ExpectFailures(t, failures)
}
