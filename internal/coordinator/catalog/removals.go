package catalog

import (
	"context"
	"errors"
	"slices"
	"strings"

	"tuvalo.example/spectator/internal/archive/nodeapi"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/cluster/membership"
	"tuvalo.example/spectator/internal/coordinator/matchindex"
	"tuvalo.example/spectator/internal/coordinator/store"
	"tuvalo.example/spectator/protocol"
)

// formatRemovalKey returns the key whose tombstone says that an archive node was removed. No match has it.
func formatRemovalKey(node string) cluster.MatchKey {
	return cluster.MatchKey(cluster.FormatKeyPrefix(node) + "removed")
}

func formatDiskKeyPrefix(node string) string { return string(formatRemovalKey(node)) + "-" }

// newDiskKeyFormatter returns formatRemovalKey for the disk that storedNodes names, if it names one.
func newDiskKeyFormatter(storedNodes map[string]store.Node) func(string) cluster.MatchKey {
	return func(node string) cluster.MatchKey {
		if disk := new(storedNodes[node]).GetDisk(); disk != "" {
			return cluster.MatchKey(formatDiskKeyPrefix(node) + disk)
		}
		return formatRemovalKey(node)
	}
}

// formatReuseKey returns the key whose tombstone says that the ID of a removed node was accepted again, after
// etcd lost the removal. It overrides the tombstone of formatRemovalKey, which cannot be deleted.
func formatReuseKey(node string) cluster.MatchKey {
	return cluster.MatchKey(cluster.FormatKeyPrefix(node) + "reused")
}

// listArchiveIDs returns the sorted IDs of the stored archive nodes that isSelected accepts.
func (c *Catalog) listArchiveIDs(isSelected func(store.Node) bool) (ids []string) {
	for id, stored := range c.Store.ListNodes() {
		if stored.Role == cluster.RoleArchive && isSelected(stored) {
			ids = append(ids, id)
		}
	}
	slices.Sort(ids)
	return ids
}

func isRemoved(node store.Node) bool { return node.Removed }

func isPresent(node store.Node) bool { return !node.Removed }

// StoreRemovals tells the live archive nodes which nodes were removed, so that this survives the loss of etcd.
func (c *Catalog) StoreRemovals(ctx context.Context) error {
	batch := importBatch{Catalog: c, nodes: c.listComparisons()}
	ids := c.listArchiveIDs(isRemoved)
	batch.storeNodeTombstones(ctx, ids, formatRemovalKey)
	batch.storeNodeTombstones(ctx, ids, newDiskKeyFormatter(c.Store.ListNodes()))
	return batch.nodeError
}

func (b *importBatch) storeNodeTombstones(ctx context.Context, ids []string, formatKey func(string) cluster.MatchKey) {
	for page := range slices.Chunk(ids, nodeapi.MaxBatchSize) {
		keys := formatKeys(page, formatKey)
		callNodes(b, func(node string) (any, error) { return nil, b.Nodes.StoreTombstones(ctx, node, keys) })
	}
}

// filterByTombstone returns those of ids whose key has a tombstone on any node of b.
func (b *importBatch) filterByTombstone(ctx context.Context, ids []string, formatKey func(string) cluster.MatchKey) (found []string) {
	for page := range slices.Chunk(ids, nodeapi.MaxBatchSize) {
		for index, replicas := range b.listReplicas(ctx, formatKeys(page, formatKey)) {
			if len(replicas) > 0 {
				found = append(found, page[index])
			}
		}
	}
	return found
}

func formatKeys(ids []string, formatKey func(string) cluster.MatchKey) []cluster.MatchKey {
	keys := make([]cluster.MatchKey, len(ids))
	for index, id := range ids {
		keys[index] = formatKey(id)
	}
	return keys
}

