package gateway

import (
	"cmp"
	"context"
	"math/rand/v2"
	"net"
	"net/http"
	"net/url"
	"slices"
	"sync"
	"time"

	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/joins/snapshot"
	"tuvalo.example/spectator/internal/node"
	"tuvalo.example/spectator/internal/node/wait"
	"tuvalo.example/spectator/protocol"
)

const (
	// currentSnapshotHeader is in a relay's answer to /readyz while its snapshot is newer than maxPeerSnapshotAge.
	currentSnapshotHeader = "Tuvalo-Current-Snapshot"
	// The margin below maxSnapshotAge keeps relays that lose the coordinators together from forwarding to each other.
	maxPeerSnapshotAge = maxSnapshotAge - 2*snapshot.PublishInterval

	probeInterval = time.Second
	probeTimeout  = 3 * time.Second
	// probeStagger is the delay between the probes of one search.
	probeStagger = 20 * time.Millisecond
	// maxPeerProbes bounds the TLS handshakes of one search, which all relays repeat while the coordinators are down.
	maxPeerProbes = 3
)

// partitionState says why a snapshot is stale. With the zero value, no relay is known to have a newer one.
type partitionState struct {
	// peerURL is the public URL of a relay that has a current snapshot, or empty.
	peerURL string
	// isIsolated is true if there is no such relay, and no origin or coordinator accepts a connection.
	isIsolated bool
}

func (g *Gateway) getPartitionState() partitionState {
	if state := g.partition.Load(); state != nil && !g.latest.Load().isNewerThan(maxSnapshotAge) {
		return *state
	}
	return partitionState{}
}

// monitorPartition tells a partition of this relay from an outage of the coordinators, until ctx ends.
func (g *Gateway) monitorPartition(ctx context.Context) {
	for wait.Sleep(ctx, probeInterval) == nil {
		g.updatePartitionState(ctx)
	}
	g.probeClient.CloseIdleConnections()
}

func (g *Gateway) updatePartitionState(ctx context.Context) {
	if g.latest.Load().isNewerThan(maxPeerSnapshotAge) {
		g.partition.Store(nil)
		return
	}
	peerURLs, sourceURLs := g.listProbeTargets()
	var peerURL, sourceURL string
	var searches sync.WaitGroup
	searches.Go(func() { peerURL = findFirstURL(ctx, peerURLs, g.hasCurrentSnapshot) })
	searches.Go(func() { sourceURL = findFirstURL(ctx, sourceURLs, acceptsConnection) })
	searches.Wait()
	g.partition.Store(&partitionState{peerURL: peerURL, isIsolated: peerURL == "" && sourceURL == ""})
}

// listProbeTargets returns some other relays, the one in use first, and all origins and coordinators.
func (g *Gateway) listProbeTargets() (peerURLs, sourceURLs []string) {
	sourceURLs = slices.Clone(g.runtime.Coordinators)
	for _, member := range g.runtime.Membership.View().Nodes {
		if member.Role == cluster.RoleOrigin {
			sourceURLs = append(sourceURLs, member.InternalURL)
		} else if member.Role == cluster.RoleRelay && member.ID != g.runtime.Self.ID {
			peerURLs = append(peerURLs, member.PublicURL)
		}
	}
	for _, urls := range [][]string{peerURLs, sourceURLs} {
		rand.Shuffle(len(urls), func(i, j int) { urls[i], urls[j] = urls[j], urls[i] })
	}
	if index := slices.Index(peerURLs, g.getPartitionState().peerURL); index > 0 {
		peerURLs[0], peerURLs[index] = peerURLs[index], peerURLs[0]
	}
	return peerURLs[:min(len(peerURLs), maxPeerProbes)], sourceURLs
}

// findFirstURL returns the one of urls that passes probe first, or "" if none does within probeTimeout.
func findFirstURL(ctx context.Context, urls []string, probe func(context.Context, string) bool) (firstURL string) {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	var probes sync.WaitGroup
	var once sync.Once
	for _, address := range urls {
		probes.Go(func() {
			if probe(ctx, address) {
				once.Do(func() { firstURL = address })
				cancel()
			}
		})
		if wait.Sleep(ctx, probeStagger) != nil {
			break
		}
	}
	probes.Wait()
	return firstURL
}

func (g *Gateway) hasCurrentSnapshot(ctx context.Context, peerURL string) bool {
	request, err := http.NewRequestWithContext(ctx, http.MethodHead, peerURL+"/readyz", http.NoBody)
	if err != nil {
		return false
	}
	response, err := g.probeClient.Do(request)
	if err != nil {
		return false
	}
	defer response.Body.Close()
	return response.StatusCode == http.StatusOK && response.Header.Get(currentSnapshotHeader) != ""
}

func acceptsConnection(ctx context.Context, internalURL string) bool {
	address, err := url.Parse(internalURL)
	if err != nil {
		return false
	}
	connection, err := new(net.Dialer).DialContext(ctx, "tcp", address.Host)
	return err == nil && connection.Close() == nil
}

func (g *Gateway) handleReadiness(w http.ResponseWriter, request *http.Request) {
	if g.latest.Load().isNewerThan(maxPeerSnapshotAge) {
		w.Header().Set(currentSnapshotHeader, "true")
	}
	node.NewProbeHandler(func() error { return cmp.Or(g.checkIsolation(), g.runtime.CheckReadiness()) }).ServeHTTP(w, request)
}

func (g *Gateway) checkIsolation() error {
	if g.getPartitionState().isIsolated {
		return protocol.Errorf(protocol.CodeUnavailable,
			"relay %s reaches no coordinator, no origin and no relay with a current snapshot", g.runtime.Self.ID)
	}
	return nil
}
