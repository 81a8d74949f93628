package consensus

import (
	"errors"
	"fmt"

	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/etcd/server/v3/storage/wal/walpb"
)

func (m *Member) findLatestSnapshot(directory string) (*walpb.Snapshot, error) {
	snapshots, err := wal.ValidSnapshotEntries(m.etcdLogger, directory)
	if err != nil {
		return nil, err
	}
	if len(snapshots) == 0 {
		return nil, fmt.Errorf("log in %s has no snapshot record", directory)
	}
	return snapshots[len(snapshots)-1], nil
}

func (m *Member) readLogEnd(directory string) (term, index uint64, err error) {
	snapshot, err := m.findLatestSnapshot(directory)
	if err != nil {
		return 0, 0, err
	}
	log, err := wal.OpenForRead(m.etcdLogger, directory, snapshot)
	if err != nil {
		return 0, 0, err
	}
	defer log.Close()
	_, _, entries, err := log.ReadAll()
	if err != nil {
		return 0, 0, err
	}
	if len(entries) == 0 {
		return snapshot.GetTerm(), snapshot.GetIndex(), nil
	}
	last := entries[len(entries)-1]
	return last.GetTerm(), last.GetIndex(), nil
}

// commitLog marks every entry on disk as committed, while etcd is stopped. etcd's
// force-new-cluster discards the others, which a lost leader may have acknowledged.
func (m *Member) commitLog() (err error) {
	directory := datadir.ToWALDir(m.getEtcdDirectory())
	snapshot, err := m.findLatestSnapshot(directory)
	if err != nil {
		return err
	}
	log, err := wal.Open(m.etcdLogger, directory, snapshot)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, log.Close()) }() // Close syncs
	_, state, entries, err := log.ReadAll()
	if err != nil || len(entries) == 0 {
		return err
	}
	state.Commit = new(entries[len(entries)-1].GetIndex())
	return log.Save(state, nil)
}
