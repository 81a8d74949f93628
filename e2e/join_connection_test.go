package e2e

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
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

// dialJoin asks the server at serverURL for match "final" in the handshake. The connection is open if err is nil.
func dialJoin(ctx context.Context, c *testcluster.Cluster, serverURL string, subscribe protocol.Subscribe) (*wsconn.Conn, *protocol.JoinAnswer, error) {
	subscribe.Match, subscribe.Ticket = "final", new(protocol.TicketOptions)
	url := protocol.NewEndpoint("", serverURL, protocol.SubscribePath).URL
	conn, err := wsconn.DialSubprotocols(ctx, url, c.ClientTLS, protocol.ListJoinSubprotocols(&subscribe))
	if err != nil {
		return nil, nil, err
	}
	_ = conn.SetReadDeadline(time.Now().Add(testcluster.Timeout)) // fails only if the read does
	message, err := conn.Receive()
	switch message := message.(type) {
	case *protocol.JoinAnswer:
		return conn, message, nil
	case *protocol.Error:
		err = message
	}
	conn.Close()
	return nil, nil, errors.Join(err, fmt.Errorf("the first message is %T", message))
}

// waitForJoinAnswer repeats a join, because a relay's snapshot may not have the match or every relay yet.
func (f *secureFixture) waitForJoinAnswer(t *testing.T, node *localcluster.Node, token string, isServing bool) (conn *wsconn.Conn) {
	t.Helper()
	testenv.WaitUntil(t, testcluster.Timeout, func() (err error) {
		var answer *protocol.JoinAnswer
		if conn, answer, err = dialJoin(t.Context(), f.Cluster, node.PublicURL, protocol.Subscribe{Token: token}); err != nil {
			return err
		}
		t.Cleanup(conn.Close)
		if answer.IsServing != isServing || answer.Ticket.Relays[0].Node == node.ID != isServing || answer.Ticket.Route == "" {
			conn.Close()
			return fmt.Errorf("%s answered %+v; expected serving = %v", node.ID, answer, isServing)
		}
		return nil
	})
	return conn
}

func TestJoinTakesOneConnectionAtARelayThatCarriesTheMatch(t *testing.T) {
	runInParallel(t, clusterCoreCount)
	f := startSecureFixture(t, localcluster.Spec{Relays: 3, Archives: 3})
	token, relays := mintViewerToken(t, f.Cluster, "removed"), f.ListNodes(cluster.RoleRelay)
	// Placement ranks this relay last, so only a subscription with a ticket makes it carry the match.
	var ticket protocol.Ticket
	testenv.WaitUntil(t, testcluster.Timeout, func() (err error) {
		if ticket, err = f.Client.GetTicket(t.Context(), "final"); err == nil && len(ticket.Relays) < len(relays) {
			err = fmt.Errorf("the ticket has only %v", ticket.Relays)
		}
		return err
	})
	last := ticket.Relays[len(relays)-1]
	relay := relays[slices.IndexFunc(relays, func(node *localcluster.Node) bool { return node.ID == last.Node })]
	f.waitForJoinAnswer(t, f.FindNode("coordinator-0"), token, false)
	paused := f.newSubscribe(t)
	paused.Paused = true
	testenv.RequireNoError(t, readHandshakeResult(f.openSocket(t, last.URL, paused)))

	conn := f.waitForJoinAnswer(t, relay, token, true)
	testenv.RequireNoError(t, readHandshakeResult(conn))
	for hasChunk := false; !hasChunk; { // the client has sent no message
		_, hasChunk = testenv.Must(conn.Receive())(t).(*protocol.Chunk)
	}
	conn.Close()
	options := client.Options{Coordinators: []string{relay.PublicURL}, TLS: f.ClientTLS, Token: client.StaticToken(token)}
	joiner := testenv.Must(client.New(options))(t)
	t.Cleanup(joiner.Close)
	viewer := testenv.Must(joiner.Watch(t.Context(), "final", client.WatchOptions{}))(t)
	defer viewer.Close()
	ctx := testcluster.NewContext(t)
	_, err := viewer.ReadFrame(ctx)
	testenv.RequireNoError(t, err)

	testenv.Must(f.RunCommand(t, "revoke", "--subject=removed", "--until=2999-01-02T03:04:05Z"))(t)
	for err == nil {
		_, err = viewer.ReadFrame(ctx)
	}
	testenv.RequireCode(t, err, protocol.CodeRevoked)
	for _, node := range []*localcluster.Node{relay, f.FindNode("coordinator-0")} {
		presentToken := func(token string) error {
			conn, _, err := dialJoin(t.Context(), f.Cluster, node.PublicURL, protocol.Subscribe{Token: token})
			if err == nil {
				conn.Close()
			}
			return err
		}
		testenv.WaitUntil(t, testcluster.Timeout, func() error {
			if err := presentToken(token); err == nil || protocol.AsError(err).Code != protocol.CodeRevoked {
				return errors.Join(err, fmt.Errorf("%s has not refused the subject", node.ID))
			}
			return nil
		})
		f.checkTokenMatrix(t, "final", []auth.Scope{auth.ScopeWatch}, "", presentToken)
	}
}

// refuseJoins is a proxy without WebSockets, so that every ticket passes through next as an HTTP response.
func refuseJoins(next http.Handler) http.Handler {
	mux := http.NewServeMux()
	mux.Handle("/", next)
	mux.Handle(protocol.SubscribePath, http.NotFoundHandler())
	return mux
}
