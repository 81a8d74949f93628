package coordinator

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/url"
	"path"
	"slices"
	"strings"
	"time"

	"tuvalo.example/spectator/internal/auth"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/cluster/topology"
	"tuvalo.example/spectator/internal/joins"
	"tuvalo.example/spectator/internal/netio/httpapi"
	"tuvalo.example/spectator/protocol"
)

func validateReplayURL(address string) error {
	parsed, err := url.Parse(address)
	isHTTP := err == nil && parsed.Host != "" && (parsed.Scheme == "http" || parsed.Scheme == "https")
	if address != "" && (!isHTTP || strings.ContainsAny(address, "?#")) {
		return fmt.Errorf("--replay-url %q must be an http or https URL without a query", address)
	}
	return nil
}

func (s *server) issueReplayTicket(
	match *cluster.MatchRecord, token auth.VerifiedToken, site string,
) (protocol.ReplayTicket, error) {
	now := time.Now()
	urlToken, expiresAt, err := s.security.SignURLToken(match, token, now)
	ticket := protocol.ReplayTicket{Match: match.Match, Incarnation: string(match.Key()), ExpiresAt: expiresAt}
	// No relay can refuse the shared URL to a revoked subject, so it needs a current list of revocations.
	if s.config.ReplayURL != "" && err == nil && (token.Subject == "" || s.store.IsCacheCurrent()) {
		var sharedToken string
		token.Subject = "" // a cache would store the recording once for each viewer
		sharedToken, _, err = s.security.SignURLToken(match, token, now)
		ticket.URLs = append(ticket.URLs, strings.TrimRight(s.config.ReplayURL, "/")+protocol.RecordingPath+sharedToken+"/")
	}
	// A relay that lacks a token key can still verify a URL token.
	table := s.nodes.Load()
	relays := slices.DeleteFunc(slices.Clone(table.byRole[cluster.RoleRelay]), func(relay cluster.NodeStatus) bool {
		return !relay.IsAvailable() || !relay.Ready && !table.outdated[relay.ID]
	})
	for _, relay := range topology.PlaceReplay(match.Match, site, relays, rand.New(rand.NewPCG(rand.Uint64(), 0))) {
		ticket.URLs = append(ticket.URLs, relay.PublicURL+protocol.RecordingPath+urlToken+"/")
	}
	if len(ticket.URLs) == 0 {
		err = protocol.Errorf(protocol.CodeUnavailable, "no relay is ready")
	}
	return ticket, err
}

// issuedReplay is a ticket and the record for which it was issued.
type issuedReplay struct {
	match  cluster.MatchRecord
	ticket protocol.ReplayTicket
}

// replayResponder returns an error only if it has written nothing.
type replayResponder func(http.ResponseWriter, *http.Request, issuedReplay) error

// newReplayHandler calls respond with a ticket for the path's match.
func (s *server) newReplayHandler(respond replayResponder) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		var ticket protocol.ReplayTicket
		id := request.PathValue("match")
		match, err := s.findCurrentMatch(request.Context(), id, (*cluster.MatchRecord).CheckRecorded)
		var site string
		if err == nil {
			match.MatchRecord = selectView(&match.MatchRecord, getVerifiedToken(request))
			site, err = joins.ParseSite(request, getVerifiedToken(request))
		}
		if err == nil {
			ticket, err = s.issueReplayTicket(&match.MatchRecord, getVerifiedToken(request), site)
		}
		if err == nil {
			w.Header().Set("Cache-Control", "no-store")
			if ticket.Stale = match.IsStale; ticket.Stale {
				w.Header().Set(protocol.StaleHeader, "true")
			}
			err = respond(w, request, issuedReplay{match.MatchRecord, ticket})
		}
		if err != nil {
			httpapi.WriteError(w, err)
		}
	})
}

func writeReplayTicket(w http.ResponseWriter, _ *http.Request, issued issuedReplay) error {
	httpapi.WriteJSON(w, http.StatusOK, issued.ticket)
	return nil
}

func redirectToRelay(w http.ResponseWriter, request *http.Request, issued issuedReplay) error {
	query := request.URL.Query()
	query.Del(protocol.SiteParameter) // a cache would store the recording once for each site
	query.Del(joins.RelaySiteParameter)
	if isUnvalidatedRange(request.Header) {
		query.Set(protocol.UnvalidatedRangeParameter, "true")
	}
	resource := url.URL{Path: path.Base(request.URL.Path), RawQuery: query.Encode()}
	http.Redirect(w, request, issued.ticket.URLs[0]+resource.String(), http.StatusTemporaryRedirect)
	return nil
}

// isUnvalidatedRange reports whether a request may resume a download without saying of which bytes.
// A <video> instead seeks in a file that it has just opened.
func isUnvalidatedRange(header http.Header) bool {
	byteRange := header.Get("Range")
	return byteRange != "" && !strings.HasPrefix(byteRange, "bytes=0-") &&
		header.Get("If-Range") == "" && header.Get("Sec-Fetch-Dest") != "video"
}
