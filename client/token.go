package client

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/golang-jwt/jwt/v5"

	"tuvalo.example/spectator/protocol"
)

const (
	minRefreshInterval = time.Second
	maxRefreshInterval = 10 * time.Minute
	// A viewer waits renewalWaitTimeout for a new token. A session cancels its own calls of the token source after renewalTimeout.
	renewalWaitTimeout = 250 * time.Millisecond
	renewalTimeout     = 85 * time.Second
	renewalHedgeDelay  = 10 * time.Second
)

// StaticToken returns a TokenSource that always supplies token. Failover stops
// working when that token expires.
func StaticToken(token string) TokenSource {
	return func(context.Context, string) (string, error) { return token, nil }
}

func (c *Client) getToken(ctx context.Context, match string) (string, error) {
	if c.options.Token == nil {
		return "", nil
	}
	token, err := c.options.Token(ctx, match)
	if err != nil {
		return "", fmt.Errorf("get token for match %q: %w", match, err)
	}
	return token, nil
}

// callWithHedging returns the first success of call, which gets a token. It starts another call after each
// renewalHedgeDelay and leaves the earlier ones running, so that neither a hung nor a slow token source stops a session.
// It returns an error only if no other call is running, because a token source may refuse concurrent calls.
func callWithHedging[T any](ctx context.Context, call func(context.Context) (T, error)) (value T, err error) {
	ctx, cancel := context.WithTimeout(ctx, renewalTimeout)
	defer cancel()
	type result struct {
		value T
		err   error
	}
	results := make(chan result)
	runCall := func() {
		value, err := call(ctx)
		select {
		case results <- result{value, err}:
		case <-ctx.Done():
		}
	}
	hedges := time.NewTicker(renewalHedgeDelay)
	defer hedges.Stop()
	go runCall()
	for runningCount := 1; ; {
		select {
		case next := <-results:
			if runningCount--; next.err == nil || runningCount == 0 {
				return next.value, next.err
			}
		case <-ctx.Done():
			return value, ctx.Err()
		case <-hedges.C:
			runningCount++
			go runCall()
		}
	}
}

// renewToken is getToken for a session, whose context does not end a hung call.
func (c *Client) renewToken(ctx context.Context, match string) (string, error) {
	return callWithHedging(ctx, func(ctx context.Context) (string, error) { return c.getToken(ctx, match) })
}

func isTokenError(err error) bool {
	code := protocol.AsError(err).Code
	return code == protocol.CodeUnauthorized || code == protocol.CodeForbidden
}

// refresher keeps a session's token valid, so that a failover late in a match
// waits for neither the token source nor a coordinator.
type refresher chan struct{}

func newRefresher() refresher { return make(refresher, 1) }

// trigger asks for a refresh now.
func (r refresher) trigger() {
	select {
	case r <- struct{}{}:
	default:
	}
}

// run calls refresh on each trigger, and at half of the token's remaining
// lifetime, until ctx ends. refresh returns the new token, or "" if it got none.
func (r refresher) run(ctx context.Context, token string, refresh func(triggered bool) string) {
	for {
		triggered := false
		select {
		case <-ctx.Done():
			return
		case <-r:
			triggered = true
		case <-time.After(getRefreshInterval(token)):
		}
		if fresh := refresh(triggered); fresh != "" {
			token = fresh
		}
	}
}

// tokenAccess holds the claims that a relay reads only when a connection opens.
type tokenAccess struct {
	isJWT           bool
	subject, scopes string
}

// parseAccess returns the zero value unless token is a JWT.
func parseAccess(token string) tokenAccess {
	var claims struct {
		jwt.RegisteredClaims
		Scope string `json:"scope"`
	}
	if _, _, err := jwt.NewParser().ParseUnverified(token, &claims); err != nil {
		return tokenAccess{}
	}
	return tokenAccess{isJWT: true, subject: claims.Subject, scopes: strings.Join(slices.Sorted(strings.FieldsSeq(claims.Scope)), " ")}
}

func getRefreshInterval(token string) time.Duration {
	var claims jwt.RegisteredClaims
	if _, _, err := jwt.NewParser().ParseUnverified(token, &claims); err != nil || claims.ExpiresAt == nil {
		return maxRefreshInterval
	}
	return min(max(time.Until(claims.ExpiresAt.Time)/2, minRefreshInterval), maxRefreshInterval)
}
