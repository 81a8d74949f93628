package report

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"
	"text/tabwriter"

	"tuvalo.example/spectator/internal/testing/bench/checker"
)

const (
	maxSummaryExamples = 3
	// maxSummaryNodes is how many nodes the summary lists: those with the most CPU time.
	maxSummaryNodes = 16
)

// PrintSummary writes the main figures, every expectation with its value, every
// nonzero violation with examples, and finally the outcome.
func (r *Report) PrintSummary(output io.Writer) {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	for _, printTable := range []func(io.Writer){r.printViewerGroups, r.printReplayGroups, r.printMatchGroups, r.printNodes, r.printFaults, r.printExpectations} {
		printTable(table)
		table.Flush()
	}
	fmt.Fprintln(output)
	r.printProblems(output)
	outcome := "FAIL"
	if r.Passed {
		outcome = "PASS"
	} else if !r.Valid {
		outcome = "INVALID"
	}
	fmt.Fprintf(output, "%s %s (seed %d): %d violations, %d errors, %d of %d expectations hold\n", outcome, r.Scenario, r.Seed,
		r.countViolations(), len(r.Errors), len(r.Expectations)-r.countFailedExpectations(), len(r.Expectations))
}

func printRow(table io.Writer, cells ...any) {
	texts := make([]string, len(cells))
	for index, cell := range cells {
		switch cell := cell.(type) {
		case *int:
			texts[index] = formatNumber(cell)
		case *float64:
			texts[index] = formatNumber(cell)
		case float64:
			texts[index] = formatNumber(&cell)
		default:
			texts[index] = fmt.Sprint(cell)
		}
	}
	fmt.Fprintln(table, strings.Join(texts, "\t"))
}

func formatNumber[T int | float64](value *T) string {
	switch {
	case value == nil:
		return "-"
	case math.Abs(float64(*value)) >= 1000:
		return strconv.FormatFloat(float64(*value), 'f', 0, 64)
	}
	return strconv.FormatFloat(float64(*value), 'g', 4, 64)
}

func (r *Report) printViewerGroups(table io.Writer) {
	printRow(table, "\nviewers", "count", "refused", "missed", "fps", "age p50", "age p99", "freeze max", "first p99", "stale", "base eff", "frame eff", "reconnects")
	for _, name := range slices.Sorted(maps.Keys(r.ViewerGroups)) {
		g := r.ViewerGroups[name]
		printRow(table, name, g.ViewerCount, g.RefusedCount, g.FramesMissed, g.MeanFPS, g.FrameAgeP50Ms, g.FrameAgeP99Ms,
			g.FreezeMaxMs, g.FirstFrameP99Ms, g.StaleArrivalRatio, g.BaseEfficiency, g.FrameEfficiency, g.ReconnectCount)
	}
}

func (r *Report) printMatchGroups(table io.Writer) {
	printRow(table, "\nmatches", "encoded", "saved", "replayed", "save p99", "relays", "extra keyframes", "kbit/s", "target min", "target final")
	for _, name := range slices.Sorted(maps.Keys(r.MatchGroups)) {
		g := r.MatchGroups[name]
		printRow(table, name, g.FramesEncoded, g.FramesSaved, g.FramesReplayed, g.SaveLatencyP99Ms, g.RelayCountPeak,
			g.ExtraKeyframes, g.MeanBitrateKbps, g.TargetBitrateMinKbps, g.TargetBitrateFinalKbps)
	}
}

func (r *Report) printNodes(table io.Writer) {
	measured := slices.DeleteFunc(slices.Clone(r.nodeList), func(node *Node) bool { return node.CPUSeconds == nil })
	slices.SortStableFunc(measured, func(a, b *Node) int { return cmp.Compare(*b.CPUSeconds, *a.CPUSeconds) })
	busiest := measured[:min(len(measured), maxSummaryNodes)]
	printRow(table, fmt.Sprintf("\n%d of %d nodes", len(busiest), len(r.nodeList)),
		"CPU s", "RSS MiB", "socket MiB", "viewers", "depth", "age p99", "missed", "in MiB", "out MiB", "pinned cores")
	for _, n := range r.nodeList {
		if !slices.Contains(busiest, n) {
			continue
		}
		relayCells := []any{"", "", "", "", "", "", ""}
		if n.Relay != nil {
			relayCells = []any{n.ViewerCountPeak, n.TreeDepthMax, n.FrameAgeP99Ms, n.FramesMissed, n.IngressBytes >> 20, n.EgressBytes >> 20, n.PinnedCores}
		}
		printRow(table, append([]any{n.name, n.CPUSeconds, n.RSSPeakMiB, n.SocketMemoryPeakMiB}, relayCells...)...)
	}
}

