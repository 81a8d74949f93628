//go:build linux

package main

import (
	"context"
	"net/http"
	"slices"
	"time"

	"tuvalo.example/spectator/audit/cluster"
	"tuvalo.example/spectator/audit/record"
	"tuvalo.example/spectator/audit/wire"
)

// runRecoveryScenario overflows the resend buffer, and follows the recovery procedures of docs/archive.md.
func runRecoveryScenario(r *run) {
	steady := r.startMatch("steady", defaultStream, audience{record.Fast: 4})
	stopReplays := r.repeatInBackground(time.Second, func(int) { r.replayMatch("steady", 0, 0, false) })
	r.watchWithExpiringToken("steady")
	r.publishAtMaxBitrate()
	r.overflowResendBuffer(steady, "one-node", r.Archives[1:])
	r.overflowResendBuffer(steady, "no-node", r.Archives)
	r.removeArchiveNode()

	restart := r.injectFaults(faultWipe, r.Coordinators[1:]...)
	time.Sleep(2 * time.Second)
	r.injectFault(faultKill, r.Coordinators[0])()
	r.waitUntil("ticket from one restarted coordinator", "ok", func() string {
		_, code := r.client.RequestTicket("steady")
		return code
	})
	time.Sleep(3 * time.Second)
	r.startViewers(r.ctx, "steady", defaultStream, audience{record.Fast: 2})
	r.replayMatch("steady", 0, 0, true)
	_, code := r.client.RequestGrant("without-quorum")
	r.expectResult("grant without a quorum", code, "unavailable")
	r.injectFault(faultKill, r.Coordinators[0])
	r.Coordinators[0].StartWithFlags("--force-new-cluster")
	restart()
	r.waitUntilRecovered("--force-new-cluster")
	later := r.startMatch("later", defaultStream, audience{record.Fast: 2})
	time.Sleep(4 * time.Second)
	stopReplays()
	r.finishScenario(steady, later)
	r.crashCluster()
	for _, node := range r.Archives {
		restart := r.injectFault(faultWipe, node)
		r.replayAllMatches()
		restart()
		r.waitUntilRecovered("wipe of " + node.ID)
	}
}

// overflowResendBuffer stops archives for 38 s and restarts each origin, so that the oldest unsaved frames can be lost.
// The IDs of its matches start with prefix.
func (r *run) overflowResendBuffer(steady *publication, prefix string, archives []*cluster.Node) {
	endsEarly := r.startMatch(prefix+"-ends-early", defaultStream, nil)
	endsLate := r.startMatch(prefix+"-ends-late", defaultStream, audience{record.Fast: 2})
	time.Sleep(3 * time.Second)
	restart := r.injectFaults(faultKill, archives...)
	endNoQuorum := r.beginInterval(&r.record.NoQuorum)
	time.Sleep(10 * time.Second)
	endsEarly.end()
	time.Sleep(22 * time.Second)
	for _, origin := range steady.grant.Origins {
		r.injectFault(faultKill, r.GetNode(origin.Node))()
		time.Sleep(3 * time.Second)
	}
	endsLate.end()
	endNoQuorum()
	restart()
	r.endMatches(endsEarly, endsLate)
	r.waitUntilRecovered("archive outage")
	r.replayAllMatches()
}

func (r *run) removeArchiveNode() {
	var assignment struct{ Archives []string }
	code := r.client.CallAPI(http.MethodGet, "/v1/matches/steady/assignment", &assignment)
	if r.expectResult("assignment", code, "ok"); code != "ok" {
		return
	}
	removed := r.GetNode(assignment.Archives[r.random.IntN(len(assignment.Archives))])
	r.injectFault(faultWipe, removed)
	r.waitUntil("removal of "+removed.ID, "ok", func() string { return r.client.CallAPI(http.MethodDelete, "/v1/nodes/"+removed.ID, nil) })
	isRemoved := func(node *cluster.Node) bool { return node == removed }
	r.Nodes, r.Archives = slices.DeleteFunc(r.Nodes, isRemoved), slices.DeleteFunc(r.Archives, isRemoved)
	r.waitUntilRecovered("removal of " + removed.ID)
	r.replayAllMatches()
}

func (r *run) watchWithExpiringToken(match string) {
	client := *r.client
	client.Token = r.SignToken("watch", match, 3*time.Second)
	ctx, cancel := context.WithTimeout(r.ctx, 8*time.Second)
	defer cancel()
	history := client.WatchMatch(ctx, match, wire.ViewerOptions{Class: record.Fast})
	r.record.Update(func() { r.record.Viewers = append(r.record.Viewers, history) })
}

func (r *run) publishAtMaxBitrate() {
	p := r.startMatch("max-bitrate", maxBitrateStream, audience{record.Fast: 2})
	time.Sleep(3 * time.Second)
	r.injectFault(faultKill, r.GetNode(p.grant.Origins[0].Node))()
	time.Sleep(2 * time.Second)
	r.endMatches(p)
	r.waitUntilRecovered("origin failover at the maximum bitrate")
}
