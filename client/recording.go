package client

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync/atomic"

	"tuvalo.example/spectator/internal/netio/httpapi"
	"tuvalo.example/spectator/protocol"
)

// Recording fetches the resources of one match from relays, and moves to another relay
// when one fails. It is not safe for concurrent use.
type Recording struct {
	client *Client
	ticket protocol.ReplayTicket
	relays *httpapi.ServerList
	// failedURL is atomic, because the caller may read a response in another goroutine.
	failedURL atomic.Pointer[url.URL]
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
	getToken := r.client.getToken
	if r.relays != nil { // the context of a running replay does not end a hung call
		getToken = r.client.renewToken
	}
	token, err := getToken(ctx, r.ticket.Match)
	if err != nil {
		return err
	}
	response, err := r.client.sendWithToken(ctx, http.MethodGet, "/v1/matches/"+r.ticket.Match+"/replay-ticket", token, nil, isOverloaded) //nolint:bodyclose // ReadResponse closes it
	if err != nil {
		return err
	}
	var ticket protocol.ReplayTicket
	if err := httpapi.ReadResponse(response, &ticket); err != nil {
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
// caller closes its body. If reading it fails, the next call starts at another relay.
func (r *Recording) Get(ctx context.Context, resource string) (*http.Response, error) {
	response, err := r.sendToAny(ctx, resource)
	if err == nil {
		response.Body = relayBody{ReadCloser: response.Body, handleFailure: func() { r.avoidRelay(response) }}
	}
	return response, err
}

// relayBody calls handleFailure if a response is truncated or stalls.
type relayBody struct {
	io.ReadCloser
	handleFailure func()
}

func (b relayBody) Read(buffer []byte) (int, error) {
	count, err := b.ReadCloser.Read(buffer)
	if err != nil && !errors.Is(err, io.EOF) && !errors.Is(err, context.Canceled) {
		b.handleFailure()
	}
	return count, err
}

// avoidRelay makes the relay that sent response the last one that the next request asks.
func (r *Recording) avoidRelay(response *http.Response) {
	request := response.Request
	for request.Response != nil { // a redirect
		request = request.Response.Request
	}
	r.failedURL.Store(request.URL)
}

func (r *Recording) sendToAny(ctx context.Context, resource string) (*http.Response, error) {
	if failedURL := r.failedURL.Swap(nil); failedURL != nil {
		urls := r.ticket.URLs
		next := 1 + slices.IndexFunc(urls, func(prefix string) bool { return strings.HasPrefix(failedURL.String(), prefix) })
		r.relays = &httpapi.ServerList{URLs: slices.Concat(urls[next:], urls[:next])}
	}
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
// The index has an Error only if no relay of the ticket gives one without.
func (r *Recording) GetIndex(ctx context.Context, after string) (protocol.RecordingIndex, error) {
	var longest *protocol.RecordingIndex
	var lastError error
	for range r.ticket.URLs {
		response, err := r.Get(ctx, "index.json?"+url.Values{"after": {after}}.Encode())
		if lastError = err; err != nil {
			break
		}
		var index protocol.RecordingIndex
		lastError = json.NewDecoder(response.Body).Decode(&index)
		_ = response.Body.Close()
		if lastError == nil && index.Segments == nil && !index.Complete && index.Error == nil {
			lastError = protocol.Errorf(protocol.CodeUnavailable, "index.json lacks segments")
		}
		if lastError == nil && index.Error == nil {
			return index, nil
		} else if lastError == nil && (longest == nil || len(index.Segments) > len(longest.Segments)) {
			longest = &index
		}
		r.avoidRelay(response)
	}
	if longest == nil || lastError != nil && isFinal(lastError) {
		return protocol.RecordingIndex{}, lastError
	}
	return *longest, nil
}
