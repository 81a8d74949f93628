//go:build knownbugs

package coordinator

import (
	"bufio"
	"fmt"
	"net"
	"net/http"
	"testing"
	"time"

	"tuvalo.example/spectator/internal/localcluster"
	"tuvalo.example/spectator/internal/testing/knownbug"
	"tuvalo.example/spectator/internal/testing/testenv"
)

func TestKnownBugLD2LateRequestWithoutARevisionUndoesAKeep(t *testing.T) {
	t.Parallel()
	const path = "/v1/matches/final/keep"
	f := startFixture(t, localcluster.Spec{Coordinators: 1, Origins: 1, Relays: 1, Archives: 3}, Config{AbandonTimeout: time.Hour})
	f.serveGrowingReplicas()
	f.startMatch(0, "final")
	address := f.coordinators[0].Public.String()
	delayed := testenv.Must(net.Dial("tcp", address))(t)
	defer delayed.Close()
	// The network delays the end of this request, and the FIN of a client that has timed out.
	testenv.Must(fmt.Fprintf(delayed, "DELETE %s HTTP/1.1\r\nHost: %s\r\n", path, address))(t)
	testenv.RequireNoError(t, f.callAPI(0, http.MethodPost, path, nil))
	testenv.Must(fmt.Fprint(delayed, "\r\n"))(t)
	response := testenv.Must(http.ReadResponse(bufio.NewReader(delayed), nil))(t)
	defer response.Body.Close()
	var failures []string
	if !new(f.getRecord(0, "final")).IsKept() {
		failures = append(failures, "the match is no longer kept")
	}
	knownbug.Bug{ID: "LD2", Symptom: "no longer kept"}.ExpectFailures(t, failures)
}
