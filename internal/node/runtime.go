// Package node is what all roles share: listeners, credentials, logging, metrics,
// membership, the admin endpoints and the drain sequence.
package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"tuvalo.example/spectator/internal/auth"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/cluster/membership"
	"tuvalo.example/spectator/internal/node/utilization"
	"tuvalo.example/spectator/internal/node/version"
	"tuvalo.example/spectator/protocol"
)

// Runtime is a role's environment. Its exported fields do not change after New.
type Runtime struct {
	Self cluster.Node
	// DataDirectory exists on coordinators and archive nodes.
	DataDirectory string
	// Coordinators holds internal URLs. It is empty on a coordinator that was given none.
	Coordinators []string
	Logger       *slog.Logger
	Metrics      *prometheus.Registry
	Security     *auth.Security
	// Identities is nil with credentials.
	Identities *cluster.IdentitySet
	// IsIdentifiedByAddresses is true for a coordinator without credentials and --cluster-id.
	IsIdentifiedByAddresses bool
	// An archive node has no PublicListener, and an ingest node no InternalListener.
	PublicListener, InternalListener *net.TCPListener
	// Membership is nil on coordinators. It keeps running during a drain.
	Membership *membership.Agent
	// HostMonitor measures while Run runs.
	HostMonitor utilization.HostMonitor

	adminListener *net.TCPListener
	// healthListener is nil without --health-listen.
	healthListener             *net.TCPListener
	drainTimeout               time.Duration
	readiness, publicReadiness atomic.Pointer[func() error]
	spaceError                 atomic.Pointer[error]
	// loadSampleTime is the clock.Now of the latest heartbeat.
	loadSampleTime atomic.Int64
	draining       atomic.Bool
}

// New validates config and opens the listeners. The caller must call Run or Close.
func New(role cluster.Role, config Config, logger *slog.Logger) (*Runtime, error) {
	id, err := config.resolveID(role)
	if err != nil {
		return nil, err
	}
	if config.DrainTimeout < 0 {
		return nil, fmt.Errorf("--drain-timeout %v must not be negative", config.DrainTimeout)
	}
	if config.StallingPercent > 100 {
		return nil, fmt.Errorf("--stalling-percent is %d; expected 0 to 100", config.StallingPercent)
	}
	if err := protocol.ValidateSite(config.Site); err != nil {
		return nil, fmt.Errorf("--site: %w", err)
	}
	rt := &Runtime{
		Self:          cluster.Node{ID: id, Role: role, Site: config.Site, Live: true},
		DataDirectory: cmp.Or(config.DataDirectory, filepath.Join("tuvalo-data", id)),
		Logger:        logger.With("node", id),
		HostMonitor:   utilization.HostMonitor{StallingShare: float64(config.StallingPercent) / 100},
		drainTimeout:  cmp.Or(config.DrainTimeout, defaultDrainTimeout),
	}
	if rt.Security, err = config.loadSecurity(role, rt.Logger); err != nil {
		return nil, err
	}
	if rt.Coordinators, err = config.resolveCoordinators(role, rt.Security); err != nil {
		return nil, err
	}
	if err = rt.openListeners(&config); err == nil {
		err = rt.createDataDirectory()
	}
	if err == nil {
		err = rt.setIdentity(&config)
	}
	if err != nil {
		rt.Close()
		return nil, err
	}
	if role != cluster.RoleCoordinator {
		rt.Membership = membership.New(membership.Config{
			Self: rt.Self, Coordinators: rt.Coordinators, TLS: rt.Security.InternalClientTLS(cluster.RoleCoordinator), Logger: rt.Logger,
			ListTokenKeys: rt.Security.ListTokenKeys, Identities: rt.Identities,
			GetHostStatus: rt.finishLoadSample, IsStarting: func() bool { return rt.readiness.Load() == nil },
		})
		rt.Membership.SetReadiness(rt.checkRoleReadiness) // the coordinators check the token keys themselves
	}
	rt.Metrics = rt.newRegistry()
	return rt, nil
}

// createDataDirectory also syncs the parent of each directory that it creates, or
// a power loss could drop the entry and everything saved below it.
func (rt *Runtime) createDataDirectory() error {
	if rt.Self.Role != cluster.RoleCoordinator && rt.Self.Role != cluster.RoleArchive {
		return nil
	}
	if err := createSyncedDirectory(filepath.Clean(rt.DataDirectory)); err != nil {
		return fmt.Errorf("--data-dir: %w", err)
	}
	return nil
}

