package client

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"tuvalo.example/spectator/internal/netio/httpapi"
	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

// startRelays returns a client whose replay tickets list one relay for each of handlers, in order.
func startRelays(t *testing.T, handlers ...http.HandlerFunc) *Client {
	t.Helper()
	ticket := protocol.ReplayTicket{Match: "m"}
	for _, handler := range handlers {
		relay := httptest.NewServer(handler)
		t.Cleanup(relay.Close)
		ticket.URLs = append(ticket.URLs, relay.URL+"/")
	}
	coordinator := httptest.NewServer(serveJSON(ticket))
	t.Cleanup(coordinator.Close)
	return testenv.Must(New(Options{Coordinators: []string{coordinator.URL}}))(t)
}

func serveJSON(body any) http.HandlerFunc {
	return func(w http.ResponseWriter, _ *http.Request) { httpapi.WriteJSON(w, http.StatusOK, body) }
}

func serveMessages(messages ...protocol.Message) http.HandlerFunc {
	return func(w http.ResponseWriter, _ *http.Request) {
		for _, message := range messages {
			_, _ = w.Write(protocol.AppendPrefixed(nil, message))
		}
	}
}

func newChunk(sequence uint32, timestamp time.Duration) *protocol.Chunk {
	chunk := &protocol.Chunk{FrameSize: 1, Data: []byte{1}}
	chunk.Epoch, chunk.Sequence, chunk.Timestamp = 1, sequence, timestamp
	return chunk
}

func TestReplayResultAfterFailover(t *testing.T) {
	info, lostGap := &protocol.ReplayInfo{Match: "m"}, &protocol.ReplayGap{Epoch: 1, First: 2, Last: 2, Lost: true}
	first, second, third := newChunk(1, time.Second), newChunk(2, 2*time.Second), newChunk(3, 3*time.Second)
	unavailable := &protocol.Error{Code: protocol.CodeUnavailable, Message: "no archive node"}
	serveAll := serveMessages(info, first, second, third, &protocol.ReplayEnd{FrameCount: 3})
	closeConnection := func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) }
	crashAfterFirst := func(w http.ResponseWriter, request *http.Request) {
		if request.URL.Query().Get("from") != "0s" {
			closeConnection(w, request)
		}
		serveMessages(info, first)(w, request)
	}
	for _, test := range []struct {
		name, expected string
		isComplete     bool
		relays         []http.HandlerFunc
	}{
		{"loss before a truncation", "[1 3] data_loss", false, []http.HandlerFunc{
			serveMessages(info, first, lostGap, third), serveMessages(info, third, &protocol.ReplayEnd{FrameCount: 1}),
		}},
		{"error after a frame", "[1 2 3] EOF", true, []http.HandlerFunc{serveMessages(info, first, unavailable), serveAll}},
		{"failures before a frame", "[1 2 3] EOF", true, []http.HandlerFunc{
			serveMessages(), serveMessages(info), serveMessages(info, unavailable), serveAll,
		}},
		{"error on every relay", "no archive node", false, []http.HandlerFunc{
			serveMessages(info, first, unavailable), serveMessages(info, first, unavailable),
		}},
		{"connection closed without a response", "[1] the replay was interrupted", false, []http.HandlerFunc{crashAfterFirst}},
		{"resumed after the cursor", "[1] ", false, []http.HandlerFunc{
			crashAfterFirst, serveMessages(info, third, &protocol.ReplayEnd{FrameCount: 1}),
		}},
		{"resumed with lower timestamps", "[1] ", false, []http.HandlerFunc{
			crashAfterFirst, serveMessages(info, newChunk(1, 0), newChunk(2, time.Second), &protocol.ReplayEnd{FrameCount: 2}),
		}},
	} {
		t.Run(test.name, func(t *testing.T) {
			reader, err := startRelays(t, test.relays...).Replay(t.Context(), "m", ReplayOptions{})
			var sequences []uint32
			for err == nil {
				var frame protocol.Frame
				if frame, err = reader.ReadFrame(); err == nil {
					sequences = append(sequences, frame.Sequence)
				}
			}
			testenv.RequireErrorContains(t, fmt.Errorf("%v %w", sequences, err), test.expected)
			if errors.Is(err, io.EOF) != test.isComplete {
				t.Fatalf("errors.Is(%q, io.EOF) is %t", err, !test.isComplete)
			}
		})
	}
}

func TestIndexComesFromARelayThatReachesTheArchive(t *testing.T) {
	partial := protocol.RecordingIndex{Error: &protocol.Error{Code: protocol.CodeUnavailable}}
	serveComplete := serveJSON(protocol.RecordingIndex{Complete: true})
	for isComplete, serveLast := range map[bool]http.HandlerFunc{true: serveComplete, false: serveMessages()} {
		relayClient := startRelays(t, serveJSON(partial), serveMessages(), serveLast)
		recording := testenv.Must(relayClient.OpenRecording(t.Context(), "m"))(t)
		index := testenv.Must(recording.GetIndex(t.Context(), ""))(t)
		if index.Complete != isComplete || (index.Error == nil) != isComplete {
			t.Errorf("index is %+v; expected complete=%t", index, isComplete)
		}
	}
}

func TestOtherJSONOfACDNIsNoEmptyIndex(t *testing.T) {
	relayClient := startRelays(t, serveJSON(struct{}{}), serveJSON(protocol.RecordingIndex{Complete: true}))
	recording := testenv.Must(relayClient.OpenRecording(t.Context(), "m"))(t)
	if index := testenv.Must(recording.GetIndex(t.Context(), ""))(t); !index.Complete {
		t.Errorf("index is %+v; expected the relay's", index)
	}
}
