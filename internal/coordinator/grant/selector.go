package grant

import (
	"slices"

	"tuvalo.example/spectator/internal/cluster"
)

const (
	// ArchiveCount is the number of archive nodes of a match.
	ArchiveCount = 3
	// maxSharePercent of its weighted share is the most that a node gets while another can take the match.
	maxSharePercent = 125
)

// duty is a node alone, or together with another node that serves the same match.
type duty struct{ node, partner string }

// Selector balances matches over nodes and over pairs of nodes, so that a failed or slow node, or one
// slow connection, affects few matches of any other node. A match's origins, and its archive nodes, are in
// different sites as far as healthy nodes allow. A slow node gets fewer matches, by cluster.ComputeWeights.
// It is not safe for concurrent use.
type Selector struct {
	matchCounts map[duty]int
}

// NewSelector returns a selector that knows no matches.
func NewSelector() *Selector { return &Selector{matchCounts: map[duty]int{}} }

// AddAssignment counts an existing match.
func (s *Selector) AddAssignment(assignment cluster.Assignment) {
	var match cluster.Assignment
	for _, id := range assignment.Origins {
		s.addNode(&match, cluster.RoleOrigin, id)
	}
	for _, id := range assignment.Archives {
		s.addNode(&match, cluster.RoleArchive, id)
	}
}

// ChooseOrigins returns cluster.OriginCount IDs, or as many as origins allow. It prefers
// the first of kept, but takes only one of a site while another site has a healthy origin.
func (s *Selector) ChooseOrigins(origins []cluster.NodeStatus, kept []string) []string {
	var match cluster.Assignment
	sites, usedSites := map[string]string{}, map[string]bool{}
	for _, origin := range origins {
		sites[origin.ID] = origin.Site
	}
	weights := cluster.ComputeWeights(origins, isHealthy)
	isAlternative := func(origin cluster.NodeStatus) bool { return !usedSites[origin.Site] && weights[origin.ID] > 0 }
	for _, id := range kept {
		if len(match.Origins) < cluster.OriginCount && (!usedSites[sites[id]] || !slices.ContainsFunc(origins, isAlternative)) {
			match.Origins, usedSites[sites[id]] = append(match.Origins, id), true
		}
	}
	for range cluster.OriginCount - len(match.Origins) {
		s.chooseNode(&match, cluster.RoleOrigin, origins)
	}
	return match.Origins
}

// ChooseOrigin returns one of origins that is not in current, or "".
func (s *Selector) ChooseOrigin(origins []cluster.NodeStatus, current []string) string {
	return s.chooseNode(&cluster.Assignment{Origins: slices.Clone(current)}, cluster.RoleOrigin, origins)
}

// ChooseArchives returns ArchiveCount IDs, or as many as archives allow, for a match on origins.
func (s *Selector) ChooseArchives(archives []cluster.NodeStatus, origins []string) []string {
	match := cluster.Assignment{Origins: origins}
	for range ArchiveCount {
		s.chooseNode(&match, cluster.RoleArchive, archives)
	}
	return match.Archives
}

// ChooseArchive returns one more node for match, or "" if it already has all of archives.
func (s *Selector) ChooseArchive(archives []cluster.NodeStatus, match cluster.Assignment) string {
	match.Archives = slices.Clone(match.Archives)
	return s.chooseNode(&match, cluster.RoleArchive, archives)
}

