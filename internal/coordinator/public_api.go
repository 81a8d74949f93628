package coordinator

import (
	"context"
	"crypto/sha256"
	"fmt"
	"net/http"
	"strconv"
	"unicode/utf8"

	"tuvalo.example/spectator/internal/auth"
	"tuvalo.example/spectator/internal/joins"
	"tuvalo.example/spectator/internal/netio/httpapi"
	"tuvalo.example/spectator/internal/node"
	"tuvalo.example/spectator/protocol"
	"tuvalo.example/spectator/web"
)

const maxRequestIDLength = 64

// jsonHandler returns the body of a successful response, or nil for 204 No Content.
type jsonHandler func(request *http.Request, match string) (any, error)

func (h jsonHandler) ServeHTTP(w http.ResponseWriter, request *http.Request) {
	switch body, err := h(request, request.PathValue("match")); {
	case err != nil:
		httpapi.WriteError(w, err)
	case body == nil:
		w.WriteHeader(http.StatusNoContent)
	default:
		if stale, isStale := body.(staleBody); isStale {
			w.Header().Set(protocol.StaleHeader, "true")
			body = stale.body
		}
		httpapi.WriteJSON(w, http.StatusOK, body)
	}
}

type staleBody struct{ body any }

// addStaleHeader returns the result of a jsonHandler whose response has body and, if isStale, protocol.StaleHeader.
func addStaleHeader(body any, isStale bool) any {
	if isStale {
		return staleBody{body}
	}
	return body
}

// newPublicHandler serves the API of docs/http-api.md.
func (s *server) newPublicHandler() http.Handler {
	mux := http.NewServeMux()
	handle := func(pattern string, handler jsonHandler, scopes ...auth.Scope) {
		mux.Handle(pattern, s.requireScope(httpapi.GuardHandler(handler, checkClientConnected), scopes...))
	}
	// A whole audience can send these requests at once, so all others go first.
	handleViewers := func(endpoint joins.Endpoint, handler jsonHandler) {
		mux.Handle(endpoint.Pattern, s.publicServer.Deprioritize(s.requireScope(handler, endpoint.Scopes...)))
	}
	handleViewers(joins.ListEndpoint, s.markIncompleteLists(s.handleListMatches))
	handleViewers(joins.MatchEndpoint, s.handleGetMatch)
	handleViewers(joins.TicketEndpoint, func(request *http.Request, _ string) (any, error) {
		ticketRequest, err := joins.ParseTicketRequest(request, getVerifiedToken(request))
		if err != nil {
			return nil, err
		}
		ticket, err := s.issueTicket(request.Context(), ticketRequest)
		return addStaleHeader(ticket, ticket.Stale), err
	})
	mux.Handle("GET "+protocol.SubscribePath, s.publicServer.Deprioritize(http.HandlerFunc(s.handleJoin)))
	mux.Handle("DELETE /v1/matches/{match}",
		s.requireScope(httpapi.GuardHandler(http.HandlerFunc(s.handleDeleteMatch), checkClientConnected), auth.ScopeAdmin))
	handle("POST /v1/matches/{match}/publish", s.handlePublish, auth.ScopePublish)
	handle("GET /v1/matches/{match}/publishable", s.handleCheckPublishable, auth.ScopePublish)
	handle("POST /v1/matches/{match}/schedule", s.handleSchedule, auth.ScopePublish)
	handle("POST /v1/matches/{match}/end", s.handleForcedEnd, auth.ScopePublish)
	handle("GET /v1/matches/{match}/origins", s.handleListOrigins, auth.ScopePublish)
	handle("GET /v1/matches/{match}/assignment", func(request *http.Request, match string) (any, error) {
		record, err := s.findCurrentMatch(request.Context(), match, acceptRecord)
		return addStaleHeader(record, record.IsStale), err
	}, auth.ScopeAdmin)
	for name, respond := range map[string]replayResponder{
		"replay-ticket": writeReplayTicket, "index.m3u8": s.newPlaylistResponder(),
		"replay": redirectToRelay, "recording": redirectToRelay, "recording.mp4": redirectToRelay,
		"recording.webm": redirectToRelay,
	} {
		mux.Handle("GET /v1/matches/{match}/"+name, s.publicServer.Deprioritize(s.requireScope(s.newReplayHandler(respond), auth.ScopeReplay)))
	}
	handle("GET /v1/status", func(*http.Request, string) (any, error) { return s.getStatus(), nil }, auth.ScopeAdmin)
	handle("GET "+protocol.RevocationsPath, s.handleListRevocations, auth.ScopeAdmin)
	handle("POST "+protocol.RevocationsPath, s.handleRevoke, auth.ScopeAdmin)
	handle("DELETE "+protocol.RevocationsPath, s.handleLiftRevocation, auth.ScopeAdmin)
	handle("GET /v1/backup", s.handleBackup, auth.ScopeAdmin)
	handle("POST /v1/restore", s.handleRestore, auth.ScopeAdmin)
	handle("POST /v1/nodes/{id}/drain", func(request *http.Request, _ string) (any, error) {
		return nil, s.drainNode(request.PathValue("id"), getPrecondition(request))
	}, auth.ScopeAdmin)
	handle("POST /v1/matches/{match}/keep", func(request *http.Request, match string) (any, error) {
		return nil, s.setKept(request.Context(), match, true, getPrecondition(request))
	}, auth.ScopeAdmin)
	handle("DELETE /v1/matches/{match}/keep", func(request *http.Request, match string) (any, error) {
		return nil, s.setKept(request.Context(), match, false, getMandatoryPrecondition(request))
	}, auth.ScopeAdmin)
	for _, method := range []string{http.MethodPost, http.MethodDelete} {
		handle(method+" /v1/nodes/{id}/decommission", func(request *http.Request, _ string) (any, error) {
			return nil, s.setDecommissioning(request.Context(), request.PathValue("id"), method == http.MethodPost, getPrecondition(request))
		}, auth.ScopeAdmin)
	}
	handle("DELETE /v1/nodes/{id}", s.handleRemoveNode, auth.ScopeAdmin)
	mux.Handle("/v1/", jsonHandler(func(request *http.Request, _ string) (any, error) {
		return nil, protocol.Errorf(protocol.CodeBadRequest, "the API has no endpoint %.20s %.200q", request.Method, request.URL.Path)
	}))
	mux.Handle("GET /healthz", node.NewProbeHandler(func() error { return nil }))
	mux.Handle("GET /readyz", node.NewProbeHandler(s.checkClusterServes))
	mux.Handle("/", s.publicServer.Deprioritize(web.Handler()))
	return mux
}

