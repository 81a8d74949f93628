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
// It is zero if the directory was added by a version without it. See journal/bugs/wa206-uptime-of-a-lost-etcd.md.
type Ownership struct {
	// ID distinguishes the uptimes that this etcd writes to the directory from those of earlier owners.
	ID string `json:"id"`
	// StartUptime is no less than the uptime at the end of any match of an earlier owner.
	StartUptime time.Duration `json:"start_uptime_ns"`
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
	if err == nil && len(response.Get().Kvs) > 0 && len(response.Get().Kvs[0].Value) > 0 {
		err = json.Unmarshal(response.Get().Kvs[0].Value, &ownership)
	}
	return ownership, err
}

// AddDirectory is idempotent. With isFirst, it returns ErrConflict if the cluster has a directory.
func (s *Store) AddDirectory(ctx context.Context, directory string, isFirst bool) error {
	uptime, err := s.ReadUptime(ctx)
	if err != nil {
		return err
	}
	value, _ := json.Marshal(Ownership{ID: rand.Text()[:ownershipIDLength], StartUptime: uptime + maxUptimeStep}) // a string and an integer
	prefix := s.config.Prefix + directoryPrefix
	isAbsent := hasRevision(prefix+directory, 0)
	if isFirst {
		isAbsent = hasRevision(prefix, 0).WithPrefix()
	}
	_, err = s.commitTransaction(ctx, []clientv3.Cmp{isAbsent}, clientv3.OpPut(prefix+directory, string(value)))
	if !isFirst && errors.Is(err, ErrConflict) {
		return nil
	}
	return err
}
