package e2e

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"testing"

	"tuvalo.example/spectator/client"
	"tuvalo.example/spectator/internal/auth"
	"tuvalo.example/spectator/internal/localcluster"
	"tuvalo.example/spectator/internal/testing/testcluster"
	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

// newRelayClient returns a client that knows only relay-0, with tokens of scope for tokenMatch, or none.
func newRelayClient(t *testing.T, c *testcluster.Cluster, scope auth.Scope, tokenMatch string) *client.Client {
	t.Helper()
	options := client.Options{Coordinators: []string{c.FindNode("relay-0").PublicURL}, TLS: c.ClientTLS}
	if scope != "" {
		options.Token = func(context.Context, string) (string, error) { return c.MintToken(scope, tokenMatch) }
	}
	relayClient := testenv.Must(client.New(options))(t)
	t.Cleanup(relayClient.Close)
	return relayClient
}

// waitForSnapshotTicket waits until relay-0 issues a ticket for match "final" that isExpected, without a coordinator.
func waitForSnapshotTicket(t *testing.T, c *testcluster.Cluster, isExpected func(protocol.Ticket) bool) {
	t.Helper()
	watcher := newRelayClient(t, c, auth.ScopeWatch, "final")
	readTicketCount := func() string {
		_, rest, _ := strings.Cut(fetchAdminPage(t, c.FindNode("relay-0"), "/metrics"), "\ntuvalo_relay_tickets_total ")
		count, _, _ := strings.Cut(rest, "\n")
		return count
	}
	testenv.WaitUntil(t, testcluster.Timeout, func() error {
		countBefore := readTicketCount()
		ticket, err := watcher.GetWaitingTicket(t.Context(), "final")
		if err == nil && (!isExpected(ticket) || readTicketCount() == countBefore) {
			err = fmt.Errorf("ticket %+v is unexpected, or was forwarded", ticket)
		}
		return err
	})
}

func TestRelayServesTheAPIWithAndWithoutCoordinators(t *testing.T) {
	runInParallel(t, clusterCoreCount)
	c := testcluster.Start(t, localcluster.Spec{Archives: 3, TLS: true})
	ctx, admin := testcluster.NewContext(t), newRelayClient(t, c, auth.ScopeAdmin, auth.AnyMatch)
	watcher := newRelayClient(t, c, auth.ScopeWatch, auth.AnyMatch)
	var scheduled protocol.MatchInfo
	testenv.RequireNoError(t, admin.Post(ctx, "/v1/matches/next/schedule", "next", protocol.Schedule{Title: "Next"}, &scheduled))
	c.StartMatch(t, "final")
	testenv.RequireNoError(t, admin.Call(ctx, http.MethodGet, "/v1/matches/final/replay?to=100ms", "final", nil))
	testenv.RequireCode(t, watcher.Call(ctx, http.MethodGet, "/v1/status", "*", nil), protocol.CodeForbidden)
	requireTicketError := func(asker *client.Client, match string, expected protocol.ErrorCode) {
		t.Helper()
		_, err := asker.GetTicket(ctx, match)
		testenv.RequireCode(t, err, expected)
	}
	requireTicketError(watcher, "missing", protocol.CodeUnknownMatch)
	requireTicketError(watcher, "next", protocol.CodeUnknownMatch)
	waitForSnapshotTicket(t, c, func(ticket protocol.Ticket) bool { return !ticket.Full })

	live := testenv.Must(watcher.ListMatches(ctx, protocol.MatchLive))(t)
	testenv.RequireNoError(t, watcher.Call(ctx, http.MethodGet, "/v1/matches/next", "next", &scheduled))

	c.FindNode("coordinator-0").Kill()
	testenv.WaitUntil(t, testcluster.Timeout, func() error {
		if stale, err := watcher.ListMatches(ctx, protocol.MatchLive); err == nil {
			return fmt.Errorf("the relay lists %+v without a coordinator", stale)
		}
		return nil
	})
	testenv.RequireCode(t, watcher.Call(ctx, http.MethodGet, "/v1/matches/next", "next", nil), protocol.CodeUnavailable)
	testenv.RequireNoError(t, watcher.Call(ctx, http.MethodGet, "/readyz", "*", nil))
	testcluster.StartViewer(t, watcher, "final").RequireEveryFrame(t, 10)
	waiting := testenv.Must(watcher.GetWaitingTicket(ctx, "next"))(t)
	if len(live) != 1 || live[0].Match != "final" || waiting.State != protocol.MatchScheduled || scheduled.Title != "Next" {
		t.Errorf("live matches %+v, waiting ticket %+v, scheduled match %+v", live, waiting, scheduled)
	}
	requireTicketError(watcher, "missing", protocol.CodeUnavailable)
	requireTicketError(watcher, "next", protocol.CodeUnavailable)
	anonymous, otherMatch := newRelayClient(t, c, "", ""), newRelayClient(t, c, auth.ScopeWatch, "other")
	requireTicketError(newRelayClient(t, c, auth.ScopeReplay, "final"), "final", protocol.CodeForbidden)
	for asker, expected := range map[*client.Client]protocol.ErrorCode{
		anonymous: protocol.CodeUnauthorized, otherMatch: protocol.CodeForbidden,
	} {
		requireTicketError(asker, "final", expected)
		testenv.RequireCode(t, asker.Call(ctx, http.MethodGet, "/v1/matches", "*", nil), expected)
		testenv.RequireCode(t, asker.Call(ctx, http.MethodGet, "/v1/matches/final", "final", nil), expected)
	}
}

