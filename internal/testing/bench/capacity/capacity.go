// Package capacity scales a scenario's audience until it fails, to find the viewers per relay core.
// It compares that with another build, or with nginx and Nchan, under the same frames and viewers.
package capacity

import (
	"context"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"

	"tuvalo.example/spectator/internal/testing/bench/runner"
	"tuvalo.example/spectator/internal/testing/bench/scenario"
)

// System names a server under test.
type System string

// The systems.
const (
	Tuvalo System = "tuvalo"
	// Baseline is another build of Tuvalo.
	Baseline System = "baseline"
	Nchan    System = "nchan"
)

// Options configures Run.
type Options struct {
	// Runner.RelayCores are the cores of every system; selectServerCores has the default.
	Runner runner.Options
	// Scenario is MainJob, LossyAudience, FastViewers, Joins or the path of a scenario file.
	Scenario string
	Network  Network
	// Systems take turns in this order, one trial each, for RunCount searches.
	Systems  []System
	RunCount int
	// BaselineBinary is the tuvalo program of Baseline.
	BaselineBinary string
	// IgnoresLateFrames treats Tuvalo like Baseline, whose late frames fail no trial.
	IgnoresLateFrames bool
	// PeerCongestionControl is part of Nchan's host settings on the WAN, because it cannot choose one per socket.
	PeerCongestionControl string
	// Guesses holds the viewers per core of a system's first trial. The default is the scenario's own count.
	Guesses map[System]float64
	// ViewerCount, if not 0, replaces each search with one trial.
	ViewerCount int
	// PrintsPhases adds where each trial's time went to Runner.Progress.
	PrintsPhases bool
}

// Report is the JSON report of the capacity command.
type Report struct {
	Scenario    string  `json:"scenario"`
	ServerCores []int   `json:"server_cores"`
	Network     Network `json:"network"`
	// ViewersPerCore lists the result of each search. It counts every relay's cores, also those of one that is killed.
	ViewersPerCore map[System][]float64 `json:"viewers_per_core,omitempty"`
	// JoinsPerCoreSecond has the same results of the scenario Joins, as a rate.
	JoinsPerCoreSecond map[System][]float64 `json:"joins_per_core_second,omitempty"`
	// MedianRatio is Tuvalo's median over Nchan's, and BaselineRatio over Baseline's.
	MedianRatio   float64 `json:"median_ratio,omitempty"`
	BaselineRatio float64 `json:"baseline_ratio,omitempty"`
	// HalfPeerCapacity holds each system's trial at half of Nchan's median.
	HalfPeerCapacity map[System]Trial `json:"half_peer_capacity,omitempty"`
	// Warnings name the searches whose result is only a lower bound.
	Warnings []string `json:"warnings,omitempty"`
	Trials   []Trial  `json:"trials"`
}

// benchmark is the state of one Run.
type benchmark struct {
	Options
	workload *scenario.Scenario
	report   Report
}

// Run performs the trials. With an error it also returns the report so far, if any.
func Run(ctx context.Context, options Options) (*Report, error) {
	b, err := newBenchmark(options)
	if err != nil {
		return nil, err
	}
	runRound := b.runSearches
	if b.ViewerCount > 0 {
		runRound = b.runFixedTrials
	}
	for run := 1; run <= b.RunCount; run++ {
		if err := runRound(ctx, run); err != nil {
			return &b.report, err
		}
	}
	b.report.MedianRatio, b.report.BaselineRatio = b.report.getRatio(Nchan), b.report.getRatio(Baseline)
	return &b.report, b.compareAtHalfPeerCapacity(ctx)
}

func newBenchmark(options Options) (*benchmark, error) {
	workload, err := loadWorkload(options.Scenario)
	if err != nil {
		return nil, err
	}
	if err := options.validate(workload); err != nil {
		return nil, err
	}
	if options.Runner.Progress == nil {
		options.Runner.Progress = io.Discard
	}
	if err := divideCores(&options.Runner, runner.ListCores(), workload.Cluster); err != nil {
		return nil, err
	}
	return &benchmark{Options: options, workload: workload, report: Report{
		Scenario: workload.Name, ServerCores: options.Runner.RelayCores, Network: options.Network,
		ViewersPerCore: map[System][]float64{}, JoinsPerCoreSecond: map[System][]float64{},
	}}, nil
}

func (o *Options) validate(workload *scenario.Scenario) error {
	for system, guess := range o.Guesses {
		if !slices.Contains(o.Systems, system) || !(guess >= 1 && guess <= maxViewerCount) {
			return fmt.Errorf("--guess is %s=%v; expected one of %v, and 1 to %d", system, guess, o.Systems, maxViewerCount)
		}
	}
	switch {
	case o.RunCount < 1:
		return fmt.Errorf("--runs is %d; expected at least 1", o.RunCount)
	case o.ViewerCount != 0 && (o.ViewerCount < viewerCountStep || o.ViewerCount > maxViewerCount):
		return fmt.Errorf("--viewers is %d; expected %d to %d", o.ViewerCount, viewerCountStep, maxViewerCount)
	case o.Network == WAN && os.Geteuid() != 0:
		return fmt.Errorf("--network %s needs root; --network %s does not", WAN, Loopback)
	case !slices.Contains(o.Systems, Nchan):
		return nil
	case workload.Cluster.Relays != 1 || len(workload.Faults) > 0:
		return fmt.Errorf("--peer %s needs a scenario with one relay and no faults, such as %s", Nchan, FastViewers)
	}
	_, err := findNginx()
	return err
}

