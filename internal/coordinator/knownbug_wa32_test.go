//go:build knownbugs

package coordinator

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/cluster/membership"
	"tuvalo.example/spectator/internal/testing/knownbug"
	"tuvalo.example/spectator/protocol"
)

func TestKnownBugWA32RestoredMatchSendsNoInterruption(t *testing.T) {
	t.Parallel()
	f := startFixtureWithWebhooks(t, Config{AbandonTimeout: minAbandonTimeout})
	assignment := cluster.Assignment{Match: "final", Incarnation: cluster.NewMatchKey("final", time.Now()), Epoch: 1, Origins: []string{"origin-0"}}
	f.restorePage(membership.MatchPage{Records: []cluster.MatchRecord{{Assignment: assignment, State: protocol.MatchLive}}})
	f.waitForCondition("the match is interrupted", func() bool { return f.getRecord(0, "final").Abandoned })
	var failures []string
	if events := f.listPendingEvents(); !slices.Contains(events, "final match.interrupted") {
		failures = append(failures, fmt.Sprint("the events are ", events))
	}
	knownbug.Bug{ID: "WA32", Symptom: `are \[\]$`}.ExpectFailures(t, failures)
}
