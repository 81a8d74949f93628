// Package catalog keeps the coordinators' match records consistent with the archive nodes,
// which are the authority on what was saved and deleted. It copies each record to them, imports the
// matches that etcd lacks, restores backups, makes deletions durable and forgets old deleted records. Every
// write is a compare-and-swap, so all coordinators run it. See internal/coordinator/README.md.
package catalog

import (
	"context"
	"errors"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"
	"golang.org/x/time/rate"

	"tuvalo.example/spectator/internal/cluster/membership"
	"tuvalo.example/spectator/internal/coordinator/store"
	"tuvalo.example/spectator/internal/node/wait"
)

const (
	pollInterval = 200 * time.Millisecond
	// pauseFactor limits the share of time that reconciliations take while one node keeps failing.
	pauseFactor = 2
	// Without a reason for a reconciliation, the pause after one is minPause plus pausePerCopy for each copy that it has read.
	minPause     = 2 * time.Second
	pausePerCopy = 3 * time.Millisecond
	// writeConcurrency lets raft batch writes without crowding out grants.
	writeConcurrency = 32
)

// Config configures a Catalog. Every field is required.
type Config struct {
	Store *store.Store
	Nodes NodeClient
	// ListArchives returns the archive nodes that were not removed, live or not.
	ListArchives func() []membership.Report
	// GetRank counts the working coordinators that precede this one.
	GetRank func() int
	// DeletedRecordLimit is the number of deleted matches whose records stay.
	DeletedRecordLimit int
	// Objects alone is optional. It is nil without an object store.
	Objects ObjectStore
	Logger  *slog.Logger
}

// Catalog is safe for concurrent use.
type Catalog struct {
	Config
	importedCount atomic.Int64
	otherGrantLog rate.Sometimes
	lookups       singleflight.Group
	passMutex     sync.Mutex // serializes ImportMatches

	queueMutex sync.Mutex
	queues     map[string]*copyQueue // by node

	mutex sync.Mutex
	// compared holds the live nodes whose inventories a reconciliation has imported.
	compared map[comparison]bool
	// comparedLoadCounts holds, by node, the Store.LoadCount of the last such reconciliation.
	comparedLoadCounts map[string]uint64
}

// comparison identifies both sides of a reconciliation. Either can have lost data when its number changes.
type comparison struct {
	node                string
	instance, loadCount uint64
}

// New returns a Catalog that imports nothing by itself until Run.
func New(config Config) *Catalog {
	return &Catalog{
		Config: config, compared: map[comparison]bool{}, comparedLoadCounts: map[string]uint64{},
		queues: map[string]*copyQueue{}, otherGrantLog: rate.Sometimes{Interval: time.Minute},
	}
}

// ImportedCount returns the number of records that this coordinator has created or corrected.
func (c *Catalog) ImportedCount() int64 { return c.importedCount.Load() }

// ListPendingNodes returns the live archive nodes that may hold matches without a record.
func (c *Catalog) ListPendingNodes() (ids []string) {
	current := c.listComparisons()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	maps.DeleteFunc(c.compared, func(old comparison, _ bool) bool { return !slices.Contains(current, old) })
	for _, candidate := range current {
		if !c.compared[candidate] {
			ids = append(ids, candidate.node)
		}
	}
	return ids
}

func (c *Catalog) listComparisons() (comparisons []comparison) {
	for _, report := range c.ListArchives() {
		if report.Live {
			comparisons = append(comparisons, comparison{report.ID, report.Instance, c.Store.LoadCount()})
		}
	}
	return comparisons
}

// Run repeats ImportMatches until ctx ends: at once after a node or etcd has restarted, and
// otherwise slowly, for the frames that an origin saves after its match's record was lost.
func (c *Catalog) Run(ctx context.Context) {
	logLimiter := rate.Sometimes{Interval: time.Minute}
	var tasks sync.WaitGroup
	defer tasks.Wait()
	tasks.Go(func() { c.maintainTombstones(ctx) })
	tasks.Go(func() { c.sendCopies(ctx) })
	var dueAt time.Time
	for pause := pollInterval; wait.Sleep(ctx, pause) == nil; {
		startedAt, storeError := time.Now(), c.Store.CheckWritable()
		isDue := len(c.ListPendingNodes()) > 0 || startedAt.After(dueAt) || errors.Is(storeError, store.ErrFull)
		if isDue && !errors.Is(storeError, store.ErrNoQuorum) {
			readCount, err := c.runReconciliation(ctx)
			if dueAt = time.Now().Add(minPause + time.Duration(readCount)*pausePerCopy); errors.Is(err, store.ErrIndexLoading) {
				startedAt = time.Now() // it has only waited
			} else if err != nil && ctx.Err() == nil {
				logLimiter.Do(func() { c.Logger.Warn("cannot compare all match records with the archive nodes", "error", err) })
			}
		}
		pause = pollInterval + pauseFactor*time.Since(startedAt)
	}
}

// ImportMatches returns nil once every match on a live archive node has a current record.
func (c *Catalog) ImportMatches(ctx context.Context) error {
	_, err := c.runReconciliation(ctx)
	return err
}
