package cluster

import "time"

// HandoverPercent of withheld CPU time makes a stalling node give up work that has not failed yet.
const HandoverPercent = 35

// ArchiveLink is an origin's connection to one archive node.
type ArchiveLink struct {
	// IsSlow is true while the node answers frames more slowly than the origin receives them.
	IsSlow bool `json:"slow,omitempty"`
	// SlowLagMillis is the age of the oldest frame that the node had not answered when the link was last
	// slow. It is 0 unless that was in the last minute.
	SlowLagMillis int64 `json:"slow_lag_ms,omitempty"`
}

// GetSlowLag returns SlowLagMillis as a duration.
func (n *NodeStatus) GetSlowLag() time.Duration {
	return time.Duration(n.SlowLagMillis) * time.Millisecond
}

// IsSlow reports whether the node has less than FullWeight.
func (n *NodeStatus) IsSlow() bool { return n.Stalling || n.SlowLagMillis > 0 }

// linkCounts summarizes the links of one node.
type linkCounts struct{ total, slow int }

func (c linkCounts) getSlowShare() float64 { return float64(c.slow) / float64(c.total) }

// FindSlowNodes returns the highest SlowLagMillis of each origin or archive node that is the cause of a slow
// link. Of a link's two ends, the cause is the one with the larger share of slow links. Equal shares name both.
func FindSlowNodes(origins []NodeStatus) (lagMillis map[string]int64) {
	counts := map[string]linkCounts{}
	for _, origin := range origins {
		for archive, link := range origin.Load.ArchiveLinks {
			for _, node := range []string{origin.ID, archive} {
				count := counts[node]
				if count.total++; link.SlowLagMillis > 0 {
					count.slow++
				}
				counts[node] = count
			}
		}
	}
	lagMillis = map[string]int64{}
	for _, origin := range origins {
		for archive, link := range origin.Load.ArchiveLinks {
			if link.SlowLagMillis == 0 {
				continue
			}
			originShare, archiveShare := counts[origin.ID].getSlowShare(), counts[archive].getSlowShare()
			if originShare >= archiveShare {
				lagMillis[origin.ID] = max(lagMillis[origin.ID], link.SlowLagMillis)
			}
			if archiveShare >= originShare {
				lagMillis[archive] = max(lagMillis[archive], link.SlowLagMillis)
			}
		}
	}
	return lagMillis
}
