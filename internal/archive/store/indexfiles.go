package store

import (
	"errors"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// indexFileSystem handles the disk errors that Pebble does not. Pebble takes
// no failed read for corruption, and exits the process if its log cannot grow.
type indexFileSystem struct {
	vfs.FS
	onUnreadable func(error)
	// waitForSpace returns whether to repeat an operation that found the disk full.
	waitForSpace func() bool
}

type indexFile struct {
	vfs.File
	fileSystem *indexFileSystem
}

func (f *indexFileSystem) Unwrap() vfs.FS { return f.FS }

func (f *indexFileSystem) openFile(open func() (vfs.File, error)) (vfs.File, error) {
	for {
		file, err := open()
		if err == nil {
			return indexFile{file, f}, nil
		} else if !errors.Is(err, syscall.ENOSPC) || !f.waitForSpace() {
			return nil, err
		}
	}
}

func (f *indexFileSystem) reportReadError(err error) error {
	if isMediumError(err) {
		f.onUnreadable(err)
	}
	return err
}

func (f *indexFileSystem) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := f.openFile(func() (vfs.File, error) { return f.FS.Create(name, category) })
	return f.wrapLog(name, file), err
}

func (f *indexFileSystem) ReuseForWrite(oldName, newName string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := f.openFile(func() (vfs.File, error) { return f.FS.ReuseForWrite(oldName, newName, category) })
	return f.wrapLog(newName, file), err
}

func (f *indexFileSystem) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := f.openFile(func() (vfs.File, error) { return f.FS.Open(name, options...) })
	return file, f.reportReadError(err)
}

func (f indexFile) ReadAt(buffer []byte, offset int64) (int, error) {
	size, err := f.File.ReadAt(buffer, offset)
	return size, f.fileSystem.reportReadError(err)
}

func (f indexFile) Write(data []byte) (total int, err error) {
	for {
		size, err := f.File.Write(data[total:])
		total += size
		if !errors.Is(err, syscall.ENOSPC) || !f.fileSystem.waitForSpace() {
			return total, err
		}
	}
}
