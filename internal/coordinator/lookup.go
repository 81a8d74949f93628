package coordinator

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"tuvalo.example/spectator/internal/archive/nodeapi"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/coordinator/catalog"
	"tuvalo.example/spectator/internal/coordinator/store"
	"tuvalo.example/spectator/protocol"
)

// The cache, or a record with a catalog.Lookup.Doubt, can let a request proceed. Only a current
// record can refuse one for good, or delete a match. The functions of this file apply that rule.

// errUnchanged tells updateIncarnation that there is nothing to write.
var errUnchanged = errors.New("record is unchanged")

var errStarting = protocol.Errorf(protocol.CodeUnavailable,
	"the coordinator has just started and is waiting for nodes to register")

func newUnknownMatchError(id string) error {
	return protocol.Errorf(protocol.CodeUnknownMatch, "match %q does not exist", id)
}

// recordCheck returns the final error with which a request is refused because of a record, or nil.
type recordCheck func(*cluster.MatchRecord) error

func acceptRecord(*cluster.MatchRecord) error { return nil }

// foundRecord is a record that lets a request proceed.
type foundRecord struct {
	cluster.MatchRecord
	// IsStale is true if no quorum has confirmed the record, or archive nodes may know a later one.
	IsStale bool `json:"stale,omitempty"`
	// isFallback is true if the record is from the cache, because etcd has not answered.
	isFallback bool
}

// findMatch returns a record of id that passes check. A cached one needs no quorum.
func (s *server) findMatch(ctx context.Context, id string, check recordCheck) (foundRecord, error) {
	isStale := !s.store.IsCacheCurrent() || s.mayLackRecords() // before the read, which a confirmation could follow
	if record, isUsable := s.getCachedRecord(id, check); isUsable {
		return foundRecord{MatchRecord: record, IsStale: isStale}, nil
	}
	return s.findCurrentMatch(ctx, id, check)
}

// findCurrentMatch is findMatch without the cache's lag, while there is a quorum.
func (s *server) findCurrentMatch(ctx context.Context, id string, check recordCheck) (foundRecord, error) {
	lookup, err := s.lookUpMatch(ctx, id)
	if err != nil {
		if record, isUsable := s.getCachedRecord(id, check); isUsable {
			return foundRecord{MatchRecord: record, IsStale: true, isFallback: true}, nil
		}
		return foundRecord{}, err
	}
	refusal := newUnknownMatchError(id)
	if lookup.Revision != 0 {
		refusal = check(&lookup.MatchRecord)
	}
	if refusal != nil {
		return foundRecord{}, cmp.Or(lookup.Doubt, refusal)
	}
	return foundRecord{MatchRecord: lookup.MatchRecord, IsStale: lookup.Doubt != nil}, nil
}

// getCachedRecord returns no interruption. Relays end their viewers at one, and the match may have continued.
func (s *server) getCachedRecord(id string, check recordCheck) (record cluster.MatchRecord, isUsable bool) {
	live := s.store.GetLiveMatch(id)
	if live == nil || live.Record.Abandoned || check(&live.Record.MatchRecord) != nil {
		return record, false
	}
	return live.Record.MatchRecord, true
}

// lookUpStart is lookUpRecord for a request that creates the match if there is none.
func (s *server) lookUpStart(ctx context.Context, id string) (catalog.Lookup, error) {
	return s.lookUpRecord(ctx, id, true)
}

// lookUpRecord fails for a match that has not started, if a refused archive node may know better.
func (s *server) lookUpRecord(ctx context.Context, id string, isStart bool) (catalog.Lookup, error) {
	refusal := s.refusedInstallations.checkArchivesAdmitted() // before the read, which a registration could follow
	lookup, err := s.catalog.LookUpMatch(ctx, id)
	if err == nil && lookup.Revision == 0 {
		var doubt error
		lookup.Match, doubt, err = s.lookUpReleased(ctx, id, isStart)
		lookup.Doubt = cmp.Or(lookup.Doubt, doubt)
	}
	if err == nil && lookup.Epoch == 0 {
		err = refusal
	}
	return lookup, err
}

// lookUpMatch also doubts that a match has not started while archive nodes may still register.
func (s *server) lookUpMatch(ctx context.Context, id string) (catalog.Lookup, error) {
	knowsEveryNode := s.nodes.Load().knowsEveryNode() // before the read, which an import could follow
	lookup, err := s.lookUpRecord(ctx, id, false)
	if !knowsEveryNode && lookup.Epoch == 0 {
		lookup.Doubt = errStarting
	}
	return lookup, err
}

// isDoubtLasting reports whether the archive nodes that are down in table suffice for a catalog.Lookup.Doubt.
func (s *server) isDoubtLasting(table *nodeTable) bool {
	down := slices.DeleteFunc(s.catalog.ListUncomparedNodes(), func(id string) bool { return table.reports[id].Live })
	return table.knowsEveryNode() && len(down) >= nodeapi.Quorum
}

// readMatch returns the record of id only if it is current.
func (s *server) readMatch(ctx context.Context, id string) (store.Match, error) {
	lookup, err := s.lookUpMatch(ctx, id)
	err = cmp.Or(err, lookup.Doubt)
	if err == nil && lookup.Revision == 0 {
		err = newUnknownMatchError(id)
	} else if err == nil && lookup.Revision == store.ReleasedRevision {
		return s.recallMatch(ctx, lookup.Key())
	}
	return lookup.Match, err
}

// readIncarnation returns the record of key, or that of id if key is empty.
func (s *server) readIncarnation(ctx context.Context, id string, key cluster.MatchKey) (store.Match, error) {
	if key == "" {
		return s.readMatch(ctx, id)
	}
	matches, err := s.store.FindMatches(ctx, key)
	if err == nil && matches[0].Revision == 0 {
		return s.recallMatch(ctx, key)
	} else if err != nil {
		return store.Match{}, err
	}
	return matches[0], nil
}

// updateIncarnation applies change to the record that readIncarnation returns, again after each conflict.
func (s *server) updateIncarnation(
	ctx context.Context, id string, key cluster.MatchKey, change func(*store.Match) error,
) error {
	for {
		match, err := s.readIncarnation(ctx, id, key)
		if err == nil {
			err = change(&match)
		}
		if err == nil {
			_, err = s.store.PutMatch(ctx, match)
		}
		if errors.Is(err, errUnchanged) {
			return nil
		} else if !errors.Is(err, store.ErrConflict) {
			return err
		}
	}
}

// adoptComparisons keeps a restart from raising doubts while other coordinators run, because an embedded
// etcd cannot lose data under them. An external one can, before their heartbeats show it.
func (s *server) adoptComparisons(context.Context) {
	if len(s.config.Etcd.Endpoints) > 0 {
		return
	}
	table := s.nodes.Load()
	for _, peer := range table.byRole[cluster.RoleCoordinator] {
		if peer.ID != s.runtime.Self.ID && isReportCurrent(table.reports[peer.ID]) {
			s.catalog.AdoptComparisons(peer.Load.ComparedArchives)
		}
	}
}
