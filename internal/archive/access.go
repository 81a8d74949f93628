package archive

import (
	"context"
	"net/http"
	"slices"

	"tuvalo.example/spectator/internal/archive/nodeapi"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/protocol"
)

// permittedMatchKey is the context key of the only cluster.MatchKey that a relay's request may read.
type permittedMatchKey struct{}

// originCallerKey is the context key that marks an origin's request.
type originCallerKey struct{}

// checkCaller relies on the common name of a node's certificate being its role. A relay faces the
// internet, so it also needs the URL token that a coordinator signed for a viewer. The returned
// request carries that token's match for checkMatchAccess.
func (s *server) checkCaller(request *http.Request, allowed []cluster.Role) (*http.Request, error) {
	if request.TLS == nil {
		return request, nil // the cluster has no credentials, and listens only on loopback
	}
	role := cluster.Role(request.TLS.PeerCertificates[0].Subject.CommonName)
	if !slices.Contains(allowed, role) {
		return nil, protocol.Errorf(protocol.CodeForbidden, "role %q may not call %s", role, request.URL.Path)
	}
	if role == cluster.RoleOrigin {
		return request.WithContext(context.WithValue(request.Context(), originCallerKey{}, true)), nil
	} else if role != cluster.RoleRelay {
		return request, nil
	}
	match, err := s.security.GetURLTokenMatch(request.Header.Get(nodeapi.URLTokenHeader))
	return request.WithContext(context.WithValue(request.Context(), permittedMatchKey{}, match)), err
}

// checkMatchAccess must precede each read of match on a route that admits relays or origins.
func checkMatchAccess(ctx context.Context, match cluster.MatchKey) error {
	if ctx.Value(originCallerKey{}) != nil && match.GetDelay() == 0 {
		return protocol.Errorf(protocol.CodeForbidden, "an origin may read only a delayed match, not %.200q", match)
	}
	if permitted, isRestricted := ctx.Value(permittedMatchKey{}).(cluster.MatchKey); isRestricted && permitted != match {
		return protocol.Errorf(protocol.CodeForbidden, "the URL token is for match %q, not for %.200q", permitted, match)
	}
	return nil
}
