package httpapi

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"mime"
	"net/http"
	"net/url"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"tuvalo.example/spectator/protocol"
)

const (
	// hedgeDelay is how long a server may take before the next is asked as well.
	hedgeDelay = time.Second
	// responseTimeout is how long one server may take to start its response, or to continue it.
	responseTimeout = 15 * time.Second
	// maxAudienceAttempts is how many servers may work on one request of an audience, however many there are.
	maxAudienceAttempts = 3
)

// Request is a request without its server. Token and Body may be empty.
type Request struct {
	Client              *http.Client
	Method, Path, Token string
	Body                []byte
}

// getDecodedPath returns the path by which a server routes r.
func (r *Request) getDecodedPath() string {
	path, _, _ := strings.Cut(r.Path, "?")
	decoded, _ := url.PathUnescape(path) // a request with an invalid escape is never sent
	return decoded
}

// IsFromAudience reports whether r is one that all viewers of a match make: that for a ticket or a replay ticket.
func (r *Request) IsFromAudience() bool {
	path := r.getDecodedPath()
	return r.Method == http.MethodPost && strings.HasSuffix(path, "/watch") ||
		r.Method == http.MethodGet && strings.HasSuffix(path, "/replay-ticket")
}

var viewerReadPattern = regexp.MustCompile(`^(GET|HEAD) /v1/matches(/[^/]+(/(index\.m3u8|replay.*|recording.*))?)?$`)

// HasPriority is false for the API requests that viewers make, which a coordinator serves last.
func (r *Request) HasPriority() bool {
	return !r.IsFromAudience() && !viewerReadPattern.MatchString(r.Method+" "+r.getDecodedPath())
}

// ServerList holds the URLs of equivalent servers. It is safe for concurrent use.
type ServerList struct {
	URLs []string
	// preferred is the index of the server to ask first.
	preferred atomic.Int64
	addresses addressHistory
}

// NewRandomServerList returns a list whose first request goes to a random one of urls.
func NewRandomServerList(urls []string) *ServerList {
	list := &ServerList{URLs: urls}
	list.preferred.Store(rand.Int64N(int64(len(urls))))
	return list
}

// GetPreferredURL returns the URL that the next request tries first.
func (l *ServerList) GetPreferredURL() string { return l.URLs[l.preferred.Load()] }

// AvoidURL makes the next request start at the server after url, if it would start at url.
func (l *ServerList) AvoidURL(url string) {
	if index := l.preferred.Load(); l.URLs[index] == url {
		l.preferred.CompareAndSwap(index, (index+1)%int64(len(l.URLs)))
	}
}

type attemptResult struct {
	index    int
	response *http.Response
	err      error
	// isHandshakeReset is true if the server reset the TLS handshake, as an overloaded one does.
	isHandshakeReset bool
}

// getPreferredIndex moves on from a coordinator without a quorum, which would repeat its stale answer.
func (r *attemptResult) getPreferredIndex() int {
	if r.err == nil && r.response.Header.Get(protocol.StaleHeader) != "" {
		return r.index + 1
	}
	return r.index
}

// SendToAny returns the first success, unfollowed redirect or final error from any server.
// request must be idempotent, because several attempts may be in progress at once. A change to a match gets a
// precondition, because an abandoned attempt can still arrive after the call has returned.
//
// An audience's request ends at the first answer of CodeOverloaded or reset handshake, because a handshake with
// each further server would multiply the load. The next call then starts at the server after it.
func (l *ServerList) SendToAny(ctx context.Context, request Request) (*http.Response, error) {
	if request.needsRevision() {
		return l.sendWithRevision(ctx, request)
	}
	return l.sendAttempts(ctx, request)
}

