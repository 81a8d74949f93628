//go:build linux

package main

import (
	"net/http"
	"slices"
	"time"

	"tuvalo.example/spectator/audit/cluster"
	"tuvalo.example/spectator/audit/record"
)

// runArchiveScenario loses, rolls back and corrupts disks while matches start, end and are replayed.
func runArchiveScenario(r *run) {
	steady := r.startMatch("steady", defaultStream, mixedAudience)
	deleted := r.startMatch("deleted", defaultStream, nil)
	unfinished := r.startMatch("unfinished", defaultStream, nil)
	order := r.random.Perm(3)
	first, second, third := r.Archives[order[0]], r.Archives[order[1]], r.Archives[order[2]]
	coordinator := r.Coordinators[r.random.IntN(3)]
	time.Sleep(2 * time.Second)
	r.expectResult("deletion of a live match", r.client.CallAPI(http.MethodDelete, "/v1/matches/deleted", nil), "encoder_active")
	r.snapshotDisks(first, coordinator)
	r.endMatches(deleted)
	deleted.crash()
	<-deleted.stopped
	r.replayMatch("deleted", 0, 0, true)
	r.updateMatch("deleted", func(match *record.Match) { match.DeletionRequested = time.Now() })
	restart := r.injectFault(faultKill, third)
	r.expectResult("deletion of an ended match", r.client.CallAPI(http.MethodDelete, "/v1/matches/deleted", nil), "ok")
	r.record.Update(func() {
		r.matches = slices.DeleteFunc(r.matches, func(match string) bool { return match == "deleted" })
	})
	r.probeDeletedMatch()
	restart()
	r.waitUntilRecovered("deletion")
	stopReplays, stopShortMatches := r.startReplays(), r.startShortMatches()

	r.hideOnlyCopy(faultRestore, []*cluster.Node{first, second, third}, unfinished.crash)
	r.hideOnlyCopy(faultWipe, []*cluster.Node{second, third, first}, func() {})
	for _, kind := range []fault{faultKill, faultPause} {
		heal := r.injectFaults(kind, first, second)
		time.Sleep(200 * time.Millisecond) // SIGSTOP is asynchronous.
		endNoQuorum := r.beginInterval(&r.record.NoQuorum)
		time.Sleep(4 * time.Second)
		endNoQuorum()
		heal()
		r.waitUntilRecovered(string(kind) + " of two archive nodes")
	}
	for _, step := range []struct {
		kind fault
		node *cluster.Node
	}{
		{faultRestore, coordinator}, {faultWipe, coordinator}, {faultDrain, r.Coordinators[0]}, {faultDrain, r.Coordinators[1]},
		{faultDrain, first}, {faultWipe, third}, {faultRemoveIndex, second}, {faultWipe, first},
	} {
		restart := r.injectFault(step.kind, step.node)
		if step.node.Role == "archive" {
			r.replayAllMatches()
		}
		restart()
		r.waitUntilRecovered(string(step.kind) + " " + step.node.ID)
		r.probeDeletedMatch()
	}
	endDegraded := r.beginInterval(&r.record.Degraded)
	r.crashCluster()
	r.replayAllMatches()
	r.injectFault(faultCorrupt, third)()
	time.Sleep(reconnectTime)
	endDegraded()
	r.replayAllMatches()
	r.probeDeletedMatch()
	stopShortMatches()
	stopReplays()
	r.finishScenario(steady)
}

// hideOnlyCopy saves frames on nodes[0] and nodes[1] alone, destroys the copy on nodes[0] with diskFault, and pauses
// nodes[1]. The two nodes that answer then lack saved frames, and must not deny that these exist.
func (r *run) hideOnlyCopy(diskFault fault, nodes []*cluster.Node, beforeDiskFault func()) {
	heal := r.injectFault(faultIsolate, nodes[2])
	time.Sleep(4 * time.Second)
	beforeDiskFault()
	time.Sleep(1500 * time.Millisecond)
	resume := r.injectFault(faultPause, nodes[1])
	r.injectFault(diskFault, nodes[0])()
	heal()
	stop := r.repeatInBackground(500*time.Millisecond, func(int) { r.replayMatch("unfinished", 0, 0, false) })
	time.Sleep(8 * time.Second)
	resume()
	stop()
	r.waitUntilRecovered("pause of the only copy")
	r.replayAllMatches()
}

func (r *run) probeDeletedMatch() {
	for _, url := range r.PublicURLs {
		client := *r.client
		client.Coordinators = []string{url}
		r.expectResult("replay of a deleted match", client.ReplayMatch("deleted", 0, 0).Failure, "unknown_match")
		_, code := client.RequestGrant("deleted")
		r.expectResult("grant for a deleted match", code, "match_ended")
		_, code = client.RequestTicket("deleted")
		r.expectResult("ticket for a deleted match", code, "match_ended")
	}
}
