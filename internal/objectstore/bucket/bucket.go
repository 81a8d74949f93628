// Package bucket arranges recordings in an object store. Each cluster writes only below its own directories, and reads
// those of all clusters. No name is ever given another meaning, so a late write undoes nothing. See README.md.
package bucket

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/maypok86/otter/v2"
	"golang.org/x/sync/errgroup"

	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/node/wait"
	"tuvalo.example/spectator/internal/objectstore"
)

const (
	// probeTimeout is the longest that a server which does not answer counts as working.
	probeTimeout = 3 * time.Second
	// retryInterval separates the probes of a server that fails.
	retryInterval = 500 * time.Millisecond

	recordCacheSize = 16 << 20
	// maxRecordSize exceeds the largest value that etcd accepts.
	maxRecordSize = 8 << 20
)

// Record is the document that describes a stored match. Its MatchRecord is a result of ToReleased.
type Record struct {
	cluster.MatchRecord
	// EndUptime is the coordinators' uptime at the end of the match.
	EndUptime time.Duration `json:"end_uptime_ns,omitempty"`
	// OwnershipID identifies the etcd that has counted EndUptime. It has only letters and digits, and is empty in an earlier format.
	OwnershipID string `json:"ownership_id,omitempty"`
}

// Bucket is safe for concurrent use.
type Bucket struct {
	Client    *objectstore.Client
	listOwned func() []string
	// records holds encoded records by name.
	records *otter.Cache[string, []byte]
	// directories is nil until a probe has succeeded.
	directories atomic.Pointer[[]string]
	probeError  atomic.Pointer[error]
}

// Open returns nil if config names no object store. It makes no request. listOwned returns the directories of this cluster.
func Open(config objectstore.Config, listOwned func() []string) (*Bucket, error) {
	if config == (objectstore.Config{}) {
		return nil, nil
	}
	client, err := objectstore.NewClient(config)
	if err != nil {
		return nil, err
	}
	records := otter.Must(&otter.Options[string, []byte]{
		MaximumWeight: recordCacheSize,
		Weigher:       func(name string, encoded []byte) uint32 { return uint32(len(name) + cap(encoded)) },
	})
	return &Bucket{Client: client, listOwned: listOwned, records: records}, nil
}

// RunProbes repeats RefreshDirectories until ctx ends.
func (b *Bucket) RunProbes(ctx context.Context, interval time.Duration) {
	for delay := time.Duration(0); wait.Sleep(ctx, delay) == nil; {
		probe, cancel := context.WithTimeout(ctx, probeTimeout)
		err := b.RefreshDirectories(probe)
		if cancel(); ctx.Err() != nil {
			return
		}
		b.probeError.Store(&err)
		if delay = interval; err != nil {
			delay = retryInterval
		}
	}
}

// GetProbeError returns the result of the last probe, or nil before the first has ended.
func (b *Bucket) GetProbeError() error {
	if err := b.probeError.Load(); err != nil {
		return *err
	}
	return nil
}

// RefreshDirectories finds the clusters that have written to the bucket.
func (b *Bucket) RefreshDirectories(ctx context.Context) error {
	directories, err := b.Client.ListDirectories(ctx)
	if err == nil {
		b.directories.Store(new(slices.DeleteFunc(directories, func(name string) bool { return !IsDirectory(name) })))
	}
	return err
}

// IsOwned reports whether this cluster may write to directory.
func (b *Bucket) IsOwned(directory string) bool { return slices.Contains(b.listOwned(), directory) }

// ListDirectories returns the owned directories, and then the others that the last refresh has found.
func (b *Bucket) ListDirectories(ctx context.Context) ([]string, error) {
	if b.directories.Load() == nil {
		if err := b.RefreshDirectories(ctx); err != nil {
			return nil, err
		}
	}
	others := slices.DeleteFunc(slices.Clone(*b.directories.Load()), b.IsOwned)
	return slices.Concat(b.listOwned(), others), nil
}

// MayHaveOtherDirectories is false if the last refresh has found only the first directory of this cluster, or none.
func (b *Bucket) MayHaveOtherDirectories() bool {
	found, owned := b.directories.Load(), b.listOwned()
	return found == nil || slices.ContainsFunc(*found, func(directory string) bool { return slices.Index(owned, directory) != 0 })
}

// MapDirectories calls query for all directories at once, and returns the results in their order.
func MapDirectories[T any](directories []string, query func(directory string) (T, error)) ([]T, error) {
	results := make([]T, len(directories))
	var queries errgroup.Group
	for index, directory := range directories {
		queries.Go(func() (err error) {
			results[index], err = query(directory)
			return err
		})
	}
	return results, queries.Wait()
}

// hasEmptyObject reads the object, because only the answer to a read names the cause of a 404.
func (b *Bucket) hasEmptyObject(ctx context.Context, name string) (bool, error) {
	_, err := b.Client.ReadObject(ctx, name, 0)
	if errors.Is(err, objectstore.ErrNotFound) {
		return false, nil
	}
	return err == nil, err
}
