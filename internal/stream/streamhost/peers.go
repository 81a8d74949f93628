package streamhost

import (
	"cmp"
	"context"
	"maps"
	"net"
	"net/netip"
	"net/url"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/node/wait"
)

const (
	probePeerCount    = 3
	peerCheckInterval = 250 * time.Millisecond
)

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

// selectProbePeers returns a few coordinators and origins on other hosts. Every relay can
// reach those, and they send no video to viewers, so their own uplinks have no queue.
func selectProbePeers(view *cluster.View, self cluster.Node) (peers []netip.AddrPort) {
	own := resolveInternalAddress(self)
	for _, node := range slices.SortedFunc(maps.Values(view.Nodes), func(a, b cluster.Node) int {
		return cmp.Compare(xxhash.Sum64String(self.ID+a.ID), xxhash.Sum64String(self.ID+b.ID))
	}) {
		if len(peers) == probePeerCount || !node.IsAvailable() || node.Role != cluster.RoleCoordinator && node.Role != cluster.RoleOrigin {
			continue
		}
		if address := resolveInternalAddress(node); address.IsValid() && address.Addr() != own.Addr() {
			peers = append(peers, address)
		}
	}
	return peers
}

// resolveInternalAddress returns the zero value if the node's host name does not resolve.
func resolveInternalAddress(node cluster.Node) netip.AddrPort {
	parsed, err := url.Parse(node.InternalURL)
	if err != nil {
		return netip.AddrPort{}
	}
	address, _ := net.ResolveTCPAddr("tcp", parsed.Host)
	return address.AddrPort()
}
