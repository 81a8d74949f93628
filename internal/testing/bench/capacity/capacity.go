// Package capacity finds the largest audience that a relay's pinned cores hold,
// and compares it with nginx and Nchan under the same frames and viewers.
package capacity

import (
	"context"
	"fmt"
	"io"
	"os"
	"slices"

	"tuvalo.example/spectator/internal/testing/bench/monitor"
	"tuvalo.example/spectator/internal/testing/bench/runner"
)

// System names a server under test.
type System string

// The systems.
const (
	Tuvalo System = "tuvalo"
	Nchan  System = "nchan"
)

const (
	defaultServerCoreCount = 2
	// initialViewersPerCore is where a system's first search starts.
	initialViewersPerCore    = 1500
	initialWANViewersPerCore = 800
	// maxViewerCount keeps the server within 20,000 descriptors.
	maxViewerCount = 19_000
)

// Options configures Run.
type Options struct {
	// Runner.RelayCores are the cores of either server; selectServerCores has the default.
	Runner  runner.Options
	Network Network
	// PeerCongestionControl is part of Nchan's host settings on the WAN, because it cannot choose one per socket.
	PeerCongestionControl string
	// Systems take turns in this order, RunCount times.
	Systems  []System
	RunCount int
	// ViewerCount, if not 0, replaces each search with one trial.
	ViewerCount int
	// Mixed gives a third of the viewers phone links, and all a mean session of 60 s.
	Mixed bool
	// NoStandby leaves out the standby connection that each viewer otherwise opens to the same relay.
	NoStandby bool
}

// Report is the JSON report of the capacity command.
type Report struct {
	ServerCores []int   `json:"server_cores"`
	Network     Network `json:"network"`
	Mixed       bool    `json:"mixed_audience"`
	// ViewersPerCore lists the result of each search.
	ViewersPerCore map[System][]float64 `json:"viewers_per_core,omitempty"`
	// MedianRatio is Tuvalo's median over Nchan's.
	MedianRatio float64 `json:"median_ratio,omitempty"`
	// HalfPeerCapacity holds each system's trial at half of Nchan's median.
	HalfPeerCapacity map[System]Trial `json:"half_peer_capacity,omitempty"`
	// Warnings name the searches whose result is only a lower bound.
	Warnings []string `json:"warnings,omitempty"`
	Trials   []Trial  `json:"trials"`
}

// benchmark is the state of one Run.
type benchmark struct {
	Options
	report Report
}

// Run performs the trials. With an error it also returns the report so far, if any.
func Run(ctx context.Context, options Options) (*Report, error) {
	if err := options.applyDefaults(); err != nil {
		return nil, err
	}
	b := &benchmark{Options: options, report: Report{
		ServerCores: options.Runner.RelayCores, Network: options.Network, Mixed: options.Mixed, ViewersPerCore: map[System][]float64{},
	}}
	for run := 1; run <= b.RunCount; run++ {
		for _, system := range b.Systems {
			var err error
			if b.ViewerCount > 0 {
				_, err = b.runTrial(ctx, system, run, b.ViewerCount)
			} else {
				err = b.runSearch(ctx, system, run)
			}
			if err != nil {
				return &b.report, err
			}
		}
	}
	return &b.report, b.compareWithPeer(ctx)
}

func (o *Options) applyDefaults() error {
	switch {
	case o.RunCount < 1:
		return fmt.Errorf("--runs is %d; expected at least 1", o.RunCount)
	case o.ViewerCount != 0 && (o.ViewerCount < viewerCountStep || o.ViewerCount > maxViewerCount):
		return fmt.Errorf("--viewers is %d; expected %d to %d", o.ViewerCount, viewerCountStep, maxViewerCount)
	case o.Network == WAN && os.Geteuid() != 0:
		return fmt.Errorf("--network %s needs root", WAN)
	case o.Mixed && slices.Contains(o.Systems, Nchan):
		return fmt.Errorf("--mixed cannot be combined with --peer %s, which drops no frames for weak viewers", Nchan)
	}
	if o.Runner.Progress == nil {
		o.Runner.Progress = io.Discard
	}
	if err := divideCores(&o.Runner, runner.ListCores()); err != nil || !slices.Contains(o.Systems, Nchan) {
		return err
	}
	_, err := findNginx()
	return err
}

