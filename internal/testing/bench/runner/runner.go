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
	"time"

	"tuvalo.example/spectator/deploy"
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
	// NoHostSettings leaves out the settings of deploy/, which nodes otherwise get in a run with kernel_link:
	// the sysctl values, the receive batches and the relays' --public-device.
	NoHostSettings bool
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
	if layout != nil {
		if err := layout.validate(source); err != nil {
			return nil, err
		}
	}
	if err := options.ApplyDefaults(); err != nil {
		return nil, err
	}
	if layout == nil && needsNamespaces(source) && !network.IsIsolated() {
		work := job{ScenarioName: source.Name, ScenarioSource: source.Source, Seed: source.Seed, Shard: new(options)}
		work.Shard.Progress = nil
		return RunIsolated[report.Shard](ctx, options, WorkerCommand, work)
	}
	directory, err := os.MkdirTemp(options.DataDirectory, "tuvalo-bench-")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(directory)
	return (&shardRun{scenario: source, layout: layout, options: options, directory: directory}).execute(ctx)
}

func needsNamespaces(source *scenario.Scenario) bool {
	return needsPacketFilter(source) || source.HasKernelLinks() || source.HasUplinks()
}

func needsPacketFilter(source *scenario.Scenario) bool {
	return slices.ContainsFunc(source.Faults, func(fault scenario.Fault) bool { return fault.Action.NeedsPacketFilter() })
}

// GetHostSettings returns the sysctl values for the namespace of a server.
func (o *Options) GetHostSettings() map[string]string {
	if o.NoHostSettings {
		return nil
	}
	return deploy.GetHostSettings()
}

// GetPollInterval returns network.Config.PollInterval for the namespace of a pinned server.
func (o *Options) GetPollInterval() time.Duration {
	if o.NoHostSettings {
		return time.Millisecond // a network card's own interrupt moderation
	}
	return deploy.ReceiveBatchInterval
}

// ApplyDefaults fills in the programs and Progress, and fails if Binary does not exist.
func (o *Options) ApplyDefaults() (err error) {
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

// GetOutputPath returns the file for the result of the job at jobPath.
func GetOutputPath(jobPath string) string { return jobPath + ".output" }

// RunIsolated runs a subcommand of tuvalo-bench in an empty network namespace. Its argument is
// a gob file with work, and it writes an Output to the GetOutputPath of that file.
func RunIsolated[Output any](ctx context.Context, options Options, subcommand string, work any) (*Output, error) {
	if err := options.ApplyDefaults(); err != nil {
		return nil, err
	}
	directory, err := os.MkdirTemp(options.DataDirectory, "tuvalo-bench-")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(directory)
	jobPath := filepath.Join(directory, "isolated.job")
	command := exec.CommandContext(ctx, options.WorkerBinary, subcommand, jobPath)
	command.Stderr = options.Progress
	command.Cancel = func() error { return command.Process.Signal(syscall.SIGTERM) }
	if err := errors.Join(network.IsolateCommand(command), report.WriteGobFile(jobPath, work)); err != nil {
		return nil, err
	}
	runtime.LockOSThread() // The child gets SIGTERM when this thread exits.
	defer runtime.UnlockOSThread()
	if err := command.Start(); err != nil {
		return nil, fmt.Errorf("kernel links, partition, throttle and saturate need root, or permission to create user namespaces: %w", err)
	}
	if err := command.Wait(); err != nil {
		return nil, errors.Join(context.Cause(ctx), fmt.Errorf("the run in its network namespace failed: %w", err))
	}
	return report.ReadGobFile[Output](GetOutputPath(jobPath))
}
