package catalog

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"tuvalo.example/spectator/internal/archive/nodeapi"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/coordinator/store"
	"tuvalo.example/spectator/protocol"
)

const (
	scanPageSize = 5000
	// lookupTimeout bounds how long an archive node can delay a grant, in each of two requests.
	lookupTimeout = 700 * time.Millisecond
)

// pass finds the matches on which etcd and the archive nodes disagree.
type pass struct {
	*Catalog
	copyCounts  map[cluster.MatchKey]int
	differences map[cluster.MatchKey]bool
	deleted     []deletedRecord
}

// runPass imports what it can although some nodes fail.
func (c *Catalog) runPass(ctx context.Context) (matchCount int, err error) {
	c.passMutex.Lock()
	defer c.passMutex.Unlock()
	p := pass{Catalog: c, copyCounts: map[cluster.MatchKey]int{}, differences: map[cluster.MatchKey]bool{}}
	var nodeErrors error
	nodes := slices.DeleteFunc(c.listComparisons(), func(target comparison) bool {
		err := c.visitInventory(ctx, target.node, "", func(entries []nodeapi.InventoryEntry) error { return p.compareEntries(ctx, entries) })
		nodeErrors = errors.Join(nodeErrors, err)
		return err != nil
	})
	if err = p.scanRecords(ctx); err == nil {
		batch := importBatch{Catalog: c, nodes: nodes, nodeTimeout: nodeapi.ResponseTimeout}
		err = batch.importKeys(ctx, slices.Collect(maps.Keys(p.differences)))
		err = errors.Join(err, batch.nodeError)
	}
	if err == nil {
		c.mutex.Lock()
		for _, target := range nodes {
			c.compared[target] = true
		}
		c.mutex.Unlock()
	}
	return len(p.copyCounts), errors.Join(err, nodeErrors, c.forgetDeletedMatches(ctx, p.deleted))
}

func (p *pass) compareEntries(ctx context.Context, entries []nodeapi.InventoryEntry) error {
	matches, err := p.Store.FindMatches(ctx, listKeys(entries)...)
	if err != nil {
		return err
	}
	for index, entry := range entries {
		p.copyCounts[entry.Match]++
		match := matches[index]
		if match.Revision == 0 || match.State == protocol.MatchDeleted || updateRecord(&match, []nodeapi.Replica{entry.Replica}, time.Time{}) {
			p.differences[entry.Match] = true
		}
	}
	return nil
}

// scanRecords finds the records whose copies a deletion may have replaced with tombstones.
func (p *pass) scanRecords(ctx context.Context) error {
	for after := ""; ; {
		matches, next, err := p.Store.ScanMatches(ctx, after, scanPageSize)
		for _, match := range matches {
			if match.State == protocol.MatchDeleted {
				p.deleted = append(p.deleted, deletedRecord{match.Key(), match.Revision})
			} else if len(match.Archives) > 0 && p.copyCounts[match.Key()] < nodeapi.Quorum {
				p.differences[match.Key()] = true
			}
		}
		if after = next; err != nil || after == "" {
			return err
		}
	}
}

// ImportID imports the matches that can have id without waiting for a pass. It ignores the nodes that do not answer.
func (c *Catalog) ImportID(ctx context.Context, id string) (err error) {
	_, err, _ = c.lookups.Do(id, func() (any, error) {
		ctx, nodes := context.WithoutCancel(ctx), c.listComparisons()
		listContext, cancel := context.WithTimeout(ctx, lookupTimeout)
		defer cancel()
		found, _ := callNodes(nodes, func(node string) (keys []cluster.MatchKey, err error) {
			for _, name := range store.ListOriginalIDs(id) {
				keys = append(keys, cluster.MatchKey(name)) // of segment format 1
				err = errors.Join(err, c.visitInventory(listContext, node, cluster.FormatKeyPrefix(name), func(entries []nodeapi.InventoryEntry) error {
					keys = append(keys, listKeys(entries)...)
					return nil
				}))
			}
			return keys, err
		})
		batch := importBatch{Catalog: c, nodes: nodes, nodeTimeout: lookupTimeout}
		return nil, batch.importKeys(ctx, slices.Concat(found...))
	})
	return err
}
