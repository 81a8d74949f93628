// Package history fills a cluster with finished matches, and measures on real processes whether they slow it down.
// scenarios/README.md describes the phases.
package history

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"time"

	"tuvalo.example/spectator/internal/archive/nodeapi"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/objectstore"
	"tuvalo.example/spectator/internal/objectstore/bucket"
)

// Options configures Run. Every field is required.
type Options struct {
	// Binary is the path of the tuvalo program.
	Binary string
	// Directory holds the nodes' data and logs. If an earlier run has filled it, Run uses those matches.
	Directory                string
	MatchCount, ArchiveCount int
	// Phases are names in ListPhases. They run in that function's order.
	Phases []string
	// Window is the duration of each measurement of latency or CPU, and PhaseTimeout bounds each phase.
	Window, PhaseTimeout time.Duration
	Output               io.Writer
	// ObjectStore alone is optional. With it, the finished matches are in the bucket, and only the interrupted ones on the nodes.
	ObjectStore objectstore.Config
}

// manifest is the file by which a later run recognizes a filled directory.
type manifest struct {
	dataset
	ArchiveCount int         `json:"archive_count"`
	Addresses    addressBook `json:"addresses"`
	// ObjectStore is the URL of the bucket, and ObjectDirectory the cluster's directory in it.
	ObjectStore     string `json:"object_store,omitempty"`
	ObjectDirectory string `json:"object_directory,omitempty"`
}

type benchmark struct {
	Options
	*deployment
	dataset
	report Report
	// emptyLatencies are those of a cluster without history.
	emptyLatencies *requestLatencies
}

type phase struct {
	name string
	run  func(*benchmark, context.Context) error
}

var phases = []phase{
	{"cold-start", (*benchmark).measureColdStart},
	{"idle", (*benchmark).measureIdleUsage},
	{"requests", (*benchmark).measureLivePath},
	{"lists", (*benchmark).measureLists},
	{"restart", (*benchmark).measureRestarts},
	{"saving", (*benchmark).measureSavingPause},
	{"expiry", (*benchmark).measureExpiry},
	{"upload", (*benchmark).measureUpload},
	{"backup", (*benchmark).measureBackup},
	{"empty-disk", (*benchmark).measureEmptyDisk},
	{"decommission", (*benchmark).measureDecommission},
	{"restore", (*benchmark).measureRestore},
}

// ListPhases returns the names of all phases in the order in which they run.
func ListPhases() (names []string) {
	for _, listed := range phases {
		names = append(names, listed.name)
	}
	return names
}

// Run returns an error only if it could not start the filled cluster. A phase that fails is in the report.
func Run(ctx context.Context, options Options) (*Report, error) {
	if options.MatchCount < minRoundCount || options.ArchiveCount < nodeapi.ReplicaCount {
		return nil, fmt.Errorf("%d matches and %d archive nodes are too few; the least are %d and %d",
			options.MatchCount, options.ArchiveCount, minRoundCount, nodeapi.ReplicaCount)
	}
	b := &benchmark{Options: options}
	b.report = Report{MatchCount: options.MatchCount, ArchiveCount: options.ArchiveCount, CoreCount: runtime.NumCPU()}
	if slices.Contains(options.Phases, "requests") {
		if err := b.measureEmptyCluster(ctx); err != nil {
			return nil, fmt.Errorf("measure the empty cluster: %w", err)
		}
	}
	err := b.openDirectory(ctx)
	if b.deployment != nil {
		defer b.close()
	}
	if err != nil {
		return nil, err
	}
	for _, next := range phases {
		if slices.Contains(options.Phases, next.name) && ctx.Err() == nil {
			phaseContext, cancel := context.WithTimeout(ctx, options.PhaseTimeout)
			err := b.Start(phaseContext)
			if err == nil {
				err = next.run(b, phaseContext)
			}
			if cancel(); err != nil {
				b.addMeasurement(Measurement{Name: next.name, Error: err.Error()})
			}
		}
	}
	return &b.report, ctx.Err()
}

func (b *benchmark) addMeasurement(m Measurement) { b.report.AddMeasurement(b.Output, m) }

// measureDuration reports the seconds that action takes, unless it fails. limit is 0 if there is none.
func (b *benchmark) measureDuration(name string, limit time.Duration, action func() error) error {
	startedAt := time.Now()
	if err := action(); err != nil {
		return fmt.Errorf("%s is over %.0f: %w", name, time.Since(startedAt).Seconds(), err)
	}
	b.addMeasurement(Measurement{Name: name, Value: time.Since(startedAt).Seconds(), Max: limit.Seconds()})
	return nil
}

func (b *benchmark) getManifestPath() string { return filepath.Join(b.Directory, "filled.json") }

// openDirectory sets the deployment and the dataset.
func (b *benchmark) openDirectory(ctx context.Context) error {
	filled := manifest{dataset: dataset{b.Options.MatchCount, time.Now().UTC()}, ArchiveCount: b.ArchiveCount, Addresses: addressBook{}}
	content, err := os.ReadFile(b.getManifestPath())
	isEmpty := errors.Is(err, fs.ErrNotExist)
	if err == nil {
		err = json.Unmarshal(content, &filled)
	} else if b.ObjectStore.URL != "" {
		filled.ObjectStore, filled.ObjectDirectory = b.ObjectStore.URL, bucket.NewDirectory()
	}
	switch entries, _ := os.ReadDir(b.Directory); { // newDeployment creates it
	case isEmpty && len(entries) > 0:
		return fmt.Errorf("%s is neither empty nor filled by an earlier run", b.Directory)
	case err != nil && !isEmpty:
		return err
	case filled.MatchCount != b.Options.MatchCount || filled.ArchiveCount != b.ArchiveCount || filled.ObjectStore != b.ObjectStore.URL:
		return fmt.Errorf("%s has %d matches on %d archive nodes and the object store %q",
			b.Directory, filled.MatchCount, filled.ArchiveCount, filled.ObjectStore)
	}
	b.dataset = filled.dataset
	if b.deployment, err = newDeployment(&b.Options, b.Directory, filled.Addresses, filled.ObjectDirectory); err != nil || !isEmpty {
		return err
	}
	if err := b.measureDuration("fill_s", 0, func() error {
		if filled.ObjectStore != "" {
			if err := b.fillBucket(ctx, filled.ObjectDirectory); err != nil {
				return err
			}
		}
		return b.fillNodes(ctx, b.Nodes[0], b.ListNodes(cluster.RoleArchive), filled.ObjectDirectory)
	}); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, b.PhaseTimeout)
	defer cancel()
	if err := b.measureDuration("first_start_s", 0, func() error { return b.Start(ctx) }); err != nil {
		return err
	}
	content, err = json.Marshal(filled)
	return errors.Join(err, b.checkReplays(ctx), os.WriteFile(b.getManifestPath(), content, 0o644))
}

func (b *benchmark) measureEmptyCluster(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, b.PhaseTimeout)
	defer cancel()
	directory, err := os.MkdirTemp(filepath.Dir(b.Directory), "empty-cluster") // on the same file system
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	options := b.Options
	if options.ObjectStore.URL != "" {
		options.ObjectStore.URL = options.ObjectStore.GetLocation() + "/empty"
	}
	empty, err := newDeployment(&options, directory, addressBook{}, "")
	if err != nil {
		return err
	}
	defer empty.close()
	if err = empty.Start(ctx); err == nil {
		err = empty.waitForHealth(ctx, 0)
	}
	if err == nil {
		b.emptyLatencies, err = empty.measureRequests(ctx, b.Window, func(id string) string { return id })
	}
	return err
}
