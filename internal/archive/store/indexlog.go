package store

import (
	"errors"
	"strings"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// indexLog is a write-ahead log or a manifest of Pebble, which exits the process if their sync fails.
// Some file systems report a lack of space only then. The kernel may drop the data of a failed sync,
// so indexLog writes that data again before it repeats the sync. Pebble does not call it concurrently.
type indexLog struct {
	vfs.File
	fileSystem *indexFileSystem
	path       string
	syncedSize int64
	unsynced   []byte
}

// wrapLog returns file, which is written from offset 0, as an indexLog if path is that of one.
func (f *indexFileSystem) wrapLog(path string, file vfs.File) vfs.File {
	if file == nil || !strings.HasSuffix(path, ".log") && !strings.HasPrefix(f.PathBase(path), "MANIFEST-") {
		return file
	}
	return &indexLog{File: file, fileSystem: f, path: path}
}

func (l *indexLog) Write(data []byte) (int, error) {
	l.unsynced = append(l.unsynced, data...) // first, because a vfs.File may modify data
	size, err := l.File.Write(data)
	l.unsynced = l.unsynced[:len(l.unsynced)-len(data)+size]
	return size, err
}

func (l *indexLog) Sync() error { return l.completeSync(l.File.Sync()) }

func (l *indexLog) SyncData() error { return l.completeSync(l.File.SyncData()) }

// completeSync takes the result of the first attempt.
func (l *indexLog) completeSync(err error) error {
	for errors.Is(err, syscall.ENOSPC) && l.fileSystem.waitForSpace() {
		err = l.rewriteUnsynced()
	}
	if err == nil {
		l.syncedSize, l.unsynced = l.syncedSize+int64(len(l.unsynced)), nil
	}
	return err
}

// rewriteUnsynced opens the file again, because only the files of OpenReadWrite support WriteAt.
func (l *indexLog) rewriteUnsynced() error {
	file, err := l.fileSystem.OpenReadWrite(l.path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if _, err = file.WriteAt(l.unsynced, l.syncedSize); err == nil {
		err = file.Sync()
	}
	return errors.Join(err, file.Close())
}
