package archive

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"tuvalo.example/spectator/internal/coordinator/webhook"
	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

// A network can delay match.saved until a deletion has returned. Only the versions then show their order.
func TestEventInTransitHasALowerVersionThanTheDeletion(t *testing.T) {
	t.Parallel()
	d := startDeployment(t, Config{})
	events := make(chan protocol.Event, 1)
	receiver := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		var event protocol.Event
		if json.NewDecoder(request.Body).Decode(&event) == nil && event.Type == protocol.EventSaved {
			select {
			case events <- event:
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
	select {
	case event := <-events:
		response := testenv.Must(d.client.Do(t.Context(), http.MethodDelete, "/v1/matches/final", "final"))(t)
		defer response.Body.Close()
		version := testenv.Must(strconv.ParseUint(response.Header.Get(protocol.MatchVersionHeader), 10, 64))(t)
		if event.Data.Version == 0 || event.Data.Version >= version {
			t.Errorf("match.saved has version %d and the deletion %d; expected the deletion's to be higher", event.Data.Version, version)
		}
	case <-time.After(testTimeout):
		t.Fatal("match.saved was not sent")
	}
}

// A coordinator cannot tell its disk's block-level snapshot from a power loss at that moment.
func TestChangesOfSchedulesSurviveARollbackOfEtcd(t *testing.T) {
	t.Parallel()
	d := startDeployment(t, Config{})
	for _, id := range []string{"cancelled", "changed"} {
		testenv.RequireNoError(t, d.client.ScheduleMatch(t.Context(), id, protocol.Schedule{Title: "old"}))
	}
	snapshot := d.copyCoordinatorDisk()
	d.waitForFullReplication()
	for _, id := range []string{"added", "changed"} {
		testenv.RequireNoError(t, d.client.ScheduleMatch(t.Context(), id, protocol.Schedule{Title: "new"}))
	}
	testenv.RequireNoError(t, d.client.EndMatch(t.Context(), "cancelled"))
	for _, disk := range []string{snapshot, t.TempDir()} {
		d.restoreCoordinatorDisk(disk)
		d.waitForFullReplication()
		var actual []string
		for _, match := range testenv.Must(d.listRecords("scheduled"))(t) {
			actual = append(actual, match.Match+" "+match.Title)
		}
		if expected := []string{"added new", "changed new"}; !slices.Equal(actual, expected) {
			t.Errorf("the schedules are %q, expected %q", actual, expected)
		}
	}
}

func TestChangeOfAScheduleAfterARollbackOfEtcdOutlastsTheLostChanges(t *testing.T) {
	t.Parallel()
	d := startDeployment(t, Config{})
	scheduleMatch := func(title string) {
		testenv.WaitUntil(t, testTimeout, func() error { return d.client.ScheduleMatch(t.Context(), "final", protocol.Schedule{Title: title}) })
	}
	scheduleMatch("first")
	snapshot := d.copyCoordinatorDisk()
	delay := protocol.Milliseconds(60_000)
	testenv.RequireNoError(t, d.client.ScheduleMatch(t.Context(), "final", protocol.Schedule{Delay: &delay}))
	for _, title := range []string{"second", "third", "fourth", "fifth"} {
		scheduleMatch(title)
	}
	d.waitForFullReplication()
	for _, a := range d.archives {
		d.stopNode(a.id)
	}
	d.restoreCoordinatorDisk(snapshot)
	scheduleMatch("latest")
	for _, a := range d.archives {
		d.startArchive(a)
	}
	testenv.WaitUntil(t, testTimeout, func() error { // only the archive nodes know the delay
		records, err := d.listRecords("scheduled")
		if len(records) != 1 || records[0].Title != "latest" || records[0].ScheduledDelay != delay {
			return fmt.Errorf("the schedules are %+v (%w), expected one with the title latest and the delay %d", records, err, delay)
		}
		return nil
	})
}
