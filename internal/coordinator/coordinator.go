// Package coordinator is the coordinator role: membership, epochs, placement and
// the HTTP API. It is never on the frame path. See internal/coordinator/README.md.
package coordinator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/singleflight"

	"tuvalo.example/spectator/internal/archive/nodeapi"
	"tuvalo.example/spectator/internal/auth"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/cluster/membership"
	"tuvalo.example/spectator/internal/cluster/topology"
	"tuvalo.example/spectator/internal/coordinator/catalog"
	"tuvalo.example/spectator/internal/coordinator/consensus"
	"tuvalo.example/spectator/internal/coordinator/grant"
	"tuvalo.example/spectator/internal/coordinator/objecttier"
	"tuvalo.example/spectator/internal/coordinator/replication"
	"tuvalo.example/spectator/internal/coordinator/store"
	"tuvalo.example/spectator/internal/coordinator/webhook"
	"tuvalo.example/spectator/internal/joins"
	"tuvalo.example/spectator/internal/joins/snapshot"
	"tuvalo.example/spectator/internal/node"
	"tuvalo.example/spectator/internal/node/clock"
	"tuvalo.example/spectator/protocol"
)

const (
	defaultAbandonTimeout = 2 * time.Minute
	// minAbandonTimeout lets an origin report a new match before it is abandoned.
	minAbandonTimeout = 2 * membership.HeartbeatInterval
	defaultEtcdPrefix = "/tuvalo/"
	// defaultEtcdQuotaMiB is the largest size that etcd recommends.
	defaultEtcdQuotaMiB = 8192
)

// Config holds the coordinator's flags. A zero field means its default.
type Config struct {
	RelayFanout    int              `default:"12" help:"Children per relay in a match's tree. Give all coordinators the same value."`
	AbandonTimeout time.Duration    `default:"2m" help:"Remove a match from the live list after this long without an encoder."`
	ExpectedNodes  int              `help:"At startup, the public /readyz waits until this many nodes of all roles are ready." placeholder:"N"`
	ReplayURL      string           `help:"URL of a CDN or shared cache in front of the relays, which replays then try first." placeholder:"URL"`
	Webhook        webhook.Config   `embed:"" prefix:"webhook-"`
	ObjectStore    objecttier.Flags `embed:""`
	// ForceNewCluster recovers from the loss of two coordinators' disks. It is off
	// because it discards writes that only those two had. See journal/decisions/coordinator-rejoin.md.
	ForceNewCluster bool                     `help:"Make this coordinator's disk the only etcd member. Use once, after the other two disks are lost."`
	Etcd            consensus.ExternalConfig `embed:"" prefix:"etcd-"`
	EtcdPrefix      string                   `default:"/tuvalo/" help:"Prefix of all etcd keys."`
	EtcdQuotaMiB    uint32                   `name:"etcd-quota-mib" help:"Size of the embedded etcd database at which no match can start (default: 8192). Give all coordinators the same value." placeholder:"N"`
}

func (c *Config) applyDefaults() error {
	c.RelayFanout = cmp.Or(c.RelayFanout, topology.DefaultFanout)
	c.AbandonTimeout = cmp.Or(c.AbandonTimeout, defaultAbandonTimeout)
	c.EtcdPrefix = cmp.Or(c.EtcdPrefix, defaultEtcdPrefix)
	isExternal := len(c.Etcd.Endpoints) > 0
	switch {
	case c.RelayFanout < 1 || c.RelayFanout > membership.MaxNodeCount:
		return fmt.Errorf("--relay-fanout %d must be between 1 and %d", c.RelayFanout, membership.MaxNodeCount)
	case c.AbandonTimeout < minAbandonTimeout:
		return fmt.Errorf("--abandon-timeout %v must be at least %v", c.AbandonTimeout, minAbandonTimeout)
	case c.ExpectedNodes < 0:
		return fmt.Errorf("--expected-nodes %d must not be negative", c.ExpectedNodes)
	case isExternal && (c.ForceNewCluster || c.EtcdQuotaMiB != 0):
		return errors.New("--force-new-cluster and --etcd-quota-mib cannot be combined with --etcd-endpoints")
	case !isExternal && c.Etcd.CA+c.Etcd.Cert+c.Etcd.Key != "":
		return errors.New("--etcd-ca, --etcd-cert and --etcd-key require --etcd-endpoints")
	}
	return validateReplayURL(c.ReplayURL)
}

// epochFencer is the part of replication.Driver that requests use.
type epochFencer interface {
	FenceEpoch(context.Context, store.Match) (last protocol.Microseconds, err error)
	FindEndedMatches(context.Context, []cluster.Assignment) map[string]protocol.FrameID
}

// probeFunc asks an origin about a match's encoder, and fences epochs below that of route.
type probeFunc func(ctx context.Context, origin cluster.Node, match, route string) (protocol.EncoderStatus, error)

