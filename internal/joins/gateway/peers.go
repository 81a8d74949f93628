package gateway

// GetPeerUtilization returns the highest utilization of the other usable relays in this relay's site.
// It returns 1, as for a full one, if there is none, if one is suspect, or if the snapshot is stale.
func (g *Gateway) GetPeerUtilization() float64 {
	latest, self := g.latest.Load(), g.runtime.Self
	if !latest.isNewerThan(maxSnapshotAge) {
		return 1
	}
	highestPermille := -1
	for index, load := range latest.Loads {
		if member := &latest.Members[index]; load.Unusable || member.ID == self.ID || member.Site != self.Site {
			continue
		} else if load.Suspect {
			return 1
		}
		highestPermille = max(highestPermille, load.UtilizationPermille)
	}
	if highestPermille < 0 {
		return 1
	}
	return float64(highestPermille) / 1000
}
