package capacity

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"tuvalo.example/spectator/internal/media/synthetic"
	"tuvalo.example/spectator/internal/testing/bench/checker"
	"tuvalo.example/spectator/internal/testing/bench/report"
	"tuvalo.example/spectator/internal/testing/bench/scenario"
)

// Trial is one run of the scenario on fresh servers.
type Trial struct {
	System System `json:"system"`
	// Run counts from 1. The trial's seed is the scenario's plus Run - 1.
	Run         int  `json:"run"`
	ViewerCount int  `json:"viewer_count"`
	Passed      bool `json:"passed"`
	// Valid is false if the load generator fell behind.
	Valid    bool     `json:"valid"`
	Failures []string `json:"failures,omitempty"`
	// Violations includes those that do not fail a trial of this System.
	Violations map[checker.Violation]int `json:"violations"`
	// CPUUtilization is the share of the time after the warmup in which the servers' cores were not idle.
	CPUUtilization float64 `json:"cpu_utilization"`
	// CPUMicroseconds is per offered viewer and encoded frame.
	CPUMicroseconds float64 `json:"cpu_us_per_viewer_frame"`
	// StolenShare is the part of all cores' time that the hypervisor withheld.
	StolenShare float64 `json:"stolen_share"`
	// RSSPeakMiB is that of the largest relay, or the sum over Nchan's workers.
	RSSPeakMiB float64 `json:"rss_peak_mib"`
	// Relays is keyed by relay:INDEX. Nchan is relay:0.
	Relays map[string]*report.Node `json:"relays"`
	// HostSettings holds the sysctl values that the servers' namespaces were given.
	HostSettings  map[string]string                     `json:"host_settings"`
	ViewerGroups  map[string]*checker.ViewerGroupReport `json:"viewer_groups"`
	LoadGenerator checker.LoadGeneratorReport           `json:"load_generator"`
	Phases        []report.Phase                        `json:"phases"`
}

func (b *benchmark) runTrial(ctx context.Context, system System, run, viewerCount int) (Trial, error) {
	source, err := b.buildScenario(run, viewerCount)
	if err != nil {
		return Trial{}, err
	}
	result, err := b.newJob(system, source).run(ctx, b.Runner.Progress)
	if err != nil {
		return Trial{}, fmt.Errorf("%s with %d viewers: %w", system, viewerCount, err)
	}
	trial := Trial{
		System: system, Run: run, ViewerCount: viewerCount, Valid: result.Valid,
		Failures: listFailures(result, b.getIgnoredViolation(system)), Violations: result.Violations,
		ViewerGroups: result.ViewerGroups, LoadGenerator: result.LoadGenerator, Phases: result.Phases, StolenShare: result.GetStolenShare(),
	}
	trial.Passed = len(trial.Failures) == 0
	trial.setUsage(source, result)
	b.report.Trials = append(b.report.Trials, trial)
	if b.PrintsPhases {
		result.PrintPhases(b.Runner.Progress)
	}
	fmt.Fprintln(b.Runner.Progress, &trial)
	return trial, nil
}

// getIgnoredViolation returns the violation that says nothing about the capacity of system, if any.
func (b *benchmark) getIgnoredViolation(system System) checker.Violation {
	switch {
	case system == Nchan:
		// It knows no keyframes, so its viewers start in the middle of a GOP. A later
		// undecodable frame also counts as a missed one.
		return checker.Undecodable
	case system == Baseline || b.IgnoresLateFrames:
		// Earlier releases send a few late frames at any load. Counting them would inflate the ratio.
		return checker.Late
	}
	return ""
}

// listFailures returns why result did not pass, apart from the ignored violation.
func listFailures(result *report.Report, ignored checker.Violation) (failures []string) {
	if !result.Valid {
		failures = append(failures, result.InvalidReason)
	}
	failures = append(failures, result.Errors...)
	for _, violation := range checker.AllViolations {
		if count := result.Violations[violation]; count > 0 && violation != ignored {
			failures = append(failures, fmt.Sprintf("%s is %d", violation, count))
		}
	}
	for _, expectation := range result.Expectations {
		if expectation.Value == nil {
			failures = append(failures, expectation.Path+" was not measured")
		} else if !expectation.Holds {
			failures = append(failures, fmt.Sprintf("%s is %g", expectation.Path, *expectation.Value))
		}
	}
	return failures
}

func (t *Trial) setUsage(source *scenario.Scenario, result *report.Report) {
	t.Relays = maps.Clone(result.Nodes)
	maps.DeleteFunc(t.Relays, func(_ string, node *report.Node) bool { return node.Relay == nil })
	busyCores := 0.0
	for _, relay := range t.Relays {
		busyCores += getValue(relay.CoreSecondsAfterWarmup) / (source.Duration - source.Warmup).Seconds()
		t.RSSPeakMiB = max(t.RSSPeakMiB, getValue(relay.RSSPeakMiB))
	}
	t.CPUUtilization = busyCores / float64(source.Cluster.Relays*source.Cluster.RelayCores)
	t.CPUMicroseconds = 1e6 * busyCores / float64(t.ViewerCount*synthetic.FrameRate)
	for _, host := range result.Hosts {
		t.HostSettings = host.Settings
	}
}

func (t *Trial) String() string {
	var text strings.Builder
	fmt.Fprintf(&text, "%-8s run %d, %5d viewers: ", t.System, t.Run, t.ViewerCount)
	for _, name := range slices.Sorted(maps.Keys(t.ViewerGroups)) {
		group := t.ViewerGroups[name]
		fmt.Fprintf(&text, "%s frame age p50 %.0f p99 %.0f ms, ", name, getValue(group.FrameAgeP50Ms), getValue(group.FrameAgeP99Ms))
	}
	fmt.Fprintf(&text, "CPU %.0f%% (%.1f µs per viewer-frame), RSS %.0f MiB, %.1f%% stolen, ",
		100*t.CPUUtilization, t.CPUMicroseconds, t.RSSPeakMiB, 100*t.StolenShare)
	if t.Passed {
		return text.String() + "passed"
	}
	return text.String() + "failed: " + strings.Join(t.Failures, "; ")
}

// getValue returns 0 for a figure that was not measured.
func getValue(figure *float64) float64 {
	if figure == nil {
		return 0
	}
	return *figure
}
