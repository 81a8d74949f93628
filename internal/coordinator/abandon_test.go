package coordinator

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/cluster/membership"
	"tuvalo.example/spectator/internal/coordinator/store"
	"tuvalo.example/spectator/internal/node/clock"
	"tuvalo.example/spectator/internal/testing/storetest"
	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

func TestQuorumLossSuspendsTheAbandonTimeout(t *testing.T) {
	var matches []store.Match
	for _, id := range []string{"idle", "published"} {
		var match store.Match
		match.Match, match.State = id, protocol.MatchLive
		matches = append(matches, match)
	}
	snapshotPath := filepath.Join(t.TempDir(), "live.json")
	snapshot := testenv.Must(json.Marshal(map[string]any{"matches": matches}))(t)
	testenv.RequireNoError(t, os.WriteFile(snapshotPath, snapshot, 0o600))
	// A store without an etcd client has no quorum.
	s := &server{store: store.New(store.Config{SnapshotPath: snapshotPath})}
	var origin cluster.NodeStatus
	origin.ID = "origin-0"
	origin.Load.Matches = []cluster.MatchLoad{{Match: "published", Key: "published", Publishing: true}}
	var report membership.Report
	report.Live, report.ReceivedAt = true, clock.Now()+time.Hour // current for the whole test
	s.nodes.Store(&nodeTable{
		byRole:  map[cluster.Role][]cluster.NodeStatus{cluster.RoleOrigin: {origin}},
		reports: map[string]membership.Report{origin.ID: report},
	})

	idle, published := matchEpoch{key: "idle"}, matchEpoch{key: "published"}
	sweeper := abandonSweeper{server: s, idleTimes: map[matchEpoch]time.Duration{idle: time.Minute, published: time.Minute}}
	sweeper.sweepMatches(t.Context())
	requireEqual(t, "idle time without an encoder", sweeper.idleTimes[idle], time.Minute)
	requireEqual(t, "idle time with an encoder", sweeper.idleTimes[published], 0)
}

// The End of an idle match may be waiting for the same space.
func TestFullEtcdSuspendsTheAbandonTimeout(t *testing.T) {
	t.Parallel()
	matchStore, _ := storetest.Start(t, 1<<20)
	var match store.Match
	match.Match, match.State = "idle", protocol.MatchLive
	testenv.Must(matchStore.PutMatch(t.Context(), match))(t)
	match.State, match.Title = protocol.MatchEnded, strings.Repeat("x", 256<<10)
	fillerCount := 0
	testenv.WaitUntil(t, time.Minute, func() error {
		fillerCount++
		match.Match = fmt.Sprint("filler", fillerCount)
		if _, _ = matchStore.PutMatch(t.Context(), match); !errors.Is(matchStore.CheckWritable(), store.ErrFull) {
			return fmt.Errorf("etcd is not known to be full after %d writes", fillerCount)
		}
		return nil
	})
	s := &server{store: matchStore, config: Config{AbandonTimeout: time.Hour}}
	s.nodes.Store(&nodeTable{})
	idle := matchEpoch{key: "idle"}
	sweeper := abandonSweeper{server: s, idleTimes: map[matchEpoch]time.Duration{idle: time.Minute}}
	sweeper.sweepMatches(t.Context())
	requireEqual(t, "idle time", sweeper.idleTimes[idle], time.Minute)
}