func divideCores(options *runner.Options, available []int) error {
	for _, core := range slices.Concat(options.RelayCores, options.OtherCores) {
		if !slices.Contains(available, core) {
			return fmt.Errorf("core %d is not one of this process's cores %v", core, available)
		}
	}
	if len(options.RelayCores) == 0 {
		options.RelayCores = selectServerCores(available, monitor.CountDeviceInterrupts())
	}
	options.RelayCores = slices.Compact(slices.Sorted(slices.Values(options.RelayCores)))
	if len(options.OtherCores) == 0 {
		options.OtherCores = available
	}
	options.OtherCores = slices.DeleteFunc(slices.Clone(options.OtherCores), func(core int) bool { return slices.Contains(options.RelayCores, core) })
	if len(options.OtherCores) == 0 {
		return fmt.Errorf("server cores %v leave no core for the load generator; use a larger Linux machine or fewer --server-cores", options.RelayCores)
	}
	return nil
}

// selectServerCores returns the last cores of available that have had no more than their share
// of the device interrupts. A disk's interrupts would charge the archive nodes' writes to the server.
func selectServerCores(available []int, interruptCounts map[int]int) []int {
	total := 0
	for _, count := range interruptCounts {
		total += count
	}
	isInterrupted := func(core int) bool { return interruptCounts[core]*len(interruptCounts) > total }
	for end := len(available); end >= defaultServerCoreCount; end -= defaultServerCoreCount {
		if cores := available[end-defaultServerCoreCount : end]; !slices.ContainsFunc(cores, isInterrupted) {
			return cores
		}
	}
	return available[max(len(available)-defaultServerCoreCount, 0):]
}

func (b *benchmark) runSearch(ctx context.Context, system System, run int) error {
	coreCount := float64(len(b.Runner.RelayCores))
	guess, step := initialViewersPerCore*coreCount, coarseStep
	if b.Network == WAN {
		guess = initialWANViewersPerCore * coreCount
	}
	if earlier := b.report.ViewersPerCore[system]; len(earlier) > 0 {
		guess, step = getMedian(earlier)*coreCount, fineStep
	}
	var lowestFailure Trial
	viewerCount, err := searchLargest(int(guess), step, func(viewerCount int) (bool, error) {
		trial, err := b.runTrial(ctx, system, run, viewerCount)
		if !trial.Passed {
			lowestFailure = trial
		}
		return trial.Passed, err
	})
	if err != nil {
		return err
	}
	if !lowestFailure.Valid {
		b.report.Warnings = append(b.report.Warnings, fmt.Sprintf(
			"run %d of %s is a lower bound: the load generator could not offer more than %d viewers", run, system, viewerCount))
	}
	b.report.ViewersPerCore[system] = append(b.report.ViewersPerCore[system], float64(viewerCount)/coreCount)
	return nil
}

func (b *benchmark) compareWithPeer(ctx context.Context) (err error) {
	peerMedian := getMedian(b.report.ViewersPerCore[Nchan])
	if peerMedian == 0 {
		return nil
	}
	b.report.MedianRatio = getMedian(b.report.ViewersPerCore[Tuvalo]) / peerMedian
	b.report.HalfPeerCapacity = map[System]Trial{}
	for _, system := range b.Systems {
		viewerCount := int(peerMedian * float64(len(b.Runner.RelayCores)) / 2)
		if b.report.HalfPeerCapacity[system], err = b.runTrial(ctx, system, b.RunCount+1, viewerCount); err != nil {
			return err
		}
	}
	return nil
}

// PrintSummary writes the results of the searches as text.
func (r *Report) PrintSummary(output io.Writer) {
	for _, system := range []System{Tuvalo, Nchan} {
		if runs := r.ViewersPerCore[system]; len(runs) > 0 {
			fmt.Fprintf(output, "%-6s viewers per core: median %.0f, runs %v\n", system, getMedian(runs), runs)
		}
	}
	if r.MedianRatio > 0 {
		fmt.Fprintf(output, "ratio of the medians: %.2f\n", r.MedianRatio)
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
