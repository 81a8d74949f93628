// Package gateway serves the HTTP API and the pages on a relay. It answers viewers' requests from the
// coordinators' snapshot, and forwards the others. See internal/joins/README.md.
package gateway

import (
	"cmp"
	"context"
	"net/http"
	"slices"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"tuvalo.example/spectator/internal/auth"
	"tuvalo.example/spectator/internal/cluster/membership"
	"tuvalo.example/spectator/internal/joins"
	"tuvalo.example/spectator/internal/netio/httpapi"
	"tuvalo.example/spectator/internal/node"
	"tuvalo.example/spectator/internal/node/clock"
	"tuvalo.example/spectator/protocol"
	"tuvalo.example/spectator/web"
)

// Gateway is an http.Handler. It is safe for concurrent use.
type Gateway struct {
	// OnPeerAvailable, if it is set before FollowSnapshots, is called when this relay stops being the only usable one of its site or cluster.
	OnPeerAvailable func()

	runtime        *node.Runtime
	waitForTurn    func(context.Context) error
	hasJoinBacklog func() bool
	mux            *http.ServeMux
	issuer         *joins.Issuer
	forwarder      *forwarder
	// latest is nil until a coordinator has published a snapshot.
	latest      atomic.Pointer[receivedSnapshot]
	ticketCount prometheus.Counter
	// partition is nil while latest is current.
	partition   atomic.Pointer[partitionState]
	probeClient *http.Client
}

// New returns a gateway that forwards every API request until FollowSnapshots runs. waitForTurn
// returns when the request that has its context may use the CPU, or with the error that refuses it.
// Tickets say that the service is full while hasJoinBacklog returns true.
func New(runtime *node.Runtime, waitForTurn func(context.Context) error, hasJoinBacklog func() bool) *Gateway {
	g := &Gateway{
		runtime: runtime, waitForTurn: waitForTurn, hasJoinBacklog: hasJoinBacklog, mux: http.NewServeMux(),
		issuer: joins.NewIssuer(), forwarder: newForwarder(runtime),
		probeClient: httpapi.NewClient(runtime.Security.PublicClientTLS()),
	}
	metrics := promauto.With(runtime.Metrics)
	g.ticketCount = metrics.NewCounter(prometheus.CounterOpts{
		Name: "tuvalo_relay_tickets_total", Help: "Tickets that the relay issued from its snapshot.",
	})
	metrics.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "tuvalo_relay_snapshot_age_seconds", Help: "Time since the last snapshot update. +Inf before the first.",
	}, g.getSnapshotAgeSeconds)
	g.handleEndpoint(joins.TicketEndpoint, g.issueTicket)
	g.handleEndpoint(joins.ListEndpoint, requireCurrentSnapshot(listMatches))
	g.handleEndpoint(joins.MatchEndpoint, requireCurrentSnapshot(describeMatch))
	g.mux.HandleFunc("/v1/", g.forwardRequest)
	g.mux.HandleFunc(protocol.SubscribePath, func(w http.ResponseWriter, _ *http.Request) {
		httpapi.WriteError(w, protocol.Errorf(protocol.CodeBadRequest,
			"%s needs a WebSocket handshake as the first request of its connection", protocol.SubscribePath))
	})
	g.mux.Handle("GET /healthz", node.NewProbeHandler(func() error { return nil }))
	g.mux.HandleFunc("GET /readyz", g.handleReadiness)
	runtime.SetPublicReadiness(g.checkIsolation)
	g.mux.Handle("/", web.Handler())
	return g
}

func (g *Gateway) ServeHTTP(w http.ResponseWriter, request *http.Request) {
	if err := g.waitForTurn(request.Context()); err != nil {
		httpapi.WriteError(w, err)
		return
	}
	g.mux.ServeHTTP(w, request)
}

func (g *Gateway) forwardRequest(w http.ResponseWriter, request *http.Request) {
	partition := g.getPartitionState()
	if partition.isIsolated {
		w.Header().Set("Connection", "close") // so that a load balancer can send the retry to another relay
	}
	g.forwarder.serveRequest(w, request, partition.peerURL)
}

// snapshotHandler returns the body of a successful response, or false. A snapshot may be stale, so
// only a coordinator can refuse a request because of a match's state.
type snapshotHandler func(*receivedSnapshot, *http.Request, auth.VerifiedToken) (body any, isAnswered bool)

