package client

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"tuvalo.example/spectator/internal/netio/httpapi"
	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

// The first relay dies in its second GOP and then calls the ticket expired. The next ticket has laterIncarnation.
func TestReplayContinuesOnAnotherRelayOnlyForTheSameIncarnation(t *testing.T) {
	encodeFrames := func(body []byte, sequences ...uint32) []byte {
		for _, sequence := range sequences {
			frame := protocol.Frame{Payload: []byte{1}}
			frame.Epoch, frame.Sequence, frame.Timestamp = 1, sequence, time.Duration(sequence)*time.Second
			for chunk := range protocol.SplitFrame(&frame, 1) {
				body = protocol.AppendPrefixed(body, &chunk)
			}
		}
		return body
	}
	for laterIncarnation, expected := range map[string]string{"m@1": "[1 2 3 4] EOF", "m@2": "[1 2 3] the replay was interrupted after 3 frames"} {
		var hasFailed atomic.Bool
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
			info := protocol.AppendPrefixed(nil, &protocol.ReplayInfo{})
			switch request.URL.RequestURI() {
			case "/v1/matches/m/replay-ticket":
				ticket := protocol.ReplayTicket{Match: "m", Incarnation: "m@1", URLs: []string{"http://" + request.Host + "/first/"}}
				if hasFailed.Load() {
					ticket.Incarnation, ticket.URLs[0] = laterIncarnation, "http://"+request.Host+"/second/"
				}
				httpapi.WriteJSON(w, http.StatusOK, ticket)
			case "/first/replay?from=0s&layer_count=3":
				hasFailed.Store(true)
				_, _ = w.Write(encodeFrames(info, 1, 2, 3))
			case "/second/replay?from=3s&layer_count=3":
				_, _ = w.Write(protocol.AppendPrefixed(encodeFrames(info, 2, 3, 4), &protocol.ReplayEnd{FrameCount: 3}))
			default:
				httpapi.WriteError(w, protocol.Errorf(protocol.CodeUnauthorized, "expired"))
			}
		}))
		t.Cleanup(server.Close)
		reader, err := testenv.Must(New(Options{Coordinators: []string{server.URL}}))(t).Replay(t.Context(), "m", ReplayOptions{})
		var sequences []uint32
		for err == nil {
			var frame protocol.Frame
			if frame, err = reader.ReadFrame(); err == nil {
				sequences = append(sequences, frame.Sequence)
			}
		}
		testenv.RequireErrorContains(t, fmt.Errorf("%v %w", sequences, err), expected)
	}
}

func TestReplayErrorOmitsTheSignedURL(t *testing.T) {
	for name, handleReplay := range map[string]http.HandlerFunc{
		"closed connection": func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) },
		"proxy error":       func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusBadGateway) },
	} {
		relay := httptest.NewServer(handleReplay)
		t.Cleanup(relay.Close)
		coordinator := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			httpapi.WriteJSON(w, http.StatusOK, protocol.ReplayTicket{Match: "m", URLs: []string{relay.URL + protocol.RecordingPath + "SIGNATURE/"}})
		}))
		t.Cleanup(coordinator.Close)
		_, err := testenv.Must(New(Options{Coordinators: []string{coordinator.URL}}))(t).Replay(t.Context(), "m", ReplayOptions{})
		if err == nil || strings.Contains(err.Error(), "SIGNATURE") {
			t.Errorf("%s: error is %v; expected one without the signature", name, err)
		}
	}
}
