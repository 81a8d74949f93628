// Package objecttier is a coordinator's part of the object store. It moves finished matches there, and finds, lists and
// expires those whose records etcd has released. Every step can be repeated, and ends in a compare-and-swap, so any
// coordinator can continue after another. See internal/objectstore/bucket/README.md.
package objecttier

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/semaphore"
	"golang.org/x/sync/singleflight"
	"golang.org/x/time/rate"

	"tuvalo.example/spectator/internal/archive/nodeapi"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/cluster/membership"
	"tuvalo.example/spectator/internal/coordinator/store"
	"tuvalo.example/spectator/internal/node/wait"
	"tuvalo.example/spectator/internal/objectstore"
	"tuvalo.example/spectator/internal/objectstore/bucket"
)

const (
	// DefaultUploadDelay lets an encoder that has missed the confirmation of its End repeat it to nodes that have the match.
	DefaultUploadDelay = time.Minute
	probeInterval      = 2 * time.Second
	pollInterval       = 250 * time.Millisecond
)

// Flags holds the coordinator's flags for the object store. A zero field means its default.
type Flags struct {
	objectstore.Config `embed:""`
	UploadDelay        time.Duration `name:"object-store-after" help:"Move a recording to the object store this long after its end (default: 1m)." placeholder:"DURATION"`
	Adopted            []string      `name:"object-store-adopt" help:"Take over the directory of a cluster that no longer runs, so that its recordings can be kept, deleted and expired. This outlasts the flag." placeholder:"DIRECTORY"`
}

func (f *Flags) validate() error {
	if f.UploadDelay < 0 {
		return fmt.Errorf("--object-store-after %v must not be negative", f.UploadDelay)
	} else if f.URL == "" && (f.UploadDelay != 0 || len(f.Adopted) > 0) {
		return errors.New("--object-store-after and --object-store-adopt require --object-store")
	}
	for _, directory := range f.Adopted {
		if !bucket.IsDirectory(directory) {
			return fmt.Errorf("--object-store-adopt %.80q must name a directory of the bucket, such as %s", directory, bucket.NewDirectory())
		}
	}
	return nil
}

// Config configures a Tier. Every field is required.
type Config struct {
	Flags
	Store *store.Store
	Nodes *nodeapi.Client
	// GetRank returns the RankCoordinator of this coordinator.
	GetRank func() int
	// IsConfiguredOnAll reports whether every working coordinator has this object store, and so can serve a released match.
	IsConfiguredOnAll func() bool
	// ListArchives returns the archive nodes that were not removed, live or not.
	ListArchives func() []membership.Report
	// MayLackRecords reports whether archive nodes may know more of a match than etcd does.
	MayLackRecords func() bool
	// DeleteCopies returns nil once a quorum of the nodes of match has dropped its copy.
	DeleteCopies func(context.Context, store.Match) error
	// DeleteMatch deletes match from both tiers, or returns store.ErrConflict if it is not current.
	DeleteMatch func(context.Context, store.Match) error
	Logger      *slog.Logger
	Metrics     prometheus.Registerer
}

// Tier is safe for concurrent use.
type Tier struct {
	Config
	bucket *bucket.Bucket
	// owned is nil until it has been read from etcd.
	owned atomic.Pointer[[]string]
	// uploadDirectory is the last owned one that the nodes have agreed on, or nil. A loss of etcd would disown any other.
	uploadDirectory atomic.Pointer[string]
	// announcedIDs holds the results of announceOwnership as keys.
	announcedIDs sync.Map
	lookups      singleflight.Group
	listSlots    *semaphore.Weighted
	logLimiter   rate.Sometimes

	moves, purges, expiries *queue
	expiryLimiter           *rate.Limiter
	// hasFailedPurge is true if a deletion by this coordinator may have left store.Match.NeedsPurge.
	hasFailedPurge atomic.Bool
	metrics        metrics
}

// New returns nil if the flags name no object store. It makes no request.
func New(config Config) (*Tier, error) {
	t := &Tier{Config: config, listSlots: semaphore.NewWeighted(maxListCount), logLimiter: rate.Sometimes{Interval: 10 * time.Second}}
	t.UploadDelay = cmp.Or(t.UploadDelay, DefaultUploadDelay)
	opened, err := bucket.Open(config.Config, t.listOwned)
	if err = cmp.Or(err, config.validate()); opened == nil || err != nil {
		return nil, err
	}
	t.bucket, t.expiryLimiter = opened, rate.NewLimiter(expiryRate, 1)
	t.moves, t.purges, t.expiries = t.newQueue("move"), t.newQueue("delete"), t.newQueue("expire")
	t.registerMetrics()
	return t, nil
}