type server struct {
	runtime         *node.Runtime
	publicServer    *node.PublicServer
	config          Config
	coordinatorURLs []string
	security        *auth.Security
	logger          *slog.Logger
	metrics         metrics
	registry        *membership.Registry
	agent           *membership.Agent
	store           *store.Store
	catalog         *catalog.Catalog
	auditor         *replication.Auditor
	webhooks        *webhook.Dispatcher // nil without --webhook-url
	objects         *objecttier.Tier    // nil without --object-store
	archiveClient   *nodeapi.Client
	removals        singleflight.Group
	driver          *replication.Driver
	fencer          epochFencer
	probeOrigin     probeFunc

	nodes      atomic.Pointer[nodeTable] // replaced by refreshNodes
	grantSlots chan struct{}
	keyUsage   keyUsage

	refusedInstallations refusedInstallations

	refreshMutex    sync.Mutex // serializes refreshNodes
	revocationMutex sync.Mutex // keeps this coordinator's changes of revocations from conflicting

	issuer    *joins.Issuer
	snapshots *snapshot.Log

	selectorMutex   sync.Mutex
	selector        *grant.Selector
	selectorBuiltAt time.Duration
}

// Run serves as a coordinator until ctx is cancelled.
func Run(ctx context.Context, runtime *node.Runtime, config Config) error {
	s, err := newServer(runtime, config)
	if err != nil {
		return err
	}
	tlsConfig := runtime.Security.InternalClientTLS(cluster.RoleOrigin)
	s.probeOrigin = func(ctx context.Context, target cluster.Node, match, route string) (protocol.EncoderStatus, error) {
		return probeOrigin(ctx, tlsConfig, target, match, route)
	}
	return s.run(ctx)
}

func newServer(runtime *node.Runtime, config Config) (*server, error) {
	if err := config.applyDefaults(); err != nil {
		return nil, err
	}
	urls := runtime.Coordinators
	if len(urls) == 0 {
		urls = []string{runtime.Self.InternalURL}
	}
	sender, err := webhook.NewSender(config.Webhook)
	if err != nil {
		return nil, err
	}
	storeConfig := store.Config{Prefix: config.EtcdPrefix, SnapshotPath: filepath.Join(runtime.DataDirectory, "live.json"), Logger: runtime.Logger}
	if sender != nil {
		storeConfig.DeriveEvents = webhook.DeriveEvents
	}
	s := &server{
		runtime: runtime, config: config, coordinatorURLs: urls, security: runtime.Security, logger: runtime.Logger,
		registry: membership.NewRegistry(clock.Now(), runtime.Self.ID, rand.Uint64(), config.RelayFanout),
		agent: membership.New(membership.Config{
			Self: runtime.Self, Coordinators: urls, TLS: runtime.Security.InternalClientTLS(cluster.RoleCoordinator), Logger: runtime.Logger,
			ListTokenKeys: runtime.Security.ListTokenKeys, Identities: runtime.Identities,
			GetHostStatus: runtime.HostMonitor.GetStatus,
		}),
		keyUsage:     keyUsage{expiresAt: map[keyUse]time.Time{}},
		publicServer: runtime.NewAPIServer(),
		grantSlots:   make(chan struct{}, maxConcurrentGrants),
		issuer:       joins.NewIssuer(),
		snapshots:    snapshot.NewLog(rand.Uint64()),
	}
	s.refusedInstallations.refusedAt = map[string]time.Duration{}
	storeConfig.OnWrite = func(match store.Match, previousSchedule cluster.MatchKey) {
		s.catalog.CopyRecord(match, previousSchedule)
		s.driver.Wake()
	}
	s.store = store.New(storeConfig)
	s.security.SetRevocationSource(s.store.GetRevocations)
	s.archiveClient = nodeapi.NewClient(func() *cluster.View { return &s.nodes.Load().archiveView }, runtime.Security.InternalClientTLS(cluster.RoleArchive))
	s.driver = s.newDriver()
	s.fencer, s.auditor = s.driver, s.newAuditor()
	s.catalog = catalog.New(catalog.Config{
		Nodes: catalog.RemoteNodes{Client: s.archiveClient, Sender: s.driver.Sender},
		Store: s.store, ListArchives: s.listArchiveReports, DeletedRecordLimit: cluster.DeletedRecordLimit, Logger: s.logger,
		GetRank: s.getCoordinatorRank,
	})
	if err := s.openObjectTier(); err != nil {
		return nil, err
	}
	if sender != nil {
		s.webhooks = &webhook.Dispatcher{
			Outbox: s.store, Send: sender.Send, GetRank: s.getCoordinatorRank, DescribeRecording: s.describeRecording, Logger: s.logger,
		}
	}
	s.refreshNodes()
	s.registerMetrics(runtime.Metrics)
	runtime.SetReadiness(s.store.CheckWritable)
	runtime.SetSpaceError(store.ErrFull)
	s.agent.SetReadiness(runtime.CheckReadiness)
	s.agent.SetLoadSource(func() cluster.Load {
		return cluster.Load{ComparedArchives: s.catalog.ListComparedNodes(), ObjectStore: s.objects.GetHealth()}
	})
	return s, nil
}

