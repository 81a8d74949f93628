//go:build linux

package main

import (
	"strconv"
	"time"

	"tuvalo.example/spectator/audit/cluster"
	"tuvalo.example/spectator/audit/record"
	"tuvalo.example/spectator/audit/wire"
)

// runCapacityScenario fills both origins to --max-matches. New matches must be refused, while running ones fail over
// and restart their encoders without loss.
func runCapacityScenario(r *run) {
	const maxMatchCount = 2
	r.probeEncoderLimits()
	for _, node := range r.Origins {
		node.AddFlags("--max-matches", strconv.Itoa(maxMatchCount))
	}
	r.injectFaults(faultKill, r.Origins...)()
	r.waitUntilRecovered("restart with --max-matches")
	surplus, secondSurplus := r.acquireGrant("surplus"), r.acquireGrant("surplus-without-starting")
	refused := r.acquireGrant("surplus-refused")
	var publications []*publication
	for index := range maxMatchCount * len(r.Origins) {
		publications = append(publications, r.startMatch("running-"+strconv.Itoa(index), startingStream, audience{record.Fast: 4}))
		time.Sleep(500 * time.Millisecond)
	}
	time.Sleep(3 * time.Second)
	r.probeCapacityRefusals(surplus)
	publications[1] = r.replaceMatchAtCapacity(publications[1], surplus, startingStream)
	admitted := r.startEncoderAboveCapacity(secondSurplus)
	r.probeCapacityRefusals(refused)
	r.endMatches(publications[2])
	publications[2] = admitted
	time.Sleep(6 * time.Second)
	publications[0].crash()
	time.Sleep(1200 * time.Millisecond)
	publications[0] = r.startMatch("running-0", startingStream, nil)
	time.Sleep(4 * time.Second)
	for index, kind := range []fault{faultKill, faultPause, faultIsolate, faultDrain} {
		r.applySingleFault(kind, r.Origins[index%2])
	}
	r.endMatches(publications...)
	later := r.startMatch("later", startingStream, audience{record.Fast: 4})
	time.Sleep(3 * time.Second)
	r.endOnRestartedOrigin(later)
	r.finishScenario(later)
	r.probeEndedMatch(later)
}

// probeCapacityRefusals requires that coordinators refuse new matches, and that both origins refuse a publisher that
// has grant and sets starting.
func (r *run) probeCapacityRefusals(grant wire.Grant) {
	for index := range 10 {
		_, code := r.client.RequestGrant("refused-" + strconv.Itoa(index))
		r.expectResult("grant while every origin is full", code, "overloaded")
		for _, origin := range grant.Origins {
			r.expectResult("new match at the full "+origin.Node, r.client.ProbeSocket(origin, r.client.EncodePublish(grant, startingStream),
				func(int64) [][]byte { return [][]byte{wire.EncodeJSON(wire.TypeActivate, wire.Object{})} }), "overloaded")
		}
	}
}

// startEncoderAboveCapacity starts an encoder that omits starting while both origins are full. Its match counts as
// running (internal/coordinator/README.md, "Origin capacity"), so it must save frames within 3 s, before
// any other match ends.
func (r *run) startEncoderAboveCapacity(grant wire.Grant) *publication {
	admitted := r.startEncoder(grant, defaultStream, cluster.ClientAddress)
	time.Sleep(3 * time.Second)
	deadline := time.Now()
	r.clients.Go(func() {
		<-admitted.stopped
		result := "ok"
		if saved := admitted.history.Saved; len(saved) == 0 || saved[0].Time.After(deadline) {
			result = "not admitted as a running match"
		}
		r.expectResult("admission of "+grant.Match, result, "ok")
	})
	return admitted
}

// replaceMatchAtCapacity starts an encoder with grant while both origins are full. It must save frames only after the
// match of running has ended.
func (r *run) replaceMatchAtCapacity(running *publication, grant wire.Grant, stream wire.StreamOptions) *publication {
	waiting := r.startEncoder(grant, stream, cluster.ClientAddress)
	time.Sleep(3 * time.Second)
	fullUntil := time.Now()
	r.endMatches(running)
	time.Sleep(6 * time.Second) // Exceeds the publisher's longest backoff after overloaded.
	deadline := time.Now()
	r.clients.Go(func() {
		<-waiting.stopped
		result := "ok"
		if saved := waiting.history.Saved; len(saved) == 0 || saved[0].Time.After(deadline) {
			result = "not admitted after an End"
		} else if saved[0].Time.Before(fullUntil) {
			result = "admitted by a full origin"
		}
		r.expectResult("admission of "+grant.Match, result, "ok")
	})
	return waiting
}

// endOnRestartedOrigin requires that an origin that has reached no quorum since its restart does not confirm an End.
func (r *run) endOnRestartedOrigin(p *publication) {
	restart := r.injectFaults(faultKill, r.Coordinators[1:]...)
	for _, origin := range r.Origins {
		r.injectFault(faultKill, origin)()
		time.Sleep(5 * time.Second)
	}
	p.end()
	time.Sleep(3 * time.Second)
	r.expectResult("End on a restarted origin without a quorum", p.getOutcome(), "running")
	restart()
	r.waitUntilRecovered("End without a quorum")
}
