package report

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"tuvalo.example/spectator/internal/testing/bench/checker"
	"tuvalo.example/spectator/internal/testing/bench/encoder"
	"tuvalo.example/spectator/internal/testing/bench/fault"
	"tuvalo.example/spectator/internal/testing/bench/monitor"
	"tuvalo.example/spectator/internal/testing/bench/scenario"
)

const testScenario = `duration: 180s
cluster: {relays: 4}
matches: [{name: v1.5}]
faults:
  - {at: 5s, action: throttle, target: "relay:interior", rate_kbps: 300, duration: 1s}
  - {at: 9s, action: pause, target: "encoder:v1.5", duration: 2s}
expect:
  nodes.relay:0.rss_peak_mib: {min: 100, max: 100}
  nodes.relay:0.memory_peak_spread_ratio: {max: 1.1}
  match_groups.v1.5.relay_count_peak: {min: 3}
  match_groups.v1.5.extra_keyframes_after_warmup: {max: 0}
  faults.0.beside.frames_missed: {max: 0}
`

// newPassingShards returns the two shards of a run that passes.
func newPassingShards() (first, second *Shard) {
	common := Shard{RunID: 1, ScenarioSource: []byte(testScenario), HostNames: []string{"first", "second"}}
	first, second = new(common), new(common)
	first.HostName, second.HostName = "first", "second"
	first.Tree = &monitor.TreeHistory{SampleCount: 1, RelayCountPeaks: map[string]int{"v1.5-0": 3}}
	first.Usages = map[string]monitor.Usage{
		"relay-0": {SampleCount: 1, RSSPeakBytes: 100 << 20, MemoryPeaksByMinute: []uint64{1 << 20, 100 << 20, 109 << 20, 1 << 20}},
	}
	first.Faults = []*fault.Record{{
		Fault:    checker.Fault{Action: scenario.ActionThrottle, Node: "relay-1"},
		Position: monitor.Position{Upstream: map[string]bool{"relay-0": true}, Downstream: map[string]bool{"relay-2": true}},
	}}
	second.Matches = []checker.MatchSummary{{Match: "v1.5-0"}}
	second.Faults = []*fault.Record{{Index: 1, Fault: checker.Fault{
		Action: scenario.ActionPause, MatchGroup: "v1.5", BeganAt: 9 * time.Second, EndedAt: 11 * time.Second,
	}}}
	second.Stalls = []encoder.Stall{{MatchGroup: "v1.5", From: 9 * time.Second, Until: 11 * time.Second}}
	return first, second
}

func TestMergeCombinesHosts(t *testing.T) {
	first, second := newPassingShards()
	result, err := Merge([]*Shard{second, first})
	if err != nil || !result.Passed {
		t.Fatalf("Merge returned %+v, %v", result, err)
	}
	entry := result.Faults[0]
	relations := strings.Join([]string{entry.Node, entry.Upstream.Relays[0], entry.Downstream.Relays[0], entry.Beside.Relays[0]}, " ")
	if relations != "relay:1 relay:0 relay:2 relay:3" {
		t.Errorf("target, upstream, downstream and beside = %s", relations)
	}
	if result, err = Merge([]*Shard{first}); err != nil || !strings.Contains(result.InvalidReason, "host second is missing") {
		t.Errorf("without a shard, Merge returned %+v, %v", result, err)
	}
	if _, err := Merge([]*Shard{first, second, second}); err == nil {
		t.Error("Merge accepted a shard twice")
	}
	second.StartedAt = time.Unix(1, 0)
	if _, err := Merge([]*Shard{first, second}); err == nil {
		t.Error("Merge accepted shards of different runs")
	}
}

func TestEachDefectFailsTheRun(t *testing.T) {
	for expected, addDefect := range map[string]func(first, second *Shard){
		"no host had a running target": func(first, _ *Shard) { first.Faults = nil },
		"matched no packet":            func(first, _ *Shard) { first.Faults[0].Error = "matched no packet" },
		"the relay tree is unknown":    func(first, _ *Shard) { first.Tree.SampleCount = 0 },
		"not measured":                 func(first, _ *Shard) { first.Usages = nil },
		"error: relay-3 crashed":       func(first, _ *Shard) { first.Errors = []string{"relay-3 crashed"} },
		"fell behind":                  func(_, second *Shard) { second.Stalls[0].From, second.Stalls[0].Until = 12*time.Second, 13*time.Second },
		"violation saved_frame_lost: 2": func(_, second *Shard) {
			second.Matches[0].Findings.Counts = map[checker.Violation]int{checker.SavedFrameLost: 2}
		},
		"FAIL  nodes.relay:0.memory_peak_spread_ratio": func(first, _ *Shard) { first.Usages["relay-0"].MemoryPeaksByMinute[2] = 111 << 20 },
		"FAIL  match_groups.v1.5.relay_count_peak":     func(first, _ *Shard) { first.Tree.RelayCountPeaks["v1.5-0"] = 2 },
		"FAIL  match_groups.v1.5.extra_keyframes": func(_, second *Shard) {
			second.ExtraKeyframes = map[string][]time.Duration{"v1.5": {time.Second}}
		},
	} {
		first, second := newPassingShards()
		addDefect(first, second)
		result, err := Merge([]*Shard{first, second})
		if err != nil {
			t.Fatal(err)
		}
		var summary strings.Builder
		if result.PrintSummary(&summary); result.Passed || !strings.Contains(summary.String(), expected) {
			t.Errorf("expected a failure with %q, got:\n%s", expected, &summary)
		}
	}
}

