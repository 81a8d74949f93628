package coordinator

import (
	"slices"
	"sync"
	"time"

	"tuvalo.example/spectator/internal/auth"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/joins"
)

// keyUse is a token key whose tokens clients present to the nodes of a role.
type keyUse struct {
	role  cluster.Role
	keyID string
}

// keyUsage knows which token keys origins and relays need. A key counts only while a token
// that got a ticket or grant with it is valid, so a new key can reach the nodes in any order.
type keyUsage struct {
	mutex     sync.Mutex
	expiresAt map[keyUse]time.Time
}

// recordToken reports whether the token's key was not in use for role before.
func (u *keyUsage) recordToken(now time.Time, role cluster.Role, token auth.VerifiedToken) (isNew bool) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	use := keyUse{role, token.KeyID}
	previous := u.expiresAt[use]
	if !token.ExpiresAt.After(previous) {
		return false
	}
	u.expiresAt[use] = token.ExpiresAt
	return !previous.After(now)
}

// listMissingKeys returns the keys in use, among the accepted ones, that a node of role with
// nodeKeys lacks. A node that has no accepted key needs them all, used or not.
func (u *keyUsage) listMissingKeys(now time.Time, accepted []string, role cluster.Role, nodeKeys []string) []string {
	if role != cluster.RoleRelay && role != cluster.RoleOrigin {
		return nil
	}
	missing := slices.DeleteFunc(slices.Clone(accepted), func(id string) bool { return joins.HasTokenKey(nodeKeys, id) })
	if len(missing) == len(accepted) {
		return missing
	}
	u.mutex.Lock()
	defer u.mutex.Unlock()
	return slices.DeleteFunc(missing, func(id string) bool { return !u.expiresAt[keyUse{role, id}].After(now) })
}

// recordTokenUse must precede the choice of the nodes of role to which a client will present token.
func (s *server) recordTokenUse(role cluster.Role, token auth.VerifiedToken) {
	if s.keyUsage.recordToken(time.Now(), role, token) {
		s.refreshNodes()
	}
}

// listOriginsWithKey returns the origins that can verify a token of keyID.
func (t *nodeTable) listOriginsWithKey(keyID string) ([]cluster.NodeStatus, error) {
	all := t.byRole[cluster.RoleOrigin]
	origins := slices.DeleteFunc(slices.Clone(all), func(origin cluster.NodeStatus) bool { return t.lacksTokenKey(origin.ID, keyID) })
	if len(origins) < len(all) && !slices.ContainsFunc(origins, cluster.NodeStatus.IsAvailable) {
		return nil, joins.NewMissingKeyError(cluster.RoleOrigin, keyID)
	}
	return origins, nil
}

// lacksTokenKey is false for an empty keyID, which is that of an epoch without an encoder.
func (t *nodeTable) lacksTokenKey(nodeID, keyID string) bool {
	return keyID != "" && !joins.HasTokenKey(t.reports[nodeID].TokenKeys, keyID)
}

// describeTokenKeys lists each key that some live node has, with the live nodes that lack it.
func (t *nodeTable) describeTokenKeys() (keys []cluster.TokenKeyStatus) {
	liveIDs := slices.DeleteFunc(slices.Clone(t.sortedIDs), func(id string) bool { return !t.reports[id].Live })
	var keyIDs []string
	for _, id := range liveIDs {
		keyIDs = append(keyIDs, t.reports[id].TokenKeys...)
	}
	slices.Sort(keyIDs)
	for _, keyID := range slices.Compact(keyIDs) {
		missingOn := slices.DeleteFunc(slices.Clone(liveIDs), func(id string) bool { return slices.Contains(t.reports[id].TokenKeys, keyID) })
		keys = append(keys, cluster.TokenKeyStatus{ID: keyID, MissingOn: missingOn})
	}
	return keys
}
