package store

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/protocol"
)

// Event is a change of a match that no webhook has delivered yet.
type Event struct {
	// ID is unique, and orders events by Time. The store sets both.
	ID    string             `json:"id"`
	Time  time.Time          `json:"time"`
	Type  protocol.EventType `json:"type"`
	Key   cluster.MatchKey   `json:"key"`
	Match protocol.MatchInfo `json:"match"`
	// Version is the RecordVersion of the change.
	Version uint64 `json:"version,omitempty"`
	// IsRestored is protocol.EventData.Restored.
	IsRestored bool `json:"restored,omitempty"`
	// Revision is that of the change.
	Revision int64 `json:"-"`
}

// prepareEvents returns the writes of the events that storing match causes. Each event takes a version of match.
func (s *Store) prepareEvents(ctx context.Context, match *Match) (writes []clientv3.Op, err error) {
	if s.config.DeriveEvents == nil {
		return nil, nil
	}
	previous, err := s.GetMatch(ctx, match.Match) // if it has another revision, the transaction fails
	if err != nil {
		return nil, err
	}
	now := time.Now().UTC()
	for index, event := range s.config.DeriveEvents(&previous, match) {
		event.ID, event.Time = fmt.Sprintf("evt_%016x%d%.10s", now.UnixNano(), index, rand.Text()), now
		if index > 0 {
			match.RecordVersion++ // the write adds the last one
		}
		event.Version = match.RecordVersion + 1
		value, err := json.Marshal(event)
		if err != nil {
			return nil, err
		}
		writes = append(writes, clientv3.OpPut(s.config.Prefix+eventPrefix+event.ID, string(value)))
	}
	return writes, nil
}

// ListEvents returns the first limit events in ID order, and the number of all events.
func (s *Store) ListEvents(ctx context.Context, limit int) (events []Event, totalCount int, err error) {
	response, err := s.executeOperation(ctx, clientv3.OpGet(s.config.Prefix+eventPrefix, clientv3.WithPrefix(), clientv3.WithLimit(int64(limit))))
	if err != nil {
		return nil, 0, err
	}
	events = make([]Event, len(response.Get().Kvs))
	for index, pair := range response.Get().Kvs {
		events[index].Revision = pair.ModRevision
		if err := decodeValue(pair, &events[index]); err != nil {
			return nil, 0, err
		}
	}
	return events, int(response.Get().Count), nil
}

// DeleteEvents removes the events with IDs from firstID through lastID.
func (s *Store) DeleteEvents(ctx context.Context, firstID, lastID string) error {
	prefix := s.config.Prefix + eventPrefix
	_, err := s.executeOperation(ctx, clientv3.OpDelete(prefix+firstID, clientv3.WithRange(prefix+lastID+"\x00")))
	return err
}