func TestLateViewerGetsTheEndOfAMatchThatEndedWithoutCoordinators(t *testing.T) {
	runInParallel(t, clusterCoreCount)
	c := testcluster.Start(t, localcluster.Spec{Origins: 1, Relays: 1, Archives: 3})
	publisher := c.StartMatch(t, "final", "--bitrate-kbps=300")
	waitForSnapshotTicket(t, c, func(protocol.Ticket) bool { return true })
	relayClient := newRelayClient(t, c, "", "")
	earlyViewer := testcluster.StartViewer(t, relayClient, "final")
	c.FindNode("coordinator-0").Kill()
	testenv.RequireNoError(t, publisher.Stop(testcluster.NewContext(t)))
	earlyViewer.Close()
	requireEndForLateViewer(t, c, relayClient)
}

// The ticket stands for one from a snapshot that the coordinator had no time to replace.
func TestLateViewerGetsTheEndThatACoordinatorRecordedJustBeforeItFailed(t *testing.T) {
	runInParallel(t, clusterCoreCount)
	c := testcluster.Start(t, localcluster.Spec{Origins: 1, Relays: 1, Archives: 3})
	publisher := c.StartMatch(t, "final", "--bitrate-kbps=300")
	testcluster.StartViewer(t, c.Client, "final").Close()
	outdated := testenv.Must(c.Client.GetTicket(t.Context(), "final"))(t)
	testenv.RequireNoError(t, publisher.Stop(testcluster.NewContext(t)))
	c.FindNode("coordinator-0").Kill()
	requireEndForLateViewer(t, c, newFixedTicketClient(t, outdated))
}

// requireEndForLateViewer joins once no node hosts the match any more.
func requireEndForLateViewer(t *testing.T, c *testcluster.Cluster, viewerClient *client.Client) {
	t.Helper()
	testenv.WaitUntil(t, testcluster.Timeout, func() error {
		for _, id := range []string{"relay-0", "origin-0"} {
			if count := readUnlabeledMetric(t, c.FindNode(id), "tuvalo_hosted_matches"); count > 0 {
				return fmt.Errorf("%s still holds %v matches", id, count)
			}
		}
		return nil
	})
	ctx := testcluster.NewContext(t)
	viewer := testenv.Must(viewerClient.Watch(ctx, "final", client.WatchOptions{}))(t)
	defer viewer.Close()
	if _, err := viewer.ReadFrame(ctx); !errors.Is(err, io.EOF) {
		t.Errorf("ReadFrame error = %v, expected the end of the match", err)
	}
}

