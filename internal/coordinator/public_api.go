package coordinator

import (
	"cmp"
	"context"
	"net/http"
	"strconv"

	"tuvalo.example/spectator/internal/auth"
	"tuvalo.example/spectator/internal/netio/httpapi"
	"tuvalo.example/spectator/internal/node"
	"tuvalo.example/spectator/protocol"
	"tuvalo.example/spectator/web"
)

const (
	defaultListLimit   = 100
	maxListLimit       = 1000
	maxRequestIDLength = 64
)

// jsonHandler returns the body of a successful response, or nil for 204 No Content.
type jsonHandler func(request *http.Request, match string) (any, error)

func (h jsonHandler) ServeHTTP(w http.ResponseWriter, request *http.Request) {
	switch body, err := h(request, request.PathValue("match")); {
	case err != nil:
		httpapi.WriteError(w, err)
	case body == nil:
		w.WriteHeader(http.StatusNoContent)
	default:
		httpapi.WriteJSON(w, http.StatusOK, body)
	}
}

// newPublicHandler serves the API of docs/http-api.md.
func (s *server) newPublicHandler() http.Handler {
	mux := http.NewServeMux()
	handle := func(pattern string, handler jsonHandler, scopes ...auth.Scope) {
		mux.Handle(pattern, s.requireScope(handler, scopes...))
	}
	// A whole audience can send these requests at once, so all others go first.
	handleViewers := func(pattern string, handler jsonHandler, scopes ...auth.Scope) {
		mux.Handle(pattern, s.publicServer.Deprioritize(s.requireScope(handler, scopes...)))
	}
	handleViewers("GET /v1/matches", s.handleListMatches, auth.ScopeWatch, auth.ScopeReplay)
	handleViewers("GET /v1/matches/{match}", func(request *http.Request, match string) (any, error) {
		record, err := s.findCurrentMatch(request.Context(), match)
		return s.describeMatch(record), err
	}, auth.ScopeWatch, auth.ScopeReplay, auth.ScopePublish)
	handle("DELETE /v1/matches/{match}", s.handleDeleteMatch, auth.ScopeAdmin)
	handleViewers("POST /v1/matches/{match}/watch", func(request *http.Request, match string) (any, error) {
		return s.issueTicket(request.Context(), match, request.URL.Query().Get("wait") == "true", getVerifiedToken(request))
	}, auth.ScopeWatch)
	handle("POST /v1/matches/{match}/publish", s.handlePublish, auth.ScopePublish)
	handle("POST /v1/matches/{match}/schedule", s.handleSchedule, auth.ScopePublish)
	handle("POST /v1/matches/{match}/end", s.handleForcedEnd, auth.ScopePublish)
	handle("GET /v1/matches/{match}/origins", func(request *http.Request, match string) (any, error) {
		record, err := s.findMatch(request.Context(), match)
		return protocol.OriginList{Origins: s.nodes.Load().listEndpoints(record.Origins, protocol.PublishPath)}, err
	}, auth.ScopePublish)
	handle("GET /v1/matches/{match}/assignment", func(request *http.Request, match string) (any, error) {
		return s.findCurrentMatch(request.Context(), match)
	}, auth.ScopeAdmin)
	for name, respond := range map[string]func(http.ResponseWriter, *http.Request, protocol.ReplayTicket){
		"replay-ticket": writeReplayTicket, "index.m3u8": writeMultivariantPlaylist,
		"replay": redirectToRelay, "recording": redirectToRelay, "recording.mp4": redirectToRelay,
	} {
		mux.Handle("GET /v1/matches/{match}/"+name, s.publicServer.Deprioritize(s.requireScope(s.newReplayHandler(respond), auth.ScopeReplay)))
	}
	handle("GET /v1/status", func(*http.Request, string) (any, error) { return s.getStatus(), nil }, auth.ScopeAdmin)
	handle("GET /v1/backup", s.handleBackup, auth.ScopeAdmin)
	handle("POST /v1/restore", s.handleRestore, auth.ScopeAdmin)
	handle("POST /v1/nodes/{id}/drain", func(request *http.Request, _ string) (any, error) {
		return nil, s.drainNode(request.PathValue("id"))
	}, auth.ScopeAdmin)
	for _, method := range []string{http.MethodPost, http.MethodDelete} {
		handle(method+" /v1/matches/{match}/keep", func(request *http.Request, match string) (any, error) {
			return nil, s.setKept(request.Context(), match, method == http.MethodPost)
		}, auth.ScopeAdmin)
		handle(method+" /v1/nodes/{id}/decommission", func(request *http.Request, _ string) (any, error) {
			return nil, s.setDecommissioning(request.Context(), request.PathValue("id"), method == http.MethodPost)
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
		token, err := s.authorizeRequest(request, scopes)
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

func (s *server) authorizeRequest(request *http.Request, scopes []auth.Scope) (auth.VerifiedToken, error) {
	match := request.PathValue("match")
	if match != "" {
		if err := protocol.ValidateMatchID(match); err != nil {
			return auth.VerifiedToken{}, err
		}
	}
	return s.security.AuthorizeToken(httpapi.BearerToken(request), match, scopes...)
}

func (s *server) handleListMatches(request *http.Request, _ string) (any, error) {
	query, limit := request.URL.Query(), defaultListLimit
	if text := query.Get("limit"); text != "" {
		var err error
		if limit, err = strconv.Atoi(text); err != nil || limit < 1 || limit > maxListLimit {
			return nil, protocol.Errorf(protocol.CodeBadRequest, "limit %.40q must be an integer between 1 and %d", text, maxListLimit)
		}
	}
	after := query.Get("after")
	switch state := protocol.MatchState(query.Get("state")); state {
	case "", protocol.MatchLive, protocol.MatchScheduled:
		return s.listCachedMatches(cmp.Or(state, protocol.MatchLive), after, limit)
	case protocol.MatchInterrupted, protocol.MatchEnded, protocol.MatchDeleted:
		return s.listStoredMatches(request.Context(), after, limit, state)
	case "all":
		return s.listStoredMatches(request.Context(), after, limit, protocol.MatchLive, protocol.MatchEnded)
	default:
		return nil, protocol.Errorf(protocol.CodeBadRequest, "state %.40q must be scheduled, live, interrupted, ended, deleted or all", state)
	}
}

func (s *server) handlePublish(request *http.Request, match string) (any, error) {
	requestID := request.URL.Query().Get("request_id")
	if len(requestID) > maxRequestIDLength {
		return nil, protocol.Errorf(protocol.CodeBadRequest, "request_id has %d bytes; the limit is %d", len(requestID), maxRequestIDLength)
	}
	return s.issueGrant(request.Context(), match, requestID, getVerifiedToken(request))
}

func (s *server) handleDeleteMatch(request *http.Request, match string) (any, error) {
	return nil, s.deleteMatch(request.Context(), match, "")
}