func (r *Report) printFaults(table io.Writer) {
	if len(r.Faults) > 0 {
		printRow(table, "\nfault", "target", "viewers", "from s", "until s", "evidence")
	}
	for _, fault := range r.Faults {
		printRow(table, fault.Action, cmp.Or(fault.Node, fault.Target), fault.ViewerCount, fault.BeganAtSeconds, fault.EndedAtSeconds, fault.Evidence)
	}
}

func (r *Report) printExpectations(table io.Writer) {
	if len(r.Expectations) > 0 {
		fmt.Fprintln(table)
	}
	for _, expectation := range r.Expectations {
		var bounds []string
		if expectation.Min != nil {
			bounds = append(bounds, fmt.Sprint("min ", *expectation.Min))
		}
		if expectation.Max != nil {
			bounds = append(bounds, fmt.Sprint("max ", *expectation.Max))
		}
		outcome, value := "ok", formatNumber(expectation.Value)
		if expectation.Value == nil {
			outcome, value = "FAIL", "not measured"
		} else if !expectation.Holds { // Rounding could make the value equal its bound.
			outcome, value = "FAIL", strconv.FormatFloat(*expectation.Value, 'g', 9, 64)
		}
		printRow(table, outcome, expectation.Path, value, strings.Join(bounds, ", "))
	}
}

func (r *Report) printProblems(output io.Writer) {
	if len(r.Hosts) > 1 {
		var offsetMs, errorMs float64
		for _, host := range r.Hosts {
			offsetMs, errorMs = max(offsetMs, math.Abs(host.WallClockOffsetMs)), max(errorMs, host.ClockErrorMs)
		}
		fmt.Fprintf(output, "%d hosts: wall clock offsets of up to %.1f ms were removed; each host stayed within %.2f ms of the reference\n",
			len(r.Hosts), offsetMs, errorMs)
	}
	if share := r.GetStolenShare(); share > 0 {
		fmt.Fprintf(output, "the hypervisor withheld %.1f%% of a host's CPU time\n", 100*share)
	}
	for _, message := range r.Warnings {
		fmt.Fprintln(output, "warning:", message)
	}
	for _, message := range r.Errors {
		fmt.Fprintln(output, "error:", message)
	}
	for _, violation := range checker.AllViolations {
		if count := r.Violations[violation]; count > 0 {
			printExamples(output, fmt.Sprintf("violation %s: %d", violation, count), r.ViolationExamples[violation])
		}
	}
	for _, name := range slices.Sorted(maps.Keys(r.ViewerGroups)) {
		if examples := r.ViewerGroups[name].MissedFrameExamples; len(examples) > 0 && r.Violations[checker.FastFrameLoss] == 0 {
			printExamples(output, "frames missed by fast viewers of group "+name, examples)
		}
		if examples := r.ViewerGroups[name].ReconnectExamples; len(examples) > 0 && !r.Passed {
			printExamples(output, "first reconnection in group "+name, examples[:1])
		}
	}
	if !r.Valid {
		fmt.Fprintln(output, "invalid:", r.InvalidReason)
	}
}

func printExamples(output io.Writer, heading string, examples []checker.Example) {
	fmt.Fprintln(output, heading)
	for _, example := range examples[:min(len(examples), maxSummaryExamples)] {
		subject := strings.Join(strings.Fields(example.Match+" "+example.Viewer+" "+example.Relay), " ")
		fmt.Fprintf(output, "  %.3fs %s: %s\n", example.AtSeconds, subject, example.Detail)
	}
}
