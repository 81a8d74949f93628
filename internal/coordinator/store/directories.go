package store

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
)

const (
	directoryPrefix = "objects/directories/"
	// ownershipIDLength gives 50 random bits.
	ownershipIDLength = 10
)

// Ownership is the period for which this etcd has owned a directory of the object store.
// Its ID is empty if the directory was added by a version without it. See journal/bugs/wa206-uptime-of-a-lost-etcd.md.
type Ownership struct {
	// ID distinguishes the uptimes that this etcd writes to the directory from those of earlier owners.
	ID string `json:"id"`
	// StartUptime is no less than the uptime at the end of any match of an earlier owner.
	StartUptime time.Duration `json:"start_uptime_ns"`
	// EarlierOwnerCount is the number of IDs that the directory is known to have had before this one.
	EarlierOwnerCount int `json:"earlier_owner_count,omitempty"`
	// Revision is 0 for a directory that this cluster does not own.
	Revision int64 `json:"-"`
}

// ListDirectories returns the directories that this cluster owns in the object store, the oldest first.
func (s *Store) ListDirectories(ctx context.Context) (directories []string, err error) {
	prefix := s.config.Prefix + directoryPrefix
	response, err := s.executeOperation(ctx,
		clientv3.OpGet(prefix, clientv3.WithPrefix(), clientv3.WithSort(clientv3.SortByCreateRevision, clientv3.SortAscend)))
	if err != nil {
		return nil, err
	}
	for _, pair := range response.Get().Kvs {
		directories = append(directories, string(pair.Key[len(prefix):]))
	}
	return directories, nil
}

// ReadOwnership returns the zero Ownership for a directory that this cluster does not own.
func (s *Store) ReadOwnership(ctx context.Context, directory string) (ownership Ownership, err error) {
	response, err := s.executeOperation(ctx, clientv3.OpGet(s.config.Prefix+directoryPrefix+directory))
	if err != nil || len(response.Get().Kvs) == 0 {
		return ownership, err
	}
	pair := response.Get().Kvs[0]
	if ownership.Revision = pair.ModRevision; len(pair.Value) > 0 {
		err = json.Unmarshal(pair.Value, &ownership)
	}
	return ownership, err
}

// beginOwnership stores an Ownership of directory that starts now, or returns ErrConflict if condition fails.
func (s *Store) beginOwnership(ctx context.Context, directory string, earlierOwnerCount int, condition clientv3.Cmp) error {
	uptime, err := s.ReadUptime(ctx)
	if err != nil {
		return err
	}
	ownership := Ownership{ID: rand.Text()[:ownershipIDLength], StartUptime: uptime + maxUptimeStep, EarlierOwnerCount: earlierOwnerCount}
	value, _ := json.Marshal(ownership) // a string and integers
	_, err = s.commitTransaction(ctx, []clientv3.Cmp{condition}, clientv3.OpPut(s.config.Prefix+directoryPrefix+directory, string(value)))
	return err
}

// RenewOwnership replaces previous with an Ownership that starts now, or returns ErrConflict if previous is not current.
func (s *Store) RenewOwnership(ctx context.Context, directory string, previous Ownership, earlierOwnerCount int) error {
	return s.beginOwnership(ctx, directory, earlierOwnerCount, hasRevision(s.config.Prefix+directoryPrefix+directory, previous.Revision))
}

// AddDirectory is idempotent. With isFirst, it returns ErrConflict if the cluster has a directory.
func (s *Store) AddDirectory(ctx context.Context, directory string, isFirst bool) error {
	prefix := s.config.Prefix + directoryPrefix
	isAbsent := hasRevision(prefix+directory, 0)
	if isFirst {
		isAbsent = hasRevision(prefix, 0).WithPrefix()
	}
	err := s.beginOwnership(ctx, directory, 0, isAbsent)
	if !isFirst && errors.Is(err, ErrConflict) {
		return nil
	}
	return err
}
