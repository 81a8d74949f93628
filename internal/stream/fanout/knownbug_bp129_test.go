//go:build knownbugs

package fanout

import (
	"fmt"
	"testing"

	"tuvalo.example/spectator/internal/testing/knownbug"
	"tuvalo.example/spectator/protocol"
)

func TestKnownBugBP129StandbysOfAnAbsentMatchAreKeptAtTheMeanBitrate(t *testing.T) {
	e := newAdmissionEngine(Config{MaxEgressMbps: 100})
	e.startMatch("low", 1000, 10)
	e.admitViewers(protocol.Subscribe{Match: "low"}, 40)
	for range 30 { // of a match of 6 Mbit/s, which only the other relay carries
		_ = (&session{engine: e, kind: Viewers}).startStandby(0, &standby{subscribe: &protocol.Subscribe{Match: "high"}})
	}
	var failures []string
	if standbyCount := e.Controller.GetStatus().StandbyCount; standbyCount > 10 {
		failures = append(failures, fmt.Sprint(standbyCount, " standbys are kept where 10 fit"))
	}
	knownbug.Bug{ID: "BP129", Symptom: "standbys are kept"}.ExpectFailures(t, failures)
}
