package nodeapi

import (
	"context"

	"tuvalo.example/spectator/internal/cluster"
)

// StoreRecord sends match to nodes, which fences its earlier ledgers there. It yields one response for each node.
func (c *Client) StoreRecord(ctx context.Context, nodes []string, match *cluster.MatchRecord) <-chan Response[[1]Replica] {
	return CallNodes[[1]Replica](ctx, c, nodes, RecordsPath, []*cluster.MatchRecord{match})
}
