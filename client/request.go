package client

import (
	"context"
	"math/rand/v2"
	"net/http"
	"strings"
	"time"

	"tuvalo.example/spectator/internal/netio/httpapi"
	"tuvalo.example/spectator/protocol"
)

const (
	// maxTicketConnections bounds the handshakes with one server, however many viewers of a Client join at once.
	maxTicketConnections = 16
	// retryDuration outlasts a cluster's start or the election of a coordinator.
	retryDuration = 5 * time.Second
	retryInterval = 250 * time.Millisecond
	// joinRetryInterval is longer, because joins are what overloads a server.
	joinRetryInterval = 2 * time.Second
	// relayTicketTimeout bounds the time for which a viewer's own relay delays its next request to the configured servers.
	relayTicketTimeout = 2 * time.Second
)

// retryRequest repeats send for retryDuration while shouldRetry accepts its error. The
// delays are a random 50% to 150% of interval.
func retryRequest(ctx context.Context, interval time.Duration, shouldRetry func(error) bool, send func() error) error {
	for deadline := time.Now().Add(retryDuration); ; {
		err := send()
		if err == nil || !shouldRetry(err) || time.Now().After(deadline) {
			return err
		}
		select {
		case <-ctx.Done():
			return err
		case <-time.After(min(interval/2+rand.N(interval), time.Until(deadline))):
		}
	}
}

func isOverloaded(err error) bool { return protocol.AsError(err).Code == protocol.CodeOverloaded }

// addSite appends Options.Site, which needs no escaping, to the query of a ticket request.
func (c *Client) addSite(path string) string {
	if c.options.Site == "" {
		return path
	}
	separator := "?"
	if strings.Contains(path, "?") {
		separator = "&"
	}
	return path + separator + protocol.SiteParameter + "=" + c.options.Site
}

// sendToAny sends a request to servers. Those that a whole audience makes have the lower priority.
func (c *Client) sendToAny(
	ctx context.Context, servers *httpapi.ServerList, method, path, token string, body []byte,
) (*http.Response, error) {
	request := httpapi.Request{Client: c.priorityClient, Method: method, Path: path, Token: token, Body: body}
	if request.IsFromAudience() {
		request.Client, request.Path = c.ticketClient, c.addSite(path)
	} else if !request.HasPriority() {
		request.Client = c.replayClient
	}
	return servers.SendToAny(ctx, request)
}
