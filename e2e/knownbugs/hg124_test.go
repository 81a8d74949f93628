//go:build knownbugs

package knownbugs

import (
	"context"
	"fmt"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"testing"
	"time"

	"tuvalo.example/spectator/client"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/localcluster"
	"tuvalo.example/spectator/internal/testing/knownbug"
	"tuvalo.example/spectator/internal/testing/testcluster"
	"tuvalo.example/spectator/internal/testing/testenv"
)

// A proxy takes the coordinator from the viewer alone, so that no renewal can precede its failure.
func TestKnownBugHG124ViewerOfACoordinatorKeepsATicketWithOneRelay(t *testing.T) {
	t.Parallel()
	RunIsolated(t, func() {
		c := testcluster.Start(t, localcluster.Spec{Archives: 3, Relays: 2})
		c.StartMatch(t, "final")
		proxy := httptest.NewServer(httputil.NewSingleHostReverseProxy(testenv.Must(url.Parse(c.CoordinatorURLs()[0]))(t)))
		defer proxy.Close()
		viewerClient := testenv.Must(client.New(client.Options{Coordinators: []string{proxy.URL}}))(t)
		relays := c.ListNodes(cluster.RoleRelay)
		relays[1].Kill()
		testenv.WaitUntil(t, testcluster.Timeout, func() error {
			ticket, err := viewerClient.GetTicket(t.Context(), "final")
			if err != nil || len(ticket.Relays) == 1 && ticket.Relays[0].Node == relays[0].ID {
				return err
			}
			return fmt.Errorf("the ticket has the relays %v; expected only %s", ticket.Relays, relays[0].ID)
		})
		viewer := testenv.Must(viewerClient.Watch(t.Context(), "final", client.WatchOptions{}))(t)
		defer viewer.Close()
		testenv.Must(viewer.ReadFrame(t.Context()))(t)
		proxy.Close()
		testenv.RequireNoError(t, c.Start(testcluster.NewContext(t)))
		time.Sleep(10 * time.Second) // a viewer renews its ticket within 9 s of PeerAvailable
		relays[0].Kill()
		ctx, cancel := context.WithTimeout(t.Context(), 4*time.Second)
		defer cancel()
		for err := error(nil); err == nil; {
			_, err = viewer.ReadFrame(ctx)
		}
		var failures []string
		if status := viewer.Status(); status.LastError != nil {
			failures = append(failures, fmt.Sprintf("the viewer has no relay: %v", status.LastError))
		}
		knownbug.Bug{ID: "HG124", Symptom: "has no relay", IsTimingDependent: true}.ExpectFailures(t, failures)
	})
}