func TestExpectEntriesReplaceOnlyTwoLimits(t *testing.T) {
	const header = "{duration: 9s, matches: [{name: m}], links: {l: {rate_kbps: 1}}, viewers: [{name: v, matches: m, link: l}], expect: {%s}}"
	for _, test := range []struct {
		entry        string
		violation    checker.Violation
		refusedCount int
		isPassed     bool
	}{
		{"", checker.FastFrameLoss, 0, false},
		{"violations.fast_frame_loss: {max: 5}", checker.FastFrameLoss, 0, true},
		{"violations.fast_frame_loss: {max: 4}", checker.FastFrameLoss, 0, false},
		{"violations.fast_frame_loss: {min: 1}", checker.FastFrameLoss, 0, false},
		{"violations.late: {max: 5}", checker.Late, 0, false},
		{"", "", 5, false},
		{"viewer_groups.v.refused_count: {min: 1}", "", 5, true},
		{"viewer_groups.v.refused_count: {max: 4}", "", 5, false},
	} {
		source, err := scenario.Parse(fmt.Appendf(nil, header, test.entry))
		if err != nil {
			t.Fatal(err)
		}
		result := newReport(source)
		if result.ViewerGroups["v"].RefusedCount = test.refusedCount; test.violation != "" {
			result.Violations[test.violation] = 5
		}
		if result.setOutcome(source, nil); result.Passed != test.isPassed {
			t.Errorf("%+v: passed is %t", test, result.Passed)
		}
	}
}

func TestCheckPaths(t *testing.T) {
	paths, _ := filepath.Glob("../../../../scenarios/*.yaml")
	for _, path := range paths {
		source, err := scenario.Load(path)
		if err == nil {
			err = CheckPaths(source)
		}
		if err != nil {
			t.Errorf("%s: %v", path, err)
		}
	}
	for path, expected := range map[string]string{
		"nodes.relay:4.cpu_seconds":        `no field "relay:4"`,
		"nodes.origin:0.viewer_count_peak": `no field "viewer_count_peak"`,
		"violations.lat":                   "late",
		"violations":                       "not a number",
	} {
		source, err := scenario.Parse([]byte(testScenario + "  " + path + ": {max: 1}"))
		if err == nil {
			err = CheckPaths(source)
		}
		if err == nil || !strings.Contains(err.Error(), expected) || !strings.HasPrefix(err.Error(), "line 13") {
			t.Errorf("path %s: error %v, expected line 13 and %q", path, err, expected)
		}
	}
}

// Other programs read these paths, so renaming one is a breaking change.
func TestReportHasEveryDocumentedPath(t *testing.T) {
	source, err := scenario.Load("../../../../scenarios/smoke.yaml")
	if err != nil {
		t.Fatal(err)
	}
	document := newReport(source).convertToDocument()
	for prefix, fields := range map[string]string{
		"": "valid",
		"violations.": `undecodable corrupt out_of_order late fast_frame_loss bitrate_decrease duplicate_encode
			keyframe_spacing saved_without_quorum saved_frame_lost early`,
		"viewer_groups.fast.": `viewer_count refused_count frames_received frames_missed mean_fps stale_arrival_ratio
			frame_age_p50_ms frame_age_p99_ms freeze_max_ms first_frame_p99_ms base_efficiency frame_efficiency`,
		"match_groups.ranked.": `frames_encoded frames_saved frames_replayed saved_ratio relay_count_peak save_latency_p99_ms
			extra_keyframes mean_bitrate_kbps target_bitrate_min_kbps target_bitrate_final_kbps`,
		"nodes.archive:2.": "cpu_seconds rss_peak_mib socket_memory_peak_mib",
		"nodes.relay:0.":   "viewer_count_peak tree_depth_max frame_age_p99_ms ingress_bytes egress_bytes",
	} {
		for field := range strings.FieldsSeq(fields) {
			if _, err := findValue(document, prefix+field); err != nil {
				t.Errorf("%s%s: %v", prefix, field, err)
			}
		}
	}
}

func TestReadGobFileRejectsTruncation(t *testing.T) {
	path := filepath.Join(t.TempDir(), "host.shard")
	shard, _ := newPassingShards()
	if err := WriteGobFile(path, shard); err != nil {
		t.Fatal(err)
	}
	if read, err := ReadGobFile[Shard](path); err != nil || read.Faults[0].Node != "relay-1" {
		t.Fatalf("ReadGobFile returned %+v, %v", read, err)
	}
	info, _ := os.Stat(path)
	if err := os.Truncate(path, info.Size()-1); err != nil {
		t.Fatal(err)
	}
	if _, err := ReadGobFile[Shard](path); err == nil {
		t.Error("ReadGobFile accepted a truncated file")
	}
}
