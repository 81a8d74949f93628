package store

import (
	"context"
	"fmt"
	"hash/crc32"

	clientv3 "go.etcd.io/etcd/client/v3"
)

const (
	refusalPrefix = "refusals/"
	// refusalKeyCount bounds these keys, which are never deleted. Requests that share one can cause each other a retry.
	refusalKeyCount = 4096
)

// RefusalGuard orders the refusal of a request with the other copies of that request. It is outside
// the match's record, so a client that is refused in a loop causes no conflict for other writers.
type RefusalGuard struct {
	Key      string
	Revision int64
}

// ReadRefusalGuard returns the value of Match.Guard for the copies of the request with requestName.
func (s *Store) ReadRefusalGuard(ctx context.Context, match *Match, requestName string) (RefusalGuard, error) {
	return s.ReadGuard(ctx, string(match.Key()), requestName)
}

// ReadGuard returns the guard of the requests with requestName for resource.
func (s *Store) ReadGuard(ctx context.Context, resource, requestName string) (RefusalGuard, error) {
	index := crc32.ChecksumIEEE(fmt.Appendln(nil, resource, requestName)) % refusalKeyCount
	guard := RefusalGuard{Key: fmt.Sprint(s.config.Prefix, refusalPrefix, index)}
	response, err := s.executeOperation(ctx, clientv3.OpGet(guard.Key))
	if err == nil && len(response.Get().Kvs) > 0 {
		guard.Revision = response.Get().Kvs[0].ModRevision
	}
	return guard, err
}

// CommitRefusal makes every write with match.Guard fail, or returns ErrConflict if match.Revision is not current.
func (s *Store) CommitRefusal(ctx context.Context, match Match) error {
	_, err := s.compareAndSwap(ctx, s.config.Prefix+historyPrefix+match.Match, match.Revision, clientv3.OpPut(match.Guard.Key, ""))
	return err
}
