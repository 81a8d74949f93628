package archive

import (
	"net/http"
	"testing"

	"tuvalo.example/spectator/internal/archive/nodeapi"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/testing/testenv"
)

// fetchKeptRecord keeps the match "final", and returns its record.
func (d *deployment) fetchKeptRecord() (match cluster.MatchRecord) {
	d.waitForCall(http.MethodPost, "/v1/matches/final/keep", nil)
	d.waitForCall(http.MethodGet, "/v1/matches/final/assignment", &match)
	return match
}

// The cancellation has reached only the third node and an etcd that is lost. That node returns after the next keep.
func TestUnconfirmedCancellationDoesNotUndoALaterKeep(t *testing.T) {
	t.Parallel()
	d := startDeployment(t, Config{})
	testenv.RequireNoError(t, d.publishMatch("final").Finish(t.Context()))
	cancelled := d.fetchKeptRecord()
	cancelled.KeepVersion++
	kept := d.fetchKeptRecord()

	nodes := nodeapi.NewClient(d.originRuntime.Membership.View, nil)
	defer nodes.Close()
	var response nodeapi.Response[[]nodeapi.Replica]
	testenv.WaitUntil(t, testTimeout, func() error {
		records := []cluster.MatchRecord{kept, cancelled}
		response = <-nodeapi.CallNodes[[]nodeapi.Replica](t.Context(), nodes, kept.Archives[2:], nodeapi.RecordsPath, records)
		return response.Err
	})
	if held := response.Body[1].Summary.Record; !held.IsKept() {
		t.Errorf("keep_version %d has undone the later keep, which has %d", held.KeepVersion, kept.KeepVersion)
	}
}
