package capacity

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"tuvalo.example/spectator/internal/media/synthetic"
	"tuvalo.example/spectator/internal/testing/bench/checker"
	"tuvalo.example/spectator/internal/testing/bench/runner"
	"tuvalo.example/spectator/internal/testing/bench/scenario"
)

const (
	maxFrameAgeP99Ms = 100
	matchStartSpread = 2 * time.Second
	// joinsPerCoreSecond spends about a quarter of the server's CPU on TLS handshakes.
	joinsPerCoreSecond = 600
	// settleTime after the last join covers the catch-up from a cached keyframe.
	settleTime = 2 * time.Second
	// measurementWindow holds three keyframes of every match.
	measurementWindow = 6 * time.Second
	// wanWindow holds one PROBE_RTT phase of bbr.
	wanWindow = 10 * time.Second
	// mixedWindow holds one period of the phone link.
	mixedWindow = 18 * time.Second
	fastGroup   = "fast"
)

const scenarioFormat = `name: capacity
seed: %d
duration: %v
warmup: %v
tls: true
cluster: {coordinators: 1, origins: 1, relays: 1, archives: 3, relay_cores: %d}
matches:
  - {name: ranked, count: 20, bitrate_kbps: 2500, start_spread: %v}
links:
  broadband: {rate_kbps: [50000, 150000], rtt_ms: [10, 50], queue_ms: 50}
  phone:
    rtt_ms: [60, 160]
    queue_ms: 800
    schedule:
      - {duration: 6s, rate_kbps: [1500, 3500]}
      - {duration: 4s, rate_kbps: [600, 1400]}
      - {duration: 2500ms, rate_kbps: 0}
      - {duration: 5s, rate_kbps: [900, 2400]}
viewers:
`

const groupFormat = "  - {name: %s, count: %d, matches: ranked, link: %s, join_at: %v, join_spread: %v%s}\n"

// Trial is one fresh server with one audience.
type Trial struct {
	System      System `json:"system"`
	Run         int    `json:"run"` // also the seed
	ViewerCount int    `json:"viewer_count"`
	Passed      bool   `json:"passed"`
	// Valid is false if the load generator fell behind.
	Valid    bool     `json:"valid"`
	Failures []string `json:"failures,omitempty"`
	// CPUUtilization is the share of the time after the warmup in which the server's cores were not idle.
	CPUUtilization float64 `json:"cpu_utilization"`
	// CPUMicroseconds is per offered viewer and encoded frame.
	CPUMicroseconds float64 `json:"cpu_us_per_viewer_frame"`
	// RSSPeakMiB is summed over the server's processes.
	RSSPeakMiB float64 `json:"rss_peak_mib"`
	// ConnectionCountPeak includes standby connections. It is measured for Tuvalo only.
	ConnectionCountPeak *int `json:"connection_count_peak"`
	// CongestionControl holds each algorithm's share of the server's sockets.
	CongestionControl map[string]float64 `json:"congestion_control"`
	// HostSettings holds the sysctl values that the server's namespace was given.
	HostSettings  map[string]string                     `json:"host_settings"`
	ViewerGroups  map[string]*checker.ViewerGroupReport `json:"viewer_groups"`
	LoadGenerator checker.LoadGeneratorReport           `json:"load_generator"`
}

// measurement is what a run against either system yields.
type measurement struct {
	checker.Verdict
	ServerErrors                       []string
	CoreSecondsAfterWarmup, RSSPeakMiB float64
	ConnectionCountPeak                *int
	CongestionControl                  map[string]float64
	HostSettings                       map[string]string
}

func (b *benchmark) buildScenario(seed, viewerCount int) (*scenario.Scenario, error) {
	coreCount := len(b.Runner.RelayCores)
	joinSpread := time.Duration(1000*viewerCount/(joinsPerCoreSecond*coreCount)) * time.Millisecond
	warmup, window := matchStartSpread+joinSpread+settleTime, measurementWindow
	fields := fmt.Sprintf(", standby_on_same_relay: %t", !b.NoStandby)
	if b.Network == WAN {
		fields, window = fields+", kernel_link: true", wanWindow
	}
	groups := fmt.Sprintf(groupFormat, fastGroup, viewerCount, "broadband", matchStartSpread, joinSpread, fields)
	if b.Mixed {
		fields, window = fields+", mean_session: 60s", mixedWindow
		groups = fmt.Sprintf(groupFormat, fastGroup, viewerCount-viewerCount/3, "broadband", matchStartSpread, joinSpread, fields) +
			fmt.Sprintf(groupFormat, "weak", viewerCount/3, "phone", matchStartSpread, joinSpread, fields)
	}
	return scenario.Parse([]byte(fmt.Sprintf(scenarioFormat, seed, warmup+window, warmup, coreCount, matchStartSpread) + groups))
}

