package streamhost

import (
	"cmp"
	"context"
	"maps"
	"net"
	"net/netip"
	"slices"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"

	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/node/wait"
	"tuvalo.example/spectator/internal/stream/fanout"
)

const peerCheckInterval = 250 * time.Millisecond

// followProbePeers keeps the engine's probe peers current until ctx ends. It may wait for DNS.
func (h *Host[M]) followProbePeers(ctx context.Context) {
	var applied *cluster.View
	for wait.Sleep(ctx, peerCheckInterval) == nil {
		if view := h.Membership.View(); view != applied {
			applied = view
			h.Engine.SetProbePeers(selectProbePeers(view, h.Self))
		}
	}
}

// selectProbePeers returns the public listeners of a few coordinators and origins on other hosts.
// Packets to those leave as the viewers' do, and they send no video to viewers, so their own uplinks have no queue.
func selectProbePeers(view *cluster.View, self cluster.Node) (peers []netip.AddrPort) {
	own := resolvePublicAddress(self)
	for _, node := range slices.SortedFunc(maps.Values(view.Nodes), func(a, b cluster.Node) int {
		return cmp.Compare(xxhash.Sum64String(self.ID+a.ID), xxhash.Sum64String(self.ID+b.ID))
	}) {
		isSuitable := node.IsAvailable() && (node.Role == cluster.RoleCoordinator || node.Role == cluster.RoleOrigin)
		if !isSuitable || len(peers) == fanout.ProbePeerCount {
			continue
		}
		if address := resolvePublicAddress(node); address.IsValid() && address.Addr() != own.Addr() {
			peers = append(peers, address)
		}
	}
	return peers
}

// resolvePublicAddress returns the zero value if the node's host name does not resolve.
func resolvePublicAddress(node cluster.Node) netip.AddrPort {
	_, hostPort, _ := strings.Cut(node.PublicURL, "://")
	address, _ := net.ResolveTCPAddr("tcp", hostPort)
	return address.AddrPort()
}
