package e2e

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"tuvalo.example/spectator/client"
	"tuvalo.example/spectator/internal/auth"
	"tuvalo.example/spectator/internal/testing/testcluster"
	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

func TestViewerFollowsTheScopesAndSubjectOfItsRenewedToken(t *testing.T) {
	// The delay exceeds the test's timeout, so only a caster gets a frame. A token is renewed at half of its lifetime.
	const delay, tokenLifetime = 10 * time.Minute, 8 * time.Second
	type access struct {
		scope   auth.Scope
		subject string
	}
	f := startDelayFixture(t, delay, nil)
	f.startPublisher(t, delay)
	var current atomic.Pointer[access]
	current.Store(&access{"watch", "first"})
	mintToken := func(context.Context, string) (string, error) {
		claims := current.Load()
		return f.Minter.MintForViewer(claims.scope, auth.AnyMatch, auth.Viewer{Subject: claims.subject}, tokenLifetime)
	}
	viewerClient := testenv.Must(client.New(client.Options{Coordinators: f.CoordinatorURLs(), TLS: f.ClientTLS, Token: mintToken}))(t)
	defer viewerClient.Close()
	ctx := testcluster.NewContext(t)
	viewer := testenv.Must(viewerClient.Watch(ctx, "final", client.WatchOptions{}))(t)
	defer viewer.Close()

	current.Store(&access{"watch undelayed", "first"})
	_, err := viewer.ReadFrame(ctx)
	testenv.RequireNoError(t, err)

	testenv.Must(f.RunCommand(t, "revoke", "--subject=second"))(t)
	current.Store(&access{"watch undelayed", "second"})
	for err == nil {
		_, err = viewer.ReadFrame(ctx)
	}
	testenv.RequireCode(t, err, protocol.CodeRevoked)
}
