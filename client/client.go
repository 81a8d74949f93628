// Package client publishes, watches and replays matches.
//
// Errors from the cluster wrap a *protocol.Error, whose Code names the cause.
package client

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/url"
	"strings"
	"sync/atomic"
	"time"

	"tuvalo.example/spectator/internal/httpapi"
	"tuvalo.example/spectator/protocol"
)

// responseTimeout is how long one coordinator may take to start its response
// before the next is asked.
const responseTimeout = 5 * time.Second

// TokenSource returns a token for match, or for the whole cluster if match is
// "*". The client calls it for each request, and before a token in use expires.
type TokenSource = func(ctx context.Context, match string) (string, error)

// Options configures a Client.
type Options struct {
	// Coordinators are the http or https URLs of one or more coordinators.
	Coordinators []string
	// Token may be nil for a cluster without credentials.
	Token TokenSource
	// TLS may be nil to trust the system's certificate authorities.
	TLS *tls.Config
}

// Client talks to one cluster. It is safe for concurrent use.
type Client struct {
	options    Options
	httpClient *http.Client
	// preferred is the index of the coordinator that answered last.
	preferred atomic.Int64
}

// New returns a client. It makes no connection yet.
func New(options Options) (*Client, error) {
	if len(options.Coordinators) == 0 {
		return nil, errors.New("at least one coordinator URL is required")
	}
	addresses := make([]string, len(options.Coordinators))
	for index, address := range options.Coordinators {
		parsed, err := url.Parse(address)
		if err != nil || parsed.Host == "" || parsed.Scheme != "http" && parsed.Scheme != "https" {
			return nil, fmt.Errorf("coordinator URL %q must have the form http://HOST:PORT or https://HOST:PORT", address)
		}
		addresses[index] = strings.TrimRight(address, "/")
	}
	options.Coordinators = addresses
	// net/http adds HTTP/2 to its configuration, which WebSocket connections must not offer.
	c := &Client{options: options, httpClient: httpapi.NewClient(options.TLS.Clone())}
	c.preferred.Store(rand.Int64N(int64(len(addresses))))
	return c, nil
}

// Close releases idle connections to coordinators. Viewers and publishers continue.
func (c *Client) Close() { c.httpClient.CloseIdleConnections() }

// ListMatches returns every match in state, following pagination.
func (c *Client) ListMatches(ctx context.Context, state protocol.MatchState) ([]protocol.MatchInfo, error) {
	var matches []protocol.MatchInfo
	for query := (url.Values{"state": {string(state)}}); ; {
		var page protocol.MatchList
		if err := c.Call(ctx, http.MethodGet, "/v1/matches?"+query.Encode(), "*", &page); err != nil {
			return nil, err
		}
		if matches = append(matches, page.Matches...); page.Next == "" {
			return matches, nil
		}
		query.Set("after", page.Next)
	}
}

// GetTicket returns the relays on which to watch match.
func (c *Client) GetTicket(ctx context.Context, match string) (protocol.Ticket, error) {
	var ticket protocol.Ticket
	_, err := c.postAction(ctx, match, "watch", &ticket)
	return ticket, err
}

// Call is Do with the JSON response decoded into result, which may be nil.
func (c *Client) Call(ctx context.Context, method, path, match string, result any) error {
	response, err := c.Do(ctx, method, path, match) //nolint:bodyclose // ReadResponse closes it
	if err != nil {
		return err
	}
	return httpapi.ReadResponse(response, result)
}

// Do sends a request with a token for match to each coordinator in turn, until
// one answers. It returns only a 2xx response, whose body the caller closes.
func (c *Client) Do(ctx context.Context, method, path, match string) (*http.Response, error) {
	token, err := c.getToken(ctx, match)
	if err != nil {
		return nil, err
	}
	return c.sendToAny(ctx, method, path, token)
}

// postAction posts to a match's action and returns the token that it used.
func (c *Client) postAction(ctx context.Context, match, action string, result any) (token string, err error) {
	if err := protocol.ValidateMatchID(match); err != nil {
		return "", err
	}
	if token, err = c.getToken(ctx, match); err != nil {
		return "", err
	}
	response, err := c.sendToAny(ctx, http.MethodPost, "/v1/matches/"+match+"/"+action, token) //nolint:bodyclose // ReadResponse closes it
	if err != nil {
		return token, err
	}
	return token, httpapi.ReadResponse(response, result)
}

func (c *Client) sendToAny(ctx context.Context, method, path, token string) (response *http.Response, err error) {
	first, count := int(c.preferred.Load()), len(c.options.Coordinators)
	for offset := range count {
		index := (first + offset) % count
		response, err = c.sendRequest(ctx, method, c.options.Coordinators[index]+path, token)
		if err == nil || isFinal(err) || ctx.Err() != nil {
			c.preferred.Store(int64(index))
			break
		}
	}
	return response, err
}

func (c *Client) sendRequest(ctx context.Context, method, address, token string) (*http.Response, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	timeout := time.AfterFunc(responseTimeout, func() { cancel(fmt.Errorf("no response within %v", responseTimeout)) })
	defer timeout.Stop()
	request, err := http.NewRequestWithContext(ctx, method, address, http.NoBody)
	var response *http.Response
	if err == nil {
		if token != "" {
			request.Header.Set("Authorization", "Bearer "+token)
		}
		response, err = c.httpClient.Do(request)
	}
	if err != nil {
		cancel(nil)
		return nil, err
	}
	response.Body = cancelingBody{ReadCloser: response.Body, cancel: cancel}
	if err := httpapi.ReadError(response); err != nil {
		_ = response.Body.Close()
		return nil, err
	}
	return response, nil
}

// cancelingBody releases a request's context when its response is closed.
type cancelingBody struct {
	io.ReadCloser
	cancel context.CancelCauseFunc
}

func (b cancelingBody) Close() error {
	defer b.cancel(nil)
	return b.ReadCloser.Close()
}

// isFinal reports whether err is a refusal that no other node or retry would change.
func isFinal(err error) bool { return !protocol.AsError(err).IsRetryable() }
