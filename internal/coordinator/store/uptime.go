package store

import (
	"context"
	"errors"
	"sync"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"tuvalo.example/spectator/internal/node/clock"
	"tuvalo.example/spectator/internal/node/wait"
	"tuvalo.example/spectator/protocol"
)

// The uptime is a counter in etcd that coordinators advance by their monotonic clocks. It never advances faster than
// real time, and stops while etcd accepts no writes. See journal/bugs/ld53-wrong-host-clock.md.
const (
	uptimeKey      = "uptime"
	uptimeInterval = time.Second
	// maxUptimeStep bounds the time before a read of the uptime that a later write can add to it.
	maxUptimeStep = 2 * uptimeInterval
)

// EndMark dates the end or interruption of a match without a wall clock. The store sets it.
type EndMark struct {
	// EndedAt is the value of Match.EndedAt to which the mark applies.
	EndedAt time.Time `json:"ended_at"`
	// Uptime is no less than the uptime at the end. It is 0 for an end that predates the counter.
	Uptime time.Duration `json:"uptime_ns"`
	// IsImported is true if Uptime is that of an import, so it does not order the end among others.
	IsImported bool `json:"imported,omitempty"`
	// OwnershipID is bucket.Record.OwnershipID in a record with ReleasedRevision. Uptime may then be that of another etcd.
	OwnershipID string `json:"-"`
}

// ReadUptime returns the uptime. Its difference from an EndMark.Uptime never exceeds the true age of that end.
func (s *Store) ReadUptime(ctx context.Context) (time.Duration, error) {
	uptime, _, err := s.readUptime(ctx)
	return uptime, err
}

func (s *Store) readUptime(ctx context.Context) (uptime time.Duration, revision int64, err error) {
	response, err := s.executeOperation(ctx, clientv3.OpGet(s.config.Prefix+uptimeKey))
	if err != nil || len(response.Get().Kvs) == 0 {
		return 0, 0, err
	}
	pair := response.Get().Kvs[0]
	uptime, err = time.ParseDuration(string(pair.Value))
	return uptime, pair.ModRevision, err
}

// markEnds renews the EndMark of each match whose EndedAt has changed.
func (s *Store) markEnds(ctx context.Context, matches []*Match) error {
	readUptime := sync.OnceValues(func() (time.Duration, error) { return s.ReadUptime(ctx) })
	for _, match := range matches {
		if match.State != protocol.MatchEnded {
			match.EndMark = EndMark{}
		} else if !match.EndMark.EndedAt.Equal(match.EndedAt) {
			uptime, err := readUptime()
			if err != nil {
				return err
			}
			match.EndMark = EndMark{EndedAt: match.EndedAt, Uptime: uptime + maxUptimeStep, IsImported: match.isImported}
		}
	}
	return nil
}

// advanceUptime adds the time for which this process has seen the counter unchanged. That interval follows the one
// that the last write has added, so any number of coordinators count no interval twice.
func (s *Store) advanceUptime(ctx context.Context) {
	key := s.config.Prefix + uptimeKey
	for ctx.Err() == nil {
		uptime, revision, err := s.readUptime(ctx)
		countedUntil := clock.Now()
		for wait.Sleep(ctx, uptimeInterval) == nil && err == nil {
			now := clock.Now()
			uptime, countedUntil = uptime+min(now-countedUntil, maxUptimeStep), now
			revision, err = s.compareAndSwap(ctx, key, revision, clientv3.OpPut(key, uptime.String()))
		}
		if !errors.Is(err, ErrConflict) && ctx.Err() == nil {
			s.config.Logger.Debug("cannot advance the uptime", "error", err)
		}
	}
}
