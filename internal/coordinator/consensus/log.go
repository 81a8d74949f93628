package consensus

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"go.etcd.io/etcd/client/pkg/v3/fileutil"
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

// truncateTornTail removes an incomplete last record, while etcd is stopped. wal.Repair
// does so only if a whole sector of it is zero. Other damage is left for readLogEnd to report.
func (m *Member) truncateTornTail() error {
	directory := datadir.ToWALDir(m.getEtcdDirectory())
	names, _ := fileutil.ReadDir(directory, fileutil.WithExt(".wal")) // a new member has no directory
	if len(names) == 0 {
		return nil
	}
	file, err := os.OpenFile(filepath.Join(directory, names[len(names)-1]), os.O_RDWR, 0)
	if err != nil {
		return err
	}
	defer file.Close()
	decoder := wal.NewDecoder(fileutil.NewFileReader(file))
	var record walpb.Record
	for err = decoder.Decode(&record); err == nil; err = decoder.Decode(&record) {
		if record.GetType() == wal.CrcType {
			decoder.UpdateCRC(record.GetCrc())
		}
	}
	validSize := decoder.LastOffset()
	if errors.Is(err, io.EOF) || !errors.Is(err, io.ErrUnexpectedEOF) && !errors.Is(decoder.Decode(&record), io.EOF) {
		return nil
	}
	m.config.Logger.Warn("discarding the incomplete last record of the etcd log", "path", file.Name(), "offset", validSize)
	return errors.Join(file.Truncate(validSize), file.Sync())
}
