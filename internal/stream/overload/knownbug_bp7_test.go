//go:build knownbugs

package overload

import (
	"fmt"
	"testing"
	"time"

	"tuvalo.example/spectator/internal/testing/knownbug"
)

// This is one of four relays that are 90% full. The scenarios loaded_failover and crowded_failover show BP7 on real relays.
func TestKnownBugBP7NearlyFullRelayRefusesResumingViewersThatItCouldServe(t *testing.T) {
	const stepCount = 16
	m := machines["loopback"]
	m.Controller = New(Limits{CoreCount: 1})
	m.advance(30*time.Second, 200, m.getCapacity(time.Second/fullLoadWriteRate)*9/10)
	countPerStep := len(m.viewers) / 3 / stepCount
	requireBetween(t, "viewers after the failover", len(m.viewers)+stepCount*countPerStep, 0, m.getCapacity(250*time.Millisecond))
	refusedCount := 0
	for range stepCount {
		admitted := admitViewers(m.Controller, ResumingViewer, countPerStep)
		m.viewers, refusedCount = append(m.viewers, admitted...), refusedCount+countPerStep-len(admitted)
		m.advance(CPUInterval, 0, 0)
	}
	var failures []string
	if refusedCount+m.shedCount > 0 {
		failures = append(failures, fmt.Sprintf("%d resuming viewers were refused, and %d shed", refusedCount, m.shedCount))
	}
	knownbug.Bug{ID: "BP7", Symptom: "were refused"}.ExpectFailures(t, failures)
}
