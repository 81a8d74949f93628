package simulation

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/cluster/topology"
	"tuvalo.example/spectator/internal/testing/testenv"
)

var scaleFactor = flag.Int("scale", 1, "multiple of the target size")

func requireAtMost(t *testing.T, name string, actual, limit float64) {
	t.Helper()
	if t.Logf("%s: %.4g", name, actual); actual > limit {
		t.Errorf("%s is %.4g, expected at most %.4g", name, actual, limit)
	}
}

// summarizeCounts returns the mean of counts over nodeCount nodes, and the maximum.
func summarizeCounts(counts map[string]int, nodeCount int) (mean, maximum float64) {
	for _, count := range counts {
		mean, maximum = mean+float64(count)/float64(nodeCount), max(maximum, float64(count))
	}
	return mean, maximum
}

func (m *scaleModel) checkBalance(t *testing.T, name string, role cluster.Role, counts map[string]int, maxRatio float64) {
	t.Helper()
	mean, maximum := summarizeCounts(counts, len(m.byRole[role]))
	if t.Logf("%s per %s: mean %.1f, maximum %.0f (%.2f times)", name, role, mean, maximum, maximum/mean); maximum > maxRatio*mean {
		t.Errorf("%s per %s exceed %.2f times the mean", name, role, maxRatio)
	}
}

func TestPlacementAtScale(t *testing.T) {
	testenv.RequireLongTests(t)
	m := newScaleModel(*scaleFactor, *scaleFactor*targetRelayCount)
	m.joinAudience(*scaleFactor)
	requireAtMost(t, "connections to a full relay", float64(m.retriedCount), 0)
	m.checkAssignments(t)
	m.checkTrees(t)
	m.checkFailures(t)
	m.checkControlTraffic(t)
}

// No report arrives during the burst, so each placer has only its own tickets to go by.
func TestFlashCrowdOverloadsNoRelay(t *testing.T) {
	m := newScaleModel(1, targetRelayCount)
	m.joinViewers("match-0", targetHeadlineCount)
	m.checkViewerBalance(t, 1.2)
}

// The first ranks carry the match from its first viewer on, so they get the other relays' viewers besides their own.
func TestFlashCrowdThatJoinsInOneConnectionOverloadsNoRelay(t *testing.T) {
	m := newScaleModel(1, targetRelayCount)
	m.joinsInOneConnection = true
	m.joinViewers("match-0", targetHeadlineCount)
	m.checkViewerBalance(t, 1.25)
}

// The snapshot shows the crowd seconds late, and each placer sees only a few of its viewers.
func TestCrowdAtThePeakKeepsRelaysBalanced(t *testing.T) {
	testenv.RequireLongTests(t)
	const stepCount = int(5 * time.Second / stepInterval)
	m := newScaleModel(*scaleFactor, *scaleFactor*targetRelayCount)
	m.joinAudience(*scaleFactor)
	for range stepCount {
		m.joinViewers("match-1999", targetHeadlineCount/stepCount)
		m.advanceTime(stepInterval)
	}
	m.checkViewerBalance(t, 1.15)
}

func (m *scaleModel) checkViewerBalance(t *testing.T, maxRatio float64) {
	t.Helper()
	viewerCounts := map[string]int{}
	for _, relay := range m.byRole[cluster.RoleRelay] {
		viewerCounts[relay.ID] = relay.viewerCount
	}
	m.checkBalance(t, "viewers", cluster.RoleRelay, viewerCounts, maxRatio)
}

// The cluster and its matches are those of scenarios/main_job.yaml.
func TestSurvivorsFillEvenly(t *testing.T) {
	testenv.RequireLongTests(t)
	const relayCount, matchCount, stepCount = 4, 20, 100
	for _, viewerCount := range []int{800, 3200, 11_200} {
		m := newScaleModel(1, relayCount)
		for range stepCount {
			for range viewerCount / stepCount {
				m.joinViewers(m.drawMatch(matchCount), 1)
			}
			m.advanceTime(stepInterval)
		}
		m.failRelay(m.findBusiestRelay())
		name := fmt.Sprintf("with %d viewers, the busiest survivor over the mean", viewerCount)
		requireAtMost(t, name, float64(m.findBusiestRelay().viewerCount*(relayCount-1))/float64(viewerCount), 1.05)
	}
}

func (m *scaleModel) findBusiestRelay() *scaleNode {
	return slices.MaxFunc(m.byRole[cluster.RoleRelay], func(a, b *scaleNode) int { return a.viewerCount - b.viewerCount })
}

func TestRelaysKeepTheirParentsWhenOthersFail(t *testing.T) {
	testenv.RequireLongTests(t)
	const relayCount = 256
	t.Run("placed viewers", func(t *testing.T) {
		m := newScaleModel(1, relayCount)
		m.joinAudience(1)
		m.checkParentChanges(t)
	})
	// As with many small sites, each relay's viewers watch matches for which it has any rank.
	t.Run("local viewers", func(t *testing.T) {
		m := newScaleModel(1, relayCount)
		for _, relay := range m.byRole[cluster.RoleRelay] {
			for range 50 {
				m.ensureSubscription(relay, m.drawMatch(targetMatchCount))
			}
		}
		m.checkParentChanges(t)
	})
}

