package objecttier

import (
	"context"
	"time"

	"tuvalo.example/spectator/internal/coordinator/store"
	"tuvalo.example/spectator/internal/node/clock"
	"tuvalo.example/spectator/internal/node/wait"
	"tuvalo.example/spectator/internal/objectstore"
)

const (
	// importInterval bounds the entries that the import after a restart reads.
	importInterval = 10 * time.Minute
	// importOverlap is how far the clock that has recorded an end may be behind that of an import.
	importOverlap = 10 * time.Minute
	// importBatchSize is the most IDs between two writes, each of which can rewrite every shard.
	importBatchSize = 1 << 20
)

// idImport is the progress of one pass over a directory's index by end time. It continues after an error.
type idImport struct {
	directory string
	// startedAt is zero until the pass has read oldestEnd from etcd.
	startedAt, oldestEnd time.Time
	after                string
	isListed             bool
	hashes               []store.IDHash
	// dueAt is the earliest start of the pass on clock.Now.
	dueAt time.Duration
}

// runIDImports gives etcd the released IDs that it has lost, so that no outage of the object store lets a start reuse one.
func (t *Tier) runIDImports(ctx context.Context) {
	var imports map[string]*idImport
	var loadCount uint64
	for pause := pollInterval; wait.Sleep(ctx, pause) == nil; {
		if current := t.Store.LoadCount(); imports == nil || current != loadCount { // etcd may have lost what was written
			imports, loadCount = map[string]*idImport{}, current
		}
		pause = pollInterval
		for _, directory := range t.listOwned() {
			if imports[directory] == nil {
				imports[directory] = &idImport{directory: directory}
			}
			if !t.isWorker() || clock.Now() < imports[directory].dueAt {
				continue
			}
			if err := t.continueImport(ctx, imports[directory], loadCount); err == nil {
				imports[directory] = &idImport{directory: directory, dueAt: clock.Now() + importInterval}
			} else if pause = failurePause; ctx.Err() == nil {
				t.logFailure(err)
			}
		}
	}
}

// continueImport returns nil once the pass is complete. loadCount is the store.Store.LoadCount from before its start.
// A match that ended before the last pass was in etcd then, so any state of etcd with that pass has its record or its ID.
func (t *Tier) continueImport(ctx context.Context, progress *idImport, loadCount uint64) error {
	if progress.startedAt.IsZero() {
		if _, err := t.checkOwnership(ctx, progress.directory); err != nil { // now, so that no later check sets the ages back
			return err
		}
		importedAt, err := t.Store.ReadImportTime(ctx, progress.directory)
		if err != nil {
			return err
		}
		if progress.startedAt = time.Now(); importedAt.Before(progress.startedAt.Add(importOverlap)) { // or else a clock was wrong
			progress.oldestEnd = importedAt.Add(-importOverlap)
		}
	}
	for !progress.isListed || len(progress.hashes) > 0 {
		if progress.isListed || len(progress.hashes) >= importBatchSize {
			if err := t.Store.AddReleasedIDs(ctx, progress.hashes); err != nil {
				return err
			}
			progress.hashes = nil
		} else if err := t.listImportPage(ctx, progress); err != nil {
			return err
		}
	}
	if t.Store.LoadCount() != loadCount {
		return store.ErrConflict
	}
	return t.Store.PutImportTime(ctx, progress.directory, progress.startedAt)
}

func (t *Tier) listImportPage(ctx context.Context, progress *idImport) error {
	ends, next, err := t.bucket.ListEnds(ctx, progress.directory, progress.after, objectstore.MaxPageSize)
	if err != nil {
		return err
	}
	progress.after, progress.isListed = next, next == ""
	for _, end := range ends {
		if end.EndedAt.Before(progress.oldestEnd) {
			progress.isListed = true
			break
		}
		progress.hashes = append(progress.hashes, store.HashID(end.Key.Name()))
	}
	return nil
}
