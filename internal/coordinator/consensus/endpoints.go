package consensus

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"tuvalo.example/spectator/internal/node/wait"
)

// The client of etcd spreads requests over all its endpoints, also over one that is paused or has lost its
// quorum. A session therefore has one endpoint, and ends when only others work.

const (
	endpointProbeInterval = 500 * time.Millisecond
	endpointProbeTimeout  = time.Second
	// endpointSearchTimeout includes a TLS handshake.
	endpointSearchTimeout = 3 * time.Second
)

// servesReads reports whether a linearizable read is answered within timeout. It needs no permission for the key.
func servesReads(ctx context.Context, client *clientv3.Client, timeout time.Duration) bool {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	_, err := client.Get(ctx, "health")
	return err == nil || errors.Is(err, rpctypes.ErrPermissionDenied)
}

// findServingEndpoint returns the first of endpoints to answer a read, or "".
func findServingEndpoint(ctx context.Context, config clientv3.Config, endpoints []string) (first string) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var probes sync.WaitGroup
	var once sync.Once
	for _, endpoint := range endpoints {
		probeConfig := config
		probeConfig.Endpoints = []string{endpoint}
		probes.Go(func() {
			client, err := clientv3.New(probeConfig) // a new one, because gRPC's backoff would hide a member that has returned
			if err != nil {
				return
			}
			defer client.Close()
			if servesReads(ctx, client, endpointSearchTimeout) {
				once.Do(func() { first = endpoint })
				cancel()
			}
		})
	}
	probes.Wait()
	return first
}

// waitForEndpointFailure returns when ctx ends, or when another endpoint of config serves reads and that of client does not.
func waitForEndpointFailure(ctx context.Context, config clientv3.Config, client *clientv3.Client) {
	others := slices.DeleteFunc(slices.Clone(config.Endpoints), func(endpoint string) bool { return slices.Contains(client.Endpoints(), endpoint) })
	for wait.Sleep(ctx, endpointProbeInterval) == nil {
		if len(others) == 0 || servesReads(ctx, client, endpointProbeTimeout) {
			continue
		}
		// All endpoints fail during an election, and all may be slow. So this one gets another probe, with more time than the other took.
		searchStart := time.Now()
		if findServingEndpoint(ctx, config, others) != "" && !servesReads(ctx, client, time.Since(searchStart)+endpointProbeTimeout/2) {
			return
		}
	}
}
