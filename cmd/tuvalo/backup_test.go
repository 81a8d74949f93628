package main

import (
	"bytes"
	"cmp"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/cluster/membership"
	"tuvalo.example/spectator/internal/netio/httpapi"
	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

func TestBackupOfCoordinatorsWithoutTheirDataReplacesNoFile(t *testing.T) {
	newPage := func(id string, archives ...string) *membership.MatchPage {
		var match cluster.MatchRecord
		match.Match, match.Archives = id, archives
		return &membership.MatchPage{Records: []cluster.MatchRecord{match}, ArchiveNodes: archives}
	}
	withSchedule := newPage("final", "a")
	withSchedule.Records = append(withSchedule.Records, cluster.MatchRecord{Assignment: cluster.Assignment{Match: "upcoming"}, State: protocol.MatchScheduled})
	for name, test := range map[string]struct {
		previous   *membership.MatchPage
		next       *membership.MatchPage
		deleted    []protocol.MatchInfo
		isReplaced bool
	}{
		"lost schedule":      {previous: withSchedule, next: newPage("final", "a"), deleted: []protocol.MatchInfo{{Match: "other"}}},
		"played schedule":    {previous: withSchedule, next: newPage("upcoming", "a"), isReplaced: true},
		"cancelled schedule": {previous: withSchedule, next: newPage("final", "a"), deleted: []protocol.MatchInfo{{Match: "upcoming"}}, isReplaced: true},
		"forgotten schedule": {
			previous: withSchedule, next: newPage("final", "a"), deleted: make([]protocol.MatchInfo, cluster.DeletedRecordLimit), isReplaced: true,
		},
		"no record":     {next: &membership.MatchPage{ArchiveNodes: []string{"a"}}},
		"unknown nodes": {next: newPage("later", "b")},
		"later match":   {next: newPage("later", "a"), isReplaced: true},
		"all deleted":   {next: &membership.MatchPage{ArchiveNodes: []string{"a"}}, deleted: make([]protocol.MatchInfo, 1), isReplaced: true},
	} {
		t.Run(name, func(t *testing.T) {
			var page atomic.Pointer[membership.MatchPage]
			coordinator := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
				if request.URL.Path == "/v1/backup" {
					httpapi.WriteJSON(w, http.StatusOK, page.Load())
				} else {
					httpapi.WriteJSON(w, http.StatusOK, protocol.MatchList{Matches: test.deleted})
				}
			}))
			defer coordinator.Close()
			command := backupCommand{Output: filepath.Join(t.TempDir(), "matches.gz")}
			command.Coordinator = []string{coordinator.URL}
			page.Store(cmp.Or(test.previous, newPage("final", "a")))
			testenv.RequireNoError(t, command.Run(t.Context()))
			before := testenv.Must(os.ReadFile(command.Output))(t)

			page.Store(test.next)
			err := command.Run(t.Context())
			isReplaced := !bytes.Equal(before, testenv.Must(os.ReadFile(command.Output))(t))
			if isReplaced != test.isReplaced || (err == nil) != test.isReplaced {
				t.Errorf("replaced = %v with error %v, expected %v", isReplaced, err, test.isReplaced)
			}
		})
	}
}

// New coordinators need an election, and then wait for the nodes of the lost data, which outlasts one call of Client.Post.
func TestRestoreWaitsUntilTheNodesHaveRegistered(t *testing.T) {
	t.Parallel()
	getRegistrationTime := sync.OnceValue(func() time.Time { return time.Now().Add(5500 * time.Millisecond) })
	coordinator := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		if time.Now().Before(getRegistrationTime()) {
			httpapi.WriteError(w, protocol.Errorf(protocol.CodeOverloaded, "the nodes are registering"))
		} else {
			httpapi.WriteJSON(w, http.StatusOK, cluster.RestoreResult{})
		}
	}))
	defer coordinator.Close()
	command := restoreCommand{WithoutBackup: true}
	command.Coordinator = []string{coordinator.URL}
	testenv.RequireNoError(t, command.Run(t.Context()))
}
