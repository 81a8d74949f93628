// Package ingest is the ingest role. It receives RTMP and RTMPS streams, and publishes each as a
// client of the cluster. It stores nothing. docs/rtmp.md describes its behavior.
package ingest

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"net"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/node"
	"tuvalo.example/spectator/internal/node/admission"
	"tuvalo.example/spectator/internal/node/utilization"
	"tuvalo.example/spectator/protocol"
)

// journal/decisions/rtmp-ingest.md has the measurements behind these values.
const (
	// Without --max-streams, a node takes as many streams as both of these allow.
	streamsPerCore  = 100
	memoryPerStream = 32 << 20
	// resendMemoryShare is divided among the streams' unsaved frames.
	resendMemoryShare = 0.4
	// maxPendingConnections have not been given a stream. Beyond it the oldest is closed, so
	// silent clients cannot keep others out.
	maxPendingConnections = 1024
	acceptRetryDelay      = 100 * time.Millisecond
)

// Config holds the ingest node's own flags.
type Config struct {
	MaxStreams uint32 `placeholder:"N" help:"Most streams at one time (default: 100 for each core, and at most one for each 32 MiB of memory)."`
	// RequireTLS is nil by default, which admits a token in clear text only where it crosses no network.
	RequireTLS *bool `name:"require-tls" help:"Refuse RTMP without TLS, which sends the token in clear text. It needs --credentials. By default a node with credentials refuses it from other hosts, and --require-tls=false allows it."`
}

// checkPlaintext returns an error if an encoder at remote must use TLS to reach the node at local.
func (c *Config) checkPlaintext(hasCredentials bool, local, remote net.IP) error {
	const advice = "use rtmps:// instead of rtmp://"
	switch {
	case c.RequireTLS != nil && *c.RequireTLS:
		return protocol.Errorf(protocol.CodeForbidden, "this server requires TLS; %s", advice)
	case c.RequireTLS == nil && hasCredentials && !remote.IsLoopback() && !remote.Equal(local):
		return protocol.Errorf(protocol.CodeForbidden,
			"this server requires TLS from other hosts; %s, or start it with TUVALO_REQUIRE_TLS=false", advice)
	}
	return nil
}

type server struct {
	*node.Runtime
	config Config
	// serverTLS and clientTLS are nil without credentials.
	serverTLS, clientTLS *tls.Config
	pending              admission.ConnectionSet
	streams              streamSet
	grants               grantQueue
	refusals             *prometheus.CounterVec
}

// Run serves until ctx ends. It then disconnects the encoders, and returns once their frames are saved.
func Run(ctx context.Context, nodeRuntime *node.Runtime, config Config) error {
	s := &server{Runtime: nodeRuntime, config: config, clientTLS: nodeRuntime.Security.PublicClientTLS()}
	if s.serverTLS = s.Security.PublicServerTLS(); s.serverTLS != nil {
		s.serverTLS.MinVersion = tls.VersionTLS12 // OBS and ffmpeg have no TLS 1.3 if they were built on Mbed TLS before 3.6
	} else if config.RequireTLS != nil && *config.RequireTLS {
		return errors.New("--require-tls requires --credentials")
	}
	defaultLimit := min(int(streamsPerCore*utilization.ReadCoreCount()), int(node.GetMemoryBudget(1)/memoryPerStream))
	s.streams.limit = cmp.Or(int(config.MaxStreams), max(defaultLimit, 1))
	s.streams.resendBudget = node.GetMemoryBudget(resendMemoryShare)
	s.registerMetrics()
	s.Membership.SetLoadSource(s.streams.getLoad)
	s.SetReadiness(s.checkReadiness)
	s.SetPublicReadiness(func() error { return checkNewEncoders(&s.streams, s.Membership.ReachesCoordinator()) })

	var connections sync.WaitGroup
	defer connections.Wait()
	defer s.pending.EvictBeyond(0)
	context.AfterFunc(ctx, func() { _ = s.PublicListener.Close() })
	for {
		socket, err := s.PublicListener.AcceptTCP()
		if errors.Is(err, net.ErrClosed) {
			return nil
		} else if err != nil {
			s.Logger.Warn("accept failed", "error", err)
			time.Sleep(acceptRetryDelay)
			continue
		}
		s.pending.Add(socket)
		s.pending.EvictBeyond(min(maxPendingConnections, node.GetDescriptorLimit()/4))
		connections.Go(func() { s.serveConnection(ctx, socket) })
	}
}

func (s *server) registerMetrics() {
	metrics := promauto.With(s.Metrics)
	s.refusals = metrics.NewCounterVec(prometheus.CounterOpts{
		Name: "tuvalo_ingest_refusals_total", Help: "Streams that were refused or disconnected, by error code.",
	}, []string{"code"})
	s.refusals.WithLabelValues(string(protocol.CodeOverloaded))
	metrics.NewGaugeFunc(prometheus.GaugeOpts{Name: "tuvalo_ingest_streams", Help: "RTMP streams in progress."},
		func() float64 { return float64(s.streams.count.Load()) })
	metrics.NewGaugeFunc(prometheus.GaugeOpts{Name: "tuvalo_ingest_stream_limit", Help: "The value of --max-streams."},
		func() float64 { return float64(s.streams.limit) })
}

func (s *server) checkReadiness() error {
	if len(s.listCoordinatorURLs()) == 0 {
		return protocol.Errorf(protocol.CodeUnavailable, "%s has not reached a coordinator yet", s.Self.ID)
	}
	return nil
}

// checkNewEncoders returns why a load balancer should choose another node. An encoder that still
// arrives while no coordinator answers is accepted, and waits for one.
func checkNewEncoders(streams *streamSet, reachesCoordinator bool) error {
	if !reachesCoordinator {
		return protocol.Errorf(protocol.CodeUnavailable, "this ingest node reaches no coordinator")
	}
	return streams.checkLimit()
}

func (s *server) listCoordinatorURLs() (urls []string) {
	for _, member := range s.Membership.View().Nodes {
		if member.Role == cluster.RoleCoordinator {
			urls = append(urls, member.PublicURL)
		}
	}
	return urls
}