func (s *server) run(ctx context.Context) error {
	defer s.archiveClient.Close()
	var member *consensus.Member
	if len(s.config.Etcd.Endpoints) == 0 {
		var err error
		member, err = consensus.NewMember(consensus.MemberConfig{
			Directory: s.runtime.DataDirectory, SelfURL: s.runtime.Self.InternalURL, URLs: s.coordinatorURLs,
			ForceNewCluster: s.config.ForceNewCluster, Security: s.security, Identity: s.runtime.Self.Cluster, Logger: s.logger,
			QuotaBytes: int64(cmp.Or(s.config.EtcdQuotaMiB, defaultEtcdQuotaMiB)) << 20,
		})
		if err != nil {
			return err
		}
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	group, ctx := errgroup.WithContext(ctx)
	// Public requests finish before etcd stops, and etcd transfers its leadership
	// before the internal listener closes.
	etcdContext, stopEtcd := context.WithCancel(context.WithoutCancel(ctx))
	internalContext, stopInternal := context.WithCancel(context.WithoutCancel(ctx))
	publicHandler := s.newPublicHandler()
	group.Go(func() error {
		defer stopEtcd()
		return s.publicServer.Serve(ctx, publicHandler)
	})
	group.Go(func() error {
		defer stopInternal()
		if err := s.agent.CheckCoordinatorVersions(ctx); err != nil {
			return err
		} else if member == nil {
			return consensus.RunExternal(etcdContext, s.config.Etcd, s.store.UseClient)
		}
		return member.Run(etcdContext, s.store.UseClient)
	})
	group.Go(func() error {
		return s.runtime.ServeInternalHTTP(internalContext, s.newInternalHandler(member, publicHandler))
	})

	// The last heartbeat tells 'tuvalo drain' that the process has exited, so it follows everything else.
	agentContext, stopAgent := context.WithCancel(context.WithoutCancel(ctx))
	var heartbeats sync.WaitGroup
	defer heartbeats.Wait()
	defer stopAgent()
	heartbeats.Go(func() { s.agent.Run(agentContext) })

	var tasks sync.WaitGroup
	sweeper := &abandonSweeper{server: s}
	tasks.Go(func() { s.catalog.Run(ctx) })
	tasks.Go(func() { s.auditor.Run(ctx) })
	tasks.Go(func() { s.auditor.MoveLiveMatches(ctx) })
	tasks.Go(func() { s.driver.Run(ctx) })
	tasks.Go(func() { repeatTask(ctx, refreshInterval, func(context.Context) { s.refreshNodes() }) })
	tasks.Go(func() { s.publishSnapshots(ctx) })
	tasks.Go(func() { repeatTask(ctx, refreshInterval, s.storeNodeAddresses) })
	tasks.Go(func() { repeatTask(ctx, refreshInterval, s.adoptComparisons) })
	tasks.Go(func() { repeatTask(ctx, refreshInterval, s.createInstallation) })
	tasks.Go(func() { repeatTask(ctx, logEndInterval, s.storeLogEnds) })
	tasks.Go(func() { repeatTask(ctx, sweepInterval, s.forgetRemovedNodes) })
	tasks.Go(func() { repeatTask(ctx, sweepInterval, s.addActiveOrigins) })
	tasks.Go(func() { repeatTask(ctx, sweepInterval, s.replaceDelayOrigins) })
	tasks.Go(func() {
		repeatTask(ctx, leadershipCheckInterval, func(ctx context.Context) { s.leaveLeadership(ctx, member) })
	})
	tasks.Go(func() { sweeper.run(ctx) })
	tasks.Go(func() { repeatTask(ctx, sweepInterval, s.recordArchivedEnds) })
	tasks.Go(func() { repeatTask(ctx, sweepInterval, s.completeForcedEnds) })
	tasks.Go(func() { repeatTask(ctx, releaseInterval, (&endReleaser{server: s}).releaseDueEnds) })
	if s.objects != nil {
		tasks.Go(func() { s.objects.Run(ctx) })
	}
	if s.webhooks != nil {
		tasks.Go(func() { s.webhooks.Run(ctx, s.runtime.Metrics) })
	}
	select {
	case <-ctx.Done():
	case <-s.agent.DrainRequested():
		cancel()
	}
	s.agent.SetDraining()
	tasks.Wait()
	s.snapshots.Close()
	return group.Wait()
}

func repeatTask(ctx context.Context, interval time.Duration, task func(context.Context)) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-time.After(interval):
			task(ctx)
		}
	}
}
