package client

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"

	"tuvalo.example/spectator/internal/netio/httpapi"
	"tuvalo.example/spectator/protocol"
)

// Recording fetches the resources of one match from relays, and moves to another relay
// when one fails. It is not safe for concurrent use.
type Recording struct {
	client *Client
	ticket protocol.ReplayTicket
	relays *httpapi.ServerList
}

// OpenRecording asks a coordinator for the relays on which to replay a live or finished match.
func (c *Client) OpenRecording(ctx context.Context, match string) (*Recording, error) {
	if err := protocol.ValidateMatchID(match); err != nil {
		return nil, err
	}
	r := &Recording{client: c, ticket: protocol.ReplayTicket{Match: match}}
	if err := r.renewTicket(ctx); err != nil {
		return nil, err
	}
	return r, nil
}

func (r *Recording) renewTicket(ctx context.Context) error {
	var ticket protocol.ReplayTicket
	if err := r.client.Call(ctx, http.MethodGet, "/v1/matches/"+r.ticket.Match+"/replay-ticket", r.ticket.Match, &ticket); err != nil {
		return err
	}
	if r.relays != nil && ticket.Incarnation != r.ticket.Incarnation {
		return protocol.Errorf(protocol.CodeUnknownMatch, "the ID %s now belongs to another match", r.ticket.Match)
	} else if len(ticket.URLs) == 0 {
		return fmt.Errorf("the replay ticket for match %s has no urls", r.ticket.Match)
	}
	r.ticket, r.relays = ticket, &httpapi.ServerList{URLs: ticket.URLs}
	return nil
}

// Get returns the 2xx response for a resource, such as a segment's name. The
// caller closes its body, and calls Get again if reading it fails.
func (r *Recording) Get(ctx context.Context, resource string) (*http.Response, error) {
	request := httpapi.Request{Client: r.client.replayClient, Method: http.MethodGet, Path: resource}
	response, err := r.relays.SendToAny(ctx, request)
	if err == nil || ctx.Err() != nil || isFinal(err) && protocol.AsError(err).Code != protocol.CodeUnauthorized {
		return response, err
	}
	// The ticket has expired, or all its relays have failed.
	err = retryRequest(ctx, joinRetryInterval, isOverloaded, func() (err error) {
		if err = r.renewTicket(ctx); err == nil {
			response, err = r.relays.SendToAny(ctx, request) //nolint:bodyclose // the caller closes it
		}
		return err
	})
	return response, err
}

// GetIndex lists the segments after the one with the name after, or all if that is empty.
func (r *Recording) GetIndex(ctx context.Context, after string) (index protocol.RecordingIndex, err error) {
	response, err := r.Get(ctx, "index.json?"+url.Values{"after": {after}}.Encode())
	if err != nil {
		return index, err
	}
	defer response.Body.Close()
	err = json.NewDecoder(response.Body).Decode(&index)
	return index, err
}
