//go:build knownbugs

package streamhost

import (
	"testing"
	"time"

	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/testing/knownbug"
)

// The relay outlives a rollback of etcd, after which the match is scheduled again and a new viewer waits for it.
func TestKnownBugWA163NewWaitingViewerGetsTheMatchOfAnEarlierBroadcast(t *testing.T) {
	const schedule = cluster.MatchKey("final@1-A")
	host := Host[*fakeMatch]{
		entries:     map[cluster.MatchKey]*entry[*fakeMatch]{},
		createMatch: func(cluster.MatchKey) *fakeMatch { return new(fakeMatch) },
	}
	first := host.AcquireMatch(schedule.NewBroadcastKey(time.Now()))
	waiting := host.AcquireMatch(schedule)
	second := host.AcquireMatch(schedule.NewBroadcastKey(time.Now().Add(time.Minute)))
	var failures []string
	if waiting == first && waiting != second {
		failures = append(failures, "the waiting viewer has the match of the first broadcast")
	}
	knownbug.Bug{ID: "WA163", Symptom: "of the first broadcast$"}.ExpectFailures(t, failures)
}
