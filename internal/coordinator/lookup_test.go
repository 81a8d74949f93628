package coordinator

import (
	"net/http"
	"path/filepath"
	"testing"

	"go.etcd.io/etcd/api/v3/etcdserverpb"

	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

// Only the record names the first ledger until it reaches the archive nodes, so a replay fails without it.
func TestReplayLookupBypassesACachedSchedule(t *testing.T) {
	t.Parallel()
	etcd, _ := startExternalEtcd(t, filepath.Join(t.TempDir(), "etcd"), anyLoopbackAddress)
	f := startWithExternalEtcd(t, etcd.Clients[0].Addr().String())
	testenv.Must(fetchReply[any](f, 0, http.MethodPost, "/v1/matches/final/schedule"))(t)
	cachedKey := []byte(defaultEtcdPrefix + "current/match/final")
	schedule := testenv.Must(etcd.Server.Range(t.Context(), &etcdserverpb.RangeRequest{Key: cachedKey}))(t).Kvs[0].Value
	f.startMatch(0, "final")

	relay := f.agents["relay-0"]
	f.waitForCondition("a lookup returns the cached schedule", func() bool {
		// The cache follows only this copy of the record, so it now lags as it does before the grant's watch event.
		// Any background write of the record restores the copy.
		testenv.Must(etcd.Server.Put(t.Context(), &etcdserverpb.PutRequest{Key: cachedKey, Value: schedule}))(t)
		record, _, _ := relay.LookupMatch(t.Context(), "final")
		return record.State == protocol.MatchScheduled
	})
	testenv.WaitUntil(t, testTimeout, func() error {
		record, err := relay.LookupStartedMatch(t.Context(), "final")
		if err == nil {
			requireEqual(t, "state of the started match", record.State, protocol.MatchLive)
		}
		return err
	})
}