func (l *ServerList) sendAttempts(ctx context.Context, request Request) (*http.Response, error) {
	first, attemptLimit := int(l.preferred.Load()), len(l.URLs)
	if request.IsFromAudience() {
		attemptLimit = min(attemptLimit, maxAudienceAttempts)
	}
	undecided, decide := context.WithCancel(context.WithoutCancel(ctx))
	defer decide()
	results := make(chan attemptResult)
	var failures attemptFailures
	var winnerDeadline <-chan time.Time
	for startedCount := 0; ; {
		if startedCount < attemptLimit {
			go l.runAttempt(ctx, undecided, &request, (first+startedCount)%len(l.URLs), results)
			startedCount++
		}
		var result attemptResult
		select {
		case <-time.After(hedgeDelay):
			// A server that hangs must not hide that the others have elected a new leader meanwhile.
			if startedCount == attemptLimit && failures.count < attemptLimit && !request.IsFromAudience() && winnerDeadline == nil {
				failures.repeatUnavailable(func(index int) { go l.runAttempt(ctx, undecided, &request, index, results) })
			}
			continue
		case <-winnerDeadline:
			return nil, failures.selectError()
		case result = <-results:
		}
		if result.err == nil || !protocol.AsError(result.err).IsRetryable() && !isForeign(result.err) {
			l.preferred.Store(int64(result.getPreferredIndex() % len(l.URLs)))
			if !isStale(result.err) || request.getRevision() == protocol.UnknownRevision {
				return result.response, result.err
			}
			winnerDeadline = cmp.Or(winnerDeadline, time.After(winnerTimeout))
		}
		isAnswer := !IsConnectionError(result.err)
		if !isAnswer {
			attemptLimit = min(attemptLimit+1, len(l.URLs)) // that server has done no work
		}
		isOverloaded := failures.addError(result.index, result.err)
		if failures.count == attemptLimit && len(failures.repeating) == 0 || (isAnswer || result.isHandshakeReset) && isOverloaded && request.IsFromAudience() {
			l.preferred.Store(int64((first + startedCount) % len(l.URLs)))
			return nil, failures.selectError()
		}
	}
}

// attemptFailures holds the last error of each kind, in order of precedence.
type attemptFailures struct {
	stale, overloaded, answered, last, foreign error
	// count is that of the servers that have failed.
	count int
	// unavailable holds the servers that have answered CodeUnavailable, and repeating those that are being asked again.
	unavailable, repeating []int
}

func (f *attemptFailures) repeatUnavailable(startAttempt func(index int)) {
	for _, index := range f.unavailable {
		startAttempt(index)
	}
	f.unavailable, f.repeating = nil, append(f.repeating, f.unavailable...)
}

func (f *attemptFailures) addError(index int, err error) (isOverloaded bool) {
	if position := slices.Index(f.repeating, index); position >= 0 {
		f.repeating = slices.Delete(f.repeating, position, position+1)
	} else {
		f.count++
	}
	if !IsConnectionError(err) && protocol.AsError(err).Code == protocol.CodeUnavailable {
		f.unavailable = append(f.unavailable, index)
	}
	if isForeign(err) && !protocol.AsError(err).IsRetryable() {
		f.foreign = err
		return false
	}
	f.last = ExplainReset(err)
	isOverloaded = protocol.AsError(f.last).Code == protocol.CodeOverloaded
	switch {
	case isStale(err):
		f.stale = err
	case isOverloaded:
		f.overloaded = f.last
	case !IsConnectionError(err):
		f.answered = err
	}
	return isOverloaded
}

func (f *attemptFailures) selectError() error {
	if f.stale != nil {
		return explainStaleError(f.stale, f.answered)
	}
	return cmp.Or(f.overloaded, f.answered, f.last, f.foreign)
}

// IsConnectionError reports whether err is that of an http.Client, and not the answer of a server.
func IsConnectionError(err error) bool {
	_, isURLError := errors.AsType[*url.Error](err)
	return isURLError
}

