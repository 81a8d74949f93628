package coordinator

import (
	"slices"

	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/node/clock"
	"tuvalo.example/spectator/protocol"
)

// originMatch identifies one origin's report of one match.
type originMatch struct {
	origin string
	match  cluster.MatchKey
}

// originLoad is zero for a match that an origin does not report.
type originLoad struct {
	isActive bool
	// isFlowing is true if the match has had a frame within protocol.StallTimeout. A standby origin receives
	// of each frame too, so it stays true while the encoder changes origin.
	isFlowing bool
}

// indexOriginLoads returns what the live origins report of each of their matches.
func (t *nodeTable) indexOriginLoads() map[originMatch]originLoad {
	loadCount := 0
	for _, origin := range t.byRole[cluster.RoleOrigin] {
		loadCount += len(origin.Load.Matches)
	}
	loads := make(map[originMatch]originLoad, loadCount)
	for _, origin := range t.byRole[cluster.RoleOrigin] {
		for _, load := range origin.Load.Matches {
			if origin.Live {
				loads[originMatch{origin.ID, load.Key}] = originLoad{isActive: load.Publishing, isFlowing: !load.Silent}
			}
		}
	}
	return loads
}

// isStalled reports whether match is live and known to have had no frame for protocol.StallTimeout.
func (s *server) isStalled(match *cluster.MatchRecord) bool {
	table, live := s.nodes.Load(), s.store.GetLiveMatch(match.Match)
	if match.State != protocol.MatchLive || table.isolated || !table.knowsEveryNode() {
		return false
	}
	if live == nil || live.Record.Epoch != match.Epoch || clock.Now()-live.SeenAt < protocol.StallTimeout {
		return false // the origins have not had the time to report this epoch
	}
	return !slices.ContainsFunc(match.Origins, func(id string) bool {
		return table.getOriginLoads()[originMatch{id, match.Key()}].isFlowing || table.reportsOnlyToPeers(id)
	})
}
