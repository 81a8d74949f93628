// Package archive is the archive role: it stores the records that origins send,
// serves them to relays and peers, and runs repair. internal/archive/README.md explains
// the design.
package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"tuvalo.example/spectator/internal/archive/nodeapi"
	"tuvalo.example/spectator/internal/archive/repair"
	"tuvalo.example/spectator/internal/archive/store"
	"tuvalo.example/spectator/internal/auth"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/node"
	"tuvalo.example/spectator/internal/node/wait"
	"tuvalo.example/spectator/internal/objectstore"
	"tuvalo.example/spectator/protocol"
)

// Defaults of Config.
const (
	defaultReserveMiB    = 1024
	defaultRepairMiBs    = 128 // a node of the peak saves 101 MiB/s
	defaultScrubMiBs     = 16
	defaultScrubInterval = 24 * time.Hour
	defaultSweepInterval = 2 * time.Second

	// firstScrubDelay lets a node that restarts often still scrub, after its repair.
	firstScrubDelay = 10 * time.Minute
)

// Config holds the flags of the archive role. A zero field means its default.
type Config struct {
	RetentionAge  time.Duration `help:"Delete a match from the cluster this long after it ended (default: never)." placeholder:"DURATION"`
	RetentionMiB  uint32        `name:"retention-mib" help:"Delete the oldest ended matches from the cluster while this node holds more MiB of frames (default: no limit)." placeholder:"N"`
	ReserveMiB    uint32        `name:"reserve-mib" help:"Stop saving when the disk has fewer MiB free (default: 1024)." placeholder:"N"`
	RepairMiBs    uint32        `name:"repair-mib-s" help:"Most MiB per second that repair copies to this node (default: 128)." placeholder:"N"`
	SweepInterval time.Duration `help:"Least pause between two comparisons of the live and incomplete matches with their peers (default: 2s)." placeholder:"DURATION"`
	ScrubMiBs     uint32        `name:"scrub-mib-s" help:"Most MiB per second that checksum verification reads (default: 16)." placeholder:"N"`
	ScrubInterval time.Duration `help:"Pause between two verifications of all checksums (default: 24h)." placeholder:"DURATION"`

	ObjectStore objectstore.Config `embed:""`
}

func (c Config) applyDefaults() (Config, error) {
	if min(c.RetentionAge, c.SweepInterval, c.ScrubInterval) < 0 {
		return c, fmt.Errorf("--retention-age %v, --sweep-interval %v and --scrub-interval %v must not be negative",
			c.RetentionAge, c.SweepInterval, c.ScrubInterval)
	}
	c.ReserveMiB = cmp.Or(c.ReserveMiB, defaultReserveMiB)
	c.RepairMiBs = cmp.Or(c.RepairMiBs, defaultRepairMiBs)
	c.SweepInterval = cmp.Or(c.SweepInterval, defaultSweepInterval)
	c.ScrubMiBs, c.ScrubInterval = cmp.Or(c.ScrubMiBs, defaultScrubMiBs), cmp.Or(c.ScrubInterval, defaultScrubInterval)
	return c, nil
}

// Run runs an archive node until ctx ends.
func Run(ctx context.Context, rt *node.Runtime, config Config) error {
	peers := nodeapi.NewClient(rt.Membership.View, rt.Security.InternalClientTLS(cluster.RoleArchive))
	defer peers.Close()
	s, err := openServer(config, environment{
		id: rt.Self.ID, directory: rt.DataDirectory, catalog: rt.Membership, peers: peers,
		logger: rt.Logger, metrics: rt.Metrics, security: rt.Security,
	})
	if err != nil {
		return err
	}
	rt.SetReadiness(s.checkReadiness)
	rt.SetSpaceError(store.ErrDiskFull)
	rt.Membership.SetLoadSource(s.getLoad)
	return s.run(ctx, func(ctx context.Context) error { return rt.ServeInternalHTTP(ctx, s.newHandler(ctx)) })
}

// environment is what a server needs from its process.
type environment struct {
	id, directory string
	fileSystem    vfs.FS // nil for the operating system's
	identifyFile  func(path string) (string, error)
	segmentBytes  int64 // 0 for the default
	catalog       repair.Catalog
	peers         *nodeapi.Client
	logger        *slog.Logger
	metrics       prometheus.Registerer
	// security is used only for requests over TLS.
	security *auth.Security
}

