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

func TestCompactionSparesTheRevisionsOfTheLatestPasses(t *testing.T) {
	config := embed.NewConfig()
	config.Dir, config.LogLevel, config.ListenPeerUrls, config.ListenClientUrls = filepath.Join(t.TempDir(), "etcd"), "fatal", nil, nil
	etcd := testenv.Must(embed.StartEtcd(config))(t)
	defer etcd.Close()
	<-etcd.Server.ReadyNotify()
	member := &Member{config: MemberConfig{QuotaBytes: 1 << 30, Logger: slog.New(slog.DiscardHandler)}}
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