// chooseNode makes every placement. It adds the best of candidates to match and returns its ID, or "".
// It takes a dead node only if no other remains, because it may return during the match.
func (s *Selector) chooseNode(match *cluster.Assignment, role cluster.Role, candidates []cluster.NodeStatus) string {
	eligible, peers := listEligibleNodes(match, role, candidates)
	var totalCount, totalWeight int
	for _, node := range peers {
		totalCount, totalWeight = totalCount+s.matchCounts[duty{node: node.ID}], totalWeight+node.GetWeight()
	}
	var bestID string
	var bestCost []int
	for _, node := range eligible {
		matchCount, weight, excessCount, sharedCount := s.matchCounts[duty{node: node.ID}], node.GetWeight(), 0, 0
		if isStandby := role == cluster.RoleOrigin && len(match.Origins) > 0; !isStandby {
			excessCount = max(0, matchCount-(totalCount+1)*weight*maxSharePercent/(100*totalWeight))
		}
		// Shared matches count first, or a few empty nodes would get all new matches together.
		for _, pair := range listPairs(match, node.ID) {
			sharedCount += s.matchCounts[pair]
		}
		cost := []int{excessCount, sharedCount * cluster.FullWeight / weight, (matchCount + 1) * cluster.FullWeight / weight}
		if bestID == "" || slices.Compare(cost, bestCost) < 0 {
			bestID, bestCost = node.ID, cost
		}
	}
	if bestID != "" {
		s.addNode(match, role, bestID)
	}
	return bestID
}

// listEligibleNodes returns the candidates outside match with the best health, and of those the ones in the sites that
// match uses least. peers share the matches with them: they have that health and those sites, and may be in match.
func listEligibleNodes(match *cluster.Assignment, role cluster.Role, candidates []cluster.NodeStatus) (eligible, peers []*cluster.NodeStatus) {
	assigned, assignedCountsBySite := match.Archives, map[string]int{}
	if role == cluster.RoleOrigin {
		assigned = match.Origins
	}
	for index := range candidates {
		if slices.Contains(assigned, candidates[index].ID) {
			assignedCountsBySite[candidates[index].Site]++
		}
	}
	weights := cluster.ComputeWeights(candidates, isHealthy)
	rankNode := func(node *cluster.NodeStatus) []int {
		health := rankHealth(node)
		if health == 0 && weights[node.ID] == 0 {
			health = outlierRank
		}
		return []int{health, assignedCountsBySite[node.Site]}
	}
	var bestRank []int
	for index := range candidates {
		node := &candidates[index]
		if slices.Contains(match.Origins, node.ID) || slices.Contains(match.Archives, node.ID) {
			continue
		}
		if rank := rankNode(node); bestRank == nil || slices.Compare(rank, bestRank) < 0 {
			eligible, bestRank = append(eligible[:0], node), rank
		} else if slices.Equal(rank, bestRank) {
			eligible = append(eligible, node)
		}
	}
	for index := range candidates {
		if slices.Equal(rankNode(&candidates[index]), bestRank) {
			peers = append(peers, &candidates[index])
		}
	}
	return eligible, peers
}

func (s *Selector) addNode(match *cluster.Assignment, role cluster.Role, id string) {
	for _, pair := range listPairs(match, id) {
		s.matchCounts[pair]++
	}
	if isStandby := role == cluster.RoleOrigin && len(match.Origins) > 0; !isStandby {
		s.matchCounts[duty{node: id}]++
	}
	if role == cluster.RoleOrigin {
		match.Origins = append(match.Origins, id)
	} else {
		match.Archives = append(match.Archives, id)
	}
}

// listPairs pairs node id with the active origin of match, and with each of its archive nodes.
func listPairs(match *cluster.Assignment, id string) (pairs []duty) {
	if len(match.Origins) > 0 {
		pairs = append(pairs, duty{id, match.Origins[0]})
	}
	for _, peer := range match.Archives {
		pairs = append(pairs, duty{min(id, peer), max(id, peer)})
	}
	return pairs
}

// outlierRank lies between the results of rankHealth for a healthy node and for any other.
const outlierRank = 1

// rankHealth is lowest for the nodes most able to take a match.
func rankHealth(node *cluster.NodeStatus) int {
	switch {
	case !node.IsAvailable():
		return 5
	case node.IsUnconfirmed:
		return 4
	case node.Decommissioning:
		return 3
	case !node.Ready || node.Load.Utilization >= 1 || node.Load.Archive != nil && node.Load.Archive.Error != "":
		return 2
	}
	return 0
}

func isHealthy(node *cluster.NodeStatus) bool { return rankHealth(node) == 0 }
