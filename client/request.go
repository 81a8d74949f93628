package client

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/url"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"tuvalo.example/spectator/internal/netio/httpapi"
	"tuvalo.example/spectator/protocol"
)

const (
	// hedgeDelay is how long a server may take before the next is asked as well.
	hedgeDelay = time.Second
	// responseTimeout is how long one server may take to start its response, or to continue it.
	responseTimeout = 15 * time.Second
	// retryDuration outlasts a cluster's start or the election of a coordinator.
	retryDuration = 5 * time.Second
	retryInterval = 250 * time.Millisecond
	// joinRetryInterval is longer, because joins are what overloads a coordinator.
	joinRetryInterval = 2 * time.Second
)

type attemptResult struct {
	index    int
	response *http.Response
	err      error
}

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

// explainReset gives a connection reset the code that it usually stands for.
func explainReset(err error) error {
	if errors.Is(err, syscall.ECONNRESET) {
		return protocol.Errorf(protocol.CodeOverloaded, "the node is overloaded or has just stopped: %v", err)
	}
	return err
}

// redactReplayURL removes the signed part of a replay URL, which is a credential, from an error of net/http.
func redactReplayURL(err error) error {
	if urlError, ok := errors.AsType[*url.Error](err); ok {
		if relayURL, _, isSigned := strings.Cut(urlError.URL, protocol.RecordingPath); isSigned {
			urlError.URL = relayURL + protocol.RecordingPath + "REDACTED"
		}
	}
	return err
}

func isOverloaded(err error) bool { return protocol.AsError(err).Code == protocol.CodeOverloaded }

// serverList holds equivalent servers: the coordinators, or the relays of a recording.
type serverList struct {
	urls []string
	// preferred is the index of the server that answered last.
	preferred atomic.Int64
}

// apiRequest is a request without its server. token and body may be empty.
type apiRequest struct {
	httpClient          *http.Client
	method, path, token string
	body                []byte
}

// sendToAny sends a request to the coordinators. Those that a whole audience makes have the lower priority.
func (c *Client) sendToAny(ctx context.Context, method, path, token string, body []byte) (*http.Response, error) {
	request := apiRequest{httpClient: c.priorityClient, method: method, path: path, token: token, body: body}
	if path, _, _ = strings.Cut(path, "?"); method == http.MethodPost && strings.HasSuffix(path, "/watch") || method == http.MethodGet && strings.HasSuffix(path, "/replay-ticket") {
		request.httpClient = c.joinClient
	}
	return c.coordinators.sendToAny(ctx, request)
}

// sendToAny returns the first response or final error from any server. Every
// request of the API is idempotent, so several may be in progress at once.
func (l *serverList) sendToAny(ctx context.Context, request apiRequest) (*http.Response, error) {
	first, count := int(l.preferred.Load()), len(l.urls)
	undecided, decide := context.WithCancel(context.WithoutCancel(ctx))
	defer decide()
	results := make(chan attemptResult)
	var overloadError error // takes precedence over the error of a server that is down
	for startedCount, failedCount := 0, 0; ; {
		if index := (first + startedCount) % count; startedCount < count {
			startedCount++
			go func() {
				response, err := request.send(ctx, undecided, l.urls[index])
				select {
				case results <- attemptResult{index, response, err}:
				case <-undecided.Done():
					if err == nil {
						_ = response.Body.Close()
					}
				}
			}()
		}
		select {
		case <-time.After(hedgeDelay):
		case result := <-results:
			if result.err == nil || isFinal(result.err) {
				l.preferred.Store(int64(result.index))
				return result.response, result.err
			}
			if isOverloaded(result.err) {
				overloadError = result.err
			}
			if failedCount++; failedCount == count {
				return nil, cmp.Or(overloadError, result.err)
			}
		}
	}
}

// send gives up if undecided ends before the response starts.
func (r *apiRequest) send(ctx, undecided context.Context, serverURL string) (*http.Response, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer time.AfterFunc(responseTimeout, func() { cancel(fmt.Errorf("no response within %v", responseTimeout)) }).Stop()
	defer context.AfterFunc(undecided, func() { cancel(nil) })()
	request, err := http.NewRequestWithContext(ctx, r.method, serverURL+r.path, bytes.NewReader(r.body))
	var response *http.Response
	if err == nil {
		if r.token != "" {
			request.Header.Set("Authorization", "Bearer "+r.token)
		}
		response, err = r.httpClient.Do(request)
	}
	if err != nil {
		cancel(nil)
		return nil, explainReset(redactReplayURL(err))
	}
	response.Body = cancelingBody{ReadCloser: response.Body, cancel: cancel}
	if err := httpapi.ReadError(response); err != nil {
		_ = response.Body.Close()
		return nil, err
	}
	return response, nil
}

// cancelingBody releases a request's context when its response is closed or stalls.
type cancelingBody struct {
	io.ReadCloser
	cancel context.CancelCauseFunc
}

func (b cancelingBody) Read(buffer []byte) (int, error) {
	defer time.AfterFunc(responseTimeout, func() { b.cancel(fmt.Errorf("no data for %v", responseTimeout)) }).Stop()
	return b.ReadCloser.Read(buffer)
}

func (b cancelingBody) Close() error {
	defer b.cancel(nil)
	return b.ReadCloser.Close()
}
