package coordinator

import (
	"testing"
	"time"

	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/coordinator/store"
	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

// A record that is rebuilt from backups of the disks has no BackupKey, but its epoch has a lost tail.
func TestInterruptionIsMarkedAsRestoredIfTheEndOfItsEpochIsLost(t *testing.T) {
	t.Parallel()
	f := startFixtureWithWebhooks(t, Config{AbandonTimeout: minAbandonTimeout})
	var match store.Match
	match.Assignment = cluster.Assignment{Match: "final", Incarnation: cluster.NewMatchKey("final", time.Now()), Epoch: 1, Origins: []string{"origin-0"}}
	match.State, match.Decision.Epochs = protocol.MatchLive, []cluster.DecidedEpoch{{Epoch: 1, HasLostTail: true}}
	testenv.Must(f.lastStore.PutMatch(t.Context(), match))(t)
	f.waitForCondition("the match is interrupted", func() bool { return f.getRecord(0, "final").Abandoned })
	requireEqual(t, "events", f.listPendingEvents(), []string{"final match.started", "final match.interrupted restored"})
}
