package nodeapi

import (
	"context"

	"tuvalo.example/spectator/protocol"
)

// FindConfirmedEnd returns the End of the match of the signed route if Quorum of nodes hold it. No epoch can follow such an End.
func (c *Client) FindConfirmedEnd(ctx context.Context, nodes []string, route string) (last protocol.FrameID, isConfirmed bool) {
	responses, holderCounts := CallNodes[protocol.FrameID](ctx, c, nodes, EndPath, route), map[protocol.FrameID]int{}
	for range nodes {
		if response := <-responses; response.Err == nil && response.Body.Epoch > 0 {
			if holderCounts[response.Body]++; holderCounts[response.Body] >= Quorum {
				return response.Body, true
			}
		}
	}
	return protocol.FrameID{}, false
}
