//go:build knownbugs

package knownbugs

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"tuvalo.example/spectator/client"
	"tuvalo.example/spectator/internal/localcluster"
	"tuvalo.example/spectator/internal/testing/knownbug"
	"tuvalo.example/spectator/internal/testing/testcluster"
	"tuvalo.example/spectator/internal/testing/testenv"
)

func checkMetric(t *testing.T, node *localcluster.Node, name string, isExpected func(float64) bool) error {
	response := testenv.Must(http.Get(node.AdminURL + "/metrics"))(t)
	defer response.Body.Close()
	_, text, _ := strings.Cut(string(testenv.Must(io.ReadAll(response.Body))(t)), "\n"+name+" ")
	var value float64
	if testenv.Must(fmt.Sscan(text, &value))(t); !isExpected(value) {
		return fmt.Errorf("%s of %s is %v", name, node.ID, value)
	}
	return nil
}

func TestKnownBugHG69ViewerWaitsForAnEndThatItsOriginLostWithoutCoordinators(t *testing.T) {
	t.Parallel()
	RunIsolated(t, func() {
		c := testcluster.Start(t, localcluster.Spec{Origins: 2, Archives: 3})
		relayClient := testenv.Must(client.New(client.Options{Coordinators: []string{c.FindNode("relay-0").PublicURL}}))(t)
		defer relayClient.Close()
		publisher := c.StartMatch(t, "final")
		viewer := testcluster.StartViewer(t, relayClient, "final")
		relay := c.FindNode("relay-0")
		testenv.WaitUntil(t, testcluster.Timeout, func() error { // until the relay's snapshot has the match
			return cmp.Or(relayClient.Call(t.Context(), http.MethodPost, "/v1/matches/final/watch", "final", nil),
				checkMetric(t, relay, "tuvalo_relay_tickets_total", func(count float64) bool { return count > 0 }))
		})
		c.FindNode("coordinator-0").Kill()
		testenv.RequireNoError(t, publisher.Stop(testcluster.NewContext(t)))
		viewer.Close()
		for _, id := range []string{"origin-0", "origin-1"} {
			c.FindNode(id).Kill()
			testenv.RequireNoError(t, c.FindNode(id).Start())
		}
		testenv.WaitUntil(t, testcluster.Timeout, func() error {
			return checkMetric(t, relay, "tuvalo_hosted_matches", func(count float64) bool { return count == 0 })
		})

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
