//go:build knownbugs

package archive

import (
	"context"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"tuvalo.example/spectator/internal/coordinator/webhook"
	"tuvalo.example/spectator/internal/testing/knownbug"
	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

// The receiver stands for a network that delays match.saved until the deletion has returned.
func TestKnownBugWA33SavedEventInTransitFollowsADeletion(t *testing.T) {
	t.Parallel()
	d := startDeployment(t, Config{})
	deletionResults := make(chan error, 1)
	receiver := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		var event protocol.Event
		if json.NewDecoder(request.Body).Decode(&event) == nil && event.Type == protocol.EventSaved {
			ctx, cancel := context.WithTimeout(request.Context(), 8*time.Second)
			defer cancel()
			select {
			case deletionResults <- d.client.DeleteMatch(ctx, "final"):
			default:
			}
		}
	}))
	t.Cleanup(receiver.Close)
	secretPath := filepath.Join(t.TempDir(), "webhook.secret")
	testenv.RequireNoError(t, os.WriteFile(secretPath, []byte(strings.Repeat("abcd", 11)), 0o600))
	d.stopNode(coordinatorID)
	d.webhook = webhook.Config{URL: receiver.URL, SecretFiles: []string{secretPath}}
	d.startCoordinator()
	d.waitForFullReplication()
	testenv.RequireNoError(t, d.publishMatch("final").Finish(t.Context()))
	var failures []string
	select {
	case err := <-deletionResults:
		if err == nil {
			failures = append(failures, "the deletion succeeded before match.saved was delivered")
		}
	case <-time.After(testTimeout):
		t.Fatal("match.saved was not sent")
	}
	knownbug.Bug{ID: "WA33", Symptom: "^the deletion succeeded"}.ExpectFailures(t, failures)
}
