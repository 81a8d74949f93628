//go:build knownbugs

package knownbugs

import (
	"context"
	"errors"
	"testing"
	"time"

	"tuvalo.example/spectator/client"
	"tuvalo.example/spectator/internal/localcluster"
	"tuvalo.example/spectator/internal/testing/knownbug"
	"tuvalo.example/spectator/internal/testing/testcluster"
	"tuvalo.example/spectator/internal/testing/testenv"
)

func TestKnownBugHG69ViewerWaitsForAnEndThatItsOriginLostWithoutCoordinators(t *testing.T) {
	t.Parallel()
	RunIsolated(t, func() {
		c := testcluster.Start(t, localcluster.Spec{Origins: 2, Archives: 3})
		relayClient := testenv.Must(client.New(client.Options{Coordinators: []string{c.FindNode("relay-0").PublicURL}}))(t)
		defer relayClient.Close()
		publisher := c.StartMatch(t, "final")
		viewer := testcluster.StartViewer(t, relayClient, "final")
		time.Sleep(3 * time.Second) // until the relay's snapshot has the match
		c.FindNode("coordinator-0").Kill()
		testenv.RequireNoError(t, publisher.Stop(testcluster.NewContext(t)))
		viewer.Close()
		for _, id := range []string{"origin-0", "origin-1"} {
			c.FindNode(id).Kill()
			testenv.RequireNoError(t, c.FindNode(id).Start())
		}
		time.Sleep(5 * time.Second) // exceeds the relay's lingerPeriod

		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		defer cancel()
		lateViewer, err := relayClient.Watch(ctx, "final", client.WatchOptions{})
		if err == nil {
			defer lateViewer.Close()
		}
		for err == nil {
			_, err = lateViewer.ReadFrame(ctx)
		}
		var failures []string
		if errors.Is(err, context.DeadlineExceeded) {
			failures = append(failures, "the viewer got neither an end nor an error within 5 s")
		}
		knownbug.Bug{ID: "HG69", Symptom: "neither an end nor an error", IsTimingDependent: true}.ExpectFailures(t, failures)
	})
}
