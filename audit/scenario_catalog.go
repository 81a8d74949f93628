//go:build linux

package main

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"tuvalo.example/spectator/audit/check"
	"tuvalo.example/spectator/audit/cluster"
	"tuvalo.example/spectator/audit/record"
)

// runCatalogScenario changes and reads finished matches during random faults, and then restores and expires them.
// With an object store, it ends with a new cluster on the same bucket.
func runCatalogScenario(r *run) {
	r.waitForStore()
	lossyArchive, lossyCoordinator := r.Archives[r.random.IntN(len(r.Archives))], r.Coordinators[r.random.IntN(3)]
	r.snapshotDisks(lossyArchive)
	stopReads := r.startCatalogReads()
	stopMatches := r.repeatInBackground(300*time.Millisecond, r.runMatchLifeCycle)
	endDegraded := r.beginInterval(&r.record.Degraded)
	var storeFaults sync.WaitGroup
	if r.Store != nil {
		delay := time.Duration(r.random.IntN(3000)) * time.Millisecond
		storeFaults.Go(func() { r.injectStoreFaults(delay) })
	}
	stopSlowReplays := r.startSlowReplays("match-long")
	time.Sleep(4 * time.Second)
	r.injectRandomFaults(60*time.Second, lossyArchive, lossyCoordinator, r.Coordinators, r.Coordinators, r.Archives, r.Archives, slices.Concat(r.Origins, r.Relays))
	storeFaults.Wait()
	stopSlowReplays()
	stopMatches()
	endDegraded()
	r.readCatalog("random faults")
	r.waitForWebhooks()
	r.restoreBackup()
	r.expireMatches()
	stopReads()
	if r.Store != nil {
		r.replaceCluster()
	}
}

// runMatchLifeCycle keeps a third of the matches and deletes a quarter, at a random time around their move to the bucket.
func (r *run) runMatchLifeCycle(iteration int) {
	id := fmt.Sprintf("match-%04d", iteration)
	if !r.recordMatch(id, soundStream, 500*time.Millisecond+rand.N(2*time.Second), iteration%5 == 0) {
		return
	}
	r.readMatch(id, false)
	time.Sleep(rand.N(6 * time.Second))
	if iteration%3 == 0 {
		r.keepMatch(id)
	}
	if iteration%9 == 0 {
		r.repeatChange(http.MethodDelete, id, "/keep", func(match *record.Match) { match.Kept = time.Time{} })
	}
	if iteration%4 == 0 {
		r.deleteMatch(id)
	}
}

// startSlowReplays records 24 MB, whose upload has several parts and whose replays take about 5 s, so that faults interrupt both.
func (r *run) startSlowReplays(id string) (stop func()) {
	if r.recordMatch(id, maxBitrateStream, 4*time.Second, false) {
		r.keepMatch(id)
	}
	client := *r.client
	client.ReplayPause = 2 * time.Millisecond
	return r.repeatInBackground(3*time.Second, func(int) {
		replay := client.ReplayMatch(id, 0, 0)
		r.record.Update(func() { r.record.Replays = append(r.record.Replays, replay) })
	})
}

func (r *run) waitForStore() {
	if r.Store != nil {
		r.waitUntil("write to the object store", "ok", r.ProbeStore)
	}
}

// injectStoreFaults narrows the store's link, so that uploads are in progress at each fault.
func (r *run) injectStoreFaults(delay time.Duration) {
	defer r.Store.LimitIngress(6000)()
	for _, kind := range []fault{faultPause, faultKill, faultIsolate, faultKill} {
		time.Sleep(6*time.Second + delay)
		heal := r.injectFault(kind, r.Store)
		time.Sleep(2 * time.Second)
		heal()
		r.waitForStore()
	}
}

// waitForWebhooks leaves the verdict to the check.
func (r *run) waitForWebhooks() {
	r.forEachMatch(func(id string, _ record.Match) {
		r.updateMatch(id, func(match *record.Match) { match.ExpectsWebhooks = match.DeletionRequested.IsZero() })
	})
	pollResult(recoveryTimeout, "0", func() string {
		pending := r.copyMatches()
		r.record.Update(func() {
			for _, webhook := range r.record.Webhooks {
				if webhook.Type == "match.saved" {
					delete(pending, webhook.Data.Match)
				}
			}
		})
		maps.DeleteFunc(pending, func(_ string, match record.Match) bool { return !match.ExpectsWebhooks })
		return fmt.Sprint(len(pending))
	})
}

