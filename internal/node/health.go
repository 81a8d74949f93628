package node

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"time"

	"tuvalo.example/spectator/internal/cluster/membership"
	"tuvalo.example/spectator/internal/node/clock"
	"tuvalo.example/spectator/internal/node/utilization"
)

const (
	// maxHealthConnections allows for cloud load balancers, which check from many hosts at once.
	maxHealthConnections = 256
	// maxLoadSampleAge exceeds the interval between two heartbeats also while no coordinator answers.
	maxLoadSampleAge = 2 * (membership.HeartbeatInterval + membership.HeartbeatTimeout)
)

// SetPublicReadiness adds a condition, which must be safe for concurrent use, to /readyz of --health-listen.
// It is for faults that concern only a load balancer, and are not reported to the coordinators.
func (rt *Runtime) SetPublicReadiness(check func() error) { rt.publicReadiness.Store(&check) }

// SetSpaceError names the readiness error for a lack of space, which /readyz of --health-listen ignores. An orchestrator
// would otherwise stop the rolling update that frees space at its first node.
func (rt *Runtime) SetSpaceError(err error) { rt.spaceError.Store(&err) }

// finishLoadSample is the membership agent's last step in sampling a heartbeat, after the role has reported its load.
func (rt *Runtime) finishLoadSample() utilization.HostStatus {
	rt.loadSampleTime.Store(int64(clock.Now()))
	return rt.HostMonitor.GetStatus()
}

// isResponsive is false if the role blocks the heartbeats, as in a deadlock, while the HTTP servers still run.
func (rt *Runtime) isResponsive() bool {
	return rt.Membership == nil || clock.Now()-time.Duration(rt.loadSampleTime.Load()) < maxLoadSampleAge
}

func (rt *Runtime) acceptsClients() bool {
	check, spaceError, err := rt.publicReadiness.Load(), rt.spaceError.Load(), rt.CheckReadiness()
	isReady := err == nil || spaceError != nil && errors.Is(err, *spaceError)
	return rt.isResponsive() && isReady && (check == nil || (*check)() == nil)
}

// serveHealthHTTP uses neither TLS nor tokens, so its answers contain no reason.
func (rt *Runtime) serveHealthHTTP(ctx context.Context) error {
	mux := http.NewServeMux()
	for pattern, isHealthy := range map[string]func() bool{"GET /healthz": rt.isResponsive, "GET /readyz": rt.acceptsClients} {
		mux.HandleFunc(pattern, func(w http.ResponseWriter, _ *http.Request) {
			if !isHealthy() {
				http.Error(w, "unavailable", http.StatusServiceUnavailable)
				return
			}
			fmt.Fprintln(w, "ok")
		})
	}
	server := rt.newClientFacingServer(rt.Security, mux, maxHealthConnections)
	trackConnection := server.ConnState
	// An active connection stays evictable. Otherwise clients that withhold a request body could make a liveness probe fail.
	server.ConnState = func(connection net.Conn, state http.ConnState) {
		if state == http.StateActive {
			state = http.StateIdle
		}
		trackConnection(connection, state)
	}
	return serveHTTP(ctx, server, nil, rt.healthListener)
}
