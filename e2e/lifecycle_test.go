package e2e

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"tuvalo.example/spectator/client"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/localcluster"
	"tuvalo.example/spectator/internal/netio/httpapi"
	"tuvalo.example/spectator/internal/testing/testcluster"
	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

// withFlags returns a Spec.ConfigureNode that gives flags to the nodes of role.
func withFlags(role cluster.Role, flags ...string) func(*localcluster.NodeSpec) {
	return func(node *localcluster.NodeSpec) {
		if node.Role == role {
			node.Arguments = flags
		}
	}
}

func startWaiting(t *testing.T, c *testcluster.Cluster, match string) *client.Viewer {
	viewer := testenv.Must(c.Client.Watch(testcluster.NewContext(t), match, client.WatchOptions{Wait: true}))(t)
	t.Cleanup(viewer.Close)
	return viewer
}

func waitForViewerStatus(t *testing.T, viewer *client.Viewer, isExpected func(client.ViewerStatus) bool) {
	t.Helper()
	testenv.WaitUntil(t, testcluster.Timeout, func() error {
		if status := viewer.Status(); !isExpected(status) {
			return fmt.Errorf("viewer status = %+v", status)
		}
		return nil
	})
}

func waitOnRelay(t *testing.T, viewer *client.Viewer, state protocol.MatchState) {
	t.Helper()
	waitForViewerStatus(t, viewer, func(status client.ViewerStatus) bool { return status.Relay != "" && status.WaitState == state })
}

// readEpochs reads in the background. Its result waits for the end of the match, and requires frames of each expected epoch.
func readEpochs(t *testing.T, viewer *client.Viewer) func(expected ...uint32) {
	result, epochs, ctx := make(chan error, 1), map[uint32]bool{}, testcluster.NewContext(t)
	go func() {
		for {
			frame, err := viewer.ReadFrame(ctx)
			if err != nil {
				result <- err
				return
			}
			epochs[frame.Epoch] = true
		}
	}()
	return func(expected ...uint32) {
		t.Helper()
		if err := <-result; !errors.Is(err, io.EOF) {
			t.Fatalf("ReadFrame error = %v, expected the end of the match", err)
		}
		for _, epoch := range expected {
			if !epochs[epoch] {
				t.Errorf("the viewer received epochs %v, expected %v", epochs, expected)
			}
		}
	}
}

func getMatchInfo(t *testing.T, c *testcluster.Cluster, match string) (info protocol.MatchInfo) {
	testenv.WaitUntil(t, testcluster.Timeout, func() error {
		return c.Client.Call(t.Context(), http.MethodGet, "/v1/matches/"+match, match, &info)
	})
	return info
}

func TestViewersOfAScheduledMatchHoldReservationsAndFollowItToOtherOrigins(t *testing.T) {
	runInParallel(t, clusterCoreCount)
	c := testcluster.Start(t, localcluster.Spec{Origins: 3, ConfigureNode: withFlags(cluster.RoleRelay, "--max-egress-mbps=23")})
	testenv.Must(c.RunCommand(t, "schedule", "--match=final", "--title=Finale: Café", "--bitrate-kbps=8000"))(t)
	_, err := c.Client.Watch(t.Context(), "final", client.WatchOptions{})
	testenv.RequireCode(t, err, protocol.CodeUnknownMatch)
	var admitted []*client.Viewer
	for range 2 {
		admitted = append(admitted, startWaiting(t, c, "final"))
		waitOnRelay(t, admitted[len(admitted)-1], protocol.MatchScheduled)
	}
	refused := startWaiting(t, c, "final")
	waitForViewerStatus(t, refused, func(status client.ViewerStatus) bool { return status.IsFull })
	refused.Close()

	stopScheduledOrigins(t, c)
	c.StartMatch(t, "final", "--bitrate-kbps=300")
	for _, viewer := range admitted {
		testenv.Must(viewer.ReadFrame(testcluster.NewContext(t)))(t)
	}
	if info := getMatchInfo(t, c, "final"); info.Title != "Finale: Café" || info.State != protocol.MatchLive || info.Epoch != 1 {
		t.Errorf("match = %+v, expected epoch 1 to be live with its title", info)
	}
}

func TestOpenMatchIsInterruptedContinuedAndEndedOnRequest(t *testing.T) {
	runInParallel(t, clusterCoreCount)
	c := testcluster.Start(t, localcluster.Spec{Archives: 3, ConfigureNode: withFlags(cluster.RoleCoordinator, "--abandon-timeout=2s")})
	early := testenv.Must(c.StartClient("watch", "watch", "--match=final", "--wait"))(t)
	t.Cleanup(early.Kill)
	testenv.WaitUntil(t, testcluster.Timeout, func() error {
		if log := c.ReadLogs(t)["watch.log"]; !strings.Contains(log, "waiting") {
			return fmt.Errorf("watch printed %q", log)
		}
		return nil
	})
	testenv.Must(c.RunCommand(t, "publish", "--match=final", "--duration=500ms", "--bitrate-kbps=300", "--keep-open"))(t)
	firstEpoch := readRecording(t, c, "final")
	waiting := startWaiting(t, c, "final")
	requireEpochs := readEpochs(t, waiting)
	waitOnRelay(t, waiting, protocol.MatchInterrupted)
	late := startWaiting(t, c, "final")
	requireLateEpochs := readEpochs(t, late)
	waitOnRelay(t, late, protocol.MatchInterrupted)

	publisher := c.StartMatch(t, "final", "--bitrate-kbps=300")
	testcluster.StartViewer(t, c.Client, "final").WaitForFrames(t, 10) // it does not wait, so an old End would stop it
	for range 2 {
		testenv.Must(c.RunCommand(t, "end", "--match=final"))(t)
	}
	testenv.RequireErrorContains(t, publisher.Wait(testcluster.NewContext(t)), "ended on request")
	requireEpochs(2)
	requireLateEpochs(2)
	testenv.RequireNoError(t, early.Wait(testcluster.NewContext(t)))
	recording := readRecording(t, c, "final")
	if len(recording) <= len(firstEpoch) || !strings.HasPrefix(recording, firstEpoch) {
		t.Errorf("the recording has %d bytes, expected the %d of the first epoch and more", len(recording), len(firstEpoch))
	}

	wipeCoordinators(t, c)
	testenv.RequireNoError(t, c.Start(testcluster.NewContext(t)))
	requireRecording(t, c, "final", recording)
	_, err := c.RunCommand(t, "publish", "--match=final", "--duration=200ms")
	testenv.RequireErrorContains(t, err, string(protocol.CodeMatchEnded))
}

