//go:build linux

package main

import (
	"strconv"
	"time"

	"tuvalo.example/spectator/audit/cluster"
	"tuvalo.example/spectator/audit/record"
)

func (r *run) endMatchesDuringFaults() {
	for index, kind := range []fault{faultKill, faultPause, faultPartitionStore, faultPartitionRelay} {
		r.endDuringFault("ending-"+strconv.Itoa(index), kind)
	}
	r.endWithoutCoordinators("unreported-end", nil)
	r.probeEndedMatch("unreported-end")
	r.endWithoutCoordinators("archived-end", r.Origins)
	r.probeEndedMatch("archived-end")

	heal := r.Partition(cluster.GetAddresses(r.Coordinators...), cluster.GetAddresses(r.Archives...))
	r.endWithoutCoordinators("unreachable-end", r.Origins)
	r.probeEndedMatch("unreachable-end")
	heal()
	r.waitUntilRecovered("partition of coordinators from archive nodes")

	// No publish request makes the coordinators look for this End.
	r.endMatches(r.endWithoutCoordinators("unqueried-end", r.Origins))
}

func (r *run) endDuringFault(match string, kind fault) {
	p := r.startMatch(match, defaultStream, audience{record.Fast: 4, record.Slow: 1})
	time.Sleep(2 * time.Second)
	heal := r.injectFault(kind, r.GetNode(p.grant.Origins[0].Node))
	r.endMatches(p)
	r.replayMatch(match, 0, 0, true)
	time.Sleep(2 * time.Second)
	heal()
	r.waitUntilRecovered("end of " + match)
}

// endWithoutCoordinators ends a match while no origin reaches a coordinator, and then restarts restartedOrigins.
func (r *run) endWithoutCoordinators(match string, restartedOrigins []*cluster.Node) *publication {
	p := r.startMatch(match, defaultStream, nil)
	time.Sleep(2500 * time.Millisecond)
	r.logStep("end %s without coordinators", match)
	heal := r.Partition(cluster.GetAddresses(r.Coordinators...), cluster.GetAddresses(r.Origins...))
	p.end()
	r.waitUntil("End of "+match, "ended", p.getOutcome)
	time.Sleep(2 * time.Second)
	if len(restartedOrigins) > 0 {
		defer r.beginInterval(&r.record.Degraded)()
		r.injectFaults(faultKill, restartedOrigins...)()
	}
	heal()
	return p
}

// probeEndedMatch publishes with a wrong grant if it gets one, because frames saved under it must be replayable too.
func (r *run) probeEndedMatch(match string) {
	for range 15 {
		grant, code := r.client.RequestGrant(match)
		r.expectResult("grant after the confirmed End of "+match, code, "match_ended", "encoder_active", "unavailable")
		if code == "ok" {
			p := r.startEncoder(grant, defaultStream, cluster.ClientAddress)
			time.Sleep(2 * time.Second)
			p.crash()
			<-p.stopped
			r.logStep("the wrong grant got %d Saved messages and the errors %q", len(p.history.Saved), p.history.Errors)
			return
		}
		time.Sleep(200 * time.Millisecond)
	}
}
