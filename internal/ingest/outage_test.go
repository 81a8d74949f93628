package ingest

import (
	"context"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"tuvalo.example/spectator/client"
	"tuvalo.example/spectator/internal/netio/httpapi"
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
	c.isAcceptedInOutage = true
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

func TestOnlyAClosedStreamRequestsItsGrantDuringAnOutage(t *testing.T) {
	errFinal := protocol.Errorf(protocol.CodeMatchEnded, "ends the test")
	closedResult := startPublishing(t, acceptInOutage(t, true), func(isGrantRequest bool) error {
		if isGrantRequest {
			return errFinal
		}
		return errNoQuorum
	})
	var requestCount atomic.Int32
	var recoveryTime atomic.Pointer[time.Time]
	connected := acceptInOutage(t, false)
	connectedResult := startPublishing(t, connected, func(isGrantRequest bool) error {
		if isGrantRequest {
			if recovery := recoveryTime.Load(); (recovery == nil || time.Since(*recovery) < connectedStreamDelay) && !connected.hasEnded.Load() {
				t.Errorf("the connected stream requests its grant before the outage has been over for %v", connectedStreamDelay)
			}
			return errFinal
		} else if requestCount.Add(1) <= 2 {
			return errNoQuorum
		}
		recoveryTime.CompareAndSwap(nil, new(time.Now()))
		return nil
	})
	testenv.RequireCode(t, <-closedResult, protocol.CodeMatchEnded)
	testenv.RequireCode(t, <-connectedResult, protocol.CodeMatchEnded)
}

func TestStreamYieldsUntilItEndsOrTheOutageIsOver(t *testing.T) {
	const outageEnd, streamEnd = 4 * time.Second, 3 * time.Second
	for _, test := range []struct {
		outage, lifetime, expected time.Duration
	}{
		{outageEnd, time.Hour, outageEnd + connectedStreamDelay}, {outageEnd, 0, 0}, {outageEnd, streamEnd, streamEnd},
		{outageEnd, outageEnd, outageEnd}, {time.Hour, time.Hour, grantTimeout},
	} {
		synctest.Test(t, func(t *testing.T) {
			startTime := time.Now()
			err := yieldToClosedStreams(t.Context(), grantTimeout, func(context.Context) error {
				if time.Since(startTime) < test.outage {
					return errNoQuorum
				}
				return protocol.Errorf(protocol.CodeEncoderActive, "the closed stream is publishing")
			}, func() bool { return time.Since(startTime) >= test.lifetime })
			if elapsed := time.Since(startTime); elapsed != test.expected || (err != nil) != (test.outage > grantTimeout) {
				t.Errorf("%+v: it returned %v after %v", test, err, elapsed)
			}
		})
	}
}

func TestOutageThatEndsBeforeTheFirstFrameIsReported(t *testing.T) {
	var hasFailed atomic.Bool
	clusterClient := newFakeClient(t, func(bool) error {
		if !hasFailed.Swap(true) {
			return errNoQuorum
		}
		return nil
	})
	for _, expected := range []bool{true, false} {
		if isOutage, err := waitUntilPublishable(t.Context(), clusterClient, "final"); isOutage != expected || err != nil {
			t.Errorf("isOutage is %v with error %v; expected %v", isOutage, err, expected)
		}
	}
}
