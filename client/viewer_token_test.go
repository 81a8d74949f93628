package client

import (
	"testing"

	"github.com/golang-jwt/jwt/v5"

	"tuvalo.example/spectator/internal/session/subscription"
	"tuvalo.example/spectator/internal/testing/testenv"
)

func TestViewerKeepsItsTokenAtARenewalThatIsNoJWT(t *testing.T) {
	signToken := func(subject string) string {
		return testenv.Must(jwt.NewWithClaims(jwt.SigningMethodHS256, jwt.RegisteredClaims{Subject: subject}).SignedString([]byte("key")))(t)
	}
	viewerClient := testenv.Must(New(Options{Coordinators: []string{"http://127.0.0.1:1"}}))(t)
	defer viewerClient.Close()
	handler := &viewerHandler{Viewer: &Viewer{driver: viewerClient.newDriver()}, refresher: newRefresher()}
	handler.session = subscription.New(subscription.Config{Timing: subscription.ViewerTiming}, handler.driver, handler)
	handler.driver.Start(handler.session) // it dials nothing without a ticket
	defer handler.driver.Stop()
	first, second := signToken("first"), signToken("second")
	for _, step := range []struct{ renewed, expected string }{
		{"", ""}, {first, first}, {"", first}, {"<html>502 Bad Gateway</html>", first}, {second, second},
	} {
		if handler.setToken(step.renewed); *handler.token.Load() != step.expected {
			t.Errorf("the token is %q after the renewal %q; expected %q", *handler.token.Load(), step.renewed, step.expected)
		}
	}
}