// storeReusedIDs overrides the removal tombstones of the live nodes that etcd does not list as removed.
func (c *Catalog) storeReusedIDs(ctx context.Context) error {
	batch := importBatch{Catalog: c, nodes: c.listComparisons(), nodeTimeout: nodeapi.ResponseTimeout}
	ids := batch.filterByTombstone(ctx, batch.listAnsweredNodes(), formatRemovalKey)
	batch.storeNodeTombstones(ctx, slices.DeleteFunc(ids, c.Store.IsRemovedArchive), formatReuseKey)
	return batch.nodeError
}

// importRemovals applies the removal tombstones of the nodes that are down, except those whose IDs were reused.
func (c *Catalog) importRemovals(ctx context.Context) error {
	batch := importBatch{Catalog: c, nodes: c.listComparisons(), nodeTimeout: nodeapi.ResponseTimeout}
	storedNodes, disks := c.Store.ListNodes(), map[string]string{}
	ids := c.listArchiveIDs(func(stored store.Node) bool { return c.isRemovable(stored, stored.GetDisk()) })
	ids = slices.DeleteFunc(batch.filterByTombstone(ctx, ids, formatRemovalKey), func(id string) bool {
		storedDisk, removedDisks := new(storedNodes[id]).GetDisk(), batch.listRemovedDisks(ctx, id)
		if len(removedDisks) > 0 { // a removal of release 6194cdb names none
			disks[id] = storedDisk
		}
		return disks[id] != "" && !slices.Contains(removedDisks, storedDisk)
	})
	reusedIDs := batch.filterByTombstone(ctx, ids, formatReuseKey)
	ids = slices.DeleteFunc(ids, func(id string) bool { return slices.Contains(reusedIDs, id) })
	if batch.nodeError != nil {
		return batch.nodeError
	}
	// Without a disk, a node that a match still names may be a reuse that storeReusedIDs has missed.
	if slices.ContainsFunc(ids, func(id string) bool { return disks[id] == "" }) {
		holders, err := c.listAllHolders(ctx)
		if err != nil {
			return err
		}
		ids = slices.DeleteFunc(ids, func(id string) bool { return disks[id] == "" && holders[id] })
	}
	return c.applyRemovals(ctx, ids, disks, func(stored store.Node) bool {
		return stored.GetDisk() == new(storedNodes[stored.ID]).GetDisk() && c.isRemovable(stored, stored.GetDisk())
	})
}

// listRemovedDisks returns the disks that the removal tombstones of id name on any node of b.
func (b *importBatch) listRemovedDisks(ctx context.Context, id string) (disks []string) {
	query := nodeapi.InventoryQuery{Prefix: formatDiskKeyPrefix(id)}
	listPage := func(node string) (nodeapi.InventoryPage, error) { return b.Nodes.ListInventory(ctx, node, query) }
	for _, page := range callNodes(b, listPage) {
		for _, entry := range page.Entries {
			disks = append(disks, strings.TrimPrefix(string(entry.Match), query.Prefix))
		}
	}
	return disks
}

func (c *Catalog) listAllHolders(ctx context.Context) (map[string]bool, error) {
	holders := map[string]bool{}
	if err := c.ImportMatches(ctx); err != nil {
		return nil, err
	}
	snapshot, err := c.Store.ReadIndex(ctx)
	if err != nil {
		return nil, err
	}
	addHolders := func(nodes *matchindex.NodeSet) {
		for _, node := range nodes.Holders {
			holders[node] = true
		}
	}
	for nodes := range snapshot.CountSettled() {
		addHolders(nodes)
	}
	for entry := range snapshot.ListUnsettled(0, cluster.ShardCount) {
		addHolders(entry.Nodes)
	}
	return holders, nil
}

// RestoreRemovals applies the removals of a backup, which may name their disks.
// An ID that was reused may have been so after the backup, and is listed as down instead.
func (c *Catalog) RestoreRemovals(ctx context.Context, ids []string, disks map[string]string) error {
	ids = slices.DeleteFunc(slices.Clone(ids), c.Store.IsRemovedArchive)
	batch := importBatch{Catalog: c, nodes: c.listComparisons(), nodeTimeout: lookupTimeout}
	reusedIDs := batch.filterByTombstone(ctx, ids, formatReuseKey)
	if err := c.RegisterNodes(ctx, reusedIDs, nil); err != nil {
		return err
	}
	return c.applyRemovals(ctx, ids, disks, func(stored store.Node) bool {
		return !slices.Contains(reusedIDs, stored.ID) && c.isRemovable(stored, disks[stored.ID])
	})
}