func (l *ServerList) runAttempt(ctx, undecided context.Context, r *Request, index int, results chan<- attemptResult) {
	var trace addressTrace
	ctx = trace.attachToContext(ctx, &l.addresses)
	response, err := r.send(ctx, undecided, l.URLs[index])
	for count := 1; IsConnectionError(err) && count < maxAddressAttempts && undecided.Err() == nil; count++ {
		address := trace.selectNextAddress()
		if address.ip == "" {
			break
		}
		response, err = r.send(context.WithValue(ctx, addressKey{}, address), undecided, l.URLs[index])
	}
	select {
	case results <- attemptResult{index, response, err, errors.Is(trace.getHandshakeError(), syscall.ECONNRESET)}:
	case <-undecided.Done():
		if err == nil {
			_ = response.Body.Close()
		}
	}
}

// send gives up if undecided ends before the response starts.
func (r *Request) send(ctx, undecided context.Context, serverURL string) (*http.Response, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	// The code tells callers that the address and the certificate are right, because connectTimeout ends earlier.
	defer time.AfterFunc(responseTimeout, func() {
		cancel(protocol.Errorf(protocol.CodeUnavailable, "no response within %v", responseTimeout))
	}).Stop()
	defer context.AfterFunc(undecided, func() { cancel(nil) })()
	request, err := http.NewRequestWithContext(ctx, r.Method, serverURL+r.Path, bytes.NewReader(r.Body))
	var response *http.Response
	if err == nil {
		if r.Token != "" {
			request.Header.Set("Authorization", "Bearer "+r.Token)
		}
		response, err = r.Client.Do(request)
	}
	if err != nil {
		cancel(nil)
		return nil, redactReplayURL(err)
	}
	response.Body = cancelingBody{ReadCloser: response.Body, cancel: cancel}
	if err = checkResponse(request, response); err == nil {
		err = r.checkAnswer(response)
	}
	if err != nil {
		_ = response.Body.Close()
		return nil, err
	}
	return response, nil
}

// checkResponse accepts a redirect that the client has not followed, and a success that a node can have sent for r.
func checkResponse(r *http.Request, response *http.Response) error {
	status, target := response.StatusCode, response.Request.URL
	mediaType, _, _ := mime.ParseMediaType(response.Header.Get("Content-Type")) // empty if it is invalid
	isChange := r.Method != http.MethodGet && r.Method != http.MethodHead
	isUnexpectedPage := mediaType == "text/html" && strings.Contains(r.URL.Path, "/v1/") // a server's URL may have a prefix
	switch {
	case response.Request.Method != r.Method: // net/http follows status 301, 302 and 303 with GET
		return foreignError{protocol.Errorf(protocol.CodeBadRequest,
			"a proxy redirects %s to %s://%s as GET; use that URL, or redirect with status 308", r.Method, target.Scheme, target.Host)}
	case status/100 == 3 && response.Header.Get("Location") != "", status == http.StatusNoContent:
		return nil
	case status/100 == 2 && (isUnexpectedPage || isChange && mediaType != "application/json"):
		return foreignError{protocol.Errorf(protocol.CodeUnavailable,
			"%s answered HTTP status %d with Content-Type %.100q, which is not the answer of a node", target.Host, status, mediaType)}
	}
	return ReadError(response)
}

// ExplainReset gives a connection reset the code that it usually stands for. The result wraps err.
func ExplainReset(err error) error {
	if errors.Is(err, syscall.ECONNRESET) {
		return resetError{protocol.Errorf(protocol.CodeOverloaded, "the node is overloaded or has just stopped: %v", err), err}
	}
	return err
}

type resetError struct{ explanation, cause error }

func (e resetError) Error() string   { return e.explanation.Error() }
func (e resetError) Unwrap() []error { return []error{e.explanation, e.cause} }

// redactReplayURL removes the signed part of a replay URL, which is a credential, from an error of net/http.
func redactReplayURL(err error) error {
	if urlError, ok := errors.AsType[*url.Error](err); ok {
		if relayURL, _, isSigned := strings.Cut(urlError.URL, protocol.RecordingPath); isSigned {
			urlError.URL = relayURL + protocol.RecordingPath + "REDACTED"
		}
	}
	return err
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