// restoreBackup wipes or rolls back all coordinators' disks under load, and restores a backup that predates some deletions and keeps.
func (r *run) restoreBackup() {
	stopMatches := r.repeatInBackground(200*time.Millisecond, func(iteration int) { r.runMatchLifeCycle(5000 + iteration) })
	time.Sleep(4 * time.Second)
	diskFault := []fault{faultWipe, faultRestore}[r.random.IntN(2)]
	if diskFault == faultRestore {
		r.snapshotDisks(r.Coordinators...)
	}
	file := filepath.Join(r.directory, "backup.gz")
	r.expectFor("backup", "tuvalo backup", r.RunCommand("backup", "--output", file), "ok")
	r.forEachMatch(func(id string, match record.Match) {
		switch {
		case !match.ExpectsWebhooks: // It is deleted, or its life cycle is still running.
		case strings.HasSuffix(id, "1"):
			r.deleteMatch(id)
		case strings.HasSuffix(id, "3"):
			r.keepMatch(id)
		}
	})
	time.Sleep(3 * time.Second)
	r.injectFaults(diskFault, r.Coordinators...)()
	r.waitUntilRecovered("loss of all coordinators")
	r.expectFor("backup", "tuvalo restore", r.RunCommand("restore", "--input", file), "ok")
	stopMatches()
	r.readCatalog("restore")
}

// expireMatches turns retention on, and kills nodes while it deletes all matches but the kept ones.
func (r *run) expireMatches() {
	const age = 10 * time.Second
	expectExpiry := func(id string, earliest time.Time) {
		r.updateMatch(id, func(match *record.Match) {
			if match.Kept.IsZero() && match.DeletionRequested.IsZero() {
				match.DeletionRequested = earliest
			}
		})
	}
	r.forEachMatch(func(id string, _ record.Match) { expectExpiry(id, time.Now()) })
	for _, node := range r.Archives {
		node.AddFlags("--retention-age", age.String())
	}
	r.injectFaults(faultKill, r.Archives...)()
	r.waitUntilRecovered("start of retention")
	if start := time.Now(); r.recordMatch("match-9999", soundStream, time.Second, false) {
		expectExpiry("match-9999", start.Add(age))
	}
	for _, node := range []*cluster.Node{r.Coordinators[0], r.Archives[0], r.Coordinators[1]} {
		restart := r.injectFault(faultKill, node)
		time.Sleep(time.Second)
		restart()
		time.Sleep(time.Second)
	}
	deadline := time.Now().Add(recoveryTimeout)
	r.forEachMatch(func(id string, match record.Match) {
		if match.DeletionRequested.IsZero() || !match.Deleted.IsZero() {
			return
		}
		state := pollResult(time.Until(deadline), "deleted", func() string { return r.describeMatch(id).State })
		probe := record.Probe{Check: "retention", Name: "state of the expired " + id, Actual: state, Expected: []string{"deleted"}}
		if r.addProbe(probe); state == "deleted" {
			r.updateMatch(id, func(match *record.Match) { match.Deleted = time.Now() })
		}
	})
	time.Sleep(check.RelayDeletionTimeout)
	r.readCatalog("retention")
}

// replaceCluster waits until only the bucket has the recordings, and then wipes the disks of all nodes.
func (r *run) replaceCluster() {
	deadline := time.Now().Add(recoveryTimeout)
	r.forEachMatch(func(id string, match record.Match) {
		if match.DeletionRequested.IsZero() {
			r.expectFor("object_store", "archive nodes of "+id, pollResult(time.Until(deadline), "ok []", func() string {
				var assignment struct{ Archives []string }
				return fmt.Sprint(r.client.CallAPI(http.MethodGet, "/v1/matches/"+id+"/assignment", &assignment), " ", assignment.Archives)
			}), "ok []")
		}
	})
	r.injectFaults(faultWipe, r.Nodes...)()
	r.readCatalog("loss of all disks")
}
