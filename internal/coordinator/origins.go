package coordinator

import (
	"context"
	"net/http"
	"slices"
	"strconv"

	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/coordinator/grant"
	"tuvalo.example/spectator/internal/coordinator/store"
	"tuvalo.example/spectator/protocol"
)

// An epoch gains origins but never loses one. An origin that seems dead may have the encoder or
// its End, so every probe and fence must include it. See journal/bugs/hg38-replacement-origin.md.

// maxEpochOriginCount keeps a route with the longest node IDs within auth.MaxTokenSize.
const maxEpochOriginCount = 16

// handleListOrigins also replaces an unavailable origin, if the caller has the grant of the current epoch.
func (s *server) handleListOrigins(request *http.Request, id string) (any, error) {
	query := request.URL.Query()
	if query.Has("require_quorum") && !s.store.HasQuorum() {
		return nil, store.ErrNoQuorum
	}
	ctx := request.Context()
	record, err := s.findMatch(ctx, id, acceptRecord)
	if live := s.store.GetLiveMatch(id); live != nil && query.Get("grant_id") == formatGrantID(live.Record.Assignment) {
		keyID := getVerifiedToken(request).KeyID
		if origin := s.chooseReplacementOrigin(live.Record.Assignment, query[protocol.UnreachableParameter], keyID); origin != "" {
			record.MatchRecord = s.addOrigin(ctx, live.Record, origin)
		}
	}
	return protocol.OriginList{
		Origins: s.nodes.Load().listEndpoints(record.Origins, protocol.PublishPath),
		GrantID: formatGrantID(record.Assignment),
	}, err
}

func formatGrantID(match cluster.Assignment) string {
	return strconv.FormatUint(uint64(match.Epoch)<<32|uint64(match.Nonce), 16)
}

// chooseReplacementOrigin returns "" if enough origins of match are available, or if no other origin is.
// A full origin may refuse the encoder, so unless it has it already, it counts only while no other has capacity.
// The same holds for a stalling origin, and for one that is unreachable for the encoder. The encoder's own link may be the
// cause of that, so it gets at most one available origin more than cluster.OriginCount.
// For the match of a stalling origin, one that has its weighted share of the matches is full.
func (s *server) chooseReplacementOrigin(match cluster.Assignment, unreachable []string, keyID string) (id string) {
	table := s.nodes.Load()
	available := slices.DeleteFunc(slices.Clone(match.Origins), func(id string) bool { return !table.reports[id].IsAvailable() })
	isHandover := slices.ContainsFunc(available, func(id string) bool { return table.reports[id].Stalling })
	isFull := func(origin cluster.NodeStatus) bool {
		return !table.hasCapacity(origin) || isHandover && table.hasWeightedShare(origin.ID)
	}
	admitting := slices.DeleteFunc(slices.Clone(available), func(id string) bool {
		origin := table.reports[id].NodeStatus
		return origin.Stalling || isFull(origin) && !table.getOriginLoads()[originMatch{id, match.Key()}].isActive ||
			len(available) <= cluster.OriginCount && slices.Contains(unreachable, id)
	})
	candidates, err := table.listOriginsWithKey(keyID)
	if err != nil || len(admitting) >= cluster.OriginCount || !table.knowsEveryNode() {
		return ""
	}
	candidates = slices.DeleteFunc(slices.Clone(candidates), func(origin cluster.NodeStatus) bool {
		return !origin.IsAvailable() || origin.IsUnconfirmed || len(available) >= cluster.OriginCount && (origin.IsSlow() || isFull(origin))
	})
	s.useSelector(func(selector *grant.Selector) { id = selector.ChooseOrigin(candidates, available) })
	return id
}

// addOrigin returns the record with origin, or match if it cannot be changed now.
func (s *server) addOrigin(ctx context.Context, match store.Match, origin string) cluster.MatchRecord {
	if match.State != protocol.MatchLive || match.Ending || len(match.Origins) >= maxEpochOriginCount || !s.store.HasQuorum() {
		return match.MatchRecord
	}
	changed := match
	changed.Origins = append(slices.Clone(match.Origins), origin)
	changed.OriginInstances = append(slices.Clone(match.OriginInstances), s.nodes.Load().reports[origin].Instance)
	if _, err := s.store.PutMatch(ctx, changed); err != nil {
		s.logger.Debug("cannot add an origin", "match", match.Match, "error", err)
		return match.MatchRecord
	}
	s.logger.Info("added an origin to a live match", "match", match.Match, "origins", changed.Origins)
	return changed.MatchRecord
}

// addActiveOrigins completes the records that come from a backup or from the archive, which may lack added origins.
func (s *server) addActiveOrigins(ctx context.Context) {
	table := s.nodes.Load()
	for report, load := range table.getOriginLoads() {
		live := s.store.GetLiveMatch(report.match.Name())
		if load.isActive && load.isFlowing && isReportCurrent(table.reports[report.origin]) && live != nil &&
			live.Record.Key() == report.match && !slices.Contains(live.Record.Origins, report.origin) {
			s.addOrigin(ctx, live.Record, report.origin)
		}
	}
}
