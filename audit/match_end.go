//go:build linux

package main

import (
	"fmt"
	"strconv"
	"sync/atomic"
	"time"

	"tuvalo.example/spectator/audit/cluster"
	"tuvalo.example/spectator/audit/record"
	"tuvalo.example/spectator/audit/wire"
)

func (r *run) endMatchesDuringFaults() {
	for index, kind := range []fault{faultKill, faultPause, faultPartitionStore, faultPartitionRelay} {
		r.endDuringFault("ending-"+strconv.Itoa(index), kind)
	}
	r.probeEndedMatch(r.endWithoutCoordinators("unreported-end", nil))
	r.probeEndedMatch(r.endWithoutCoordinators("archived-end", r.Origins))

	heal := r.partitionCoordinators(record.NoArchive, r.Archives)
	r.probeEndedMatch(r.endWithoutCoordinators("unreachable-end", r.Origins))
	heal()
	r.waitUntilRecovered("partition of coordinators from archive nodes")
}

// runAbandonmentScenario loses an End that no publish request makes the coordinators look for, and crashes another
// match's encoder. After the abandon timeout, only the second match may get a grant.
func runAbandonmentScenario(r *run) {
	const abandonTimeout = 2 * time.Minute
	ended := r.endWithoutCoordinators("unqueried-end", r.Origins)
	r.replayAllMatches()
	r.endMatches(ended)
	r.probeEndedMatch(ended)
	r.replayAllMatches()

	abandoned := r.startMatch("abandoned", defaultStream, nil)
	// The record omits this viewer, because match_end would compare its End with that of the later epoch.
	var viewerEnd atomic.Pointer[record.FrameID]
	r.clients.Go(func() {
		viewerEnd.Store(r.client.WatchMatch(r.ctx, "abandoned", wire.ViewerOptions{Class: record.Fast}).End)
	})
	time.Sleep(3 * time.Second)
	abandoned.crash()
	<-abandoned.stopped
	last := record.FrameID{Epoch: abandoned.grant.Epoch, Sequence: uint32(len(abandoned.history.Frames))}
	requestTicket := func() string {
		_, code := r.client.RequestTicket("abandoned")
		return code
	}
	time.Sleep(abandonTimeout - 5*time.Second)
	r.expectResult("ticket before the abandon timeout", requestTicket(), "ok")
	r.waitUntil("ticket after the abandon timeout", "match_ended", requestTicket)
	r.waitUntil("viewer's End of an abandoned match", fmt.Sprint(&last), func() string { return fmt.Sprint(viewerEnd.Load()) })
	r.replayAllMatches()
	resumed := r.startMatch("abandoned", defaultStream, audience{record.Fast: 3})
	r.probeEndedMatch(ended)
	r.finishScenario(resumed)
}

func (r *run) partitionCoordinators(effect record.Effect, peers []*cluster.Node) (heal func()) {
	return r.recordFault(record.Fault{Effect: effect}, r.Coordinators, func() func() {
		return r.Partition(cluster.GetAddresses(r.Coordinators...), cluster.GetAddresses(peers...))
	})
}

func (r *run) addEndQuery(p *publication, start time.Time, query record.EndQuery) {
	query.Match, query.Interval = p.grant.Match, record.Interval{Start: start, End: time.Now()}
	if p.getOutcome() != "running" && len(p.history.Activations) > 0 {
		query.Origin, query.EndSent = p.history.Activations[len(p.history.Activations)-1].Node, p.history.EndSent
	}
	r.record.Update(func() { r.record.EndQueries = append(r.record.EndQueries, query) })
}

func (r *run) requestGrantAfterEnd(p *publication) (wire.Grant, string) {
	start := time.Now()
	grant, code := r.client.RequestGrant(p.grant.Match)
	r.addEndQuery(p, start, record.EndQuery{IsPublish: true, Code: code})
	return grant, code
}

// waitUntilTicketIsRefused polls until it gets match_ended or recoveryTimeout has passed.
func (r *run) waitUntilTicketIsRefused(p *publication) {
	for start := time.Now(); ; time.Sleep(200 * time.Millisecond) {
		if _, code := r.client.RequestTicket(p.grant.Match); code == "match_ended" || time.Since(start) > recoveryTimeout {
			r.addEndQuery(p, start, record.EndQuery{Code: code})
			return
		}
	}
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
	heal := r.partitionCoordinators(record.NoOrigins, r.Origins)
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
func (r *run) probeEndedMatch(ended *publication) {
	for range 15 {
		grant, code := r.requestGrantAfterEnd(ended)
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