func (b *benchmark) runTrial(ctx context.Context, system System, run, viewerCount int) (Trial, error) {
	source, err := b.buildScenario(run, viewerCount)
	if err != nil {
		return Trial{}, err
	}
	job := &trialJob{System: system, Network: b.Network, ScenarioSource: source.Source, Options: b.Runner, PeerCongestionControl: b.PeerCongestionControl}
	job.Options.Progress = nil
	var result *measurement
	if b.Network == Loopback {
		result, err = job.measureServer(ctx)
	} else {
		result, err = runner.RunIsolated[measurement](ctx, b.Runner, TrialCommand, job)
	}
	if err != nil {
		return Trial{}, fmt.Errorf("%s with %d viewers: %w", system, viewerCount, err)
	}
	busyCores := result.CoreSecondsAfterWarmup / (source.Duration - source.Warmup).Seconds()
	trial := Trial{
		System: system, Run: run, ViewerCount: viewerCount, Valid: len(result.InvalidReasons) == 0, Failures: result.listFailures(),
		CPUUtilization:  busyCores / float64(source.Cluster.RelayCores),
		CPUMicroseconds: 1e6 * busyCores / float64(viewerCount*synthetic.FrameRate),
		RSSPeakMiB:      result.RSSPeakMiB, ViewerGroups: result.ViewerGroups, LoadGenerator: result.LoadGenerator,
		CongestionControl: result.CongestionControl, HostSettings: result.HostSettings, ConnectionCountPeak: result.ConnectionCountPeak,
	}
	trial.Passed = len(trial.Failures) == 0
	b.report.Trials = append(b.report.Trials, trial)
	fmt.Fprintln(b.Runner.Progress, &trial)
	return trial, nil
}

func (t *Trial) String() string {
	outcome := "passed"
	if !t.Passed {
		outcome = "failed: " + strings.Join(t.Failures, "; ")
	}
	var algorithms []string
	for _, name := range slices.Sorted(maps.Keys(t.CongestionControl)) {
		algorithms = append(algorithms, fmt.Sprintf("%s %.0f%%", name, 100*t.CongestionControl[name]))
	}
	fast := t.ViewerGroups[fastGroup]
	return fmt.Sprintf("%-6s run %d, %5d viewers: frame age p50 %5.1f p99 %6.1f ms, CPU %3.0f%% (%4.1f µs per viewer-frame), RSS %3.0f MiB, %s, %s",
		t.System, t.Run, t.ViewerCount, getValue(fast.FrameAgeP50Ms), getValue(fast.FrameAgeP99Ms),
		100*t.CPUUtilization, t.CPUMicroseconds, t.RSSPeakMiB, strings.Join(algorithms, " "), outcome)
}

// getValue returns 0 for a figure that was not measured.
func getValue(figure *float64) float64 {
	if figure == nil {
		return 0
	}
	return *figure
}

func (m *measurement) listFailures() []string {
	failures := slices.Concat(m.InvalidReasons, m.ServerErrors)
	fast := m.ViewerGroups[fastGroup]
	if fast.FrameAgeP99Ms == nil || *fast.FrameAgeP99Ms > maxFrameAgeP99Ms {
		failures = append(failures, fmt.Sprintf("p99 frame age is not within %d ms", maxFrameAgeP99Ms))
	}
	requireZero := func(name string, count int) {
		if count > 0 {
			failures = append(failures, fmt.Sprintf("%s is %d", name, count))
		}
	}
	for name, group := range m.ViewerGroups {
		requireZero(name+".refused_count", group.RefusedCount)
	}
	requireZero(fastGroup+".no_frame_count", fast.NoFrameCount)
	requireZero(fastGroup+".frames_missed", fast.FramesMissed)
	for _, violation := range checker.AllViolations {
		requireZero(string(violation), m.Violations[violation])
	}
	return failures
}

func measureTuvalo(ctx context.Context, source *scenario.Scenario, options runner.Options) (*measurement, error) {
	run, err := runner.Run(ctx, source, options)
	if err != nil {
		return nil, err
	}
	relay := run.Nodes["relay:0"]
	result := &measurement{
		Verdict:      checker.Verdict{Violations: run.Violations, ViewerGroups: run.ViewerGroups, LoadGenerator: run.LoadGenerator},
		ServerErrors: run.Errors, CoreSecondsAfterWarmup: getValue(relay.CoreSecondsAfterWarmup), RSSPeakMiB: getValue(relay.RSSPeakMiB),
		CongestionControl: relay.CongestionControl, ConnectionCountPeak: relay.ConnectionCountPeak,
	}
	for _, host := range run.Hosts {
		result.HostSettings = host.Settings
	}
	if !run.Valid {
		result.InvalidReasons = []string{run.InvalidReason}
	}
	return result, nil
}
