package coordinator

import (
	"net/http"
	"testing"
	"time"

	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/cluster/membership"
	"tuvalo.example/spectator/internal/netio/httpapi"
	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

func TestRelayCannotTakeTheIDOfAnotherRole(t *testing.T) {
	t.Parallel()
	f := startFixture(t, secureSpec, Config{})
	relayClient := httpapi.NewClient(f.loadSecurity(cluster.RoleRelay).InternalClientTLS(cluster.RoleCoordinator))
	defer relayClient.CloseIdleConnections()
	for _, id := range []string{"archive-0", "origin-0", "coordinator-0"} {
		heartbeat := membership.Heartbeat{Instance: 7}
		heartbeat.Node = cluster.Node{ID: id, Role: cluster.RoleRelay, InternalURL: f.layout.FindNode("relay-0").InternalURL, Live: true}
		heartbeat.Load.WallTime = time.Now()
		err := httpapi.CallJSON(t.Context(), relayClient, http.MethodPost, f.formatInternalURL(membership.HeartbeatPath), heartbeat, nil)
		testenv.RequireCode(t, err, protocol.CodeForbidden)
		requireEqual(t, "role of "+id, f.findNodeStatus(id).Role, f.layout.FindNode(id).Role)
	}
}
