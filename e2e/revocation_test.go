package e2e

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"tuvalo.example/spectator/client"
	"tuvalo.example/spectator/internal/auth"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/localcluster"
	"tuvalo.example/spectator/internal/netio/wsconn"
	"tuvalo.example/spectator/internal/testing/testcluster"
	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

func mintViewerToken(t *testing.T, c *testcluster.Cluster, subject string) string {
	return testenv.Must(c.Minter.MintForViewer("watch replay", auth.AnyMatch, auth.Viewer{Subject: subject}, time.Hour))(t)
}

func newViewerClient(t *testing.T, c *testcluster.Cluster, token string) *client.Client {
	options := client.Options{Coordinators: c.CoordinatorURLs(), TLS: c.ClientTLS, Token: client.StaticToken(token)}
	viewerClient := testenv.Must(client.New(options))(t)
	t.Cleanup(viewerClient.Close)
	return viewerClient
}

// waitForSubscriptions waits until every relay of the ticket answers a subscription with expected, and
// returns the connections. A relay that does not know the revocations yet may answer CodeUnavailable.
func (f *secureFixture) waitForSubscriptions(
	t *testing.T, subscribe protocol.Subscribe, expected protocol.ErrorCode,
) (connections []*wsconn.Conn) {
	subscribe.Match, subscribe.Route = "final", f.ticket.Route
	for _, relay := range f.ListNodes(cluster.RoleRelay) {
		testenv.WaitUntil(t, testcluster.Timeout, func() error {
			conn := f.openSocket(t, protocol.NewEndpoint(relay.ID, relay.PublicURL, protocol.SubscribePath).URL, &subscribe)
			err := readHandshakeResult(conn)
			if err == nil && expected != "" {
				t.Fatalf("%s admitted the viewer; expected %s", relay.ID, expected)
			} else if err != nil && protocol.AsError(err).Code != expected {
				conn.Close()
				return fmt.Errorf("%s: %w", relay.ID, err)
			}
			connections = append(connections, conn)
			return nil
		})
	}
	return connections
}

func TestRevokedSubjectIsRemovedUntilTheRevocationIsLifted(t *testing.T) {
	runInParallel(t, clusterCoreCount)
	const subject = "players/Zoë 7?&"
	f, ctx := startSecureFixture(t, localcluster.Spec{Relays: 2, Archives: 3}), testcluster.NewContext(t)
	// The recording exceeds the socket buffers, so its response is in progress until it is read.
	testenv.Must(f.RunCommand(t, "publish", "--match=earlier", "--duration=2s", "--bitrate-kbps=8000"))(t)
	token := strings.TrimSpace(testenv.Must(f.RunCommand(t, "token", "--scope=watch,replay", "--match=*", "--subject="+subject,
		"--token-key="+f.Spec.CredentialsDirectory+"/token.key"))(t))
	sockets := append(f.waitForSubscriptions(t, protocol.Subscribe{Token: token, Paused: true}, ""),
		f.waitForSubscriptions(t, protocol.Subscribe{Token: token, Paused: true, Standby: true}, "")...)
	removedClient, otherClient := newViewerClient(t, f.Cluster, token), newViewerClient(t, f.Cluster, mintViewerToken(t, f.Cluster, "other"))
	other := testcluster.StartViewer(t, otherClient, "final")
	removed := testenv.Must(removedClient.Watch(ctx, "final", client.WatchOptions{}))(t)
	defer removed.Close()
	testenv.Must(removed.ReadFrame(ctx))(t)
	replay := testenv.Must(removedClient.Replay(ctx, "earlier", client.ReplayOptions{}))(t)
	defer replay.Close()

	testenv.Must(f.RunCommand(t, "revoke", "--subject="+subject, "--until=2999-01-02T03:04:05Z"))(t)
	revokedAt := time.Now()
	for _, socket := range sockets {
		testenv.RequireCode(t, readUntilError(socket), protocol.CodeRevoked)
	}
	t.Logf("both relays closed the connections within %v", time.Since(revokedAt))
	var liveErr, replayErr error
	for liveErr == nil {
		_, liveErr = removed.ReadFrame(ctx)
	}
	for replayErr == nil {
		_, replayErr = replay.ReadFrame()
	}
	_, ticketErr := removedClient.GetTicket(ctx, "final")
	_, recordingErr := removedClient.OpenRecording(ctx, "earlier")
	for _, err := range []error{liveErr, replayErr, ticketErr, recordingErr} {
		testenv.RequireCode(t, err, protocol.CodeRevoked)
		testenv.RequireErrorContains(t, err, "until 2999-01-02T03:04:05Z")
	}
	other.WaitForFrames(t, 15)
	testenv.Must(otherClient.OpenRecording(ctx, "earlier"))(t)

	for _, node := range f.Nodes {
		node.Kill()
	}
	testenv.RequireNoError(t, f.Start(testcluster.NewContext(t)))
	f.waitForSubscriptions(t, protocol.Subscribe{Token: token}, protocol.CodeRevoked)
	if output := testenv.Must(f.RunCommand(t, "revoke", "--list"))(t); output != `"`+subject+`" is revoked until 2999-01-02T03:04:05Z.`+"\n" {
		t.Errorf("the list is %q", output)
	}
	testenv.Must(f.RunCommand(t, "revoke", "--subject="+subject, "--cancel"))(t)
	f.waitForSubscriptions(t, protocol.Subscribe{Token: token, Paused: true, Standby: true}, "")
	if revocations := testenv.Must(f.Client.ListRevocations(testcluster.NewContext(t)))(t); len(revocations) > 0 {
		t.Errorf("the revocations are %v; expected none", revocations)
	}
}

func TestBrowserPlayerStopsWhenItsSubjectIsRevoked(t *testing.T) {
	runInParallel(t, browserCoreCount)
	m := startBrowserMatch(t, localcluster.Spec{Relays: 2, Archives: 3, TLS: true}, smallMatchKbps)
	token := mintViewerToken(t, m.cluster, "42")
	m.runScript("await embedPlayer(%q, {match: 'final'}, () => %q)", m.coordinatorURL, token)
	m.waitForPictures(15)
	revocation := protocol.Revocation{Subject: "42", Until: time.Now().Add(time.Hour)}
	testenv.RequireNoError(t, m.cluster.Client.RevokeSubject(testcluster.NewContext(t), revocation))
	const isRemoved = "player.error?.code === 'revoked' && getMessage().includes('has removed you')"
	m.waitUntil(isRemoved)
	for _, attributes := range []string{"{match: 'final'}", "{match: 'final', replay: ''}"} {
		m.runScript("await embedPlayer(%q, %s, () => %q)", m.coordinatorURL, attributes, token)
		m.waitUntil(isRemoved)
	}
}
