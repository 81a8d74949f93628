package nodeapi

import (
	"context"

	"tuvalo.example/spectator/internal/cluster"
)

// InventoryQuery asks for the matches of which a node holds any record, in key order.
type InventoryQuery struct {
	// Prefix selects the keys that start with it.
	Prefix      string           `json:"prefix,omitempty"`
	After       cluster.MatchKey `json:"after,omitempty"`
	OmitDeleted bool             `json:"omit_deleted,omitempty"`
}

// InventoryEntry is a node's copy of one match.
type InventoryEntry struct {
	Match cluster.MatchKey `json:"match"`
	Replica
}

// InventoryPage may be empty before the last page.
type InventoryPage struct {
	Entries []InventoryEntry `json:"entries"`
	// Next is the After of the following page, or empty on the last.
	Next cluster.MatchKey `json:"next,omitempty"`
}

// ListInventory returns one page of the inventory of node.
func (c *Client) ListInventory(ctx context.Context, node string, query InventoryQuery) (InventoryPage, error) {
	response := <-CallNodes[InventoryPage](ctx, c, []string{node}, InventoryPath, query)
	return response.Body, response.Err
}
