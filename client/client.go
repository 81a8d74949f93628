// Package client publishes, watches and replays matches.
//
// Errors from the cluster wrap a *protocol.Error, whose Code names the cause.
//
// All connections obey HTTPS_PROXY and NO_PROXY, as [http.ProxyFromEnvironment] describes.
package client

import (
	"cmp"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync/atomic"

	"tuvalo.example/spectator/internal/netio/httpapi"
	"tuvalo.example/spectator/internal/netio/proxy"
	"tuvalo.example/spectator/internal/session/transport"
	"tuvalo.example/spectator/protocol"
)

// TokenSource returns a token for match, or for the whole cluster if match is
// "*". The client calls it for each request, and before a token in use expires.
type TokenSource = func(ctx context.Context, match string) (string, error)

// Options configures a Client.
type Options struct {
	// Coordinators are the http or https URLs of one or more coordinators or relays. Viewers should use relays.
	Coordinators []string
	// Token may be nil for a cluster without credentials.
	Token TokenSource
	// TLS may be nil to trust the system's certificate authorities.
	TLS *tls.Config
	// Site names the site whose relays viewers and replays should use. If it is empty, the token's
	// site claim decides, or else the site of the relay that answers the request.
	Site string
}

// Client talks to one cluster. It is safe for concurrent use.
type Client struct {
	options Options
	// ticketClient sends ticket requests, replayClient those for recordings and lists, and priorityClient all others.
	ticketClient, replayClient, priorityClient *http.Client
	coordinators                               atomic.Pointer[httpapi.ServerList]
	// sharesTickets is true during a join in one connection, and after one that did not get its frames there. Other
	// viewers then use ticketClient, whose connections cost a server no further handshake.
	sharesTickets atomic.Bool
}

// New returns a client. It makes no connection yet.
func New(options Options) (*Client, error) {
	if err := protocol.ValidateSite(options.Site); err != nil {
		return nil, err
	}
	// net/http adds HTTP/2 to its configuration, which WebSocket connections must not offer.
	priorityTLS := cmp.Or(options.TLS.Clone(), new(tls.Config))
	priorityTLS.NextProtos = []string{"http/1.1", protocol.PriorityALPN}
	c := &Client{
		options: options, priorityClient: httpapi.NewResettingClient(priorityTLS),
		ticketClient: httpapi.NewClient(options.TLS.Clone()), replayClient: httpapi.NewClient(options.TLS.Clone()),
	}
	if err := c.SetCoordinators(options.Coordinators); err != nil {
		return nil, err
	}
	c.ticketClient.Transport.(*http.Transport).MaxConnsPerHost = maxTicketConnections
	for _, httpClient := range []*http.Client{c.ticketClient, c.replayClient, c.priorityClient} {
		proxy.ConfigureTransport(httpClient.Transport.(*http.Transport))
	}
	return c, nil
}

// SetCoordinators replaces Options.Coordinators for later requests, including those of running publishers and viewers.
// After an error the previous URLs remain.
func (c *Client) SetCoordinators(urls []string) error {
	if len(urls) == 0 {
		return errors.New("at least one coordinator URL is required")
	}
	addresses := make([]string, len(urls))
	for index, address := range urls {
		parsed, err := url.Parse(address)
		if err != nil || parsed.Host == "" || parsed.Scheme != "http" && parsed.Scheme != "https" {
			return fmt.Errorf("coordinator URL %q must have the form http://HOST:PORT or https://HOST:PORT", address)
		}
		addresses[index] = strings.TrimRight(address, "/")
	}
	if current := c.coordinators.Load(); current == nil || !slices.Equal(current.URLs, addresses) {
		c.coordinators.Store(httpapi.NewRandomServerList(addresses))
	}
	return nil
}

func (c *Client) newDriver() *transport.Driver {
	driver := transport.NewDriver(c.options.TLS)
	driver.SelectProxy = proxy.SelectForWebSocket
	return driver
}

// Close releases idle connections to coordinators. Viewers and publishers continue.
func (c *Client) Close() {
	c.ticketClient.CloseIdleConnections()
	c.replayClient.CloseIdleConnections()
	c.priorityClient.CloseIdleConnections()
}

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

// Post is Call for a POST request whose body is the JSON encoding of input. It retries
// every temporary error, so the request must be idempotent.
func (c *Client) Post(ctx context.Context, path, match string, input, result any) error {
	body, err := json.Marshal(input)
	if err != nil {
		return err
	}
	response, err := c.sendWithRetries(ctx, http.MethodPost, path, match, body, func(err error) bool { return !isFinal(err) }) //nolint:bodyclose // ReadResponse closes it
	if err != nil {
		return err
	}
	return httpapi.ReadResponse(response, result)
}

// Do sends a request with a token for match to each coordinator in turn, until
// one answers, and retries for 5 s while they are overloaded. It returns only a 2xx
// response, whose body the caller closes.
func (c *Client) Do(ctx context.Context, method, path, match string) (*http.Response, error) {
	return c.sendWithRetries(ctx, method, path, match, nil, isOverloaded)
}

func (c *Client) sendWithRetries(ctx context.Context, method, path, match string, body []byte, shouldRetry func(error) bool) (*http.Response, error) {
	token, err := c.getToken(ctx, match)
	if err != nil {
		return nil, err
	}
	return c.sendWithToken(ctx, method, path, token, body, shouldRetry)
}

func (c *Client) sendWithToken(ctx context.Context, method, path, token string, body []byte, shouldRetry func(error) bool) (*http.Response, error) {
	var response *http.Response
	err := retryRequest(ctx, retryInterval, shouldRetry, func() (err error) {
		response, err = c.sendToAny(ctx, c.coordinators.Load(), method, path, token, body) //nolint:bodyclose // the caller closes it
		return err
	})
	return response, err
}

// postAction posts to a match's action and returns the token that it used.
func (c *Client) postAction(ctx context.Context, match, action string, result any) (token string, err error) {
	if err := protocol.ValidateMatchID(match); err != nil {
		return "", err
	}
	if token, err = c.getToken(ctx, match); err != nil {
		return "", err
	}
	return token, c.postWithToken(ctx, match, action, token, result)
}

func (c *Client) postWithToken(ctx context.Context, match, action, token string, result any) error {
	return c.postToServers(ctx, c.coordinators.Load(), match, action, token, result)
}

func (c *Client) postToServers(ctx context.Context, servers *httpapi.ServerList, match, action, token string, result any) error {
	response, err := c.sendToAny(ctx, servers, http.MethodPost, "/v1/matches/"+match+"/"+action, token, nil) //nolint:bodyclose // ReadResponse closes it
	if err != nil {
		return err
	}
	return httpapi.ReadResponse(response, result)
}

// isFinal reports whether err is a refusal that no other node or retry would change.
func isFinal(err error) bool { return !protocol.AsError(err).IsRetryable() }
