// Package report merges the shards of a run into the JSON report of
// scenarios/README.md, evaluates the scenario's expectations, and prints a summary.
// A nil figure, null in JSON, was not measured.
package report

import (
	"encoding/json"
	"fmt"
	"os"
	"time"

	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/localcluster"
	"tuvalo.example/spectator/internal/testing/bench/checker"
	"tuvalo.example/spectator/internal/testing/bench/replayer"
	"tuvalo.example/spectator/internal/testing/bench/scenario"
)

// Report is the result of one run.
type Report struct {
	Scenario        string  `json:"scenario"`
	Seed            int64   `json:"seed"`
	DurationSeconds float64 `json:"duration_seconds"`
	// Passed means valid, with no violation, no error and no failed expectation.
	Passed        bool   `json:"passed"`
	Valid         bool   `json:"valid"`
	InvalidReason string `json:"invalid_reason"`
	// Errors are failures of the product that no counter covers, such as a crash.
	Errors []string `json:"errors,omitempty"`
	// Warnings do not fail the run.
	Warnings []string `json:"warnings,omitempty"`

	Violations        map[checker.Violation]int               `json:"violations"`
	ViolationExamples map[checker.Violation][]checker.Example `json:"violation_examples,omitempty"`
	Expectations      []Expectation                           `json:"expectations,omitempty"`
	ViewerGroups      map[string]*checker.ViewerGroupReport   `json:"viewer_groups"`
	MatchGroups       map[string]*MatchGroup                  `json:"match_groups"`
	ReplayGroups      map[string]*replayer.GroupReport        `json:"replay_groups,omitempty"`
	// LoadsPerSegmentMax is the most segments that a relay says it read from the archive, over the distinct ones that viewers received.
	LoadsPerSegmentMax *float64 `json:"loads_per_segment_max"`
	// Nodes is keyed by ROLE:INDEX.
	Nodes         map[string]*Node            `json:"nodes"`
	Faults        []Fault                     `json:"faults,omitempty"`
	Hosts         map[string]Host             `json:"hosts"`
	LoadGenerator checker.LoadGeneratorReport `json:"load_generator"`
	Phases        []Phase                     `json:"phases"`

	// nodeList holds the values of Nodes by role and index.
	nodeList []*Node
}

// MatchGroup is match_groups.NAME.
type MatchGroup struct {
	checker.MatchGroupReport
	// RelayCountPeak is that of the group's most widely relayed match.
	RelayCountPeak            int `json:"relay_count_peak"`
	ExtraKeyframesAfterWarmup int `json:"extra_keyframes_after_warmup"`
	// SiteEntryCountPeak is the most relays of one site that received one match from outside it at once.
	SiteEntryCountPeak *int            `json:"site_entry_count_peak"`
	SiteEntryExample   checker.Example `json:"site_entry_example,omitzero"`
}

// Node is nodes.ROLE:INDEX.
type Node struct {
	ID                    string   `json:"id"`
	Host                  string   `json:"host"`
	Site                  string   `json:"site,omitempty"`
	CPUSeconds            *float64 `json:"cpu_seconds"`
	CPUSecondsAfterWarmup *float64 `json:"cpu_seconds_after_warmup"`
	RSSPeakMiB            *float64 `json:"rss_peak_mib"`
	SocketMemoryPeakMiB   *float64 `json:"socket_memory_peak_mib"`
	// MemoryPeaksByMinuteMiB holds each minute's peak of RSS plus socket memory.
	MemoryPeaksByMinuteMiB []float64 `json:"memory_peaks_by_minute_mib,omitempty"`
	// MemoryPeakSpreadRatio is the highest of those peaks over the lowest, without the first minute.
	MemoryPeakSpreadRatio *float64 `json:"memory_peak_spread_ratio"`
	*Relay

	name string // ROLE:INDEX
}

// Relay holds the fields that only relays have.
type Relay struct {
	checker.RelayReport
	// ViewerCountPeak counts the viewers whose frames the relay carried. ConnectionCountPeak
	// counts the sockets of its public listener, standby connections included.
	ViewerCountPeak     *int   `json:"viewer_count_peak"`
	ConnectionCountPeak *int   `json:"connection_count_peak"`
	TreeDepthMax        int    `json:"tree_depth_max"`
	IngressBytes        uint64 `json:"ingress_bytes"`
	EgressBytes         uint64 `json:"egress_bytes"`
	GOMAXPROCS          int    `json:"gomaxprocs"`
	// UtilizationFinal is the mean of the relay's own reports in the last 5 s, or nil if it was down at the end.
	UtilizationFinal *float64 `json:"utilization_final"`
	// PinnedCores is empty if the relay shared the host's cores.
	PinnedCores []int `json:"pinned_cores"`
	// CoreSecondsAfterWarmup is the time in which PinnedCores were not idle. Unlike the process's
	// CPU time, it includes all interrupts.
	CoreSecondsAfterWarmup *float64 `json:"core_seconds_after_warmup"`
	// CongestionControl holds each algorithm's share of the public listener's sockets after the warmup.
	CongestionControl map[string]float64 `json:"congestion_control,omitempty"`
}

