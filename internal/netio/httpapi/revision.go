package httpapi

import (
	"context"
	"math/rand/v2"
	"net/http"
	"net/url"
	"regexp"
	"strings"
	"time"

	"tuvalo.example/spectator/internal/node/wait"
	"tuvalo.example/spectator/protocol"
)

const (
	// winnerTimeout is how long the attempt that has made the others stale may take to answer.
	// It exceeds a coordinator's wait for an archive node.
	winnerTimeout = 3 * time.Second
	// conflictTimeout is how long a change is repeated while others change the match first.
	conflictTimeout        = 2 * time.Second
	initialConflictBackoff = 10 * time.Millisecond
)

var matchChangePattern = regexp.MustCompile(`^(POST /v1/matches/[^/]+/(schedule|publish|end|keep)|DELETE /v1/matches/[^/]+(/keep)?)$`)

var nodeChangePattern = regexp.MustCompile(`^(POST /v1/nodes/[^/]+/(drain|decommission)|DELETE /v1/nodes/[^/]+(/decommission)?)$`)

var revocationChangePattern = regexp.MustCompile(`^(POST|DELETE) /v1/revocations$`)

var destructiveChangePattern = regexp.MustCompile(`^DELETE /v1/(matches/[^/]+(/keep)?|nodes/[^/]+)$`)

// RequireSenderRevision keeps SendToAny from supplying the revision of a request that can destroy a recording.
// A proxy calls it, because the request may have been delayed before it reached the proxy.
func (r *Request) RequireSenderRevision() {
	if destructiveChangePattern.MatchString(r.Method+" "+r.getDecodedPath()) && r.getRevision() == "" {
		r.setRevision(protocol.UnknownRevision)
	}
}

func (r *Request) getRevision() string {
	_, rawQuery, _ := strings.Cut(r.Path, "?")
	query, _ := url.ParseQuery(rawQuery) // servers also ignore invalid parameters
	return query.Get(protocol.RevisionParameter)
}

// needsRevision reports whether a late copy of r could undo a later request.
func (r *Request) needsRevision() bool {
	endpoint := r.Method + " " + r.getDecodedPath()
	isChange := matchChangePattern.MatchString(endpoint) || nodeChangePattern.MatchString(endpoint) ||
		revocationChangePattern.MatchString(endpoint)
	return isChange && r.getRevision() == ""
}

func (r *Request) setRevision(revision string) {
	path, rawQuery, _ := strings.Cut(r.Path, "?")
	query, _ := url.ParseQuery(rawQuery)
	query.Set(protocol.RevisionParameter, revision)
	r.Path = path + "?" + query.Encode()
}

func isStale(err error) bool {
	return err != nil && protocol.AsError(err).Code == protocol.CodeStaleRevision
}

// sendWithRevision learns the revision of the match or node, and gives it to all attempts. It takes another only once that
// one is stale, so the coordinators refuse every attempt that arrives after a success or a final error.
func (l *ServerList) sendWithRevision(ctx context.Context, request Request) (*http.Response, error) {
	request.setRevision(protocol.UnknownRevision)
	response, err := l.sendAttempts(ctx, request)
	var deadline time.Time
	for backoff := initialConflictBackoff; isStale(err); backoff *= 2 {
		request.setRevision(protocol.AsError(err).Revision)
		if response, err = l.sendAttempts(ctx, request); !isStale(err) {
			break
		}
		if deadline.IsZero() {
			deadline = time.Now().Add(conflictTimeout)
		}
		if time.Now().After(deadline) || wait.Sleep(ctx, rand.N(min(backoff, conflictTimeout/4))) != nil {
			return nil, protocol.Errorf(protocol.CodeUnavailable, "%s", protocol.AsError(err).Message)
		}
	}
	return response, err
}

// explainStaleError gives staleError the message of cause, which may be nil: the attempt that has changed the
// revision can have failed afterwards.
func explainStaleError(staleError, cause error) error {
	explained := *protocol.AsError(staleError)
	if cause != nil {
		explained.Message = protocol.AsError(cause).Message
	}
	return &explained
}