// requireCurrentSnapshot is for answers that state facts. A ticket needs none, because joins
// must work without coordinators. It is marked as stale instead.
func requireCurrentSnapshot(handler snapshotHandler) snapshotHandler {
	return func(latest *receivedSnapshot, request *http.Request, token auth.VerifiedToken) (any, bool) {
		if !latest.isNewerThan(maxSnapshotAge) {
			return nil, false
		}
		return handler(latest, request, token)
	}
}

func (g *Gateway) handleEndpoint(endpoint joins.Endpoint, handler snapshotHandler) {
	g.mux.HandleFunc(endpoint.Pattern, func(w http.ResponseWriter, request *http.Request) {
		latest, security := g.latest.Load(), g.runtime.Security
		if latest == nil || g.getPartitionState() != (partitionState{}) {
			g.forwardRequest(w, request)
			return
		}
		// While token.pub differs between nodes, the coordinators' version decides.
		token, err := joins.AuthorizeRequest(security, request, endpoint.Scopes)
		isMissing := func(keyID string) bool { return !slices.Contains(security.ListTokenKeys(), keyID) }
		if err != nil && !slices.ContainsFunc(latest.TokenKeys, isMissing) {
			httpapi.WriteError(w, err)
			return
		}
		var body any
		isAnswered := err == nil && joins.HasTokenKey(latest.TokenKeys, token.KeyID)
		if isAnswered {
			body, isAnswered = handler(latest, request, token)
		}
		if isAnswered {
			if joins.IsMarkedStale(body) {
				w.Header().Set(protocol.StaleHeader, "true")
			}
			httpapi.WriteJSON(w, http.StatusOK, body)
		} else {
			g.forwardRequest(w, request)
		}
	})
}

func (g *Gateway) issueTicket(latest *receivedSnapshot, request *http.Request, token auth.VerifiedToken) (any, bool) {
	ticketRequest, err := joins.ParseTicketRequest(request, token)
	if err != nil {
		return nil, false
	}
	return g.issueFromSnapshot(latest, ticketRequest)
}

func (g *Gateway) issueFromSnapshot(latest *receivedSnapshot, ticketRequest joins.TicketRequest) (protocol.Ticket, bool) {
	match, isKnown := latest.Matches[ticketRequest.Match]
	if !isKnown {
		return protocol.Ticket{}, false
	}
	ticketRequest.Site = cmp.Or(ticketRequest.Site, g.runtime.Self.Site)
	ticketRequest.HasStaleReports = clock.Now()-latest.receivedAt >= membership.LivenessTimeout
	ticket, err := g.issuer.IssueTicket(ticketRequest, &match)
	if err != nil {
		return protocol.Ticket{}, false
	}
	// Ticket requests are spread over all relays, so this one's backlog stands for theirs, before any report shows it.
	// A viewer with a PreferredRelay either stays on its connection, or leaves because this relay is busier than the others.
	ticket.Full = ticket.Full || ticketRequest.PreferredRelay == "" && g.hasJoinBacklog()
	ticket.Stale = !latest.isNewerThan(maxSnapshotAge) || latest.MayLackRecords
	g.ticketCount.Inc()
	return ticket, true
}

// listMatches and describeMatch leave the true state of a delayed match to the coordinators, because a snapshot hides it.
func listMatches(latest *receivedSnapshot, request *http.Request, token auth.VerifiedToken) (any, bool) {
	list, err := joins.ParseListRequest(request)
	getMatches := latest.lists[list.State]
	if err != nil || getMatches == nil || token.IsUndelayed {
		return nil, false
	}
	matches := getMatches()
	page := list.SelectPage(len(matches), func(index int) protocol.MatchInfo { return matches[index] })
	return joins.MarkStale(page, latest.MayLackRecords), true
}

func describeMatch(latest *receivedSnapshot, request *http.Request, token auth.VerifiedToken) (any, bool) {
	match, isKnown := latest.Matches[request.PathValue("match")]
	match.Stale = match.Stale || latest.MayLackRecords
	return match.MatchInfo, isKnown && (match.Delay == 0 || !token.IsUndelayed && !joins.AsksForUndelayed(request))
}