// Fault is faults.INDEX, in the scenario's order.
type Fault struct {
	Action scenario.Action `json:"action"`
	Target string          `json:"target"`
	// Node is the resolved target as ROLE:INDEX.
	Node               string   `json:"node,omitempty"`
	TookEffect         bool     `json:"took_effect"`
	Evidence           string   `json:"evidence"`
	BeganAtSeconds     float64  `json:"began_at_seconds"`
	EffectiveAtSeconds float64  `json:"effective_at_seconds"`
	EndedAtSeconds     *float64 `json:"ended_at_seconds"`
	// ViewerCount is the number of viewers of Node, if it is a relay, when the fault began.
	ViewerCount *int `json:"viewer_count"`
	// The other relays, by their relation to Node when the fault began. Each match
	// has its own tree, so a relay can be both upstream and downstream.
	Upstream   RelaySet `json:"upstream"`
	Downstream RelaySet `json:"downstream"`
	Beside     RelaySet `json:"beside"`
}

// RelaySet combines the whole-run figures of some relays.
type RelaySet struct {
	Relays []string `json:"relays,omitempty"`
	// FrameAgeP99Ms is the highest of any of the relays.
	FrameAgeP99Ms *float64 `json:"frame_age_p99_ms"`
	FramesMissed  int      `json:"frames_missed"`
}

// Host is hosts.NAME.
type Host struct {
	CoreCount int `json:"core_count"`
	// RelayNiceIncrement is the relays' nice value less that of the run's other processes.
	RelayNiceIncrement int `json:"relay_nice_increment"`
	// Network is "loopback", "namespaces" or "host".
	Network string `json:"network"`
	// Settings holds the host settings of deploy/ that the nodes' namespaces were given.
	Settings map[string]string `json:"settings,omitempty"`
	// StolenShare is the part of the run's time for which the hypervisor withheld the host's cores.
	StolenShare *float64 `json:"stolen_share"`
	// StartedAt is run time 0 on the host's wall clock, as in its nodes' logs.
	StartedAt time.Time `json:"started_at"`
	// WallClockOffsetMs is this host's wall clock less the reference host's. It has
	// been removed from every figure.
	WallClockOffsetMs float64 `json:"wall_clock_offset_ms"`
	// ClockErrorMs bounds the error that remained, at the worst of all measurements.
	ClockErrorMs float64 `json:"clock_error_ms"`
}

// newReport returns a report that has every path of the scenario, without values.
func newReport(source *scenario.Scenario) *Report {
	r := &Report{
		Scenario: source.Name, Seed: source.Seed, DurationSeconds: source.Duration.Seconds(),
		Violations: map[checker.Violation]int{}, ViewerGroups: map[string]*checker.ViewerGroupReport{},
		MatchGroups: map[string]*MatchGroup{}, Nodes: map[string]*Node{}, Hosts: map[string]Host{},
		Phases: listPhases(source),
	}
	for _, violation := range checker.AllViolations {
		r.Violations[violation] = 0
	}
	r.ReplayGroups = map[string]*replayer.GroupReport{}
	for _, group := range source.ReplayViewers {
		r.ReplayGroups[group.Name] = &replayer.GroupReport{}
	}
	for _, group := range source.Viewers {
		r.ViewerGroups[group.Name] = &checker.ViewerGroupReport{}
	}
	for _, group := range source.Matches {
		r.MatchGroups[group.Name] = &MatchGroup{}
	}
	for _, role := range scenario.Roles {
		for index := range source.Cluster.CountNodes(role) {
			node := &Node{ID: localcluster.FormatNodeID(role, index), name: scenario.Target{Role: role, Index: index}.String()}
			node.Site = source.Cluster.GetSite(role, index)
			if role == cluster.RoleRelay {
				node.Relay = &Relay{GOMAXPROCS: source.Cluster.RelayCores, PinnedCores: []int{}}
			}
			r.Nodes[node.name], r.nodeList = node, append(r.nodeList, node)
		}
	}
	for _, fault := range source.Faults {
		r.Faults = append(r.Faults, Fault{Action: fault.Action, Target: fault.Target.String()})
	}
	return r
}

// WriteFile stores the report as JSON.
func (r *Report) WriteFile(path string) error {
	data, err := json.MarshalIndent(r, "", "  ")
	if err == nil {
		err = os.WriteFile(path, append(data, '\n'), 0o644)
	}
	if err != nil {
		return fmt.Errorf("write the report: %w", err)
	}
	return nil
}