func TestPublisherAndViewerSurviveARestartOfUp(t *testing.T) {
	runInParallel(t, clusterCoreCount)
	binary, dataDirectory := testenv.BuildBinary(t, "tuvalo"), t.TempDir()
	// This cluster only reserves the port, and starts the publisher.
	layout := testenv.Must(localcluster.New(localcluster.Spec{Binary: binary, Directory: t.TempDir(), Coordinators: 1}))(t)
	t.Cleanup(layout.Close)
	t.Cleanup(func() { testcluster.PrintLogsOnFailure(t, layout.LogDirectory(), filepath.Join(dataDirectory, "logs")) })
	flags := []string{"--listen=" + layout.Nodes[0].Public.String(), "--relays=1", "--matches=0"}
	up := startUp(t, binary, dataDirectory, flags...)
	publisher := (&testcluster.Cluster{Cluster: layout, Client: up.client}).StartMatch(t, "final", "--bitrate-kbps=300")
	viewer := testcluster.StartViewer(t, up.client, "final")

	testenv.RequireNoError(t, up.stopWithSignal(t, syscall.SIGINT))
	up = startUp(t, binary, dataDirectory, flags...)
	viewer.WaitForFrames(t, 10)
	testenv.RequireNoError(t, publisher.Stop(testcluster.NewContext(t))) // it fails unless every frame is saved
	testenv.RequireNoError(t, up.stopWithSignal(t, syscall.SIGINT))
}

func TestRelayServesAnOutdatedRouteWithoutCoordinators(t *testing.T) {
	runInParallel(t, clusterCoreCount)
	c := testcluster.Start(t, localcluster.Spec{Origins: 4})
	testenv.Must(c.RunCommand(t, "schedule", "--match=final"))(t)
	outdated := testenv.Must(c.Client.GetWaitingTicket(t.Context(), "final"))(t)
	stopScheduledOrigins(t, c)
	c.StartMatch(t, "final", "--bitrate-kbps=300")
	waitForSnapshotTicket(t, c, func(ticket protocol.Ticket) bool { return ticket.State == "" })
	requireFrameWithoutCoordinator(t, c, outdated)
}

// requireFrameWithoutCoordinator kills the only coordinator, and then watches the match "final" with the ticket outdated.
func requireFrameWithoutCoordinator(t *testing.T, c *testcluster.Cluster, outdated protocol.Ticket) {
	c.ListNodes(cluster.RoleCoordinator)[0].Kill()
	viewer := testenv.Must(newFixedTicketClient(t, outdated).Watch(t.Context(), "final", client.WatchOptions{Wait: true}))(t)
	defer viewer.Close()
	testenv.Must(viewer.ReadFrame(testcluster.NewContext(t)))(t)
}

// newFixedTicketClient returns a client whose only server answers every request with ticket.
func newFixedTicketClient(t *testing.T, ticket protocol.Ticket) *client.Client {
	issuer := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		httpapi.WriteJSON(w, http.StatusOK, ticket)
	}))
	t.Cleanup(issuer.Close)
	return testenv.Must(client.New(client.Options{Coordinators: []string{issuer.URL}}))(t)
}

// stopScheduledOrigins makes the match "final" start on other origins than it was scheduled on.
func stopScheduledOrigins(t *testing.T, c *testcluster.Cluster) {
	var origins protocol.OriginList
	testenv.RequireNoError(t, c.Client.Call(t.Context(), http.MethodGet, "/v1/matches/final/origins", "final", &origins))
	for _, origin := range origins.Origins {
		testenv.RequireNoError(t, c.FindNode(origin.Node).Stop(testcluster.NewContext(t)))
	}
	testenv.WaitUntil(t, testcluster.Timeout, func() error {
		var status cluster.Status
		err := c.Client.Call(t.Context(), http.MethodGet, "/v1/status", "*", &status)
		for _, node := range status.Nodes {
			isStarved := slices.ContainsFunc(node.Load.Matches, func(load cluster.MatchLoad) bool { return load.State == protocol.StateStarved })
			if isStarved || node.Live && c.FindNode(node.ID).PID() == 0 {
				return fmt.Errorf("node = %+v, expected dead origins and a healthy relay", node)
			}
		}
		return err
	})
}
