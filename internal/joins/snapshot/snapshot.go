// Package snapshot defines what a node must know to answer viewers' requests, and the updates in which
// coordinators publish it. It does no I/O. See internal/joins/README.md.
package snapshot

import (
	"cmp"
	"maps"
	"math"
	"net/url"
	"slices"
	"sync"

	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/cluster/membership"
	"tuvalo.example/spectator/internal/cluster/topology"
	"tuvalo.example/spectator/protocol"
)

// Snapshot is immutable.
type Snapshot struct {
	// Version is set by Update.Apply.
	Version membership.Version
	Relays
	// Matches holds the live, scheduled and watched interrupted matches, by ID.
	Matches map[string]Match

	digestOnce sync.Once
	digests    digestList
}

// Relays is the input of placement, and whatever else each update repeats.
type Relays struct {
	// Members is ordered by ID. Loads has the same order.
	Members []Member `json:"members,omitzero"`
	Loads   []Load   `json:"loads"`
	// TokenKeys are the IDs of the keys whose tokens the coordinator accepts.
	TokenKeys []string `json:"token_keys,omitempty"`
	// MayLackRecords is true while archive nodes may know more of the matches than the coordinator does.
	MayLackRecords bool `json:"may_lack_records,omitempty"`
}

// Member is the part of a relay's report that seldom changes.
type Member struct {
	cluster.Node
	CoreCount int `json:"core_count"`
	// TokenKeys are the IDs of the keys with which the relay verifies tokens. Empty means unknown.
	TokenKeys []string `json:"token_keys,omitempty"`
}

// Load is the part of a relay's report that is in every update. See topology.RelayReport.
type Load struct {
	UtilizationPermille int  `json:"u,omitempty"`
	ViewerCount         int  `json:"v,omitempty"`
	Unusable            bool `json:"unusable,omitempty"`
	Suspect             bool `json:"suspect,omitempty"`
}

// Match is what tickets and lists need of one match.
type Match struct {
	protocol.MatchInfo
	Incarnation cluster.MatchKey `json:"incarnation,omitempty"`
	// Route is signed.
	Route string `json:"route,omitempty"`
	// OriginSites is that of topology.Request.
	OriginSites [cluster.OriginCount]string `json:"origin_sites,omitzero"`
}

// AddRelay appends the relay of report as a usable one, and returns its load.
func (r *Relays) AddRelay(report *membership.Report) *Load {
	r.Members = append(r.Members, Member{Node: report.Node, CoreCount: report.Load.CoreCount, TokenKeys: report.TokenKeys})
	r.Loads = append(r.Loads, Load{
		UtilizationPermille: int(math.Round(1000 * report.Load.Utilization)), ViewerCount: report.Load.ViewerCount,
	})
	return &r.Loads[len(r.Loads)-1]
}

// CountUsableRelays returns the number of relays that tickets may list.
func (r *Relays) CountUsableRelays() (count int) {
	for _, load := range r.Loads {
		if !load.Unusable {
			count++
		}
	}
	return count
}

// HasGainedPeer reports whether tickets may list a relay besides self, and could not with previous.
// That is judged for the site of self, and for the cluster.
func (r *Relays) HasGainedPeer(previous *Relays, self cluster.Node) bool {
	hadPeer, hadSitePeer := previous.findUsablePeers(self)
	hasPeer, hasSitePeer := r.findUsablePeers(self)
	return hasPeer && !hadPeer || hasSitePeer && !hadSitePeer
}

func (r *Relays) findUsablePeers(self cluster.Node) (hasPeer, hasSitePeer bool) {
	for index, load := range r.Loads {
		if member := &r.Members[index]; !load.Unusable && member.ID != self.ID {
			hasPeer, hasSitePeer = true, hasSitePeer || member.Site == self.Site
		}
	}
	return hasPeer, hasSitePeer
}

// ListReports returns the relays in the form that a topology.Placer takes.
func (r *Relays) ListReports() []topology.RelayReport {
	reports := make([]topology.RelayReport, len(r.Members))
	for index, member := range r.Members {
		load := r.Loads[index]
		reports[index] = topology.RelayReport{
			ID: member.ID, Site: member.Site, Usable: !load.Unusable, Suspect: load.Suspect, Load: cluster.Load{
				Utilization: float64(load.UtilizationPermille) / 1000, CoreCount: member.CoreCount, ViewerCount: load.ViewerCount,
			},
		}
		if address, err := url.Parse(member.InternalURL); err == nil {
			reports[index].Host = address.Hostname()
		}
	}
	return reports
}

// Update turns the snapshot of the previous revision into that of Version, or replaces any snapshot if IsFull.
type Update struct {
	Version membership.Version `json:"version"`
	IsFull  bool               `json:"full,omitempty"`
	// Relays has nil Members if they are unchanged.
	Relays
	// Matches are new or changed. One without a Route keeps its Route and its Incarnation.
	Matches        []Match  `json:"matches,omitempty"`
	RemovedMatches []string `json:"removed_matches,omitempty"`
	// KeptViewerCounts answers the Request.Digests whose hash is BaseHash, if IsFull. It has removedMatch for
	// each digest, or the viewer count of that match if it stays in addition to Matches.
	KeptViewerCounts []int  `json:"kept_viewer_counts,omitempty"`
	BaseHash         []byte `json:"base_hash,omitempty"`
}

// Apply returns the snapshot that follows previous, which may be nil. It fails if u is a difference from another snapshot.
func (u *Update) Apply(previous *Snapshot) (next *Snapshot, err error) {
	next, previous = &Snapshot{Version: u.Version, Relays: u.Relays}, cmp.Or(previous, &Snapshot{})
	switch {
	case u.IsFull:
		if next.Matches, err = u.listKeptMatches(previous); err != nil {
			return nil, err
		}
	case previous.Matches == nil || u.Version.Generation != previous.Version.Generation || u.Version.Revision != previous.Version.Revision+1:
		return nil, protocol.Errorf(protocol.CodeBadRequest, "update %v does not follow snapshot %v", u.Version, previous.Version)
	default:
		if next.Matches = maps.Clone(previous.Matches); u.Members == nil {
			next.Members = previous.Members
		}
	}
	if len(next.Members) != len(next.Loads) {
		return nil, protocol.Errorf(protocol.CodeBadRequest,
			"the snapshot has %d relays and %d loads", len(next.Members), len(next.Loads))
	}
	for _, match := range u.Matches {
		if known := next.Matches[match.Match]; match.Route == "" {
			match.Incarnation, match.Route = known.Incarnation, known.Route
		}
		next.Matches[match.Match] = match
	}
	for _, id := range u.RemovedMatches {
		delete(next.Matches, id)
	}
	return next, nil
}

// ListMatches returns the matches in state, ordered by ID.
func (s *Snapshot) ListMatches(state protocol.MatchState) (matches []protocol.MatchInfo) {
	for _, id := range slices.Sorted(maps.Keys(s.Matches)) {
		if match := s.Matches[id]; match.State == state {
			matches = append(matches, match.MatchInfo)
		}
	}
	return matches
}
