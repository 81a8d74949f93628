//go:build linux

package main

import (
	"strconv"
	"time"

	"tuvalo.example/spectator/audit/record"
)

// runCoordinatorScenario lets coordinators rejoin as new etcd members, and then stops two at once. At most one disk is
// lost, so a quorum must form from the others, as "Recovery" in internal/coordinator/README.md states.
func runCoordinatorScenario(r *run) {
	steady := r.startMatch("steady", defaultStream, audience{record.Fast: 2})
	for index, step := range []struct {
		kind     fault
		downtime time.Duration // With 0, the remaining coordinator has not yet detected that it lost its quorum.
	}{{faultWipe, 2 * time.Second}, {faultKill, 2 * time.Second}, {faultKill, 0}, {faultWipe, 0}, {faultWipe, 0}} {
		order := r.random.Perm(len(r.Coordinators))
		first, second := r.Coordinators[order[0]], r.Coordinators[order[1]]
		r.applySingleFault(faultKill, second)
		r.applySingleFault(faultKill, first)
		restartFirst, restartSecond := r.injectFault(faultKill, first), r.injectFault(step.kind, second)
		time.Sleep(step.downtime)
		restartFirst()
		time.Sleep(500 * time.Millisecond)
		restartSecond()
		if !r.waitUntilRecovered("kill of " + first.ID + " and " + string(step.kind) + " of " + second.ID) {
			return
		}
		later := r.startMatch("later-"+strconv.Itoa(index), defaultStream, nil)
		time.Sleep(time.Second)
		r.endMatches(later)
		r.replayAllMatches()
	}
	r.finishScenario(steady)
}
