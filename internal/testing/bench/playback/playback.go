// Package playback measures what the player shows and plays in Chromium behind a kernel link. Each trial has
// its own network namespace, cluster and browser. ../README.md defines the figures.
package playback

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sync/errgroup"

	"tuvalo.example/spectator/internal/testing/bench/runner"
)

// VisitCommand is the subcommand of tuvalo-bench that calls RunVisitJob.
const VisitCommand = "visit"

// Workload is what all trials have in common.
type Workload struct {
	// Duration is how long a trial continues after its first picture or sound.
	Duration time.Duration
	// Warmup is the part of Duration that counts only for the first picture and for synchronization.
	Warmup            time.Duration
	KeyframeSizeRatio float64
	HasThirdLayer     bool
	// HasSound gives the match an audio track, and unmutes the player.
	HasSound bool
}

// Options configures Run.
type Options struct {
	Workload
	Runner runner.Options
	Cases  []Case
	// RunCount trials of each case have the seeds from Seed on.
	RunCount, ParallelCount int
	Seed                    uint64
	// TraceDirectory, if set, receives each trial's Trace as JSON.
	TraceDirectory string
}

// Trial is the result of one visit.
type Trial struct {
	Case string `json:"case"`
	Seed uint64 `json:"seed"`
	Figures
}

// Run returns the trials in the order of their cases.
func Run(ctx context.Context, options Options) ([]Trial, error) {
	if options.RunCount < 1 || options.ParallelCount < 1 {
		return nil, fmt.Errorf("runs %d and parallel %d must be at least 1", options.RunCount, options.ParallelCount)
	}
	if options.Warmup < 0 || options.Warmup >= options.Duration {
		return nil, fmt.Errorf("warmup %v must be at least 0 and below duration %v", options.Warmup, options.Duration)
	}
	if err := options.Runner.ApplyDefaults(); err != nil {
		return nil, err
	}
	trials := make([]Trial, len(options.Cases)*options.RunCount)
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(options.ParallelCount)
	for index := range trials {
		job := visitJob{
			Workload: options.Workload, Case: options.Cases[index/options.RunCount],
			Seed: options.Seed + uint64(index%options.RunCount), Binary: options.Runner.Binary,
		}
		group.Go(func() error {
			trace, err := runner.RunIsolated[Trace](ctx, options.Runner, VisitCommand, job)
			if err != nil {
				return fmt.Errorf("case %s with seed %d: %w", job.Case.Name, job.Seed, err)
			}
			trials[index] = Trial{Case: job.Case.Name, Seed: job.Seed, Figures: trace.ComputeFigures(options.Warmup)}
			return writeTrace(options.TraceDirectory, job, trace)
		})
	}
	return trials, group.Wait()
}

func writeTrace(directory string, job visitJob, trace *Trace) error {
	if directory == "" {
		return nil
	}
	data, err := json.Marshal(trace)
	if err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(directory, fmt.Sprintf("%s-%d.json", job.Case.Name, job.Seed)), data, 0o644)
}

// PrintTable writes one row for each trial. Times are in milliseconds.
func PrintTable(output io.Writer, trials []Trial) {
	fmt.Fprintf(output, "%-34s %4s %6s %5s %7s %6s %7s %6s %6s %6s %7s %7s\n",
		"case", "seed", "first", "fps", "frozen", "gap", "uneven", "delay", "added", "sync", "unsync", "silent")
	for _, trial := range trials {
		fmt.Fprintf(output, "%-34s %4d %6.0f %5.1f %6.0f%% %6.0f %7.0f %6.0f %6.0f %6.0f %7d %7.0f\n",
			trial.Case, trial.Seed, trial.FirstPictureMs, trial.FrameRate, 100*trial.FrozenRatio, trial.LongestGapMs,
			trial.UnevennessP95Ms, trial.DelayMs, trial.AddedDelayMs, trial.SyncErrorMaxMs, trial.UnsyncedCount, trial.SilenceMs)
	}
}
