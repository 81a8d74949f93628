package node

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"tuvalo.example/spectator/internal/cluster"
)

// identityFileName is the file in a coordinator's data directory that has a line for each identity that its cluster has had.
const identityFileName = "cluster-identities"

func (rt *Runtime) setIdentity(config *Config) (err error) {
	if rt.Security.HasCredentials() {
		return nil
	}
	coordinatorURLs := rt.Coordinators
	if len(coordinatorURLs) == 0 {
		coordinatorURLs = []string{rt.Self.InternalURL}
	}
	if rt.Self.Cluster, err = config.resolveIdentity(coordinatorURLs); err != nil {
		return err
	}
	var stored []cluster.Identity
	var onAdd func(cluster.Identity)
	if rt.Self.Role == cluster.RoleCoordinator && config.ClusterID == "" {
		rt.IsIdentifiedByAddresses = true
		path := filepath.Join(rt.DataDirectory, identityFileName)
		if stored, err = storeIdentity(path, rt.Self.Cluster); err != nil {
			return fmt.Errorf("--data-dir: %w", err)
		}
		onAdd = func(identity cluster.Identity) {
			if _, err := storeIdentity(path, identity); err != nil {
				rt.Logger.Error("cannot store a cluster identity", "identity", identity, "error", err)
			}
		}
	}
	rt.Identities = cluster.NewIdentitySet(rt.Self.Cluster, stored)
	rt.Identities.OnAdd = onAdd
	rt.Security.SetIdentity(rt.Identities)
	return nil
}

// storeIdentity adds identity to the file at path, and returns the identities that it had before.
func storeIdentity(path string, identity cluster.Identity) (stored []cluster.Identity, err error) {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE|os.O_APPEND|os.O_SYNC, 0o600)
	if err != nil {
		return nil, err
	}
	content, err := io.ReadAll(file)
	for line := range strings.FieldsSeq(string(content)) {
		stored = append(stored, cluster.Identity(line))
	}
	if err == nil && !slices.Contains(stored, identity) {
		_, err = fmt.Fprintln(file, identity)
	}
	return stored, errors.Join(err, file.Close())
}
