//go:build knownbugs

package coordinator

import (
	"net/http"
	"net/url"
	"testing"

	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/cluster/membership"
	"tuvalo.example/spectator/internal/netio/httpapi"
	"tuvalo.example/spectator/internal/testing/knownbug"
	"tuvalo.example/spectator/internal/testing/testenv"
)

func TestKnownBugWA273RelayOfAnotherClusterVersionIsNotInTheStatus(t *testing.T) {
	f := startFixture(t, singleSpec, Config{})
	heartbeat := membership.Heartbeat{Instance: 1}
	heartbeat.Node = cluster.Node{ID: "forgotten", Role: cluster.RoleRelay, InternalURL: "http://127.0.0.1:1", Live: true}
	address := testenv.Must(url.Parse(f.formatInternalURL(membership.HeartbeatPath)))(t)
	query := address.Query()
	query.Del(cluster.VersionParameter)
	address.RawQuery = query.Encode()
	testenv.RequireErrorContains(t, httpapi.CallJSON(t.Context(), f.httpClient, http.MethodPost, address.String(), heartbeat, nil), "version")
	started, _ := f.serversByID.Load("coordinator-0")
	started.(*server).refreshNodes()
	var failures []string
	if f.findNodeStatus("forgotten").ID == "" {
		failures = append(failures, "the status omits the relay whose heartbeat was refused")
	}
	knownbug.Bug{ID: "WA273", Symptom: "^the status omits"}.ExpectFailures(t, failures)
}
