//go:build knownbugs

package objecttier

import (
	"testing"

	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/testing/knownbug"
	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

func TestKnownBugHG301OneDamagedRecordFailsItsListPage(t *testing.T) {
	f := openMemoryFixture(t)
	f.putReleased("damaged")
	f.putReleased("intact")
	names, _, err := f.bucket.Client.ListNames(t.Context(), f.directory+"/records/damaged", "", 1)
	testenv.RequireNoError(t, err)
	testenv.RequireNoError(t, f.bucket.Client.PutObject(t.Context(), names[0], []byte("damaged")))
	var failures []string
	query := cluster.ListQuery{States: []protocol.MatchState{protocol.MatchEnded}, Limit: 10}
	if _, _, err := f.CompletePage(t.Context(), query, nil, ""); err != nil {
		failures = append(failures, err.Error())
	}
	knownbug.Bug{ID: "HG301", Symptom: "the object store does not answer"}.ExpectFailures(t, failures)
}