func (m *scaleModel) checkParentChanges(t *testing.T) {
	const failureCount = 26
	failed, forcedCount := m.byRole[cluster.RoleRelay][:failureCount], 0
	for _, relay := range failed {
		relay.Live = false
	}
	for _, relay := range failed {
		movedCount, _ := m.failRelay(relay)
		forcedCount += movedCount
	}
	t.Logf("forced parent changes: %d", forcedCount)
	requireAtMost(t, "parent changes", float64(forcedCount+m.updateView()), float64(2*forcedCount))
	m.checkTreeShape(t, 3, 2*topology.DefaultFanout)
	for _, relay := range failed {
		relay.Live = true
	}
	t.Logf("parent changes when the relays return: %d", m.updateView())
	m.checkTreeShape(t, 3, 2*topology.DefaultFanout)
}

func (m *scaleModel) checkAssignments(t *testing.T) {
	activeCounts, archivedCounts := map[string]int{}, map[string]int{}
	for _, assignment := range m.assignments {
		activeCounts[assignment.Origins[0]]++
		for _, id := range assignment.Archives {
			archivedCounts[id]++
		}
	}
	m.checkBalance(t, "matches", cluster.RoleOrigin, activeCounts, 1.05)
	m.checkBalance(t, "matches", cluster.RoleArchive, archivedCounts, 1.05)
}

func (m *scaleModel) countSubscriptions() (count int) {
	for _, relay := range m.byRole[cluster.RoleRelay] {
		count += len(relay.subscriptions)
	}
	return count
}

func (m *scaleModel) checkTreeShape(t *testing.T, depthLimit, childLimit int) {
	maxDepth := 0
	for _, relay := range m.byRole[cluster.RoleRelay] {
		for match, subscription := range relay.subscriptions {
			depth := 1
			for parent := subscription.parent; parent != ""; parent = m.nodes[parent].subscriptions[match].parent {
				depth++
			}
			maxDepth = max(maxDepth, depth)
		}
	}
	_, maxChildCount := summarizeCounts(m.countChildren(), 1)
	requireAtMost(t, "tree depth", float64(maxDepth), float64(depthLimit))
	requireAtMost(t, "children of one relay in one match", maxChildCount, float64(childLimit))
}

func (m *scaleModel) checkTrees(t *testing.T) {
	copyCounts, maxMatchViewers := map[string]int{}, 0
	for _, relay := range m.byRole[cluster.RoleRelay] {
		for match, subscription := range relay.subscriptions {
			maxMatchViewers = max(maxMatchViewers, len(subscription.tickets))
			if subscription.parent == "" {
				copyCounts[m.assignments[match].Origins[0]]++
			}
		}
	}
	// A third of the viewers are weak, and are assumed to take half of the bitrate.
	egress := float64(*scaleFactor*targetViewerCount) * (2.0/3 + 1.0/3/2)
	depthLimit := 3
	if *scaleFactor > 2 {
		depthLimit++
	}
	t.Logf("relay subscriptions: %d", m.countSubscriptions())
	requireAtMost(t, "relay ingress as a percentage of viewer egress", 100*float64(m.countSubscriptions())/egress, 5)
	m.checkTreeShape(t, depthLimit, topology.DefaultFanout)
	requireAtMost(t, "viewers of one match on one relay", float64(maxMatchViewers), relayCapacity/3)
	m.checkViewerBalance(t, 1.15)
	m.checkBalance(t, "outgoing copies", cluster.RoleOrigin, copyCounts, 1.2)
}

// checkFailures kills the busiest relay several times over, and reports the worst of each figure.
func (m *scaleModel) checkFailures(t *testing.T) {
	const failureCount = 5
	var maxMoved, maxCreated, maxShare float64
	for range failureCount {
		failed := m.findBusiestRelay()
		lostViewerCount, countBefore := failed.viewerCount, m.countSubscriptions()-len(failed.subscriptions)
		movedCount, gains := m.failRelay(failed)
		_, maxGain := summarizeCounts(gains, 1)
		maxMoved, maxCreated = max(maxMoved, float64(movedCount)), max(maxCreated, float64(m.countSubscriptions()-countBefore))
		maxShare = max(maxShare, 100*maxGain/float64(lostViewerCount))
	}
	requireAtMost(t, "subscriptions that change parent per failure", maxMoved, 100)
	requireAtMost(t, "subscriptions created per failure", maxCreated, 100)
	requireAtMost(t, "percentage of a failed relay's viewers that one relay gets", maxShare, 10)
	requireAtMost(t, "viewers with no usable candidate", float64(m.refusedCount), 0)
}

// checkControlTraffic measures a period that includes the announcement of the failures.
func (m *scaleModel) checkControlTraffic(t *testing.T) {
	const period = 10 * time.Second
	for _, node := range m.nodes {
		node.controlBytes = 0
	}
	m.advanceTime(period)
	total := 0.0
	for _, role := range []cluster.Role{cluster.RoleRelay, cluster.RoleOrigin} {
		maximum := 0.0
		for _, node := range m.byRole[role] {
			rate := float64(node.controlBytes) / 1000 / period.Seconds()
			maximum, total = max(maximum, rate), total+rate
		}
		requireAtMost(t, "control kB/s of the busiest "+string(role), maximum, 50)
	}
	t.Logf("control kB/s per coordinator: %.0f", total/coordinatorCount)
}
