package client

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"time"

	"tuvalo.example/spectator/internal/httpapi"
)

const (
	// hedgeDelay is how long a coordinator may take before the next is asked as well.
	hedgeDelay = time.Second
	// responseTimeout is how long one coordinator may take to start its response.
	responseTimeout = 15 * time.Second
)

type attemptResult struct {
	index    int
	response *http.Response
	err      error
}

// sendToAny returns the first response or final error from any coordinator. Every
// request of the API is idempotent, so several may be in progress at once.
func (c *Client) sendToAny(ctx context.Context, method, path, token string) (*http.Response, error) {
	first, count := int(c.preferred.Load()), len(c.options.Coordinators)
	undecided, decide := context.WithCancel(context.WithoutCancel(ctx))
	defer decide()
	results := make(chan attemptResult)
	for startedCount, failedCount := 0, 0; ; {
		if index := (first + startedCount) % count; startedCount < count {
			startedCount++
			go func() {
				response, err := c.sendRequest(ctx, undecided, method, c.options.Coordinators[index]+path, token)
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
			if failedCount++; result.err == nil || isFinal(result.err) || failedCount == count {
				c.preferred.Store(int64(result.index))
				return result.response, result.err
			}
		}
	}
}

// sendRequest gives up if undecided ends before the response starts.
func (c *Client) sendRequest(ctx, undecided context.Context, method, address, token string) (*http.Response, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer time.AfterFunc(responseTimeout, func() { cancel(fmt.Errorf("no response within %v", responseTimeout)) }).Stop()
	defer context.AfterFunc(undecided, func() { cancel(nil) })()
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
