package coordinator

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/url"
	"path"
	"slices"
	"strings"
	"time"

	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/cluster/topology"
	"tuvalo.example/spectator/internal/netio/httpapi"
	"tuvalo.example/spectator/protocol"
)

// nominalBandwidth is what a playlist declares for every relay, in bit/s. Equal values
// make players treat the relays as backups of each other.
const nominalBandwidth = 2_500_000

func validateReplayURL(address string) error {
	parsed, err := url.Parse(address)
	if address != "" && (err != nil || parsed.Host == "" || parsed.Scheme != "http" && parsed.Scheme != "https" || strings.ContainsAny(address, "?#")) {
		return fmt.Errorf("--replay-url %q must be an http or https URL without a query", address)
	}
	return nil
}

func (s *server) issueReplayTicket(ctx context.Context, id string) (protocol.ReplayTicket, error) {
	match, err := s.findCurrentMatch(ctx, id)
	if err == nil {
		err = match.CheckRecorded()
	}
	if err != nil {
		return protocol.ReplayTicket{}, err
	}
	pass, expiresAt, err := s.security.SignReplayPass(&match.Assignment, time.Now())
	ticket := protocol.ReplayTicket{Match: id, Incarnation: string(match.Key()), ExpiresAt: expiresAt}
	if s.config.ReplayURL != "" {
		ticket.URLs = append(ticket.URLs, strings.TrimRight(s.config.ReplayURL, "/")+protocol.RecordingPath+pass+"/")
	}
	// A relay that lacks a token key can still verify a pass.
	table := s.nodes.Load()
	relays := slices.DeleteFunc(slices.Clone(table.byRole[cluster.RoleRelay]), func(relay cluster.NodeStatus) bool {
		return !relay.IsAvailable() || !relay.Ready && !table.outdated[relay.ID]
	})
	for _, relay := range topology.PlaceReplay(id, relays, rand.New(rand.NewPCG(rand.Uint64(), 0))) {
		ticket.URLs = append(ticket.URLs, relay.PublicURL+protocol.RecordingPath+pass+"/")
	}
	if len(ticket.URLs) == 0 {
		err = protocol.Errorf(protocol.CodeUnavailable, "no relay is ready")
	}
	return ticket, err
}

// newReplayHandler calls respond with a ticket for the path's match.
func (s *server) newReplayHandler(respond func(http.ResponseWriter, *http.Request, protocol.ReplayTicket)) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		ticket, err := s.issueReplayTicket(request.Context(), request.PathValue("match"))
		if err != nil {
			httpapi.WriteError(w, err)
			return
		}
		w.Header().Set("Cache-Control", "no-store")
		respond(w, request, ticket)
	})
}

func writeReplayTicket(w http.ResponseWriter, _ *http.Request, ticket protocol.ReplayTicket) {
	httpapi.WriteJSON(w, http.StatusOK, ticket)
}

// writeMultivariantPlaylist lists each relay as a variant stream of RFC 8216.
func writeMultivariantPlaylist(w http.ResponseWriter, _ *http.Request, ticket protocol.ReplayTicket) {
	w.Header().Set("Content-Type", protocol.PlaylistContentType)
	fmt.Fprintln(w, "#EXTM3U")
	for _, address := range ticket.URLs {
		fmt.Fprintf(w, "#EXT-X-STREAM-INF:BANDWIDTH=%d\n%smedia.m3u8\n", nominalBandwidth, address)
	}
}

func redirectToRelay(w http.ResponseWriter, request *http.Request, ticket protocol.ReplayTicket) {
	resource := url.URL{Path: path.Base(request.URL.Path), RawQuery: request.URL.Query().Encode()}
	http.Redirect(w, request, ticket.URLs[0]+resource.String(), http.StatusTemporaryRedirect)
}
