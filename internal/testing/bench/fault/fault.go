// Package fault injects a scenario's faults from outside the product, with signals
// and packet filters, and records evidence that each one took effect.
package fault

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"sync"

	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/testing/bench/checker"
	"tuvalo.example/spectator/internal/testing/bench/monitor"
	"tuvalo.example/spectator/internal/testing/bench/network"
	"tuvalo.example/spectator/internal/testing/bench/runclock"
	"tuvalo.example/spectator/internal/testing/bench/scenario"
)

// Process is a node or an encoder worker, across restarts.
type Process interface {
	// PID is 0 while the process is not running.
	PID() int
	Start() error
	// Kill returns after the exit.
	Kill()
	Pause() error
	Resume() error
}

// Record is what one host did for one fault.
type Record struct {
	checker.Fault
	// Index is the fault's index in the scenario.
	Index int
	// Position is the target's when the fault began.
	Position monitor.Position
	Evidence string
	// Error is set if the fault did not take effect, or could not be reverted.
	Error string
}

// Injector applies the faults whose targets are on this host.
type Injector struct {
	Clock runclock.Clock
	// Seed is the scenario's. It determines the stalls of scenario.ActionStealCPU.
	Seed  uint64
	Nodes []monitor.Node
	// Encoders holds this host's encoder workers by match group.
	Encoders map[string][]Process
	// Addresses holds the address of every node of the run, by role.
	Addresses map[cluster.Role][]netip.Addr
	Ports     network.PortBlock
	Kernel    *monitor.Kernel
	Tree      *monitor.Tree
	Logf      func(format string, arguments ...any)

	mutex sync.Mutex
	// outageCounts is the number of faults that keep a node from running, by node ID.
	outageCounts map[string]int
}

// Run injects faults at their times. It returns once all have ended; the end of
// ctx ends those that remain, without restarting any process.
func (i *Injector) Run(ctx context.Context, faults []scenario.Fault) []*Record {
	i.outageCounts = map[string]int{}
	var pending, records []*Record
	for index, fault := range faults {
		pending = append(pending, &Record{Index: index, Fault: checker.Fault{Action: fault.Action, Peers: fault.Peers}})
	}
	slices.SortStableFunc(pending, func(a, b *Record) int { return cmp.Compare(faults[a.Index].At, faults[b.Index].At) })
	var group sync.WaitGroup
	for _, record := range pending {
		fault := faults[record.Index]
		if !i.Clock.SleepUntil(ctx, fault.At) {
			break
		}
		// Targets are resolved in order, so simultaneous faults stop different nodes.
		target := i.resolveTarget(fault.Target)
		if len(target.processes) == 0 {
			continue
		}
		if target.Node.Node == nil {
			record.MatchGroup = fault.Target.Selector
		} else {
			record.Node, record.Position = target.ID, i.Tree.GetPosition(target.ID)
			i.Kernel.SampleProcess(target.Node)
		}
		records = append(records, record)
		i.countOutage(record, +1)
		group.Go(func() {
			defer i.countOutage(record, -1)
			if err := i.injectFault(ctx, fault, target, record); err != nil {
				record.Error = err.Error()
				i.Logf("%s %v failed: %v", fault.Action, fault.Target, err)
			}
		})
	}
	group.Wait()
	return records
}

func (i *Injector) countOutage(record *Record, change int) {
	if record.Action.CausesOutage() {
		i.mutex.Lock()
		defer i.mutex.Unlock()
		i.outageCounts[record.Node] += change
	}
}

func (i *Injector) hasOutage(nodeID string) bool {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	return i.outageCounts[nodeID] > 0
}

func (i *Injector) injectFault(ctx context.Context, fault scenario.Fault, target target, record *Record) error {
	name := fmt.Sprintf("%s %s", fault.Action, cmp.Or(record.Node, fault.Target.String()))
	i.Logf("%s begins", name)
	record.BeganAt = i.Clock.Now()
	revert, err := i.applyFault(ctx, fault, record.Index, target)
	record.EffectiveAt = i.Clock.Now()
	if err != nil {
		record.EndedAt = record.EffectiveAt
		return err
	}
	switch {
	case fault.Action == scenario.ActionRestart:
		i.Clock.SleepUntil(ctx, record.EffectiveAt+fault.Duration)
	case fault.Duration > 0:
		i.Clock.SleepUntil(ctx, record.BeganAt+fault.Duration)
	default:
		<-ctx.Done()
	}
	if ctx.Err() == nil {
		record.EndedAt = i.Clock.Now()
		i.Logf("%s ends", name)
	}
	record.Evidence, err = revert()
	return err
}

// target is a node and its process, or else the encoder workers of a match group.
type target struct {
	monitor.Node
	processes []Process
}

// resolveTarget returns no processes if nothing on this host matches.
func (i *Injector) resolveTarget(selection scenario.Target) target {
	if selection.Role == scenario.RoleEncoder {
		return target{processes: i.Encoders[selection.Selector]}
	}
	i.mutex.Lock()
	candidates := slices.DeleteFunc(slices.Clone(i.Nodes), func(node monitor.Node) bool {
		if selection.Selector == "" {
			return node.Role != selection.Role || node.Index != selection.Index
		}
		return node.Role != selection.Role || node.PID() == 0 || i.outageCounts[node.ID] > 0
	})
	i.mutex.Unlock()
	if len(candidates) == 0 {
		return target{}
	}
	usages := i.Kernel.GetUsages()
	getRank := func(node monitor.Node) []int {
		return rankNode(selection, i.Tree.GetPosition(node.ID), usages[node.ID].ConnectionCount)
	}
	best := slices.MaxFunc(candidates, func(a, b monitor.Node) int { return slices.Compare(getRank(a), getRank(b)) })
	return target{Node: best, processes: []Process{best}}
}

// rankNode returns a sort key; the selector picks the node with the greatest.
func rankNode(selection scenario.Target, position monitor.Position, connectionCount int) []int {
	if selection.Selector == scenario.SelectInterior {
		return []int{position.DescendantViewerCount, position.DescendantCount, position.ViewerCount, connectionCount}
	}
	return []int{position.PublishingCount, position.ViewerCount, connectionCount}
}

// listRunning returns the processes that are running, and fails if there is none.
func listRunning(processes []Process) ([]Process, error) {
	running := slices.DeleteFunc(slices.Clone(processes), func(process Process) bool { return process.PID() == 0 })
	if len(running) == 0 {
		return nil, errors.New("the target was not running")
	}
	return running, nil
}
