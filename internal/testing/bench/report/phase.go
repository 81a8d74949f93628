package report

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"tuvalo.example/spectator/internal/testing/bench/checker"
	"tuvalo.example/spectator/internal/testing/bench/monitor"
	"tuvalo.example/spectator/internal/testing/bench/scenario"
)

// Phase is an entry of phases: where the time of one part of the run went.
type Phase struct {
	Name         string  `json:"name"`
	StartSeconds float64 `json:"start_seconds"`
	EndSeconds   float64 `json:"end_seconds"`
	// FrameAges is keyed by viewer group.
	FrameAges map[string]*checker.Distribution `json:"frame_ages"`
	// Nodes is keyed by ROLE:INDEX, and Hosts by name.
	Nodes map[string]*NodePhase `json:"nodes"`
	Hosts map[string]HostPhase  `json:"hosts"`

	index int // in scenario.PhaseNames
}

// NodePhase is what one node did in a Phase.
type NodePhase struct {
	// CPUCores is the process's CPU time over the phase's duration.
	CPUCores float64 `json:"cpu_cores"`
	// ViewerCount is a relay's in the phase's last second, and FrameAge that of its fast viewers.
	ViewerCount int                   `json:"viewer_count,omitempty"`
	FrameAge    *checker.Distribution `json:"frame_age,omitempty"`
	// Cores describes a relay's pinned cores.
	Cores *monitor.TimeShares `json:"cores,omitempty"`
}

// HostPhase is what one host did in a Phase.
type HostPhase struct {
	// OtherCores describes the cores that no relay is pinned to, which run the load generator.
	OtherCores monitor.TimeShares `json:"other_cores"`
	// DiskBusyShare is that of the busiest block device.
	DiskBusyShare float64 `json:"disk_busy_share"`
}

// listPhases returns the phases that have a duration, without figures.
func listPhases(source *scenario.Scenario) (phases []Phase) {
	var start time.Duration
	for index, end := range source.GetPhaseEnds() {
		if end > start {
			phases = append(phases, Phase{
				Name: scenario.PhaseNames[index], StartSeconds: start.Seconds(), EndSeconds: end.Seconds(), index: index,
				FrameAges: map[string]*checker.Distribution{}, Nodes: map[string]*NodePhase{}, Hosts: map[string]HostPhase{},
			})
		}
		start = end
	}
	return phases
}

// addSnapshots needs the nodes' hosts and pinned cores.
func (m *merger) addSnapshots(shard *Shard) {
	snapshots := shard.Snapshots
	if len(snapshots) <= scenario.PhaseCount || len(snapshots[0].Cores) == 0 {
		return
	}
	allCores, host := slices.Collect(maps.Keys(snapshots[0].Cores)), m.Hosts[shard.HostName]
	host.StolenShare = new(roundFigure(snapshots[scenario.PhaseCount].GetSharesSince(&snapshots[0], allCores).Stolen))
	m.Hosts[shard.HostName] = host
	pinnedCores := slices.Concat(slices.Collect(maps.Values(shard.PinnedCores))...)
	otherCores := slices.DeleteFunc(allCores, func(core int) bool { return slices.Contains(pinnedCores, core) })
	for _, phase := range m.Phases {
		start, end := &snapshots[phase.index], &snapshots[phase.index+1]
		phase.Hosts[shard.HostName] = HostPhase{end.GetSharesSince(start, otherCores), end.GetDiskBusyShareSince(start)}
		for _, node := range m.nodeList {
			if node.Host != shard.HostName {
				continue
			}
			entry := &NodePhase{CPUCores: (end.NodeCPUSeconds[node.ID] - start.NodeCPUSeconds[node.ID]) / (end.At - start.At).Seconds()}
			if phase.Nodes[node.name] = entry; node.Relay != nil && len(node.PinnedCores) > 0 {
				entry.Cores = new(end.GetSharesSince(start, node.PinnedCores))
			}
		}
	}
}

