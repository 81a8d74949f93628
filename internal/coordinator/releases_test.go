package coordinator

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/cluster/membership"
	"tuvalo.example/spectator/internal/netio/httpapi"
	"tuvalo.example/spectator/internal/testing/testenv"
)

func TestNodeOfAnOldReleaseIsRefusedAndStopsGrants(t *testing.T) {
	t.Parallel()
	f := startFixture(t, singleSpec, Config{})
	heartbeat := membership.Heartbeat{Instance: 1}
	heartbeat.Node = cluster.Node{ID: "old", Role: cluster.RoleOrigin, InternalURL: f.layout.FindNode("origin-0").InternalURL, Live: true}
	f.waitForCondition("grants are refused", func() bool {
		err := httpapi.CallJSON(t.Context(), f.httpClient, http.MethodPost, f.internalURLs[0]+membership.HeartbeatPath, heartbeat, nil)
		testenv.RequireErrorContains(t, err, "8af61b8")
		return strings.Contains(fmt.Sprint(f.callAPI(0, http.MethodPost, "/v1/matches/mixed/publish", nil)), `"old" is too old`)
	})
	f.startMatch(0, "later")
}
