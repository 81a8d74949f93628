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

// handleListOrigins also replaces an unavailable origin, if the caller has the grant of the current epoch.
func (s *server) handleListOrigins(request *http.Request, id string) (any, error) {
	query := request.URL.Query()
	if query.Has("require_quorum") && !s.store.HasQuorum() {
		return nil, store.ErrNoQuorum
	}
	ctx := request.Context()
	record, err := s.findMatch(ctx, id, acceptRecord)
	var match store.Match
	if live := s.store.GetLiveMatch(id); live != nil {
		match = live.Record
	} else if record.Abandoned { // only an origin's report makes it live again
		match, err = s.store.GetMatch(ctx, id)
	}
	if match.Revision > 0 && query.Get("grant_id") == formatGrantID(match.Assignment) {
		keyID := getVerifiedToken(request).KeyID
		if origin := s.chooseReplacementOrigin(match.Assignment, query[protocol.UnreachableParameter], keyID); origin != "" {
			record.MatchRecord = s.addOrigin(ctx, match, origin)
		}
	}
	return addStaleHeader(protocol.OriginList{
		Origins: s.nodes.Load().listEndpoints(record.Origins, protocol.PublishPath),
		GrantID: formatGrantID(record.Assignment),
	}, record.IsStale), err
}

func formatGrantID(match cluster.Assignment) string {
	return strconv.FormatUint(uint64(match.Epoch)<<32|uint64(match.Nonce), 16)
}

// chooseReplacementOrigin returns "" if enough origins of match are available, or if no other origin is.
// A full origin may refuse the encoder, so unless it has it already, it counts only while no other has capacity.
// The same holds for one that is unreachable for the encoder. The encoder's own link may be the cause of that, so it
// gets at most one available origin more than cluster.OriginCount. If a stalling origin is the only reason,
// the replacement must be steady, and below its weighted share of the matches.
func (s *server) chooseReplacementOrigin(match cluster.Assignment, unreachable []string, keyID string) (id string) {
	table := s.nodes.Load()
	isActive := func(id string) bool { return table.getOriginLoads()[originMatch{id, match.Key()}].isActive }
	available := slices.DeleteFunc(slices.Clone(match.Origins), func(id string) bool { return !table.reports[id].IsAvailable() })
	admitting := slices.DeleteFunc(slices.Clone(available), func(id string) bool {
		return !table.hasCapacity(table.reports[id].NodeStatus) && !isActive(id) || len(available) <= cluster.OriginCount && slices.Contains(unreachable, id)
	})
	isHandover := len(admitting) >= cluster.OriginCount
	if isHandover && slices.ContainsFunc(admitting, func(id string) bool { return table.reports[id].Stalling }) {
		admitting = slices.DeleteFunc(admitting, func(id string) bool { return table.reports[id].Stalling || table.hasWeightedShare(id) && !isActive(id) })
	}
	candidates, err := table.listOriginsWithKey(keyID)
	if err != nil || len(admitting) >= cluster.OriginCount || !table.knowsEveryNode() {
		return ""
	}
	candidates = slices.DeleteFunc(slices.Clone(candidates), func(origin cluster.NodeStatus) bool {
		return !origin.IsAvailable() || origin.IsUnconfirmed || len(available) >= cluster.OriginCount && !table.hasCapacity(origin) ||
			isHandover && (origin.IsSlow() || table.hasWeightedShare(origin.ID))
	})
	s.useSelector(func(selector *grant.Selector) { id = selector.ChooseOrigin(candidates, available) })
	return id
}

// addOrigin returns the record with origin, or match if it cannot be changed now.
func (s *server) addOrigin(ctx context.Context, match store.Match, origin string) cluster.MatchRecord {
	needsOrigins := isPublishable(&match) || match.IsEndWithheld()
	if !needsOrigins || match.Ending || len(match.Origins) >= cluster.MaxEpochOriginCount || !s.store.HasQuorum() {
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

// replaceDelayOrigins gives a delayed match cluster.OriginCount origins until its end is released, with or without an
// encoder. Any origin can read its frames from the archive.
func (s *server) replaceDelayOrigins(ctx context.Context) {
	table := s.nodes.Load()
	isUnavailable := func(id string) bool { return !table.reports[id].IsAvailable() }
	for _, cached := range slices.Concat(s.store.ListLiveMatches(), s.listWithheldEnds()) {
		match := &cached.Record
		if !match.IsWithholding() || len(match.Archives) == 0 || len(slices.DeleteFunc(slices.Clone(match.Origins), isUnavailable)) >= cluster.OriginCount {
			continue
		}
		if origin := s.chooseReplacementOrigin(match.Assignment, nil, ""); origin != "" {
			s.addOrigin(ctx, *match, origin)
		}
	}
}

// assignNextOrigins completes the origins of next, the successor of match's epoch, from candidates. A delayed match
// gets no origin for that reason alone, and keeps the former ones, because its spectators would see either change.
func (s *server) assignNextOrigins(match *store.Match, next *cluster.Assignment, candidates []cluster.NodeStatus) {
	isDelayed := match.Key().GetDelay() > 0
	if isDelayed && match.Ending {
		next.Origins = match.Origins
		return
	} else if isDelayed && len(next.Origins) >= cluster.OriginCount {
		candidates = slices.DeleteFunc(slices.Clone(candidates), func(origin cluster.NodeStatus) bool { return !slices.Contains(next.Origins, origin.ID) })
	}
	s.useSelector(func(selector *grant.Selector) { next.Origins = selector.ChooseOrigins(candidates, next.Origins) })
	if isDelayed {
		match.FormerOrigins = match.ListFormerOrigins(next.Origins)
	}
}
