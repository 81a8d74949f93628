package joins

import (
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/cluster/topology"
	"tuvalo.example/spectator/internal/joins/snapshot"
	"tuvalo.example/spectator/protocol"
)

// Issuer issues tickets. It is safe for concurrent use.
type Issuer struct {
	mutex   sync.Mutex
	placer  *topology.Placer
	members map[string]*snapshot.Member
}

// NewIssuer returns an issuer that has no relays.
func NewIssuer() *Issuer { return &Issuer{placer: topology.NewPlacer(rand.Uint64())} }

// Update replaces the relays. issuerCount issuers, this one included, share the ticket requests,
// or topology.EveryRelay does.
func (i *Issuer) Update(now time.Duration, relays *snapshot.Relays, issuerCount int) {
	reports, members := relays.ListReports(), make(map[string]*snapshot.Member, len(relays.Members))
	for index := range relays.Members {
		members[relays.Members[index].ID] = &relays.Members[index]
	}
	i.mutex.Lock()
	defer i.mutex.Unlock()
	i.members = members
	i.placer.Update(now, topology.NewRelaySet(reports, i.placer.RelaySet), issuerCount)
}

// CheckWatchable returns the state in which the viewer has to wait for match, if any. It does not need match.Route.
func (r TicketRequest) CheckWatchable(match *snapshot.Match) (protocol.MatchState, error) {
	switch {
	case match.State == protocol.MatchLive:
		return "", nil
	case match.State == protocol.MatchScheduled && r.CanWait:
		return protocol.MatchScheduled, nil
	case match.State == protocol.MatchScheduled:
		return "", protocol.Errorf(protocol.CodeUnknownMatch, "match %q is scheduled and has not started", match.Match)
	case match.Abandoned && r.CanWait && match.Match == match.Incarnation.Name():
		return protocol.MatchInterrupted, nil
	}
	return "", protocol.Errorf(protocol.CodeMatchEnded, "match %q is %s", match.Match, match.State)
}

// IssueTicket answers request, which is for match.
func (i *Issuer) IssueTicket(request TicketRequest, match *snapshot.Match) (protocol.Ticket, error) {
	state, err := request.CheckWatchable(match)
	if err != nil {
		return protocol.Ticket{}, err
	}
	i.mutex.Lock()
	placement := i.placer.Place(topology.Request{
		Match: match.Match, Site: request.Site, ViewerCount: match.ViewerCount, OriginSites: match.OriginSites,
		HasStaleReports: request.HasStaleReports, PreferredRelay: request.PreferredRelay,
	})
	relayIDs, members := placement.RelayIDs, i.members
	i.mutex.Unlock()
	ticket := protocol.Ticket{
		Match: match.Match, Incarnation: string(match.Incarnation), Route: match.Route, Full: placement.IsFull, State: state,
		Delay: match.Delay, Unrecorded: match.Unrecorded,
	}
	for _, id := range relayIDs {
		if relay := members[id]; HasTokenKey(relay.TokenKeys, request.Token.KeyID) {
			endpoint := protocol.NewEndpoint(id, relay.PublicURL, protocol.SubscribePath)
			endpoint.OtherSite = request.Site != "" && relay.Site != "" && relay.Site != request.Site
			ticket.Relays = append(ticket.Relays, endpoint)
		}
	}
	if len(relayIDs) == 0 {
		err = protocol.Errorf(protocol.CodeUnavailable, "no relay is ready")
	} else if len(ticket.Relays) == 0 {
		err = NewMissingKeyError(cluster.RoleRelay, request.Token.KeyID)
	}
	return ticket, err
}

// HasTokenKey is also true for a node that has reported no keys.
func HasTokenKey(nodeKeys []string, keyID string) bool {
	return len(nodeKeys) == 0 || slices.Contains(nodeKeys, keyID)
}

// NewMissingKeyError says that no node of role could verify a token of keyID.
func NewMissingKeyError(role cluster.Role, keyID string) error {
	return protocol.Errorf(protocol.CodeUnavailable,
		"no available %s has token key %s, which signed this token, in its token.pub", role, keyID)
}