func createSyncedDirectory(path string) error {
	if _, err := os.Stat(path); !errors.Is(err, os.ErrNotExist) {
		return err
	}
	if err := createSyncedDirectory(filepath.Dir(path)); err != nil {
		return err
	}
	if err := os.MkdirAll(path, 0o700); err != nil {
		return err
	}
	parent, err := os.Open(filepath.Dir(path))
	if err != nil {
		return err
	}
	return errors.Join(parent.Sync(), parent.Close())
}

// Close closes the listeners.
func (rt *Runtime) Close() {
	for _, listener := range []*net.TCPListener{rt.PublicListener, rt.InternalListener, rt.adminListener, rt.healthListener} {
		listener.Close() // only returns an error if listener is nil
	}
}

// SetReadiness sets the role's readiness check, which must be safe for concurrent
// use. Until it is set, the node is not ready and cannot stop another process with its ID,
// so a role calls it after the last step of its start that can fail.
func (rt *Runtime) SetReadiness(check func() error) { rt.readiness.Store(&check) }

// CheckReadiness returns why the node cannot take new work, or nil.
func (rt *Runtime) CheckReadiness() error {
	if rt.Membership == nil {
		return rt.checkRoleReadiness()
	}
	// A refusal comes first, because /readyz of --health-listen ignores the role's lack of space.
	return cmp.Or(rt.Membership.CheckAdmitted(), rt.checkRoleReadiness(), rt.Membership.CheckTokenKeys())
}

func (rt *Runtime) checkRoleReadiness() error {
	check := rt.readiness.Load()
	switch {
	case rt.draining.Load():
		return errors.New("node is draining")
	case check == nil:
		return errors.New("node is starting")
	}
	return cmp.Or(rt.Security.CheckNodeCertificate(), (*check)())
}

// Run calls runRole, and runs membership and the admin endpoints until it returns.
// When ctx is cancelled or a coordinator requests a drain, the node is marked as
// draining and runRole's context is cancelled. Run closes the listeners.
func (rt *Runtime) Run(ctx context.Context, runRole func(ctx context.Context) error) error {
	defer rt.Close()
	var services sync.WaitGroup
	defer services.Wait()
	serviceContext, stopServices := context.WithCancel(context.WithoutCancel(ctx))
	defer stopServices()

	services.Go(func() {
		if err := rt.serveAdminHTTP(serviceContext); err != nil {
			rt.Logger.Error("admin listener failed", "error", err)
		}
	})
	if rt.healthListener != nil {
		services.Go(func() {
			if err := rt.serveHealthHTTP(serviceContext); err != nil {
				rt.Logger.Error("health listener failed", "error", err)
			}
		})
	}
	services.Go(func() { rt.HostMonitor.Run(serviceContext, rt.Logger) })
	var drainRequested <-chan struct{}
	var replaced <-chan error
	if rt.Membership != nil {
		drainRequested, replaced = rt.Membership.DrainRequested(), rt.Membership.Replaced()
		services.Go(func() { rt.Membership.Run(serviceContext) })
		// The role has not opened its data yet, so the release that wrote them can still start.
		if err := rt.Membership.CheckCoordinatorVersions(ctx); err != nil {
			return err
		}
	}
	rt.Logger.Info("node started", "role", rt.Self.Role, "version", version.String(),
		"public_url", rt.Self.PublicURL, "internal_url", rt.Self.InternalURL, "admin_url", rt.Self.AdminURL,
		"core_count", runtime.GOMAXPROCS(0), "memory_mib", getMemoryLimit()>>20)

	roleContext, stopRole := context.WithCancel(serviceContext)
	defer stopRole()
	result := make(chan error, 1)
	go func() { result <- runRole(roleContext) }()
	select {
	case err := <-result:
		return err
	case <-ctx.Done():
	case <-drainRequested:
	case err := <-replaced:
		rt.Logger.Error("this process serves nothing until it is restarted", "error", err)
		if drainError := rt.drainRole(stopRole, result); drainError != nil {
			return errors.Join(err, drainError)
		}
		<-ctx.Done() // after an exit, a supervisor would start a process that takes the ID back
		return err
	}
	return rt.drainRole(stopRole, result)
}

func (rt *Runtime) drainRole(stopRole context.CancelFunc, result <-chan error) error {
	rt.Logger.Info("drain started")
	rt.draining.Store(true)
	if rt.Membership != nil {
		rt.Membership.SetDraining()
	}
	stopRole()
	select {
	case err := <-result:
		if err != nil && !errors.Is(err, context.Canceled) {
			return err
		}
		rt.Logger.Info("drain finished")
		return nil
	case <-time.After(rt.drainTimeout):
		return fmt.Errorf("drain exceeded --drain-timeout %v", rt.drainTimeout)
	}
}
