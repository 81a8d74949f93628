package catalog

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/coordinator/survey"
	"tuvalo.example/spectator/protocol"
)

// maxRepairPageSize is the most records in a page of ListRepairs.
const maxRepairPageSize = 2000

// FormatRepairCursor returns the position in ListRepairs that follows match.
func FormatRepairCursor(match *cluster.MatchRecord) string { return formatKeyCursor(match.Key()) }

func formatKeyCursor(key cluster.MatchKey) string {
	return formatShardCursor(key.GetShard()) + string(key)
}

func formatShardCursor(shard int) string { return fmt.Sprintf("%04d/", shard) }

// ListRepairs returns a page of the records that name node and that it may lack, or whose frames or deletion it may lack.
// next is the after of the following page, or empty on the last. Any page may be empty.
func (c *Catalog) ListRepairs(ctx context.Context, node, after string) (records []cluster.MatchRecord, next string, err error) {
	digits, _, _ := strings.Cut(cmp.Or(after, "0"), "/")
	firstShard, err := strconv.Atoi(digits)
	if err != nil || firstShard < 0 || firstShard >= cluster.ShardCount {
		return nil, "", protocol.Errorf(protocol.CodeBadRequest, "after %.200q must be the next of a page", after)
	}
	snapshot, err := c.Store.ReadIndex(ctx)
	if err != nil {
		return nil, "", err
	}
	var result survey.NodeResult
	endShard, err := result.AddPage(ctx, c.Nodes, snapshot, node, firstShard, maxRepairPageSize)
	if err != nil {
		return nil, "", protocol.Errorf(protocol.CodeUnavailable, "cannot compare the node's copies: %v", err)
	} else if endShard < cluster.ShardCount {
		next = formatShardCursor(endShard)
	}
	keys := slices.DeleteFunc(slices.Collect(maps.Keys(result.Pending)), func(key cluster.MatchKey) bool { return formatKeyCursor(key) <= after })
	slices.SortFunc(keys, func(first, second cluster.MatchKey) int {
		return cmp.Or(cmp.Compare(first.GetShard(), second.GetShard()), cmp.Compare(first, second))
	})
	if len(keys) > maxRepairPageSize {
		keys, next = keys[:maxRepairPageSize], formatKeyCursor(keys[maxRepairPageSize-1])
	}
	matches, err := c.Store.FindMatches(ctx, keys...)
	for _, match := range matches {
		if slices.Contains(match.ListStoringNodes(), node) && match.IsConfirmed() {
			records = append(records, match.MatchRecord)
		}
	}
	return records, next, err
}
