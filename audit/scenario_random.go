//go:build linux

package main

import (
	"slices"
	"sync"
	"time"

	"tuvalo.example/spectator/audit/cluster"
	"tuvalo.example/spectator/audit/record"
)

// reconnectTime exceeds the longest documented client backoff.
const reconnectTime = 9 * time.Second

// runRandomScenario overlaps seeded faults. Only one archive node and one coordinator ever lose data.
func runRandomScenario(r *run) {
	steady := r.startMatch("steady", defaultStream, mixedAudience)
	restarting := r.startMatch("restarting", defaultStream, mixedAudience)
	delayed := r.startDelayedMatch("delayed")
	lossyArchive, lossyCoordinator := r.Archives[r.random.IntN(len(r.Archives))], r.Coordinators[r.random.IntN(3)]
	time.Sleep(2 * time.Second)
	r.snapshotDisks(lossyArchive)
	stopChurn, stopReplays, stopShortMatches := r.startChurn("steady"), r.startReplays(), r.startShortMatches()
	endDegraded := r.beginInterval(&r.record.Degraded)

	const duration = 100 * time.Second
	start := time.Now()
	var faults sync.WaitGroup
	faults.Go(func() {
		for time.Since(start) < duration {
			time.Sleep(4 * time.Second)
			restarting.crash()
			restarting = r.startMatch("restarting", defaultStream, nil)
		}
	})
	faults.Go(func() {
		for time.Since(start) < duration {
			time.Sleep(15 * time.Second)
			delayed.crash()
			delayed = r.startMatch("delayed", soundStream, audience{record.Fast: 1})
		}
	})
	r.injectRandomFaults(duration, lossyArchive, lossyCoordinator, r.Coordinators, r.Origins, r.Relays, r.Archives)
	faults.Wait()
	r.waitUntilRecovered("random faults")
	time.Sleep(reconnectTime)
	endDegraded()
	stopShortMatches()
	time.Sleep(6 * time.Second)
	stopChurn()
	stopReplays()
	r.finishScenario(steady, restarting, delayed)
	r.crashCluster()
	r.replayAllMatches()
}

// injectRandomFaults overlaps faults on the nodes of roles, and returns when all are healed. lossyArchive needs a snapshot.
func (r *run) injectRandomFaults(duration time.Duration, lossyArchive, lossyCoordinator *cluster.Node, roles ...[]*cluster.Node) {
	start := time.Now()
	var faults sync.WaitGroup
	defer faults.Wait()
	busyUntil, locks := map[*cluster.Node]time.Duration{}, map[*cluster.Node]*sync.Mutex{}
	for _, node := range slices.Concat(roles...) {
		locks[node] = new(sync.Mutex)
	}
	for offset := time.Duration(0); offset < duration; offset += time.Duration(r.random.IntN(1600)) * time.Millisecond {
		role := roles[r.random.IntN(len(roles))]
		node := role[r.random.IntN(len(role))]
		kinds := []fault{faultKill, faultKill, faultPause, faultPause, faultIsolate, faultPartitionNodes, faultPartitionStore, faultDropOutbound, faultCongest}
		switch node {
		case lossyArchive:
			kinds = append(kinds[:3], faultWipe, faultWipe, faultRestore, faultRestore, faultCorrupt, faultRemoveIndex)
		case lossyCoordinator:
			kinds = append(kinds, faultWipe, faultWipe, faultWipe)
		}
		kind, length := kinds[r.random.IntN(len(kinds))], time.Duration(200+r.random.IntN(5000))*time.Millisecond
		if offset < busyUntil[node] {
			continue
		}
		busyUntil[node] = offset + length + 300*time.Millisecond
		time.Sleep(time.Until(start.Add(offset)))
		faults.Go(func() {
			locks[node].Lock()
			defer locks[node].Unlock()
			heal := r.injectFault(kind, node)
			time.Sleep(length)
			heal()
			r.logStep("heal %s", node.ID)
		})
	}
}
