package consensus

import (
	"context"
	"slices"
)

// TransferLeadership makes the member at peerURL the leader, if this member is the leader now.
// It reports whether it has done so.
func (m *Member) TransferLeadership(ctx context.Context, peerURL string) (bool, error) {
	server, _ := m.getServer()
	if server == nil || server.Leader() != server.MemberID() {
		return false, nil
	}
	// Raft drops proposals until a transfer has succeeded or an election timeout has passed.
	ctx, cancel := context.WithTimeout(ctx, 2*leaderTransferTimeout)
	defer cancel()
	for _, peer := range server.Cluster().Members() {
		if slices.Contains(peer.PeerURLs, peerURL) {
			err := server.MoveLeader(ctx, uint64(server.MemberID()), uint64(peer.ID))
			return err == nil, err
		}
	}
	return false, nil
}