// isRemovable reports whether a removal of disk applies to stored. If either disk is unknown,
// it applies only to a node that has not run since etcd lost its data, because any other may hold new matches.
func (c *Catalog) isRemovable(stored store.Node, disk string) bool {
	reports := c.ListArchives()
	var report membership.Report
	if index := slices.IndexFunc(reports, func(report membership.Report) bool { return report.ID == stored.ID }); index >= 0 {
		report = reports[index]
	}
	switch storedDisk := stored.GetDisk(); {
	case stored.Removed || report.Live:
		return false
	case disk != "" && storedDisk != "":
		return disk == storedDisk && (report.LogEnd.Disk == "" || report.LogEnd.Disk == disk)
	}
	return stored.InternalURL == "" && report.InternalURL == ""
}

// applyRemovals removes those of ids whose current records isSelected accepts. disks has the disks that the removals name.
func (c *Catalog) applyRemovals(
	ctx context.Context, ids []string, disks map[string]string, isSelected func(store.Node) bool,
) error {
	storedNodes := c.Store.ListNodes()
	for _, id := range ids {
		stored := storedNodes[id]
		if stored.ID = id; !isSelected(stored) {
			continue
		}
		stored.Role, stored.Removed, stored.IsRemovalImported, stored.BackupDisk = cluster.RoleArchive, true, true, disks[id]
		stored.IsRemovedDiskUnknown = disks[id] == ""
		if err := c.Store.PutNode(ctx, stored); err != nil {
			return err
		}
	}
	return nil
}

// CheckNodeAdmitted returns an error if the sender of a heartbeat was removed. It revokes an imported removal
// unless that names the node's disk, because its ID may have been reused while no running node knew that.
func (c *Catalog) CheckNodeAdmitted(ctx context.Context, status *cluster.NodeStatus) error {
	if !c.Store.IsRemovedArchive(status.ID) {
		return nil
	}
	stored, health := c.Store.ListNodes()[status.ID], status.Load.Archive
	if !stored.HasImportedRemoval() || health == nil || health.LogEnd.Disk == "" || health.LogEnd.Disk == stored.GetDisk() {
		return protocol.Errorf(protocol.CodeForbidden,
			"archive node %q was removed; start it with a new --id and an empty --data-dir", status.ID)
	}
	stored.Removed, stored.IsRemovalImported, stored.IsRemovedDiskUnknown, stored.BackupDisk = false, false, false, ""
	if stored.LogEnd.Disk != health.LogEnd.Disk { // or else the stored end may reveal a rollback
		stored.LogEnd = health.LogEnd
	}
	return c.Store.PutNode(ctx, stored)
}

// RegisterNodes lists as down those archive nodes of ids that no coordinator has had contact with since etcd lost its data. They then
// count as uncompared. An operator can remove them, which gives their matches other nodes. disks may name their disks.
func (c *Catalog) RegisterNodes(ctx context.Context, ids []string, disks map[string]string) error {
	storedNodes, reporting := c.Store.ListNodes(), c.ListArchives()
	for _, id := range ids {
		stored, isStored := storedNodes[id]
		isListed := isStored || slices.ContainsFunc(reporting, func(report membership.Report) bool { return report.ID == id })
		lacksDisk := isStored && stored.InternalURL == "" && !stored.Removed && stored.BackupDisk == "" && disks[id] != ""
		if isListed && !lacksDisk {
			continue
		}
		stored.ID, stored.Role, stored.BackupDisk = id, cluster.RoleArchive, disks[id]
		if err := c.Store.PutNode(ctx, stored); err != nil && !errors.Is(err, store.ErrConflict) {
			return err
		}
	}
	return nil
}
