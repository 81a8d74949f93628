//go:build linux

package main

import (
	"strconv"
	"sync"
	"time"

	"tuvalo.example/spectator/audit/cluster"
	"tuvalo.example/spectator/audit/record"
	"tuvalo.example/spectator/audit/wire"
)

const contestedMatch = "contested"

// runEncoderScenario sends bad input, replaces encoders during faults, and ends matches during faults.
func runEncoderScenario(r *run) {
	current := r.startMatch(contestedMatch, defaultStream, mixedAudience)
	time.Sleep(3 * time.Second)
	r.probeBadInput(current.grant)
	stopReplays := r.startReplays()
	time.Sleep(3 * time.Second)
	firstGrant := current.grant
	for range 3 {
		current.crash()
		time.Sleep(1200 * time.Millisecond)
		current = r.startEncoder(r.raceForGrant(), defaultStream, cluster.ClientAddress)
		time.Sleep(2200 * time.Millisecond)
	}
	current.crash()
	coordinators := cluster.GetAddresses(r.Coordinators...)
	isolateEncoder := func(wire.Grant) func() { return r.Isolate(cluster.SecondClientAddress) }
	for _, inject := range []func() func(){
		func() func() { return func() {} },
		func() func() { return r.injectFaults(faultPause, r.Archives[:2]...) },
		func() func() { return r.Partition(coordinators, cluster.GetAddresses(r.Archives...)) },
	} {
		r.replaceEncoder(isolateEncoder, inject)
	}
	endDegraded := r.beginInterval(&r.record.Degraded)
	r.replaceEncoder(isolateEncoder, func() func() { return r.injectFaults(faultKill, r.Origins...) })
	// The old encoder keeps its origin, the archive and the relays. Coordinators and the new encoder reach only the other origin.
	r.replaceEncoder(func(grant wire.Grant) func() {
		active, standby := r.GetNode(grant.Origins[0].Node), r.GetNode(grant.Origins[1].Node)
		healActive := r.Partition([]string{active.Address}, append([]string{cluster.ClientAddress}, coordinators...))
		healStandby := r.Partition([]string{standby.Address}, []string{cluster.SecondClientAddress})
		return func() { healActive(); healStandby() }
	}, func() func() { return func() {} })

	current = r.startMatch(contestedMatch, defaultStream, nil)
	time.Sleep(2 * time.Second)
	endDegraded()
	for _, origin := range firstGrant.Origins {
		r.expectResult("Publish with a replaced grant", r.client.ProbeSocket(origin, r.client.EncodePublish(firstGrant, defaultStream), nil), "encoder_replaced")
	}
	r.endMatchesDuringFaults()
	stopReplays()
	r.finishScenario(current)
}

// raceForGrant sends concurrent publish requests, of which at most one may succeed.
func (r *run) raceForGrant() wire.Grant {
	r.logStep("race for a grant")
	grants := make(chan wire.Grant, 9)
	var group sync.WaitGroup
	for range cap(grants) {
		group.Go(func() {
			if grant, code := r.client.RequestGrant(contestedMatch); code == "ok" {
				grants <- grant
			}
		})
	}
	group.Wait()
	r.addProbe(record.Probe{Name: "grants for concurrent encoders", Actual: strconv.Itoa(len(grants)), Expected: []string{"0", "1"}, IsTimed: true})
	if len(grants) != 1 {
		return r.acquireGrant(contestedMatch)
	}
	return <-grants
}

// replaceEncoder partitions an encoder that keeps encoding, and starts its successor during a second fault of 3 s.
func (r *run) replaceEncoder(partition func(wire.Grant) (heal func()), inject func() (heal func())) {
	old := r.startEncoder(r.acquireGrant(contestedMatch), defaultStream, cluster.SecondClientAddress)
	time.Sleep(2500 * time.Millisecond)
	r.logStep("partition the encoder of epoch %d", old.grant.Epoch)
	partitioned := time.Now()
	healEncoder, heal := partition(old.grant), inject()
	var healing sync.WaitGroup
	healing.Go(func() { time.Sleep(3 * time.Second); heal() })
	successor := r.startMatch(contestedMatch, defaultStream, nil)
	r.logStep("epoch %d granted", successor.grant.Epoch)
	healing.Wait()
	time.Sleep(2500 * time.Millisecond)
	healEncoder()
	r.waitUntil("stop of the replaced encoder", "encoder_replaced", old.getOutcome)
	r.waitUntilRecovered("encoder replacement")
	r.expectResult("state of the new encoder", successor.getOutcome(), "running")
	old.crash()
	successor.crash()
	<-old.stopped
	old.history.Partitioned = partitioned
}
