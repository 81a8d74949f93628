package consensus

import (
	"bytes"
	"log/slog"
	"os"
	"path/filepath"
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

func TestOnlyATornLastRecordIsDiscarded(t *testing.T) {
	first, last := bytes.Repeat([]byte("a"), 2048), bytes.Repeat([]byte("b"), 2048)
	for _, test := range []struct {
		name          string
		damage        func(log []byte, lastOffset int) []byte
		expectedIndex uint64 // 0 if the log must stay unreadable
	}{
		{"intact", func(log []byte, _ int) []byte { return log }, 2},
		{"truncated file", func(log []byte, lastOffset int) []byte { return log[:lastOffset+100] }, 1},
		{"unwritten sectors", func(log []byte, lastOffset int) []byte { clear(log[lastOffset+100:]); return log }, 1},
		{"partly written sector", func(log []byte, lastOffset int) []byte { clear(log[lastOffset+len(last)-4:]); return log }, 1},
		{"damage before the last record", func(log []byte, _ int) []byte { log[bytes.Index(log, first)]++; return log }, 0},
	} {
		t.Run(test.name, func(t *testing.T) {
			member := &Member{config: MemberConfig{Directory: t.TempDir(), Logger: slog.New(slog.DiscardHandler)}, etcdLogger: zap.NewNop()}
			directory, term := datadir.ToWALDir(member.getEtcdDirectory()), new(uint64(1))
			log := testenv.Must(wal.Create(member.etcdLogger, directory, nil))(t)
			testenv.RequireNoError(t, log.Save(&raftpb.HardState{Term: term}, []*raftpb.Entry{{Term: term, Index: new(uint64(1)), Data: first}}))
			testenv.RequireNoError(t, log.Save(&raftpb.HardState{}, []*raftpb.Entry{{Term: term, Index: new(uint64(2)), Data: last}}))
			testenv.RequireNoError(t, log.Close())
			path := testenv.Must(filepath.Glob(filepath.Join(directory, "*.wal")))(t)[0]
			testenv.RequireNoError(t, os.Truncate(path, 16<<10)) // most of the file is preallocated zeros
			content := testenv.Must(os.ReadFile(path))(t)
			testenv.RequireNoError(t, os.WriteFile(path, test.damage(content, bytes.Index(content, last)), 0o600))

			testenv.RequireNoError(t, member.truncateTornTail())
			if test.expectedIndex == 0 {
				testenv.RequireErrorContains(t, member.commitLog(), "crc mismatch")
				return
			}
			testenv.RequireNoError(t, member.commitLog())
			if state := testenv.Must(wal.Verify(member.etcdLogger, directory, &walpb.Snapshot{}))(t); state.GetCommit() != test.expectedIndex {
				t.Errorf("hard state = %v; expected commit %d", state, test.expectedIndex)
			}
		})
	}
}
