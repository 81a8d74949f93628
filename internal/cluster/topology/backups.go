package topology

import (
	"cmp"
	"maps"
	"slices"

	"tuvalo.example/spectator/internal/cluster"
)

const (
	// backupWindow is the number of ranks from which a ticket's other candidates come.
	backupWindow = 4 * CandidateCount
	// maxFailoverUtilization leaves time for reports that lag.
	maxFailoverUtilization = 0.9
	// standbyCapacityRatio allows for the standbys of other matches and of other placers, which use the same capacity.
	standbyCapacityRatio = 3
	// viewersPerBackupRank viewers of a match add one rank from which its later candidates may come.
	viewersPerBackupRank = 7
)

// backup is a relay to which the viewers of a ticket's first relay could fail over.
type backup struct {
	index int
	// isNear is true for a relay on the same machine.
	isSuspect, isNear bool
	// capacity is how many more of those viewers fit until it is too far above the survivors' mean. It may be negative.
	capacity float64
}

// chooseBackups returns the indexes of a ticket's other candidates. The viewer opens its standby to the first of them.
func (p *sitePlacer) chooseBackups(match string, viewerCount, first int) []int {
	// A wide match starts at a random rank, so that relays that fail together have different survivors.
	backups := p.listBackups(match, first, p.random.IntN(p.estimateWidth(viewerCount)))
	if len(backups) == 0 {
		return nil
	}
	slices.SortStableFunc(backups, compareRisk)
	movingCount := min(viewerCount, matchViewersPerCore*int(p.relays[first].coreCount))
	standby := p.chooseStandby(backups, standbyCapacityRatio*float64(movingCount)*p.getUnweightedShare())
	// The others stay in rank order, so that a redirected viewer finds the relays that have its match. Among many
	// placers they are a random subset of more ranks, or a match's viewers would all meet after a second failure.
	backups = slices.DeleteFunc(backups, func(other backup) bool { return other.index == standby })
	extraRankCount := int(float64(CandidateCount+movingCount/viewersPerBackupRank) * p.getUnweightedShare())
	backups = backups[:min(len(backups), CandidateCount-2+extraRankCount)]
	indexes := []int{standby}
	for position, other := range backups {
		if p.random.IntN(len(backups)-position) < CandidateCount-1-len(indexes) {
			indexes = append(indexes, other.index)
		}
	}
	return indexes
}

// listBackups returns up to backupWindow usable relays other than first, in rank order from startRank.
func (p *sitePlacer) listBackups(match string, first, startRank int) []backup {
	firstRelay, mean := &p.relays[first], p.getMeanUtilization()
	survivorMean := mean * p.coreCount / (p.coreCount - firstRelay.coreCount)
	standbyCounts, backups := p.standbyCounts[first], make([]backup, 0, backupWindow)
	// This placer's tickets are a sample of the relay's viewers. Each placer spreads its own sample evenly.
	sampleScale := 1.0
	if total := sumCounts(standbyCounts); total > 0 {
		sampleScale = max((firstRelay.viewerCount+p.pendingViewers[first])*(1-p.getUnweightedShare())/total, 1)
	}
	var ranking []int
	for offset := 0; offset < len(p.relays) && len(backups) < backupWindow; offset++ {
		rank := (startRank + offset) % len(p.relays)
		if rank >= len(ranking) {
			ranking = p.listRanking(match, rank+backupWindow)
		}
		index := ranking[rank]
		relay := &p.relays[index]
		if !relay.usable || index == first {
			continue
		}
		// New viewers will raise a relay that is below the mean.
		utilization := max(relay.utilization+p.pendingViewers[index]*relay.viewerCost, mean)
		// A draw in proportion to the capacity fills it only partly, so it gets more of the slack.
		limit := min(survivorMean+p.getSlack(relay)*(1+p.getUnweightedShare())/2, maxFailoverUtilization)
		capacity := (limit-utilization)/relay.viewerCost - sampleScale*standbyCounts[index]
		backups = append(backups, backup{index, relay.suspect, relay.host == firstRelay.host, capacity})
	}
	return backups
}

// chooseStandby draws, in proportion to their capacity, from the first of the safest backups that together have
// more than neededCapacity. So survivors fill evenly, and a small match moves as a whole.
func (p *sitePlacer) chooseStandby(backups []backup, neededCapacity float64) int {
	count, totalCapacity := 0, 0.0
	for count < len(backups) && compareRisk(backups[count], backups[0]) == 0 && totalCapacity <= neededCapacity {
		count, totalCapacity = count+1, totalCapacity+max(backups[count].capacity, 0)
	}
	if totalCapacity == 0 {
		return slices.MaxFunc(backups[:count], func(a, b backup) int { return cmp.Compare(a.capacity, b.capacity) }).index
	}
	return backups[drawIndex(p.random, count, func(index int) float64 { return max(backups[index].capacity, 0) })].index
}

func compareRisk(a, b backup) int {
	return cmp.Or(cluster.CompareBools(a.isSuspect, b.isSuspect), cluster.CompareBools(a.isNear, b.isNear))
}

func (p *sitePlacer) addStandby(first, standby int, weight float64) {
	if p.standbyCounts[first] == nil {
		p.standbyCounts[first] = map[int]float64{}
	}
	p.standbyCounts[first][standby] += weight
}

// removeDepartedStandbys scales each relay's standbys down to its number of viewers.
func (p *sitePlacer) removeDepartedStandbys() {
	for first, counts := range p.standbyCounts {
		total := sumCounts(counts)
		if viewerCount := p.relays[first].viewerCount + p.pendingViewers[first]; total > viewerCount {
			for standby := range counts {
				counts[standby] *= viewerCount / total
			}
			maps.DeleteFunc(counts, func(_ int, count float64) bool { return count < 0.5 })
		}
	}
}

// sumCounts adds in fixed point, so that the map's order cannot change the tickets of a seed.
func sumCounts(counts map[int]float64) float64 {
	const unit = 1 << 20
	var total int64
	for _, count := range counts {
		total += int64(count * unit)
	}
	return float64(total) / unit
}
