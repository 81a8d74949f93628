package consensus

import (
	"testing"

	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/etcd/server/v3/storage/wal/walpb"
	"go.etcd.io/raft/v3/raftpb"
	"go.uber.org/zap"

	"tuvalo.example/spectator/internal/testing/testenv"
)

func TestCommitLogCommitsTheLastEntry(t *testing.T) {
	member := &Member{config: MemberConfig{Directory: t.TempDir()}, etcdLogger: zap.NewNop()}
	directory, term := datadir.ToWALDir(member.getEtcdDirectory()), new(uint64(1))
	log := testenv.Must(wal.Create(member.etcdLogger, directory, nil))(t)
	entries := []*raftpb.Entry{{Term: term, Index: new(uint64(1))}, {Term: term, Index: new(uint64(2))}}
	testenv.RequireNoError(t, log.Save(&raftpb.HardState{Term: term, Commit: entries[0].Index}, entries))
	testenv.RequireNoError(t, log.Close())

	testenv.RequireNoError(t, member.commitLog())
	if state := testenv.Must(wal.Verify(member.etcdLogger, directory, &walpb.Snapshot{}))(t); state.GetCommit() != 2 || state.GetTerm() != 1 {
		t.Errorf("hard state = %v; expected commit 2 in term 1", state)
	}
}
