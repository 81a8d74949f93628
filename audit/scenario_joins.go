//go:build linux

package main

import (
	"time"

	"tuvalo.example/spectator/audit/cluster"
	"tuvalo.example/spectator/audit/record"
	"tuvalo.example/spectator/audit/wire"
)

// runJoinScenario sends every client's API requests to the relays, also while no coordinator runs.
func runJoinScenario(r *run) {
	r.client.Coordinators = getPublicURLs(r.Relays...)
	headline := r.startMatch("headline", defaultStream, mixedAudience)
	time.Sleep(3 * time.Second)
	r.probeBadInput(headline.grant)
	stopChurn, stopReplays, stopShortMatches := r.startChurn("headline"), r.startReplays(), r.startShortMatches()
	r.applySingleFault(faultKill, r.Coordinators[r.random.IntN(len(r.Coordinators))])
	r.applySingleFault(faultPause, r.Coordinators[r.random.IntN(len(r.Coordinators))])
	r.applySingleFault(faultKill, r.Relays[r.random.IntN(len(r.Relays))])
	stopShortMatches()
	for _, kind := range []fault{faultKill, faultPause, faultIsolate} {
		r.joinWithoutCoordinators(kind)
	}
	successor := r.replaceStalledEncoder()
	stopChurn()
	stopReplays()
	r.finishScenario(headline, successor)
	r.expectTickets(r.Relays, "headline", "match_ended")
}

func getPublicURLs(nodes ...*cluster.Node) (urls []string) {
	for _, node := range nodes {
		urls = append(urls, "https://"+node.Address+":8080")
	}
	return urls
}

// expectTickets requires the result expected from each of relays.
func (r *run) expectTickets(relays []*cluster.Node, match, expected string) {
	for _, relay := range relays {
		client := r.newScopedClient("watch", match)
		client.Coordinators = getPublicURLs(relay)
		_, code := client.RequestTicket(match)
		r.expectResult("ticket for "+match+" at "+relay.ID, code, expected)
	}
}

// joinWithoutCoordinators applies kind to all coordinators. Viewers then join a match that no relay carries yet, before
// and after the crash of a relay that their tickets still name.
func (r *run) joinWithoutCoordinators(kind fault) {
	match := "before-" + string(kind)
	p := r.startMatch(match, defaultStream, nil)
	time.Sleep(3 * time.Second)
	healCoordinators := r.injectFaults(kind, r.Coordinators...)
	time.Sleep(4 * time.Second) // A relay treats a snapshot as outdated after 3.5 s.
	r.expectTickets(r.Relays, match, "ok")
	r.startViewers(r.ctx, match, defaultStream, audience{record.Fast: 6})
	time.Sleep(3 * time.Second)
	restartRelay := r.injectFault(faultKill, r.Relays[r.random.IntN(len(r.Relays))])
	r.startViewers(r.ctx, match, defaultStream, audience{record.Fast: 6})
	time.Sleep(6 * time.Second)
	if kind == faultKill { // A forwarded request waits for a silent coordinator.
		_, code := r.client.RequestTicket("absent")
		r.expectResult("ticket for an absent match without coordinators", code, "unavailable")
	}
	healCoordinators()
	restartRelay()
	r.waitUntilRecovered(string(kind) + " of all coordinators")
	r.endMatches(p)
}

// replaceStalledEncoder lets an encoder send heartbeats without frames. It may be replaced only after 3 s of that.
func (r *run) replaceStalledEncoder() (successor *publication) {
	const match, stallStart = "stalled", 8 * time.Second
	stream := wire.StreamOptions{BitrateKbps: 600, KeyframeInterval: 2 * time.Second, IdleDuration: stallStart}
	old := r.startMatch(match, stream, audience{record.Fast: 4})
	time.Sleep(stallStart + 2*time.Second)
	_, code := r.client.RequestGrant(match)
	r.addProbe(record.Probe{Name: "grant after a stall of 2 s", Actual: code, Expected: []string{"encoder_active"}, IsTimed: true})
	time.Sleep(2 * time.Second)
	grant, code := r.client.RequestGrant(match)
	r.addProbe(record.Probe{Name: "grant after a stall of 4 s", Actual: code, Expected: []string{"ok"}, IsTimed: true})
	if code != "ok" {
		return old
	}
	successor = r.startEncoder(grant, defaultStream, cluster.ClientAddress)
	r.waitUntil("stop of the stalled encoder", "encoder_replaced", old.getOutcome)
	time.Sleep(4 * time.Second)
	return successor
}
