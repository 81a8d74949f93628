//go:build linux

package main

import (
	"time"

	"tuvalo.example/spectator/audit/cluster"
	"tuvalo.example/spectator/audit/record"
)

// runLiveScenario injects one fault at a time, so every promise applies throughout.
func runLiveScenario(r *run) {
	publications := []*publication{
		r.startMatch("fast-only", defaultStream, audience{record.Fast: 10}),
		r.startMatch("headline", highBitrateStream, audience{record.Fast: 44, record.Slow: 8, record.Shaped: 12, record.Pausing: 4, record.Stalled: 10, record.BaseLayer: 4, record.Resetting: 2}),
		r.startMatch("storm", longGOPStream, audience{record.Fast: 4, record.Requester: 8, record.Resetting: 8}),
		r.startMatch("idle", idleStream, audience{record.Fast: 8}),
		r.startMatch("slow-majority", highBitrateStream, audience{record.Fast: 3, record.Slow: 12}),
		r.startMatch("slow-minority", defaultStream, audience{record.Fast: 8, record.Slow: 7}),
	}
	time.Sleep(6 * time.Second)
	stopChurn, stopShortMatches := r.startChurn("headline"), r.startShortMatches()
	stopCompetitor := r.repeatInBackground(400*time.Millisecond, func(int) {
		grant, code := r.client.RequestGrant("headline")
		if code == "ok" { // A scheduling stall can silence the encoder. Without a successor, all later checks would fail.
			successor := r.startEncoder(grant, highBitrateStream, cluster.ClientAddress)
			r.record.Update(func() { publications[1] = successor })
		}
		r.addProbe(record.Probe{Name: "second encoder of headline", Actual: code, Expected: []string{"encoder_active", "unavailable"}, IsTimed: true})
	})
	for _, kind := range []fault{faultKill, faultPause, faultIsolate, faultPartitionNodes, faultDropOutbound, faultCongest, faultDrain} {
		relay := r.Relays[r.random.IntN(len(r.Relays))]
		if ticket, code := r.client.RequestTicket("headline"); code == "ok" {
			relay = r.GetNode(ticket.Relays[r.random.IntN(2)].Node)
		}
		r.applySingleFault(kind, relay)
	}
	// Each fault moves all encoders to the other origin, which is the next target.
	for index, kind := range []fault{faultKill, faultPause, faultIsolate, faultPartitionNodes, faultPartitionRelay, faultPartitionStore, faultDrain} {
		r.applySingleFault(kind, r.Origins[index%2])
	}
	stopShortMatches()
	for _, kind := range []fault{faultKill, faultPause, faultIsolate} {
		heal := r.injectFault(kind, r.Archives[r.random.IntN(len(r.Archives))])
		r.replayAllMatches()
		healCoordinators := r.injectFaults(kind, r.Coordinators...)
		time.Sleep(4 * time.Second)
		healCoordinators()
		heal()
		r.waitUntilRecovered(string(kind) + " of all coordinators")
	}
	restartCoordinators := r.injectFaults(faultKill, r.Coordinators...)
	restartRelay := r.injectFault(faultKill, r.Relays[r.random.IntN(len(r.Relays))])
	time.Sleep(2 * time.Second)
	restartOrigin := r.injectFault(faultKill, r.Origins[1])
	time.Sleep(3 * time.Second)
	restartCoordinators()
	restartRelay()
	restartOrigin()
	r.waitUntilRecovered("failover without coordinators")
	stopChurn()
	stopCompetitor()
	r.finishScenario(publications...)
}

func (r *run) applySingleFault(kind fault, node *cluster.Node) {
	heal := r.injectFault(kind, node)
	time.Sleep(2500*time.Millisecond + time.Duration(r.random.IntN(2000))*time.Millisecond)
	heal()
	r.waitUntilRecovered(string(kind) + " " + node.ID)
	time.Sleep(2 * time.Second) // Clients reconnect, so that the next fault is again the only one.
}
