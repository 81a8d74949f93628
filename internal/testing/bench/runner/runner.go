// Package runner executes a scenario: it starts this host's nodes, encoders and
// viewers as processes, injects its faults, and records a report.Shard. A run on
// one machine is a run with one shard.
package runner

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"syscall"

	"tuvalo.example/spectator/internal/testing/bench/network"
	"tuvalo.example/spectator/internal/testing/bench/report"
	"tuvalo.example/spectator/internal/testing/bench/scenario"
)

// Options are the settings of a run that are not part of its scenario. The zero value is valid.
type Options struct {
	// Binary is the tuvalo program. The default is the one beside this program.
	Binary string
	// WorkerBinary is the tuvalo-bench program. The default is this program.
	WorkerBinary string
	// DataDirectory is where the run creates and removes its temporary directory.
	// The default is the system's.
	DataDirectory string
	// LogDirectory, if set, keeps the log of every node and worker.
	LogDirectory string
	// NoPinning lets relays share all cores, as is better on a machine with other work.
	NoPinning bool
	// RelayCores, if set, are divided among the relays in order. OtherCores, if set, run everything else.
	RelayCores, OtherCores []int
	// RelayEnvironment holds further NAME=VALUE entries for relays.
	RelayEnvironment []string
	// Progress, if set, receives a line for each phase, fault and few seconds.
	Progress io.Writer
}

// Run executes a scenario on this machine and judges it. An error means that the
// run did not finish; a run that found violations is not an error.
func Run(ctx context.Context, source *scenario.Scenario, options Options) (*report.Report, error) {
	shard, err := RunShard(ctx, source, nil, options)
	if err != nil {
		return nil, err
	}
	return report.Merge([]*report.Shard{shard})
}

// RunShard executes this host's part of a scenario. A nil layout puts everything on this host.
func RunShard(ctx context.Context, source *scenario.Scenario, layout *Layout, options Options) (*report.Shard, error) {
	if err := report.CheckPaths(source); err != nil {
		return nil, err
	}
	if slices.ContainsFunc(source.Matches, func(group scenario.MatchGroup) bool { return group.Uplink != "" }) {
		return nil, errors.New("this build cannot run a match group with uplink")
	}
	if layout != nil {
		if err := layout.validate(source); err != nil {
			return nil, err
		}
	}
	if err := options.applyDefaults(); err != nil {
		return nil, err
	}
	directory, err := os.MkdirTemp(options.DataDirectory, "tuvalo-bench-")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(directory)
	if layout == nil && needsNamespaces(source) && !network.IsIsolated() {
		return runIsolated(ctx, source, options, directory)
	}
	return (&shardRun{scenario: source, layout: layout, options: options, directory: directory}).execute(ctx)
}

func needsNamespaces(source *scenario.Scenario) bool {
	return needsPacketFilter(source) || source.HasKernelLinks()
}

func needsPacketFilter(source *scenario.Scenario) bool {
	return slices.ContainsFunc(source.Faults, func(fault scenario.Fault) bool { return fault.Action.NeedsPacketFilter() })
}

func (o *Options) applyDefaults() (err error) {
	if o.Progress == nil {
		o.Progress = io.Discard
	}
	if o.WorkerBinary == "" {
		if o.WorkerBinary, err = os.Executable(); err != nil {
			return err
		}
	}
	if o.Binary == "" {
		o.Binary = filepath.Join(filepath.Dir(o.WorkerBinary), "tuvalo")
	}
	if o.Binary, err = filepath.Abs(o.Binary); err == nil {
		_, err = exec.LookPath(o.Binary)
	}
	if err != nil {
		return fmt.Errorf("%w; build both programs with 'go build -o bin/ ./cmd/...', or pass --binary", err)
	}
	return nil
}

// runIsolated repeats RunShard in a child process with its own network namespace.
func runIsolated(ctx context.Context, source *scenario.Scenario, options Options, directory string) (*report.Shard, error) {
	jobPath, outputPath := filepath.Join(directory, "shard.job"), filepath.Join(directory, "shard.output")
	command := exec.CommandContext(ctx, options.WorkerBinary, WorkerCommand, jobPath)
	command.Stderr = options.Progress
	command.Cancel = func() error { return command.Process.Signal(syscall.SIGTERM) }
	options.Progress, options.DataDirectory = nil, directory
	work := job{ScenarioName: source.Name, ScenarioSource: source.Source, Seed: source.Seed, OutputPath: outputPath, Shard: &options}
	if err := errors.Join(network.IsolateCommand(command), report.WriteGobFile(jobPath, work)); err != nil {
		return nil, err
	}
	runtime.LockOSThread() // The child gets SIGTERM when this thread exits.
	defer runtime.UnlockOSThread()
	if err := command.Start(); err != nil {
		return nil, fmt.Errorf("kernel_link, partition, throttle and saturate need root, or permission to create user namespaces: %w", err)
	}
	if err := command.Wait(); err != nil {
		return nil, errors.Join(context.Cause(ctx), fmt.Errorf("the run in its network namespace failed: %w", err))
	}
	return report.ReadGobFile[report.Shard](outputPath)
}
