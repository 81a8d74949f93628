package catalog

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"tuvalo.example/spectator/internal/archive/nodeapi"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/coordinator/store"
	"tuvalo.example/spectator/protocol"
)

// lookupTimeout bounds how long an archive node can delay a grant, in each of two requests.
const lookupTimeout = 700 * time.Millisecond

// Lookup is a record, and what is known of its staleness. etcd may have lost data whenever the store
// connects to it. Whatever was acknowledged is on nodeapi.Quorum archive nodes, so a record is
// current unless that many uncompared nodes could contradict it.
type Lookup struct {
	store.Match
	// Doubt is a CodeUnavailable error if the record, or its absence, may be stale.
	Doubt error
}

// ListUncomparedNodes returns the archive nodes, live or not, whose inventories no reconciliation has imported
// since the store last connected to etcd.
func (c *Catalog) ListUncomparedNodes() (ids []string) {
	loadCount := c.Store.LoadCount()
	for _, report := range c.ListArchives() {
		ids = append(ids, report.ID)
	}
	for id, stored := range c.Store.ListNodes() { // ListArchives lags behind the store
		if stored.Role == cluster.RoleArchive && !stored.Removed {
			ids = append(ids, id)
		}
	}
	slices.Sort(ids)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.DeleteFunc(slices.Compact(ids), func(id string) bool {
		compared, isKnown := c.comparedLoadCounts[id]
		return isKnown && compared == loadCount
	})
}

// ListComparedNodes returns the nodes that ListUncomparedNodes omits, or none without a quorum.
func (c *Catalog) ListComparedNodes() (ids []string) {
	loadCount, hasQuorum := c.Store.LoadCount(), c.Store.HasQuorum()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for node, compared := range c.comparedLoadCounts {
		if hasQuorum && compared == loadCount {
			ids = append(ids, node)
		}
	}
	return ids
}

// AdoptComparisons takes the ListComparedNodes of a coordinator that has the same etcd contents now.
func (c *Catalog) AdoptComparisons(ids []string) {
	loadCount := c.Store.LoadCount()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, node := range ids {
		c.comparedLoadCounts[node] = loadCount
	}
}

// LookUpMatch returns the record of id, whose Revision is 0 if there is none. If the record may
// be missing or stale, it first imports what the live archive nodes know.
func (c *Catalog) LookUpMatch(ctx context.Context, id string) (lookup Lookup, err error) {
	// Both lists precede the read, which an import could follow.
	hasPendingNodes, uncompared := len(c.ListPendingNodes()) > 0, c.ListUncomparedNodes()
	if lookup.Match, err = c.Store.GetMatch(ctx, id); err == nil && !lookup.IsConfirmed() {
		if _, err = c.ImportID(ctx, id); err == nil {
			lookup.Match, err = c.Store.GetMatch(ctx, id)
		}
	}
	if err = cmp.Or(err, c.checkConfirmed(&lookup.Match)); err != nil || lookup.IsFinal() && lookup.State == protocol.MatchDeleted {
		return lookup, err
	}
	if holders := lookup.ListHolders(); len(holders) > 0 {
		uncompared = slices.DeleteFunc(uncompared, func(node string) bool { return !slices.Contains(holders, node) })
	}
	if hasPendingNodes && (lookup.Revision == 0 || len(uncompared) >= nodeapi.Quorum) {
		answered, err := c.ImportID(ctx, id)
		if err == nil {
			lookup.Match, err = c.Store.GetMatch(ctx, id)
		}
		if err = cmp.Or(err, c.checkConfirmed(&lookup.Match)); err != nil {
			return lookup, err
		}
		uncompared = slices.DeleteFunc(uncompared, func(node string) bool { return slices.Contains(answered, node) })
	}
	// A finished match needs the import for its deletion and its keep, but stays available without one.
	if len(uncompared) >= nodeapi.Quorum && !lookup.IsFinal() {
		lookup.Doubt = newDoubt(uncompared, id)
	}
	return lookup, nil
}

func newDoubt(nodes []string, id string) error {
	return protocol.Errorf(protocol.CodeUnavailable,
		"archive nodes %s may know more of match %q than the coordinators do; start or remove them", strings.Join(nodes, ", "), id)
}

func (c *Catalog) checkConfirmed(match *store.Match) error {
	if match.IsConfirmed() {
		return nil
	}
	silentHolders := c.listSilentHolders(match, match.AnsweredNodes)
	if len(silentHolders) < nodeapi.Quorum && c.Objects != nil {
		return protocol.Errorf(protocol.CodeUnavailable, "the object store may know more of match %q than the coordinators do", match.Match)
	}
	return newDoubt(silentHolders, match.Match)
}

// ImportID imports the matches that can have id without waiting for a reconciliation. It returns the nodes
// that answered every request, as a shared slice.
func (c *Catalog) ImportID(ctx context.Context, id string) (answered []string, err error) {
	result, err, _ := c.lookups.Do(id, func() (any, error) {
		ctx, nodes := context.WithoutCancel(ctx), c.listComparisons()
		listContext, cancel := context.WithTimeout(ctx, lookupTimeout)
		defer cancel()
		batch := importBatch{Catalog: c, nodes: nodes, nodeTimeout: lookupTimeout}
		found := callNodes(&batch, func(node string) ([]cluster.MatchKey, error) {
			return c.listKeysOfID(listContext, node, id)
		})
		keys := slices.Concat(found...)
		stored, err := c.Store.GetMatch(ctx, id) // no inventory lists its tombstones
		if stored.State == protocol.MatchScheduled && stored.Incarnation != "" {
			keys = append(keys, stored.Key().FormatScheduleKey())
		} else if stored.Epoch > 0 {
			keys = append(keys, stored.Key())
		}
		if err == nil {
			err = batch.importKeys(ctx, keys)
		}
		return batch.listAnsweredNodes(), err
	})
	return result.([]string), err
}

func (c *Catalog) listKeysOfID(ctx context.Context, node, id string) (keys []cluster.MatchKey, err error) {
	addKeys := func(entries []nodeapi.InventoryEntry) error {
		keys = append(keys, listKeys(entries)...)
		return nil
	}
	for _, name := range cluster.ListOriginalIDs(id) {
		keys = append(keys, cluster.MatchKey(name)) // of segment format 1
		err = errors.Join(err, c.visitInventory(ctx, node, cluster.FormatKeyPrefix(name), addKeys))
	}
	return keys, err
}