// A proxy takes the coordinator from the viewer alone, so that no renewal can precede its failure.
func TestViewerOfAFailedCoordinatorLearnsOfASecondRelayFromItsFirst(t *testing.T) {
	runInParallel(t, clusterCoreCount)
	c := testcluster.Start(t, localcluster.Spec{Archives: 3, Relays: 2})
	c.StartMatch(t, "final", "--bitrate-kbps=300")
	proxy := httptest.NewServer(httputil.NewSingleHostReverseProxy(testenv.Must(url.Parse(c.CoordinatorURLs()[0]))(t)))
	defer proxy.Close()
	viewerClient := testenv.Must(client.New(client.Options{Coordinators: []string{proxy.URL}}))(t)
	first, second := c.FindNode("relay-0"), c.FindNode("relay-1")
	second.Kill()
	hasOnlyFirstRelay := func(ticket protocol.Ticket) bool { return len(ticket.Relays) == 1 && ticket.Relays[0].Node == first.ID }
	waitForSnapshotTicket(t, c, hasOnlyFirstRelay)
	viewer := testcluster.StartViewer(t, viewerClient, "final")
	proxy.Close()
	testenv.RequireNoError(t, c.Start(testcluster.NewContext(t)))
	testenv.WaitUntil(t, testcluster.Timeout, func() error {
		if readUnlabeledMetric(t, second, "tuvalo_fanout_standbys") == 0 {
			return errors.New("the second relay has no standby")
		}
		return nil
	})
	first.Kill()
	viewer.WaitForFrames(t, 30)
}

func TestFullRelayServesThePageAndSaysThatItIsFull(t *testing.T) {
	runInParallel(t, clusterCoreCount)
	c := testcluster.Start(t, localcluster.Spec{Archives: 3, ConfigureNode: func(node *localcluster.NodeSpec) {
		node.Environment = []string{"TUVALO_MAX_VIEWERS=1"}
	}})
	ctx, watcher := testcluster.NewContext(t), newRelayClient(t, c, "", "")
	c.StartMatch(t, "final")
	viewer := testcluster.StartViewer(t, watcher, "final")
	waitForSnapshotTicket(t, c, func(ticket protocol.Ticket) bool { return ticket.Full })
	response := testenv.Must(watcher.Do(ctx, http.MethodGet, "/watch?match=final", "final"))(t)
	defer response.Body.Close()
	if page := testenv.Must(io.ReadAll(response.Body))(t); !strings.Contains(string(page), "</html>") {
		t.Errorf("the page is %q", page)
	}
	viewer.RequireEveryFrame(t, 5)

	// Without a coordinator, the relay cannot learn that capacity has become free.
	c.FindNode("coordinator-0").Kill()
	viewer.Close()
	testcluster.StartViewer(t, watcher, "final")
}

func TestRelayIssuesTicketsForAWatchedInterruptedMatch(t *testing.T) {
	runInParallel(t, clusterCoreCount)
	c := testcluster.Start(t, localcluster.Spec{Archives: 3, ConfigureNode: func(node *localcluster.NodeSpec) {
		node.Environment = []string{"TUVALO_ABANDON_TIMEOUT=2s"}
	}})
	ctx, watcher := testcluster.NewContext(t), newRelayClient(t, c, "", "")
	publisher := c.StartMatch(t, "final")
	// Only a waiting viewer stays through the interruption.
	viewer := testenv.Must(watcher.Watch(ctx, "final", client.WatchOptions{Wait: true}))(t)
	defer viewer.Close()
	testenv.Must(viewer.ReadFrame(ctx))(t)
	go func() {
		for err := error(nil); err == nil; {
			_, err = viewer.ReadFrame(ctx)
		}
	}()
	publisher.Kill()
	waitForSnapshotTicket(t, c, func(ticket protocol.Ticket) bool { return ticket.State == protocol.MatchInterrupted })
	_, err := watcher.GetTicket(ctx, "final")
	testenv.RequireCode(t, err, protocol.CodeMatchEnded)
}