// GetStolenShare returns the highest Host.StolenShare.
func (r *Report) GetStolenShare() (share float64) {
	for _, host := range r.Hosts {
		if host.StolenShare != nil {
			share = max(share, *host.StolenShare)
		}
	}
	return share
}

// addPhaseObservations needs the viewers' figures in the rest of the report.
func (r *Report) addPhaseObservations() {
	for _, phase := range r.Phases {
		for name, group := range r.ViewerGroups {
			phase.FrameAges[name] = group.PhaseFrameAges[phase.index]
		}
		for name, entry := range phase.Nodes {
			if relay := r.Nodes[name].Relay; relay != nil {
				entry.ViewerCount, entry.FrameAge = relay.ViewerCounts[int(phase.EndSeconds)-1], relay.PhaseFrameAges[phase.index]
			}
		}
	}
}

// PrintPhases writes where the run's time went: the durations of joins, deliveries, failovers and saves, and
// what each pinned relay and the rest of each host did in each phase.
func (r *Report) PrintPhases(output io.Writer) {
	table := tabwriter.NewWriter(output, 0, 0, 1, ' ', 0)
	printRow(table, "\nms", "p50", "p90", "p99", "max")
	for _, name := range slices.Sorted(maps.Keys(r.ViewerGroups)) {
		printDistribution(table, name+" first frame", r.ViewerGroups[name].FirstFrame)
		for _, phase := range r.Phases {
			printDistribution(table, name+" age, "+phase.Name, phase.FrameAges[name])
		}
		printDistribution(table, name+" reconnection", r.ViewerGroups[name].ReconnectionFreeze)
	}
	for _, name := range slices.Sorted(maps.Keys(r.MatchGroups)) {
		printDistribution(table, name+" save", r.MatchGroups[name].SaveLatency)
	}
	printRow(table, "\n% of time", "user", "sys", "irq", "disk", "stolen", "idle")
	for _, phase := range r.Phases {
		r.printPhaseUsage(table, &phase)
	}
	table.Flush()
}

func printDistribution(table io.Writer, name string, d *checker.Distribution) {
	if d != nil {
		fmt.Fprintf(table, "%s\t%.0f\t%.0f\t%.0f\t%.0f\n", name, d.P50Ms, d.P90Ms, d.P99Ms, d.MaxMs)
	}
}

func (r *Report) printPhaseUsage(table io.Writer, phase *Phase) {
	printShares := func(name string, s *monitor.TimeShares, note string) {
		fmt.Fprintf(table, "%s %s\t%.0f\t%.0f\t%.0f\t%.0f\t%.0f\t%.0f\t%s\n", phase.Name, name,
			100*s.User, 100*s.System, 100*s.Interrupt, 100*s.DiskWait, 100*s.Stolen, 100*s.Idle, note)
	}
	coresByRole := map[string]float64{}
	for _, node := range r.nodeList {
		switch entry := phase.Nodes[node.name]; {
		case entry == nil:
		case entry.Cores == nil:
			role, _, _ := strings.Cut(node.name, ":")
			coresByRole[role] += entry.CPUCores
		case entry.FrameAge != nil:
			printShares(node.name, entry.Cores, fmt.Sprintf("%d viewers, p99 %.0f ms", entry.ViewerCount, entry.FrameAge.P99Ms))
		}
	}
	for _, name := range slices.Sorted(maps.Keys(phase.Hosts)) {
		host := phase.Hosts[name]
		printShares(name, &host.OtherCores, fmt.Sprintf("disk busy %.0f%%", 100*host.DiskBusyShare))
	}
	var notes []string
	for _, role := range slices.Sorted(maps.Keys(coresByRole)) {
		notes = append(notes, fmt.Sprintf("%s %.2f", role, coresByRole[role]))
	}
	fmt.Fprintf(table, "%s cores\t\t\t\t\t\t\t%s\n", phase.Name, strings.Join(notes, ", "))
}
