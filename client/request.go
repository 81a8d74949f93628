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
	"strings"
	"syscall"
	"time"

	"tuvalo.example/spectator/internal/netio/httpapi"
	"tuvalo.example/spectator/protocol"
)

const (
	// hedgeDelay is how long a coordinator may take before the next is asked as well.
	hedgeDelay = time.Second
	// responseTimeout is how long one coordinator may take to start its response.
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

func isOverloaded(err error) bool { return protocol.AsError(err).Code == protocol.CodeOverloaded }

// sendToAny returns the first response or final error from any coordinator. Every
// request of the API is idempotent, so several may be in progress at once.
func (c *Client) sendToAny(ctx context.Context, method, path, token string, body []byte) (*http.Response, error) {
	first, count := int(c.preferred.Load()), len(c.options.Coordinators)
	undecided, decide := context.WithCancel(context.WithoutCancel(ctx))
	defer decide()
	results := make(chan attemptResult)
	var overloadError error // takes precedence over the error of a coordinator that is down
	for startedCount, failedCount := 0, 0; ; {
		if index := (first + startedCount) % count; startedCount < count {
			startedCount++
			go func() {
				response, err := c.sendRequest(ctx, undecided, method, c.options.Coordinators[index]+path, token, body)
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
				c.preferred.Store(int64(result.index))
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

// sendRequest gives up if undecided ends before the response starts.
func (c *Client) sendRequest(ctx, undecided context.Context, method, address, token string, body []byte) (*http.Response, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer time.AfterFunc(responseTimeout, func() { cancel(fmt.Errorf("no response within %v", responseTimeout)) }).Stop()
	defer context.AfterFunc(undecided, func() { cancel(nil) })()
	request, err := http.NewRequestWithContext(ctx, method, address, bytes.NewReader(body))
	var response *http.Response
	if err == nil {
		if token != "" {
			request.Header.Set("Authorization", "Bearer "+token)
		}
		httpClient := c.priorityClient
		if method == http.MethodPost && strings.HasSuffix(address, "/watch") {
			httpClient = c.joinClient
		}
		response, err = httpClient.Do(request)
	}
	if err != nil {
		cancel(nil)
		return nil, explainReset(err)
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
