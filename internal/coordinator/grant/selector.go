package grant

import (
	"slices"

	"tuvalo.example/spectator/internal/cluster"
)

const (
	// OriginCount is the number of origins of a match: one active, one standby.
	OriginCount = 2
	// ArchiveCount is the number of archive nodes of a match.
	ArchiveCount = 3
)

// duty is a node's function in a match.
type duty struct {
	node string
	// activeOrigin is set for a standby. Counting standbys by active origin
	// spreads the matches of a failed origin over all the others.
	activeOrigin string
}

// Selector balances matches over nodes. It is not safe for concurrent use.
type Selector struct {
	matchCounts map[duty]int
}

// NewSelector returns a selector that knows no matches.
func NewSelector() *Selector { return &Selector{matchCounts: map[duty]int{}} }

// AddAssignment counts an existing match.
func (s *Selector) AddAssignment(assignment cluster.Assignment) {
	for index, id := range assignment.Origins {
		s.matchCounts[getOriginDuty(id, assignment.Origins[:index])]++
	}
	for _, id := range assignment.Archives {
		s.matchCounts[duty{node: id}]++
	}
}

func getOriginDuty(id string, preceding []string) duty {
	if len(preceding) == 0 {
		return duty{node: id}
	}
	return duty{node: id, activeOrigin: preceding[0]}
}

// ChooseOrigins extends kept to OriginCount IDs, or as far as origins allow.
func (s *Selector) ChooseOrigins(origins []cluster.NodeStatus, kept []string) []string {
	return s.extendSelection(origins, kept, OriginCount, getOriginDuty)
}

// ChooseArchives extends kept to ArchiveCount IDs, or as far as archives allow.
func (s *Selector) ChooseArchives(archives []cluster.NodeStatus, kept []string) []string {
	return s.extendSelection(archives, kept, ArchiveCount, getArchiveDuty)
}

// ChooseArchive returns one of archives, which must not be empty.
func (s *Selector) ChooseArchive(archives []cluster.NodeStatus) string {
	return s.extendSelection(archives, nil, 1, getArchiveDuty)[0]
}

func getArchiveDuty(id string, _ []string) duty { return duty{node: id} }

// extendSelection takes a dead node only if no other remains: it may return
// during the match, and an assignment cannot grow within an epoch.
func (s *Selector) extendSelection(nodes []cluster.NodeStatus, kept []string, count int, getDuty func(string, []string) duty) []string {
	selected := slices.Clone(kept)
	for len(selected) < count {
		var bestID string
		var bestCost []int
		for _, node := range nodes {
			cost := []int{rankHealth(node), s.matchCounts[getDuty(node.ID, selected)]}
			if !slices.Contains(selected, node.ID) && (bestID == "" || slices.Compare(cost, bestCost) < 0) {
				bestID, bestCost = node.ID, cost
			}
		}
		if bestID == "" {
			break
		}
		s.matchCounts[getDuty(bestID, selected)]++
		selected = append(selected, bestID)
	}
	return selected
}

// rankHealth is lowest for the nodes most able to take a match.
func rankHealth(node cluster.NodeStatus) int {
	switch {
	case !node.IsAvailable():
		return 3
	case node.Decommissioning:
		return 2
	case !node.Ready || node.Load.Utilization >= 1 || node.Load.Archive != nil && node.Load.Archive.Error != "":
		return 1
	}
	return 0
}
