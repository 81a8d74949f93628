//go:build linux

package main

import (
	"strconv"
	"time"

	"tuvalo.example/spectator/audit/record"
)

// runOriginScenario fails the origins alternately, every 2.5 to 4 s, so that encoders must move during their backoff.
// The faults never overlap, so every promise applies throughout.
func runOriginScenario(r *run) {
	stormAudience := audience{record.Fast: 2, record.Requester: 4, record.Resetting: 8}
	publications := []*publication{
		r.startMatch("storm", longGOPStream, stormAudience),
		r.startMatch("budgeted-storm", budgetedStream, stormAudience),
		r.startMatch("idle", idleStream, audience{record.Fast: 2}),
	}
	for index := range 6 {
		publications = append(publications, r.startMatch("fast-"+strconv.Itoa(index), defaultStream, audience{record.Fast: 2}))
	}
	time.Sleep(5 * time.Second)
	kinds := []fault{faultKill, faultPause, faultIsolate, faultPartitionNodes, faultPartitionRelay, faultDrain}
	for index := range 36 {
		heal := r.injectFault(kinds[r.random.IntN(len(kinds))], r.Origins[index%2])
		time.Sleep(time.Duration(1000+r.random.IntN(1500)) * time.Millisecond)
		heal()
		r.logStep("heal %s", r.Origins[index%2].ID)
		time.Sleep(1500 * time.Millisecond)
	}
	r.waitUntilRecovered("repeated origin faults")
	r.finishScenario(publications...)
}