func (b *benchmark) runFixedTrials(ctx context.Context, run int) error {
	for _, system := range b.Systems {
		if _, err := b.runTrial(ctx, system, run, b.ViewerCount); err != nil {
			return err
		}
	}
	return nil
}

// runSearches alternates the systems' trials, so that a change of the machine's speed affects them alike.
func (b *benchmark) runSearches(ctx context.Context, run int) error {
	searches := map[System]*search{}
	for _, system := range b.Systems {
		searches[system] = b.startSearch(system)
	}
	for pending := slices.Clone(b.Systems); len(pending) > 0; pending = pending[1:] {
		system := pending[0]
		trial, err := b.runTrial(ctx, system, run, searches[system].getNextCount())
		if err != nil {
			return err
		}
		searches[system].recordTrial(trial.Passed)
		if searches[system].isDone {
			b.recordResult(&trial, searches[system].highestPass)
		} else {
			pending = append(pending, system)
		}
	}
	return nil
}

func (b *benchmark) startSearch(system System) *search {
	guess := b.Guesses[system]
	if earlier := b.report.ViewersPerCore[system]; len(earlier) > 0 {
		guess = getMedian(earlier)
	}
	coreCount := float64(len(b.Runner.RelayCores))
	if guess > 0 {
		return newSearch(guess*coreCount, fineStep)
	}
	scenarioCoreCount := float64(b.workload.Cluster.Relays * b.workload.Cluster.RelayCores)
	return newSearch(float64(b.workload.CountViewers())*coreCount/scenarioCoreCount, coarseStep)
}

// recordResult takes the trial that ended a search.
func (b *benchmark) recordResult(last *Trial, viewerCount int) {
	r, system := &b.report, last.System
	if !last.Valid {
		r.Warnings = append(r.Warnings, fmt.Sprintf(
			"run %d of %s is a lower bound: the load generator could not offer more than %d viewers", last.Run, system, viewerCount))
	}
	viewersPerCore := float64(viewerCount) / float64(len(r.ServerCores))
	r.ViewersPerCore[system] = append(r.ViewersPerCore[system], viewersPerCore)
	if r.Scenario == Joins {
		r.JoinsPerCoreSecond[system] = append(r.JoinsPerCoreSecond[system], viewersPerCore*getJoinRate(b.workload))
	}
}

func (b *benchmark) compareAtHalfPeerCapacity(ctx context.Context) (err error) {
	viewerCount := int(getMedian(b.report.ViewersPerCore[Nchan]) * float64(len(b.Runner.RelayCores)) / 2)
	if viewerCount == 0 {
		return nil
	}
	b.report.HalfPeerCapacity = map[System]Trial{}
	for _, system := range b.Systems {
		if b.report.HalfPeerCapacity[system], err = b.runTrial(ctx, system, b.RunCount+1, viewerCount); err != nil {
			return err
		}
	}
	return nil
}

// getRatio returns Tuvalo's median over that of other, or 0 if other has none.
func (r *Report) getRatio(other System) float64 {
	if median := getMedian(r.ViewersPerCore[other]); median > 0 {
		return getMedian(r.ViewersPerCore[Tuvalo]) / median
	}
	return 0
}

// PrintSummary writes the results of the searches as text.
func (r *Report) PrintSummary(output io.Writer) {
	results, unit := r.ViewersPerCore, "viewers per core"
	if len(r.JoinsPerCoreSecond) > 0 {
		results, unit = r.JoinsPerCoreSecond, "joins per second and core"
	}
	for _, system := range slices.Sorted(maps.Keys(results)) {
		fmt.Fprintf(output, "%-8s %s: median %.0f, runs %.0f\n", system, unit, getMedian(results[system]), results[system])
	}
	for _, other := range []System{Baseline, Nchan} {
		if ratio := r.getRatio(other); ratio > 0 {
			fmt.Fprintf(output, "%s over %s, ratio of the medians: %.2f\n", Tuvalo, other, ratio)
		}
	}
	for _, warning := range r.Warnings {
		fmt.Fprintln(output, "warning:", warning)
	}
}

// getMedian returns 0 if values is empty.
func getMedian(values []float64) float64 {
	if len(values) == 0 {
		return 0
	}
	sorted := slices.Sorted(slices.Values(values))
	return (sorted[(len(sorted)-1)/2] + sorted[len(sorted)/2]) / 2
}
