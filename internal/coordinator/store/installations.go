package store

import (
	"context"
	"slices"

	clientv3 "go.etcd.io/etcd/client/v3"
)

// installationPrefix precedes the random IDs by which nodes recognize the data of their coordinators.
const installationPrefix = currentPrefix + "installation/"

// AddInstallation stores id. It is idempotent.
func (s *Store) AddInstallation(ctx context.Context, id string) error {
	_, err := s.executeOperation(ctx, clientv3.OpPut(s.config.Prefix+installationPrefix+id, ""))
	return err
}

// ListInstallations returns the IDs of AddInstallation, oldest in the cache first.
func (c *Cache) ListInstallations() []string {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	return slices.Clone(c.installations)
}
