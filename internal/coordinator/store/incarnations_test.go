package store_test

import (
	"testing"
	"time"

	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/coordinator/store"
	"tuvalo.example/spectator/internal/testing/storetest"
	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

func TestLiveMatchUnderAnAliasIsInterruptedAtTheClustersTime(t *testing.T) {
	t.Parallel()
	clusterTime := time.Now().Add(60 * 24 * time.Hour)
	s, _ := storetest.Start(t, 1<<30, func(config *store.Config) { config.GetEndTime = func() time.Time { return clusterTime } })
	var match store.Match
	match.Match, match.Incarnation, match.State = "alias", cluster.NewMatchKey("final", time.Now()), protocol.MatchLive
	if stored := testenv.Must(s.PutMatch(t.Context(), match))(t); !stored.EndedAt.Equal(clusterTime) {
		t.Errorf("EndedAt is %v, expected %v", stored.EndedAt, clusterTime)
	}
}
