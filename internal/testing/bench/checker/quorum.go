package checker

import (
	"fmt"
	"slices"
	"time"

	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/testing/bench/link"
)

// quorumSize archive nodes hold a saved frame.
const quorumSize = 2

// ReplicaPeriod says that the samples from From to Until showed an origin saving a match on Archives.
type ReplicaPeriod struct {
	Archives    []string
	From, Until time.Duration
}

// replicaSet is a match's archive nodes, with the time in which they may have been in use.
type replicaSet struct {
	archives []string
	interval
	outages []interval
}

// listReplicaSets extends each period of a match to its neighbors, because a change between two samples has no
// known time. The nodes of the final record follow the last period.
func (j *judge) listReplicaSets(summary *MatchSummary) (sets []replicaSet) {
	final := ReplicaPeriod{Archives: summary.Archives, From: link.Never, Until: link.Never}
	periods := append(slices.Clip(j.replicaPeriods[summary.Match]), final)
	for index, period := range periods {
		set := replicaSet{period.Archives, interval{0, link.Never}, j.listQuorumOutages(summary.Origins, period.Archives)}
		if index > 0 {
			set.start = min(periods[index-1].Until, period.From) - treeSampleWindow // a sample shows an earlier heartbeat
		}
		if index+1 < len(periods) {
			set.end = max(periods[index+1].From, period.Until)
		}
		sets = append(sets, set)
	}
	return sets
}

// checkQuorum counts the frames that none of the replica sets between their capture and acknowledgement can have saved.
func (j *judge) checkQuorum(match *timeline) {
	sets := j.listReplicaSets(match.summary)
	for _, epoch := range match.summary.Epochs {
		for _, track := range []*TrackSummary{&epoch.TrackSummary, &epoch.Audio, &epoch.Events} {
			for index, capturedAt := range track.appendCaptureTimes(nil) {
				delay := track.SaveDelays[index]
				saving := interval{capturedAt, capturedAt + time.Duration(delay)*saveDelayUnit}
				wasInUse := func(set replicaSet) bool { return set.start <= saving.end && saving.start <= set.end }
				coversSaving := func(outage interval) bool { return outage.start <= saving.start && saving.end <= outage.end }
				hadQuorum := func(set replicaSet) bool { return wasInUse(set) && !slices.ContainsFunc(set.outages, coversSaving) }
				if delay == 0 || slices.ContainsFunc(sets, hadQuorum) {
					continue
				}
				j.merged.Findings.add(SavedWithoutQuorum, 1, func() Example {
					return Example{AtSeconds: capturedAt.Seconds(), Match: match.ID, Detail: fmt.Sprintf(
						"frame %d of its track in epoch %d was acknowledged by %v, but archives %v had no quorum since its capture",
						index+1, epoch.Epoch, saving.end, sets[slices.IndexFunc(sets, wasInUse)].archives)}
				})
			}
		}
	}
}

// listQuorumOutages returns the maximal intervals in which faults kept all of origins from reaching two of archives.
func (j *judge) listQuorumOutages(origins, archives []string) []interval {
	var boundaries []time.Duration
	for _, fault := range j.faults {
		boundaries = append(boundaries, fault.EffectiveAt, fault.EndedAt)
	}
	slices.Sort(boundaries)
	var outages []interval
	for _, instant := range boundaries {
		isLost := j.countCutOff(archives, cluster.RoleOrigin, instant) >= quorumSize ||
			j.countCutOff(origins, cluster.RoleArchive, instant) >= max(len(origins), 1)
		wasLost := len(outages) > 0 && outages[len(outages)-1].end == link.Never
		if isLost && !wasLost {
			outages = append(outages, interval{instant, link.Never})
		} else if wasLost && !isLost {
			outages[len(outages)-1].end = instant
		}
	}
	return outages
}

func (j *judge) countCutOff(nodes []string, peers cluster.Role, instant time.Duration) (count int) {
	for _, node := range nodes {
		cutsOffNode := func(f Fault) bool { return f.Node == node && f.cutsOff(peers) && f.holdsAt(instant) }
		if slices.ContainsFunc(j.faults, cutsOffNode) {
			count++
		}
	}
	return count
}