// requireScope admits a token with any of scopes for the path's match, or for
// all matches if the path names none.
func (s *server) requireScope(next http.Handler, scopes ...auth.Scope) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		token, err := joins.AuthorizeRequest(s.security, request, scopes)
		if err != nil {
			httpapi.WriteError(w, err)
			return
		}
		next.ServeHTTP(w, request.WithContext(context.WithValue(request.Context(), verifiedTokenKey{}, token)))
	})
}

type verifiedTokenKey struct{}

// getVerifiedToken returns the token that requireScope admitted.
func getVerifiedToken(request *http.Request) auth.VerifiedToken {
	return request.Context().Value(verifiedTokenKey{}).(auth.VerifiedToken)
}

func (s *server) handleListMatches(request *http.Request, _ string) (any, error) {
	list, err := joins.ParseListRequest(request)
	if err != nil {
		return nil, err
	}
	token := getVerifiedToken(request)
	if list.State != protocol.MatchLive && list.State != protocol.MatchScheduled {
		return s.listStoredMatches(request.Context(), token, list.ListQuery)
	}
	page, err := s.listCachedMatches(list, token)
	return addStaleHeader(page, page.Stale), err
}

func (s *server) handlePublish(request *http.Request, match string) (any, error) {
	requestID := request.URL.Query().Get("request_id")
	if len(requestID) > maxRequestIDLength {
		return nil, protocol.Errorf(protocol.CodeBadRequest, "request_id has %d bytes; the limit is %d", len(requestID), maxRequestIDLength)
	}
	if !utf8.ValidString(requestID) { // the record's JSON would alter it, and this form is longer than any other ID
		requestID = fmt.Sprintf("sha256:%x", sha256.Sum256([]byte(requestID)))
	}
	delay, err := parseDelay(request)
	if err != nil {
		return nil, err
	}
	return s.issueGrant(request.Context(), match, requestID, delay, getPrecondition(request), getVerifiedToken(request))
}

func (s *server) handleDeleteMatch(w http.ResponseWriter, request *http.Request) {
	version, err := s.deleteMatch(request.Context(), request.PathValue("match"), getMandatoryPrecondition(request))
	if err != nil {
		httpapi.WriteError(w, err)
		return
	}
	w.Header().Set(protocol.MatchVersionHeader, strconv.FormatUint(version, 10))
	w.WriteHeader(http.StatusNoContent)
}
