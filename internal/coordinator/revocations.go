package coordinator

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"net/http"
	"slices"
	"time"

	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/cluster/membership"
	"tuvalo.example/spectator/internal/cluster/revocation"
	"tuvalo.example/spectator/internal/coordinator/store"
	"tuvalo.example/spectator/internal/netio/httpapi"
	"tuvalo.example/spectator/protocol"
)

const (
	// maxRevocationRequestSize holds a subject of which every byte is escaped.
	maxRevocationRequestSize = 2 << 10
	// revocationReadTimeout keeps a heartbeat from waiting for an etcd election.
	revocationReadTimeout = 300 * time.Millisecond
	// expiredRevocationRetention keeps a coordinator whose clock is ahead from deleting a revocation that is in force.
	expiredRevocationRetention = 24 * time.Hour
	// maxPrunedRevocationCount stays below etcd's limit of 128 operations in a transaction.
	maxPrunedRevocationCount = 100
)

func (s *server) handleListRevocations(request *http.Request, _ string) (any, error) {
	current, err := s.store.ReadRevocations(request.Context())
	if err != nil {
		return nil, err
	}
	list, now := protocol.RevocationList{Revocations: []protocol.Revocation{}}, time.Now()
	for _, entry := range current.BySubject {
		if entry.Until.After(now) {
			list.Revocations = append(list.Revocations, entry)
		}
	}
	slices.SortFunc(list.Revocations, func(a, b protocol.Revocation) int { return cmp.Compare(a.Subject, b.Subject) })
	return list, nil
}

func (s *server) handleRevoke(request *http.Request, _ string) (any, error) {
	var change protocol.Revocation
	if err := httpapi.ReadJSON(request, maxRevocationRequestSize, &change); err != nil {
		return nil, err
	}
	change.Until = change.Until.UTC().Truncate(time.Second)
	if now := time.Now().UTC(); !change.Until.After(now) || change.Until.Year() > 9999 {
		return nil, protocol.Errorf(protocol.CodeBadRequest,
			"until is %s; it must be after this node's time, %s, and before the year 10000",
			change.Until.Format(time.RFC3339), now.Format(time.RFC3339))
	}
	return change, s.changeRevocation(request.Context(), change, getPrecondition(request))
}

func (s *server) handleLiftRevocation(request *http.Request, _ string) (any, error) {
	change := protocol.Revocation{Subject: request.URL.Query().Get("subject")}
	return nil, s.changeRevocation(request.Context(), change, getPrecondition(request))
}

// changeRevocation stores change, or lifts its subject's revocation if it has no Until.
func (s *server) changeRevocation(ctx context.Context, change protocol.Revocation, condition precondition) error {
	if err := protocol.ValidateSubject(change.Subject); err != nil {
		return err
	} else if !s.security.HasCredentials() {
		return protocol.Errorf(protocol.CodeBadRequest, "a cluster without --credentials has no tokens, and so no subjects")
	}
	s.revocationMutex.Lock()
	defer s.revocationMutex.Unlock()
	for {
		err := s.commitRevocation(ctx, change, condition)
		if err == nil {
			s.logger.Info("changed a revocation", "subject", change.Subject, "until", change.Until)
		}
		if !errors.Is(err, store.ErrConflict) {
			return err
		}
	}
}

func (s *server) commitRevocation(ctx context.Context, change protocol.Revocation, condition precondition) error {
	guard, err := s.store.ReadGuard(ctx, "revocation", change.Subject)
	if err == nil {
		err = condition.compareRevision("revocation", hashRevision(change.Subject, guard.Revision))
	}
	if err != nil {
		return err
	}
	current, err := s.store.ReadRevocations(ctx)
	if err != nil {
		return err
	}
	changes, err := planRevocationChanges(current.BySubject, change, time.Now())
	if err != nil {
		return err
	}
	return s.store.ChangeRevocations(ctx, current, guard, changes)
}

// planRevocationChanges returns change with the removals of expired revocations that accompany it.
func planRevocationChanges(
	stored map[revocation.SubjectHash]protocol.Revocation, change protocol.Revocation, now time.Time,
) ([]protocol.Revocation, error) {
	_, isStored := stored[revocation.HashSubject(change.Subject)]
	isFull := !isStored && !change.Until.IsZero() && len(stored) >= protocol.MaxRevocationCount
	expired := slices.DeleteFunc(slices.Collect(maps.Values(stored)), func(entry protocol.Revocation) bool {
		return entry.Until.After(now) || entry.Subject == change.Subject
	})
	if isFull && len(expired) == 0 {
		return nil, protocol.Errorf(protocol.CodeBadRequest,
			"%d subjects are already revoked; lift some, or wait until they expire", protocol.MaxRevocationCount)
	}
	slices.SortFunc(expired, func(a, b protocol.Revocation) int { return a.Until.Compare(b.Until) })
	changes := []protocol.Revocation{change}
	for index, entry := range expired[:min(len(expired), maxPrunedRevocationCount)] {
		if isFull && index == 0 || now.Sub(entry.Until) > expiredRevocationRetention {
			changes = append(changes, protocol.Revocation{Subject: entry.Subject})
		}
	}
	return changes, nil
}

// findRevocationUpdate returns HeartbeatReply.Revocations.
func (s *server) findRevocationUpdate(ctx context.Context, heartbeat *membership.Heartbeat) *revocation.Update {
	if heartbeat.Role != cluster.RoleRelay {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, revocationReadTimeout)
	defer cancel()
	return s.store.FindRevocationUpdate(ctx, heartbeat.RevocationVersion)
}
