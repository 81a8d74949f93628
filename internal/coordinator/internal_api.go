package coordinator

import (
	"cmp"
	"net/http"
	"strconv"
	"time"

	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/cluster/membership"
	"tuvalo.example/spectator/internal/coordinator/catalog"
	"tuvalo.example/spectator/internal/coordinator/consensus"
	"tuvalo.example/spectator/internal/coordinator/store"
	"tuvalo.example/spectator/internal/joins/snapshot"
	"tuvalo.example/spectator/internal/netio/httpapi"
	"tuvalo.example/spectator/internal/node/clock"
	"tuvalo.example/spectator/protocol"
)

const (
	// maxHeartbeatSize holds the report of a node that serves 20,000 matches with the longest IDs.
	maxHeartbeatSize    = 8 << 20
	maxMatchRequestSize = 1 << 10
)

// newInternalHandler serves package membership's calls, relays' gateways, and etcd's peers unless member is nil.
func (s *server) newInternalHandler(member *consensus.Member, publicHandler http.Handler) http.Handler {
	const matchPath = membership.MatchesPath + "/{match}"
	mux := http.NewServeMux()
	mux.Handle("POST "+membership.HeartbeatPath, jsonHandler(s.handleHeartbeat))
	mux.Handle("GET "+matchPath, jsonHandler(s.handleLookupMatch))
	listMatches := jsonHandler(func(request *http.Request, _ string) (any, error) {
		query := request.URL.Query()
		if instance, err := strconv.ParseUint(query.Get("instance"), 10, 64); err == nil {
			if err := s.registry.CheckOwner(clock.Now(), query.Get("archive"), instance); err != nil {
				return nil, err
			}
		}
		if query.Has("current") {
			return s.listCurrentMatches(request.Context(), query.Get("archive"), query.Get("after"))
		}
		records, next, err := s.catalog.ListRepairs(request.Context(), query.Get("archive"), query.Get("after"))
		return limitPageSize(membership.MatchPage{Records: records, Next: next}, catalog.FormatRepairCursor), err
	})
	mux.Handle("GET "+membership.MatchesPath, s.requireRole(cluster.RoleArchive, listMatches))
	mux.Handle("POST "+matchPath+"/end", s.requireRole(cluster.RoleOrigin, jsonHandler(s.handleEndMatch)))
	mux.Handle("POST "+matchPath+"/verify", s.requireRole(cluster.RoleOrigin, jsonHandler(s.handleVerifyEpoch)))
	mux.Handle("POST "+matchPath+"/departed-relays", s.requireRole(cluster.RoleOrigin, jsonHandler(s.handleDepartedRelays)))
	mux.Handle("POST "+snapshot.UpdatePath, s.requireRole(cluster.RoleRelay, http.HandlerFunc(s.handleSnapshotUpdate)))
	mux.Handle(snapshot.ForwardPrefix+"/v1/", s.requireRole(cluster.RoleRelay, newForwardedHandler(publicHandler)))
	if member != nil {
		mux.Handle("/", s.requireRole(cluster.RoleCoordinator, member))
	}
	return mux
}

func (s *server) requireRole(role cluster.Role, next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		if err := s.checkPeerRole(request, role); err != nil {
			httpapi.WriteError(w, err)
			return
		}
		next.ServeHTTP(w, request)
	})
}

// checkPeerRole reads the role from the common name of the verified client certificate.
func (s *server) checkPeerRole(request *http.Request, role cluster.Role) error {
	if !s.security.HasCredentials() {
		return nil
	}
	if name := request.TLS.PeerCertificates[0].Subject.CommonName; name != string(role) {
		return protocol.Errorf(protocol.CodeForbidden, "client certificate has role %q, but %.40q is required", name, role)
	}
	return nil
}

func (s *server) handleHeartbeat(request *http.Request, _ string) (any, error) {
	var heartbeat membership.Heartbeat
	if err := httpapi.ReadJSON(request, maxHeartbeatSize, &heartbeat); err != nil {
		return nil, err
	}
	if err := cmp.Or(s.checkPeerRole(request, heartbeat.Role), s.runtime.Identities.CheckPeer(heartbeat.JoinedCluster)); err != nil {
		return nil, err
	}
	if err := s.catalog.CheckNodeAdmitted(request.Context(), &heartbeat.NodeStatus); err != nil {
		return nil, err
	}
	installation, err := s.checkInstallation(&heartbeat)
	if err != nil {
		return nil, err
	}
	reply, err := s.registry.HandleHeartbeat(clock.Now(), &heartbeat)
	reply.Identities, reply.Installation = s.runtime.Identities.ListIdentities(), installation
	reply.MissingTokenKeys = s.keyUsage.listMissingKeys(time.Now(), s.security.ListTokenKeys(), heartbeat.Role, heartbeat.TokenKeys)
	if heartbeat.Role == cluster.RoleOrigin {
		reply.HandoverLimit = s.nodes.Load().getOriginShares()[heartbeat.ID].handoverLimit
	}
	reply.Revocations = s.findRevocationUpdate(request.Context(), &heartbeat)
	return reply, err
}

func (s *server) handleLookupMatch(request *http.Request, match string) (any, error) {
	find, cached := s.findCurrentMatch, s.store.GetLiveMatch(match)
	lacksStart := request.URL.Query().Has(membership.StartedParameter) &&
		cached != nil && cached.Record.State == protocol.MatchScheduled
	if s.store.IsCacheCurrent() && !lacksStart {
		find = s.findMatch
	}
	record, err := find(request.Context(), match, acceptRecord)
	if err != nil {
		return nil, err
	}
	record.Stalled = s.isStalled(&record.MatchRecord)
	route, err := s.signRoute(record.Assignment)
	return membership.MatchReply{Record: record.MatchRecord, Route: route, MayBeStale: record.isFallback}, err
}

func (s *server) handleEndMatch(request *http.Request, match string) (any, error) {
	var body membership.EndRequest
	if err := httpapi.ReadJSON(request, maxMatchRequestSize, &body); err != nil {
		return nil, err
	}
	// An origin reports only an End that no coordinator has recorded, so its events are no repetitions.
	err := s.updateIncarnation(request.Context(), match, body.Key, func(match *store.Match) error {
		if match.BackupKey == "" {
			return errUnchanged
		}
		match.BackupKey = ""
		return nil
	})
	if err != nil {
		return nil, err
	}
	return nil, s.updateIncarnation(request.Context(), match, body.Key, func(match *store.Match) error {
		// The check shares the End's compare-and-swap, so no adoption can come between them.
		if body.IsUnrecorded && len(match.Archives) > 0 && body.Epoch >= match.Epoch && match.State != protocol.MatchDeleted {
			return protocol.Errorf(protocol.CodeStaleRevision, "match %q has adopted archive nodes", match.Match)
		}
		return applyEnd(match, body.FrameID)
	})
}

// handleVerifyEpoch writes the record unchanged. A grant in progress, which may have fenced
// the origin's previous process, then fails its compare-and-swap and starts again.
func (s *server) handleVerifyEpoch(request *http.Request, id string) (any, error) {
	var body membership.VerifyRequest
	if err := httpapi.ReadJSON(request, maxMatchRequestSize, &body); err != nil {
		return nil, err
	}
	return nil, s.updateIncarnation(request.Context(), id, body.Key, func(match *store.Match) error { return checkEpoch(match, body.Epoch) })
}
