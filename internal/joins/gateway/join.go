package gateway

import (
	"tuvalo.example/spectator/internal/auth"
	"tuvalo.example/spectator/internal/joins"
	"tuvalo.example/spectator/protocol"
)

// IssueTicket answers the ticket request in a viewer's Subscribe. The ticket names this relay first if it has
// capacity, and if carriesMatch is true for the viewer's token. It never waits: after any error the viewer repeats its request
// over HTTP, which a coordinator can answer.
func (g *Gateway) IssueTicket(subscribe *protocol.Subscribe, carriesMatch func(auth.VerifiedToken) bool) (protocol.Ticket, error) {
	request, err := joins.AuthorizeJoin(g.runtime.Security, subscribe)
	if err != nil {
		return protocol.Ticket{}, err
	}
	latest := g.latest.Load()
	if latest != nil && g.getPartitionState() == (partitionState{}) && joins.HasTokenKey(latest.TokenKeys, request.Token.KeyID) {
		if carriesMatch(request.Token) {
			request.PreferredRelay = g.runtime.Self.ID
		}
		if ticket, isIssued := g.issueFromSnapshot(latest, request); isIssued {
			return ticket, nil
		}
	}
	return protocol.Ticket{}, protocol.Errorf(protocol.CodeUnavailable,
		"relay %s cannot issue this ticket from its snapshot; request it over HTTP", g.runtime.Self.ID)
}
