package node

import (
	"context"
	"errors"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"testing"

	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/cluster/membership"
	"tuvalo.example/spectator/internal/netio/httpapi"
	"tuvalo.example/spectator/internal/testing/testenv"
)

func TestNodeStartsOnlyIfItsCoordinatorKnowsMatchKeys(t *testing.T) {
	for release, test := range map[string]struct {
		newHeartbeat func() any
		expected     error
	}{
		"8af61b8": {func() any { return new(cluster.NodeStatus) }, membership.ErrOldRelease},
		"3c65ee8": {func() any { return new(membership.Heartbeat) }, nil},
	} {
		t.Run(release, func(t *testing.T) {
			coordinator := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
				if err := httpapi.ReadJSON(request, 1<<20, test.newHeartbeat()); err != nil {
					httpapi.WriteError(w, err)
					return
				}
				// A node that accepts the reply exits without an error.
				httpapi.WriteJSON(w, http.StatusOK, membership.HeartbeatReply{Version: membership.Version{Generation: 1}, DrainRequested: true})
			}))
			defer coordinator.Close()
			config := Config{
				ID: "origin-0", DataDirectory: t.TempDir(), Coordinators: []string{coordinator.URL},
				PublicListen: "127.0.0.1:0", InternalListen: "127.0.0.1:0", AdminListen: "127.0.0.1:0",
			}
			runtime := testenv.Must(New(cluster.RoleOrigin, config, slog.New(slog.DiscardHandler)))(t)
			err := runtime.Run(t.Context(), func(ctx context.Context) error {
				<-ctx.Done()
				return nil
			})
			if !errors.Is(err, test.expected) {
				t.Errorf("error = %v, expected %v", err, test.expected)
			}
		})
	}
}
