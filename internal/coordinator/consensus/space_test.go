package consensus

import (
	"errors"
	"log/slog"
	"path/filepath"
	"testing"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/embed"
	"go.etcd.io/etcd/server/v3/storage/mvcc"

	"tuvalo.example/spectator/internal/testing/testenv"
)

// startEtcd returns a single member that no reclaimer runs on.
func startEtcd(t *testing.T) (*embed.Etcd, *Member) {
	config := embed.NewConfig()
	config.Dir, config.LogLevel, config.ListenPeerUrls, config.ListenClientUrls = filepath.Join(t.TempDir(), "etcd"), "fatal", nil, nil
	etcd := testenv.Must(embed.StartEtcd(config))(t)
	t.Cleanup(etcd.Close)
	<-etcd.Server.ReadyNotify()
	return etcd, &Member{config: MemberConfig{QuotaBytes: 1 << 30, Logger: slog.New(slog.DiscardHandler)}}
}

func TestCompactionSparesTheRevisionsOfTheLatestPasses(t *testing.T) {
	etcd, member := startEtcd(t)
	reclaimer, key := spaceReclaimer{member: member, server: etcd.Server}, []byte("key")
	var revisions []int64
	for range 3 * retainedPassCount {
		// Each pass finds enough growth for a compaction.
		request := &etcdserverpb.PutRequest{Key: key, Value: make([]byte, minReclaimBytes+minReclaimBytes/4)}
		revisions = append(revisions, testenv.Must(etcd.Server.Put(t.Context(), request))(t).Header.Revision)
		etcd.Server.Backend().ForceCommit()
		testenv.RequireNoError(t, reclaimer.reclaimOnce(t.Context()))
		spared := revisions[max(len(revisions)-1-retainedPassCount, 0)]
		testenv.Must(etcd.Server.Range(t.Context(), &etcdserverpb.RangeRequest{Key: key, Revision: spared}))(t)
	}
	_, err := etcd.Server.Range(t.Context(), &etcdserverpb.RangeRequest{Key: key, Revision: revisions[0]})
	if !errors.Is(err, mvcc.ErrCompacted) {
		t.Errorf("reading the first revision gives the error %v, expected %v", err, mvcc.ErrCompacted)
	}
}

// A compaction makes every member read its whole database.
func TestStartCompactsOnlyADatabaseWithManyOldRevisions(t *testing.T) {
	etcd, member := startEtcd(t)
	var writes []*etcdserverpb.RequestOp
	for index := range byte(64) {
		put := &etcdserverpb.PutRequest{Key: []byte{1 + index}, Value: make([]byte, minReclaimBytes/128)}
		writes = append(writes, &etcdserverpb.RequestOp{Request: &etcdserverpb.RequestOp_RequestPut{RequestPut: put}})
	}
	for _, step := range []struct {
		writeCount  int
		isCompacted bool
	}{{4, false}, {len(writes) / 8, true}} {
		for range step.writeCount {
			testenv.Must(etcd.Server.Txn(t.Context(), &etcdserverpb.TxnRequest{Success: writes}))(t)
		}
		etcd.Server.Backend().ForceCommit()
		reclaimer := spaceReclaimer{member: member, server: etcd.Server}
		testenv.RequireNoError(t, reclaimer.reclaimOnce(t.Context()))
		if isCompacted := etcd.Server.KV().FirstRev() > 0; isCompacted != step.isCompacted {
			t.Fatalf("a start at revision %d has compacted %d keys: %t", etcd.Server.KV().Rev(), len(writes), isCompacted)
		}
	}
}
