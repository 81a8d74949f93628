package e2e

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	standardwebhooks "github.com/standard-webhooks/standard-webhooks/libraries/go"

	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/localcluster"
	"tuvalo.example/spectator/internal/testing/testcluster"
	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

func TestWebhooksArriveSignedAndInOrderAcrossFailures(t *testing.T) {
	runInParallel(t, clusterCoreCount)
	const secret = "whsec_dGhpcyBzZWNyZXQgaXMgb25seSBmb3IgYSB0ZXN0"
	verifier := testenv.Must(standardwebhooks.NewWebhook(secret))(t)
	var isRefusing atomic.Bool
	var mutex sync.Mutex
	var ids []string
	var events []protocol.Event
	receiver := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		body, err := io.ReadAll(request.Body)
		if err != nil || isRefusing.Load() {
			w.WriteHeader(http.StatusBadGateway)
			return
		}
		var event protocol.Event
		if err := errors.Join(verifier.Verify(body, request.Header), json.Unmarshal(body, &event)); err != nil {
			t.Error(err)
		}
		mutex.Lock()
		defer mutex.Unlock()
		if id := request.Header.Get(standardwebhooks.HeaderWebhookID); !slices.Contains(ids, id) {
			ids, events = append(ids, id), append(events, event)
		}
	}))
	t.Cleanup(receiver.Close)
	var expected []protocol.EventType
	waitForEvents := func(further ...protocol.EventType) (last protocol.EventData) {
		t.Helper()
		expected = append(expected, further...)
		testenv.WaitUntil(t, testcluster.Timeout, func() error {
			mutex.Lock()
			defer mutex.Unlock()
			if !slices.EqualFunc(events, expected, func(event protocol.Event, eventType protocol.EventType) bool { return event.Type == eventType }) {
				return fmt.Errorf("events = %+v, expected %v", events, expected)
			}
			last = events[len(events)-1].Data
			return nil
		})
		return last
	}
	secretPath := filepath.Join(t.TempDir(), "secret")
	testenv.RequireNoError(t, os.WriteFile(secretPath, []byte(secret+"\r\n"), 0o600))
	c := testcluster.Start(t, localcluster.Spec{Coordinators: 3, Archives: 3, ConfigureNode: withFlags(cluster.RoleCoordinator,
		"--abandon-timeout=2s", "--webhook-url="+receiver.URL, "--webhook-secret-file="+secretPath)})

	testenv.RequireNoError(t, c.Client.ScheduleMatch(t.Context(), "final", protocol.Schedule{Title: "Final"}))
	for _, first := range []protocol.EventType{protocol.EventStarted, protocol.EventResumed} {
		testenv.Must(c.RunCommand(t, "publish", "--match=final", "--duration=200ms", "--bitrate-kbps=300", "--keep-open"))(t)
		waitForEvents(first, protocol.EventInterrupted)
	}

	isRefusing.Store(true)
	testenv.RequireNoError(t, c.Client.EndMatch(t.Context(), "final"))
	c.FindNode("coordinator-0").Kill() // the first to attempt each event
	isRefusing.Store(false)
	saved := waitForEvents(protocol.EventEnded, protocol.EventSaved)
	if saved.Match != "final" || saved.Title != "Final" || saved.Duration == 0 || saved.MissingFrameCount != 0 {
		t.Errorf("the last event has %+v, expected the whole recording of final", saved)
	}
}
