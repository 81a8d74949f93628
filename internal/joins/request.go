// Package joins answers the requests that a whole audience makes: tickets and lists of matches.
// Coordinators and relays both use it. See internal/joins/README.md.
package joins

import (
	"cmp"
	"net/http"

	"tuvalo.example/spectator/internal/auth"
	"tuvalo.example/spectator/internal/netio/httpapi"
	"tuvalo.example/spectator/protocol"
)

// Endpoint is a pattern of http.ServeMux, and the scopes of which a request's token needs one.
type Endpoint struct {
	Pattern string
	Scopes  []auth.Scope
}

// The endpoints that relays answer too.
var (
	ListEndpoint  = Endpoint{"GET /v1/matches", []auth.Scope{auth.ScopeWatch, auth.ScopeReplay}}
	MatchEndpoint = Endpoint{
		"GET /v1/matches/{match}", []auth.Scope{auth.ScopeWatch, auth.ScopeReplay, auth.ScopePublish},
	}
	TicketEndpoint = Endpoint{"POST /v1/matches/{match}/watch", []auth.Scope{auth.ScopeWatch}}
)

// AuthorizeRequest admits a token with any of scopes for the path's match, or for all matches if the path names none.
func AuthorizeRequest(security *auth.Security, request *http.Request, scopes []auth.Scope) (auth.VerifiedToken, error) {
	match := request.PathValue("match")
	if match != "" {
		if err := protocol.ValidateMatchID(match); err != nil {
			return auth.VerifiedToken{}, err
		}
	}
	return security.AuthorizeToken(httpapi.BearerToken(request), match, scopes...)
}

// TicketRequest holds the parameters of TicketEndpoint.
type TicketRequest struct {
	Match string
	// CanWait is true if a scheduled or interrupted match will do.
	CanWait bool
	Token   auth.VerifiedToken
	// Site is the viewer's site, or empty if any will do.
	Site string
	// HasStaleReports is true if the issuer's loads are too old to keep the viewer from relays that were full.
	HasStaleReports bool
	// PreferredRelay is that of topology.Request.
	PreferredRelay string
}

// AuthorizeJoin returns the ticket request in subscribe, which must have protocol.TicketOptions.
func AuthorizeJoin(security *auth.Security, subscribe *protocol.Subscribe) (TicketRequest, error) {
	token, err := security.AuthorizeToken(subscribe.Token, subscribe.Match, TicketEndpoint.Scopes...)
	site := cmp.Or(subscribe.Ticket.Site, token.Site)
	request := TicketRequest{Match: subscribe.Match, CanWait: subscribe.Ticket.CanWait, Token: token, Site: site}
	return request, cmp.Or(err, protocol.ValidateSite(site))
}

// ParseTicketRequest reads a request that was authorized with token.
func ParseTicketRequest(request *http.Request, token auth.VerifiedToken) (TicketRequest, error) {
	canWait := request.URL.Query().Get("wait") == "true"
	site, err := ParseSite(request, token)
	return TicketRequest{Match: request.PathValue("match"), CanWait: canWait, Token: token, Site: site}, err
}

// AsksForUndelayed reports whether request has protocol.UndelayedParameter.
func AsksForUndelayed(request *http.Request) bool {
	return request.URL.Query().Get(protocol.UndelayedParameter) == "true"
}
