package node

import (
	"context"
	"fmt"
	"net/http"
	"net/http/pprof"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"tuvalo.example/spectator/internal/auth"
	"tuvalo.example/spectator/internal/netio/httpapi"
	"tuvalo.example/spectator/internal/node/version"
)

const maxAdminConnections = 64

func (rt *Runtime) newRegistry() *prometheus.Registry {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	factory := promauto.With(registry)
	factory.NewGauge(prometheus.GaugeOpts{
		Name: "tuvalo_node_info", Help: "Always 1. The labels identify the node.",
		ConstLabels: prometheus.Labels{"node": rt.Self.ID, "role": string(rt.Self.Role), "version": version.String()},
	}).Set(1)
	factory.NewGauge(prometheus.GaugeOpts{
		Name: "tuvalo_node_memory_limit_bytes", Help: "The memory from which the node derives its budgets.",
	}).Set(float64(getMemoryLimit()))
	addBooleanGauge := func(name, help string, isTrue func() bool) {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, func() float64 {
			if isTrue() {
				return 1
			}
			return 0
		})
	}
	addBooleanGauge("tuvalo_node_ready", "1 while /readyz answers 200.", func() bool { return rt.CheckReadiness() == nil })
	addBooleanGauge("tuvalo_node_draining", "1 during a drain.", rt.draining.Load)
	addBooleanGauge("tuvalo_node_stalling", "1 while the host keeps withholding CPU time, and for 30 s after that.",
		func() bool { return rt.HostMonitor.GetStatus().IsStalling })
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "tuvalo_node_withheld_cpu_ratio", Help: "The recent share of the time in which the host did not run the node.",
	}, func() float64 { return rt.HostMonitor.GetStatus().WithheldShare })
	if rt.Membership != nil {
		addBooleanGauge("tuvalo_node_reaches_coordinator", "1 while a coordinator accepts the node's heartbeats.", rt.Membership.ReachesCoordinator)
	}
	if rt.Security.HasCredentials() {
		factory.NewGaugeFunc(prometheus.GaugeOpts{
			Name: "tuvalo_certificate_expiry_timestamp_seconds",
			Help: "Unix time at which the first of the node's certificates or their authority expires.",
		}, func() float64 { return float64(rt.Security.CertificateExpiry().Unix()) })
	}
	return registry
}

// serveAdminHTTP treats a loopback listener like a node without credentials: plain
// HTTP for local clients only. On any other address it uses TLS and tokens.
func (rt *Runtime) serveAdminHTTP(ctx context.Context) error {
	security := rt.Security
	if getTCPAddress(rt.adminListener).IP.IsLoopback() {
		security = auth.NewInsecure()
	}
	server := rt.newClientFacingServer(security, rt.newAdminHandler(security), maxAdminConnections)
	return serveHTTP(ctx, server, security.AdminServerTLS(), rt.adminListener)
}

func (rt *Runtime) newAdminHandler(security *auth.Security) http.Handler {
	mux := http.NewServeMux()
	mux.Handle("GET /healthz", NewProbeHandler(func() error { return nil }))
	mux.Handle("GET /readyz", NewProbeHandler(rt.CheckReadiness))
	handleWithScope := func(pattern string, scope auth.Scope, handler http.HandlerFunc) {
		mux.Handle(pattern, httpapi.GuardHandler(handler, func(request *http.Request) error {
			return security.VerifyToken(httpapi.BearerToken(request), scope, auth.AnyMatch)
		}))
	}
	handleWithScope("GET /metrics", auth.ScopeMetrics, promhttp.HandlerFor(rt.Metrics, promhttp.HandlerOpts{}).ServeHTTP)
	handleWithScope("GET /debug/pprof/", auth.ScopeAdmin, pprof.Index)
	handleWithScope("GET /debug/pprof/profile", auth.ScopeAdmin, pprof.Profile)
	handleWithScope("GET /debug/pprof/trace", auth.ScopeAdmin, pprof.Trace)
	return mux
}

// NewProbeHandler answers a health check with 200, or with the error of check.
func NewProbeHandler(check func() error) http.Handler {
	writeOK := http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { fmt.Fprintln(w, "ok") })
	return httpapi.GuardHandler(writeOK, func(*http.Request) error { return check() })
}
