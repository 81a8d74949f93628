//go:build linux

package main

import (
	"fmt"
	"net/http"
	"slices"
	"time"

	"tuvalo.example/spectator/audit/record"
)

// runSavingScenario congests two of a match's archive nodes, and crashes nodes while the slow ones are replaced.
func runSavingScenario(r *run) {
	var publications []*publication
	for index := range 4 {
		publications = append(publications, r.startMatch(fmt.Sprint("saving-", index), defaultStream, audience{record.Fast: 3}))
	}
	time.Sleep(4 * time.Second)
	stopReplays := r.startReplays()
	before := r.listArchives("saving-0")
	if len(before) != 3 {
		r.expectResult("archive nodes of saving-0", fmt.Sprint(before), "three nodes")
		return
	}
	heal := r.injectFaults(faultCongest, r.GetNode(before[0]), r.GetNode(before[1]))
	r.waitUntil("replacement of a slow archive node", "true", func() string {
		archives := r.listArchives("saving-0")
		return fmt.Sprint(len(archives) == 3 && !slices.Equal(archives, before))
	})
	for range 3 {
		time.Sleep(time.Duration(r.random.IntN(2000)) * time.Millisecond)
		restart := r.injectFault(faultKill, r.Archives[r.random.IntN(len(r.Archives))])
		time.Sleep(2 * time.Second)
		restart()
	}
	heal()
	r.waitUntilRecovered("congestion of two archive nodes")
	stopReplays()
	r.finishScenario(publications...)
	r.waitUntilRecovered("the end of the matches")
	for _, node := range r.Archives {
		restart := r.injectFault(faultWipe, node)
		r.replayAllMatches()
		restart()
		r.waitUntilRecovered("wipe of " + node.ID)
	}
	r.crashCluster()
	r.replayAllMatches()
}

// listArchives returns the sorted IDs of the archive nodes of match, or nil after an error.
func (r *run) listArchives(match string) []string {
	var assignment struct{ Archives []string }
	r.client.CallAPI(http.MethodGet, "/v1/matches/"+match+"/assignment", &assignment)
	return slices.Sorted(slices.Values(assignment.Archives))
}
