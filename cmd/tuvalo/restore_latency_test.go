package main

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/cluster/membership"
	"tuvalo.example/spectator/internal/netio/httpapi"
	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

// The coordinator computes how long the slowest working object store would take for a schedule's two lookups, and does not wait.
func TestRestoreFitsTheLookupsOfEachRequestIntoItsTimeout(t *testing.T) {
	const recordCount, lookupConcurrency, lookupTimeout, responseTimeout = 1000, 32, 3 * time.Second, 15 * time.Second
	var backup membership.MatchPage
	for index := range recordCount {
		assignment := cluster.Assignment{Match: fmt.Sprint("match-", index)}
		backup.Records = append(backup.Records, cluster.MatchRecord{Assignment: assignment, State: protocol.MatchScheduled})
	}
	var restoredIDs sync.Map
	coordinator := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		var page membership.MatchPage
		if request.URL.Path == "/v1/backup" {
			httpapi.WriteJSON(w, http.StatusOK, backup)
			return
		} else if err := httpapi.ReadJSON(request, 2*restoreBatchBytes, &page); err != nil {
			httpapi.WriteError(w, err)
			return
		}
		roundCount := 2 * ((len(page.Records) + lookupConcurrency - 1) / lookupConcurrency)
		if duration := time.Duration(roundCount) * lookupTimeout; duration >= responseTimeout {
			httpapi.WriteError(w, protocol.Errorf(protocol.CodeUnavailable, "the lookups of %d records take %v", len(page.Records), duration))
			return
		}
		for _, match := range page.Records {
			restoredIDs.Store(match.Match, true)
		}
		httpapi.WriteJSON(w, http.StatusOK, cluster.RestoreResult{RestoredCount: len(page.Records)})
	}))
	defer coordinator.Close()
	flags, path := clientFlags{Coordinator: []string{coordinator.URL}}, filepath.Join(t.TempDir(), "matches.gz")
	testenv.RequireNoError(t, (&backupCommand{clientFlags: flags, Output: path}).Run(t.Context()))
	testenv.RequireNoError(t, (&restoreCommand{clientFlags: flags, Input: path}).Run(t.Context()))
	for _, match := range backup.Records {
		if _, isRestored := restoredIDs.Load(match.Match); !isRestored {
			t.Fatalf("%s was not restored", match.Match)
		}
	}
}
