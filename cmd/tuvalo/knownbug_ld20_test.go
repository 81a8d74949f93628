//go:build knownbugs

package main

import (
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"testing"

	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/cluster/membership"
	"tuvalo.example/spectator/internal/netio/httpapi"
	"tuvalo.example/spectator/internal/testing/knownbug"
	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

// A rebuild from the archive nodes recovers the recordings, but no schedule.
func TestKnownBugLD20BackupBeforeTheRestoreDropsSchedules(t *testing.T) {
	archives := []string{"a"}
	recording := cluster.MatchRecord{Assignment: cluster.Assignment{Match: "played"}, State: protocol.MatchEnded}
	recording.Archives = archives
	schedule := cluster.MatchRecord{Assignment: cluster.Assignment{Match: "upcoming"}, State: protocol.MatchScheduled}
	command := backupCommand{Output: filepath.Join(t.TempDir(), "matches.gz")}
	backUpRecords := func(records ...cluster.MatchRecord) error {
		coordinator := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			httpapi.WriteJSON(w, http.StatusOK, membership.MatchPage{Records: records, ArchiveNodes: archives})
		}))
		defer coordinator.Close()
		command.Coordinator = []string{coordinator.URL}
		return command.Run(t.Context())
	}
	testenv.RequireNoError(t, backUpRecords(recording, schedule))
	var failures []string
	if backUpRecords(recording) == nil {
		failures = append(failures, "a backup without the schedule has replaced the file")
	}
	knownbug.Bug{ID: "LD20", Symptom: "has replaced the file"}.ExpectFailures(t, failures)
}