// Run does the background work until ctx ends.
func (t *Tier) Run(ctx context.Context) {
	var tasks sync.WaitGroup
	defer tasks.Wait()
	tasks.Go(func() { t.bucket.RunProbes(ctx, probeInterval) })
	tasks.Go(func() { t.moves.runPasses(ctx, t.Store.HasQuorum, t.moveMatches) })
	tasks.Go(func() { t.purges.runPasses(ctx, t.isAvailable, t.newPurgePass()) })
	tasks.Go(func() { t.expiries.runPasses(ctx, t.isWorker, t.expireMatches) })
	tasks.Go(func() { t.runIDImports(ctx) })
	tasks.Go(func() { t.runUploadSweeps(ctx) })
	for delay := time.Duration(0); wait.Sleep(ctx, delay) == nil; delay = pollInterval {
		if err := t.updateDirectories(ctx); err != nil && ctx.Err() == nil {
			t.Logger.Debug("cannot settle the cluster's directory in the object store yet", "error", err)
		}
	}
}

func (t *Tier) isAvailable() bool {
	return t.Store.HasQuorum() && t.bucket.GetProbeError() == nil && len(t.listOwned()) > 0
}

// isWorker is true of one coordinator. A second one would only repeat its work.
func (t *Tier) isWorker() bool { return t.isAvailable() && t.GetRank() == 0 }

// RankCoordinator counts the peers that precede the coordinator with id and health: first those that reach the object store, by ID.
func RankCoordinator(id string, health *cluster.ObjectStoreHealth, peers []cluster.NodeStatus) (rank int) {
	for _, peer := range peers {
		if other := peer.Load.ObjectStore; other != nil &&
			cmp.Or(cluster.CompareBools(other.IsUnreachable, health.IsUnreachable), cmp.Compare(peer.ID, id)) < 0 {
			rank++
		}
	}
	return rank
}

func (t *Tier) listOwned() []string {
	if owned := t.owned.Load(); owned != nil {
		return *owned
	}
	return nil
}

// nodeDirectories is what the archive nodes know of the cluster's directory.
type nodeDirectories struct {
	// agreed is the directory that at least half of the nodes name, or empty. One node does not suffice, because its disk may be another cluster's.
	agreed string
	// isSettled is true if the nodes that have not reported cannot agree on one.
	isSettled  bool
	uninformed []string
}

// countMajority returns the least number of nodeCount archive nodes that can decide for all.
func countMajority(nodeCount int) int { return max(nodeCount, nodeapi.ReplicaCount)/2 + 1 }

func collectDirectories(reports []membership.Report) (known nodeDirectories) {
	counts, highestCount, silentCount := map[string]int{}, 0, max(len(reports), nodeapi.ReplicaCount)
	requiredCount := (silentCount + 1) / 2 // with more than half, an even split would never agree
	for _, report := range reports {
		health := report.Load.ObjectStore
		if !report.Live || health == nil {
			continue
		} else if silentCount--; !bucket.IsDirectory(health.Directory) {
			known.uninformed = append(known.uninformed, report.ID)
			continue
		}
		counts[health.Directory]++
		if highestCount = max(highestCount, counts[health.Directory]); counts[health.Directory] >= requiredCount {
			known.agreed = health.Directory
		}
	}
	known.isSettled = highestCount+silentCount < requiredCount
	return known
}

// updateDirectories gives a cluster a directory of its own. The archive nodes store its name too, so coordinators
// that have lost etcd own it again.
func (t *Tier) updateDirectories(ctx context.Context) error {
	owned, err := t.Store.ListDirectories(ctx)
	if err != nil {
		return err
	}
	known := collectDirectories(t.ListArchives())
	slices.SortStableFunc(owned, func(a, b string) int { return cluster.CompareBools(b == known.agreed, a == known.agreed) })
	if t.owned.Store(&owned); slices.Contains(owned, known.agreed) {
		t.uploadDirectory.Store(&known.agreed)
	}
	for _, directory := range append([]string{known.agreed}, t.Adopted...) {
		if directory != "" && !slices.Contains(owned, directory) {
			t.Logger.Warn("taking over a directory of the object store", "directory", directory)
			return t.Store.AddDirectory(ctx, directory, false)
		}
	}
	if len(owned) == 0 && known.isSettled && !t.MayLackRecords() {
		return t.Store.AddDirectory(ctx, bucket.NewDirectory(), true)
	} else if len(owned) == 0 {
		return nil
	}
	responses := nodeapi.CallNodes[string](ctx, t.Nodes, known.uninformed, nodeapi.DirectoryPath, owned[0])
	for range known.uninformed {
		err = errors.Join(err, (<-responses).Err)
	}
	return err
}

// GetHealth returns what the coordinator reports of the object store. t may be nil.
func (t *Tier) GetHealth() *cluster.ObjectStoreHealth {
	if t == nil {
		return nil
	}
	health := &cluster.ObjectStoreHealth{URL: t.GetLocation(), IsUnreachable: t.bucket.GetProbeError() != nil}
	if owned := t.listOwned(); len(owned) > 0 {
		health.Directory = owned[0]
	}
	if err := cmp.Or(t.bucket.GetProbeError(), t.moves.getFailure(), t.purges.getFailure(), t.expiries.getFailure()); err != nil {
		health.Error = fmt.Sprintf("%.500s", err)
	}
	return health
}

func (t *Tier) logFailure(err error) {
	t.logLimiter.Do(func() { t.Logger.Warn("a request for the object store failed", "error", err) })
}
