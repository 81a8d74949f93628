package joins

import (
	"cmp"
	"net/http"

	"tuvalo.example/spectator/internal/auth"
	"tuvalo.example/spectator/protocol"
)

// RelaySiteParameter is the query parameter in which a relay adds its own site to a request that it forwards.
const RelaySiteParameter = "relay_site"

// ParseSite returns the viewer's site: that of request, else that of token, else that of the relay that
// forwarded request. It is empty if none has one.
func ParseSite(request *http.Request, token auth.VerifiedToken) (string, error) {
	query := request.URL.Query()
	site := cmp.Or(query.Get(protocol.SiteParameter), token.Site, query.Get(RelaySiteParameter))
	return site, protocol.ValidateSite(site)
}
