package main

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"time"

	"tuvalo.example/spectator/internal/objectstore"
	"tuvalo.example/spectator/internal/testing/bench/history"
	"tuvalo.example/spectator/internal/testing/bench/runner"
)

type historyCommand struct {
	Matches      int                `required:"" placeholder:"N" help:"Number of finished matches. A million need about 9 GB."`
	Archives     int                `default:"3" help:"Number of archive nodes."`
	Phases       []string           `enum:"${history_phases}" default:"cold-start,idle,requests,lists,restart,saving,expiry,upload" help:"What to measure, of ${history_phases}. The default has every phase with a limit."`
	Window       time.Duration      `default:"20s" help:"Duration of each measurement of latency or CPU."`
	PhaseTimeout time.Duration      `default:"1h" help:"A phase that takes longer fails."`
	ObjectStore  objectstore.Config `embed:""`
	clusterFlags
}

func (c *historyCommand) Run(ctx context.Context) error {
	return c.runMeasurements(func(binary, directory string) (*history.Report, error) {
		return history.Run(ctx, history.Options{
			Binary: binary, Directory: directory, MatchCount: c.Matches, ArchiveCount: c.Archives,
			Phases: c.Phases, Window: c.Window, PhaseTimeout: c.PhaseTimeout, Output: os.Stdout, ObjectStore: c.ObjectStore,
		})
	})
}

// clusterFlags are those of the commands that measure a cluster of their own.
type clusterFlags struct {
	Binary        string `placeholder:"PATH" help:"The tuvalo program. Default: the one beside this program."`
	DataDirectory string `name:"data-dir" placeholder:"DIR" help:"Keep the nodes' data and logs in this directory. A later run of history uses them without another fill. Default: a temporary one."`
	reportFlags
}

// runMeasurements writes the report of measure, and returns an error unless it is within its limits.
func (c *clusterFlags) runMeasurements(measure func(binary, directory string) (*history.Report, error)) (err error) {
	programs := runner.Options{Binary: c.Binary}
	if err := programs.ApplyDefaults(); err != nil {
		return err
	} else if err := truncateOutput(c.Report); err != nil {
		return err
	}
	if c.DataDirectory == "" {
		if c.DataDirectory, err = os.MkdirTemp("", "tuvalo-bench"); err != nil {
			return err
		}
		defer os.RemoveAll(c.DataDirectory)
	}
	result, err := measure(programs.Binary, filepath.Clean(c.DataDirectory))
	if result == nil {
		return err
	} else if !result.HasPassed() {
		err = errors.Join(err, errors.New("a limit was missed"))
	}
	return errors.Join(err, c.writeJSON(result))
}
