package main

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"os"
	"path/filepath"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"tuvalo.example/spectator/internal/archive/record"
	"tuvalo.example/spectator/internal/archive/store"
	"tuvalo.example/spectator/internal/cluster"
)

// queueLength gives the other engines about the store's 48 MiB of queued frames.
const queueLength = 2400

type engine interface {
	Submit(ctx context.Context, frame *record.Record, onResult func(error)) error
}

func openEngine(name, directory string) (engine, error) {
	switch name {
	case "segments":
		opened, err := store.Open(store.Options{Directory: directory})
		if err != nil {
			return nil, err
		}
		return segmentEngine{opened, opened.NewSource()}, opened.FinishStart(nil)
	case "file":
		return openFile(directory)
	default:
		return openPebble(directory, name == "pebble-blob")
	}
}

type segmentEngine struct {
	*store.Store
	source *store.Source
}

// Submit precedes the first frame of a match with a start that makes the store a voter.
func (e segmentEngine) Submit(ctx context.Context, frame *record.Record, onResult func(error)) error {
	if frame.Sequence == 1 {
		var descriptor record.Descriptor
		descriptor.Ledgers = descriptor.Ledgers.Append(frame.Epoch, 0, []cluster.Member{e.GetMember()})
		if err := e.source.Submit(ctx, new(record.NewEpoch(frame.Match, frame.Epoch, &descriptor)), func(error) {}); err != nil {
			return err
		}
	}
	return e.source.Submit(ctx, frame, onResult)
}

func openFile(directory string) (engine, error) {
	file, err := os.Create(filepath.Join(directory, "payloads"))
	output := bufio.NewWriterSize(file, 1<<20)
	return startGroupCommit(func(batch []queuedFrame) error {
		for _, queued := range batch {
			_, _ = output.Write(queued.Payload) // Flush returns the first error
		}
		return errors.Join(output.Flush(), file.Sync())
	}), err
}

// openPebble tunes Pebble for large, incompressible values.
func openPebble(directory string, separateValues bool) (engine, error) {
	options := &pebble.Options{
		FormatMajorVersion: pebble.FormatNewest, MemTableSize: 128 << 20, MemTableStopWritesThreshold: 4,
		L0StopWritesThreshold: 100, LBaseMaxBytes: 1 << 30, CompactionConcurrencyRange: func() (int, int) { return 1, 3 },
	}
	options.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionNone })
	options.Experimental.ValueSeparationPolicy = func() pebble.ValueSeparationPolicy {
		return pebble.ValueSeparationPolicy{
			Enabled: separateValues, MinimumSize: 1024, MaxBlobReferenceDepth: 1000, RewriteMinimumAge: time.Hour, TargetGarbageRatio: 1,
		}
	}
	database, err := pebble.Open(directory, options)
	return startGroupCommit(func(frames []queuedFrame) (err error) {
		batch := database.NewBatch()
		var key, value []byte
		for _, frame := range frames {
			key, value = binary.BigEndian.AppendUint32(append(key[:0], frame.Match...), frame.Sequence), frame.Append(value[:0])
			err = errors.Join(err, batch.Set(key, value, nil))
		}
		return errors.Join(err, batch.Commit(pebble.Sync), batch.Close())
	}), err
}

type queuedFrame struct {
	*record.Record
	onResult func(error)
}

// groupCommitQueue is an engine that commits all queued frames together.
type groupCommitQueue chan queuedFrame

func startGroupCommit(commit func([]queuedFrame) error) groupCommitQueue {
	queue := make(groupCommitQueue, queueLength)
	go func() {
		for first := range queue {
			batch := []queuedFrame{first}
			for range len(queue) {
				batch = append(batch, <-queue)
			}
			err := commit(batch)
			for _, committed := range batch {
				committed.onResult(err)
			}
		}
	}()
	return queue
}

func (q groupCommitQueue) Submit(_ context.Context, frame *record.Record, onResult func(error)) error {
	q <- queuedFrame{frame, onResult}
	return nil
}
