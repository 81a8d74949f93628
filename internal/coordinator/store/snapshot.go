package store

import (
	"context"
	"encoding/json"
	"errors"
	"maps"
	"os"
	"time"

	"tuvalo.example/spectator/internal/cluster/revocation"
)

// The snapshot lags behind the cache by snapshotInterval, or by snapshotPausePerMatch for each match if that is longer.
const (
	snapshotInterval      = time.Second
	snapshotPausePerMatch = 250 * time.Microsecond
)

// snapshot lets a coordinator that restarts without a quorum issue tickets. It is
// not synced: etcd replaces it as soon as there is a quorum.
type snapshot struct {
	Matches       []Match          `json:"matches"`
	Nodes         map[string]Node  `json:"nodes"`
	Installations []string         `json:"installations,omitempty"`
	Revocations   *revocation.List `json:"revocations,omitempty"`
}

// readSnapshot must be called before the cache is shared.
func (c *Cache) readSnapshot(path string) error {
	content, err := os.ReadFile(path)
	if errors.Is(err, os.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	var saved snapshot
	if err := json.Unmarshal(content, &saved); err != nil {
		return err
	}
	for _, match := range saved.Matches {
		match.completeDecoding()
		c.putMatch(match)
	}
	maps.Copy(c.nodes, saved.Nodes)
	if saved.Revocations != nil {
		c.revocations.current.List = *saved.Revocations
	}
	c.loaded, c.installations = true, saved.Installations
	return nil
}

func (c *Cache) writeSnapshot(path string) error {
	saved := snapshot{Nodes: c.ListNodes(), Installations: c.ListInstallations(), Revocations: c.GetRevocations()}
	for _, match := range c.ListCachedMatches() {
		saved.Matches = append(saved.Matches, match.Record)
	}
	content, err := json.Marshal(saved)
	if err != nil {
		return err
	}
	if err := os.WriteFile(path+".tmp", content, 0o600); err != nil {
		return err
	}
	return os.Rename(path+".tmp", path)
}

// writeSnapshots writes the cache after it changes, for the last time when ctx is cancelled.
func (s *Store) writeSnapshots(ctx context.Context) {
	for writtenRevision := int64(0); ctx.Err() == nil; {
		select {
		case <-ctx.Done():
		case <-time.After(max(snapshotInterval, time.Duration(len(s.ListLiveMatches()))*snapshotPausePerMatch)):
		}
		if revision := s.getRevision(); revision != writtenRevision {
			writtenRevision = revision
			if err := s.writeSnapshot(s.config.SnapshotPath); err != nil {
				s.config.Logger.Warn("cannot write the snapshot of live matches", "error", err)
			}
		}
	}
}