type server struct {
	environment
	config   Config
	store    *store.Store
	repairer *repair.Repairer
	objects  *objectTier // nil without an object store
	// requestMutex is read-locked by each request, and locked before the store closes.
	requestMutex sync.RWMutex
}

func openServer(config Config, env environment) (*server, error) {
	config, err := config.applyDefaults()
	if err != nil {
		return nil, err
	}
	s := &server{environment: env, config: config}
	if err := s.openObjectTier(); err != nil {
		return nil, err
	}
	options := store.Options{
		Node: env.id, Directory: env.directory, FileSystem: env.fileSystem, IdentifyFile: env.identifyFile, Logger: env.logger,
		SegmentBytes: env.segmentBytes, ReserveBytes: uint64(config.ReserveMiB) << 20,
	}
	s.setStoreHooks(&options)
	s.store, err = store.Open(options)
	if err != nil {
		return nil, err
	}
	s.repairer = repair.New(repair.Config{
		Node: env.id, Store: s.store, Catalog: env.catalog, Peers: env.peers, Logger: env.logger,
		SweepInterval: config.SweepInterval, BytesPerSecond: rate.Limit(int64(config.RepairMiBs) << 20),
	})
	s.registerGauges()
	env.logger.Info("archive opened", "stored_bytes", s.store.GetUsage().Stored)
	return s, nil
}

// run calls serve and does the background work until ctx ends, and then closes the store.
func (s *server) run(ctx context.Context, serve func(ctx context.Context) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return serve(ctx) })
	group.Go(func() error { return s.store.WaitForIndexFailure(ctx) })
	var background sync.WaitGroup
	background.Go(func() { s.repairer.Run(ctx) })
	background.Go(func() { s.importArrivals(ctx) })
	background.Go(func() { s.repeatTask(ctx, "compaction", 0, s.config.SweepInterval, s.store.Reclaim) })
	background.Go(func() {
		scrubDelay := min(firstScrubDelay, s.config.ScrubInterval)
		s.repeatTask(ctx, "scrub", scrubDelay, s.config.ScrubInterval, func(ctx context.Context) error {
			return s.store.Scrub(ctx, rate.Limit(int64(s.config.ScrubMiBs)<<20))
		})
	})
	if s.objects != nil {
		background.Go(func() { s.objects.bucket.RunProbes(ctx, objectProbeInterval) })
	}
	err := group.Wait()
	background.Wait()
	s.requestMutex.Lock()
	return errors.Join(err, s.store.Close())
}

func (s *server) repeatTask(
	ctx context.Context, name string, firstDelay, interval time.Duration, task func(context.Context) error,
) {
	logLimiter := rate.Sometimes{Interval: time.Minute}
	for delay := firstDelay; wait.Sleep(ctx, delay) == nil; delay = interval {
		if err := task(ctx); err != nil && ctx.Err() == nil {
			logLimiter.Do(func() { s.logger.Error("background task failed", "task", name, "error", err) })
		}
	}
}

var errStarting = protocol.Errorf(protocol.CodeUnavailable, "the coordinators have not listed this node's matches yet")

// checkDisk fails while the disk is full, failing or hung.
func (s *server) checkDisk() error { return cmp.Or(s.store.CheckWritable(), s.store.CheckProgress()) }

func (s *server) checkReadiness() error {
	err := s.checkDisk()
	if s.store.IsStarting() && (err == nil || errors.Is(err, store.ErrDiskFull)) {
		return errStarting
	}
	return err
}

func (s *server) getLoad() cluster.Load {
	usage, member := s.store.GetUsage(), s.store.GetMember()
	health := &cluster.ArchiveHealth{
		StoredBytes: uint64(usage.Stored), FreeBytes: usage.Free, RepairBacklog: s.repairer.Backlog(),
		LogEnd: s.store.GetLogEnd(), Process: member.Process, Disk: member.Disk,
		Retention: cluster.Retention{MaxAge: s.config.RetentionAge, MaxBytes: int64(s.config.RetentionMiB) << 20},
	}
	if err := s.checkDisk(); err != nil {
		health.Error = err.Error()
		return cluster.Load{Utilization: 1, Archive: health, ObjectStore: s.getObjectStoreHealth()}
	}
	totalBytes := max(health.StoredBytes+health.FreeBytes, 1)
	return cluster.Load{Utilization: float64(health.StoredBytes) / float64(totalBytes), Archive: health, ObjectStore: s.getObjectStoreHealth()}
}
