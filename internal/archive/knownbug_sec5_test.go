//go:build knownbugs

package archive

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"tuvalo.example/spectator/internal/archive/nodeapi"
	"tuvalo.example/spectator/internal/archive/record"
	"tuvalo.example/spectator/internal/netio/httpapi"
	"tuvalo.example/spectator/internal/testing/archivetest"
	"tuvalo.example/spectator/internal/testing/knownbug"
	"tuvalo.example/spectator/internal/testing/testenv"
)

func TestKnownBugSEC5MatchWithMillionsOfGapsBreaksTheInventory(t *testing.T) {
	const gapCount, batchSize, firstSequence = 1_800_000, 100_000, 1_000_000_000
	c := startCluster(t, Config{SweepInterval: time.Hour})
	frame := record.Record{Type: record.TypeFrame, Match: "gaps", Frame: archivetest.NewFrame("gaps", 1, 2)}
	frame.Sequence, frame.Payload = firstSequence, []byte{0}
	for range gapCount / batchSize {
		batch := make([]record.Record, batchSize)
		for index := range batch {
			frame.Reference, frame.Sequence = frame.Sequence, frame.Sequence+2
			frame.Timestamp += archivetest.FrameInterval
			batch[index] = frame
		}
		testenv.RequireNoError(t, c.nodes["a"].store.Merge(t.Context(), batch...))
	}
	// Without a connection, no timeout can precede the size limit.
	response := httptest.NewRecorder()
	httpapi.WriteJSON(response, http.StatusOK, testenv.Must(c.nodes["a"].listInventory(t.Context(), nodeapi.InventoryQuery{}))(t))
	var failures []string
	if err := httpapi.ReadResponse(response.Result(), nil); err != nil {
		failures = append(failures, err.Error())
	}
	knownbug.Bug{ID: "SEC5", Symptom: "body too large"}.ExpectFailures(t, failures)
}
