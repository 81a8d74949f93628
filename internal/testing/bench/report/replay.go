package report

import (
	"fmt"
	"io"
	"maps"
	"slices"

	"tuvalo.example/spectator/internal/testing/bench/checker"
	"tuvalo.example/spectator/internal/testing/bench/replayer"
)

func (m *merger) addReplays(shards []*Shard) {
	var results []*replayer.Result
	var loadCounts []float64
	for _, shard := range shards {
		results, loadCounts = append(results, shard.Replays...), append(loadCounts, shard.SegmentLoadCounts...)
	}
	segments := map[string]uint64{}
	for _, group := range m.scenario.ReplayViewers {
		merged := replayer.MergeResults(group.Name, results)
		m.ReplayGroups[group.Name] = merged.Summarize()
		if maps.Copy(segments, merged.Digests); merged.Corruption != "" {
			m.Errors = append(m.Errors, merged.Corruption)
		}
		m.addEarlySegments(merged.Early)
		_, isBounded := m.scenario.Expect["replay_groups."+group.Name+".viewer_count"]
		if merged.ViewerCount < group.Count && !isBounded {
			m.Errors = append(m.Errors, fmt.Sprintf("only %d of %d replay viewers of %s got a segment: %s", merged.ViewerCount, group.Count, group.Name, merged.LastFailure))
		}
	}
	if len(segments) > 0 && len(loadCounts) > 0 {
		m.LoadsPerSegmentMax = new(slices.Max(loadCounts) / float64(len(segments)))
	}
}

func (m *merger) addEarlySegments(examples []checker.Example) {
	if len(examples) > 0 {
		m.Violations[checker.Early] += len(examples)
		merged := map[checker.Violation][]checker.Example{}
		maps.Copy(merged, m.ViolationExamples) // which may be nil
		merged[checker.Early] = checker.MergeExamples(merged[checker.Early], examples)
		m.ViolationExamples = merged
	}
}

func (r *Report) printReplayGroups(table io.Writer) {
	if len(r.ReplayGroups) > 0 {
		printRow(table, "\nreplay viewers", "count", "segments", "failures", "start p99", "seek p50", "seek p99", "stall max")
	}
	for _, name := range slices.Sorted(maps.Keys(r.ReplayGroups)) {
		group := r.ReplayGroups[name]
		printRow(table, name, group.ViewerCount, group.SegmentsReceived, group.FailedRequestCount, group.StartP99Ms, group.SeekP50Ms, group.SeekP99Ms, group.StallMaxMs)
	}
}
