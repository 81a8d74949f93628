package catalog

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"tuvalo.example/spectator/internal/archive/nodeapi"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/coordinator/matchindex"
	"tuvalo.example/spectator/internal/coordinator/store"
	"tuvalo.example/spectator/protocol"
)

// DeleteMatch returns nil once the deletion would survive the loss of etcd and of one archive node, or
// store.ErrConflict if match is not current. It works while etcd is full.
func (c *Catalog) DeleteMatch(ctx context.Context, match store.Match) (err error) {
	written := match
	if match.State != protocol.MatchDeleted {
		if match.IsStored() && c.Objects == nil {
			return protocol.Errorf(protocol.CodeUnavailable, "match %q is stored, but this coordinator has no --object-store", match.Match)
		}
		match.MarkDeleted(time.Now().UTC())
		match.NeedsPurge = c.Objects != nil && match.Epoch > 0
		written, err = c.Store.PutMatch(ctx, match)
	}
	isFull := errors.Is(err, store.ErrFull)
	if err != nil && !isFull {
		return err
	}
	if match.Epoch == 0 {
		err = c.StoreSchedule(ctx, match.MatchRecord)
	} else if err = c.StoreTombstone(ctx, match); c.Objects != nil {
		if !isFull {
			match = written
		}
		err = cmp.Or(err, c.Objects.PurgeMatch(ctx, match))
	}
	if err != nil || !isFull {
		return err
	}
	return c.Store.DeleteMatch(ctx, match)
}

// listTombstoneNodes returns the nodes that store match, and another live node for each one that is
// down or removed. Any node serves, because an import asks them all.
func (c *Catalog) listTombstoneNodes(match store.Match) (ids []string) {
	holders := match.ListStoringNodes()
	substituteCount := len(holders)
	var others []string
	for _, report := range c.ListArchives() {
		if slices.Contains(holders, report.ID) {
			if ids = append(ids, report.ID); report.Live {
				substituteCount--
			}
		} else if report.Live {
			others = append(others, report.ID)
		}
	}
	return append(ids, others[:min(len(others), substituteCount)]...)
}

// StoreTombstone fails if fewer than nodeapi.Quorum nodes store the tombstone. It also fails if
// that many holders lack it, because relays replay a match from those without a coordinator.
func (c *Catalog) StoreTombstone(ctx context.Context, match store.Match) error {
	nodes := c.listTombstoneNodes(match)
	results := make(chan nodeapi.Response[struct{}], len(nodes))
	for _, node := range nodes {
		go func() {
			err := c.Nodes.StoreTombstones(context.WithoutCancel(ctx), node, []cluster.MatchKey{match.Key()})
			results <- nodeapi.Response[struct{}]{Node: node, Err: err}
		}()
	}
	var failures []error
	storedCount := 0
	unawareHolders := slices.DeleteFunc(match.ListHolders(), func(node string) bool { return !slices.Contains(nodes, node) })
	for range nodes {
		result := <-results
		if result.Err != nil {
			failures = append(failures, result.Err)
			continue
		}
		unawareHolders = slices.DeleteFunc(unawareHolders, func(node string) bool { return node == result.Node })
		if storedCount++; storedCount >= nodeapi.Quorum && len(unawareHolders) < nodeapi.Quorum {
			break
		}
	}
	if storedCount < min(nodeapi.Quorum, len(match.Archives)) {
		return protocol.Errorf(protocol.CodeUnavailable, "%d archive nodes have stored the deletion of match %q, but %d must; repeat it (%v)",
			storedCount, match.Match, nodeapi.Quorum, errors.Join(failures...))
	} else if len(unawareHolders) >= nodeapi.Quorum {
		return protocol.Errorf(protocol.CodeUnavailable, "archive nodes %v hold match %q and have not stored its deletion; start or remove them, and repeat it (%v)",
			unawareHolders, match.Match, errors.Join(failures...))
	}
	return nil
}

// forgetDeletedMatches removes all but the latest DeletedRecordLimit of records, or all from a full etcd.
func (c *Catalog) forgetDeletedMatches(ctx context.Context, records []matchindex.Entry) (err error) {
	slices.SortFunc(records, func(first, second matchindex.Entry) int { return cmp.Compare(first.Revision, second.Revision) })
	if !errors.Is(c.Store.CheckWritable(), store.ErrFull) {
		records = records[:max(0, len(records)-c.DeletedRecordLimit)]
	}
	failedNodes := map[string]bool{}
	for page := range slices.Chunk(records, nodeapi.MaxBatchSize) {
		keys := make([]cluster.MatchKey, len(page))
		for index := range page {
			keys[index] = page[index].Key
		}
		if err := c.forgetPage(ctx, keys, failedNodes); err != nil {
			return err
		}
	}
	return nil
}

// forgetPage keeps a record until each of its nodes has the tombstone.
func (c *Catalog) forgetPage(ctx context.Context, keys []cluster.MatchKey, failedNodes map[string]bool) error {
	matches, err := c.Store.FindMatches(ctx, keys...)
	if err != nil {
		return err
	}
	matches = slices.DeleteFunc(matches, func(match store.Match) bool { return match.State != protocol.MatchDeleted || match.NeedsPurge })
	keysByNode := map[string][]cluster.MatchKey{}
	for _, match := range matches {
		for _, node := range c.listTombstoneNodes(match) {
			keysByNode[node] = append(keysByNode[node], match.Key())
		}
	}
	for node, keys := range keysByNode {
		failedNodes[node] = failedNodes[node] || c.Nodes.StoreTombstones(ctx, node, keys) != nil
	}
	var group errgroup.Group
	group.SetLimit(writeConcurrency)
	for _, match := range matches {
		if slices.ContainsFunc(c.listTombstoneNodes(match), func(node string) bool { return failedNodes[node] }) {
			continue
		}
		group.Go(func() error {
			if err := c.Store.DeleteMatch(ctx, match); !errors.Is(err, store.ErrConflict) {
				return err
			}
			return nil
		})
	}
	return group.Wait()
}
