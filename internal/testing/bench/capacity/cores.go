package capacity

import (
	"fmt"
	"slices"

	"tuvalo.example/spectator/internal/testing/bench/monitor"
	"tuvalo.example/spectator/internal/testing/bench/runner"
	"tuvalo.example/spectator/internal/testing/bench/scenario"
)

// divideCores completes options.RelayCores and options.OtherCores.
func divideCores(options *runner.Options, available []int, cluster scenario.Cluster) error {
	for _, core := range slices.Concat(options.RelayCores, options.OtherCores) {
		if !slices.Contains(available, core) {
			return fmt.Errorf("core %d is not one of this process's cores %v", core, available)
		}
	}
	if len(options.RelayCores) == 0 {
		options.RelayCores = selectServerCores(available, cluster.Relays*cluster.RelayCores, monitor.CountDeviceInterrupts())
	}
	options.RelayCores = slices.Compact(slices.Sorted(slices.Values(options.RelayCores)))
	if len(options.OtherCores) == 0 {
		options.OtherCores = available
	}
	isServerCore := func(core int) bool { return slices.Contains(options.RelayCores, core) }
	options.OtherCores = slices.DeleteFunc(slices.Clone(options.OtherCores), isServerCore)
	switch {
	case len(options.OtherCores) == 0:
		return fmt.Errorf("server cores %v leave no core for the load generator; "+
			"use a larger Linux machine or fewer --server-cores", options.RelayCores)
	case len(options.RelayCores)%cluster.Relays != 0:
		return fmt.Errorf("server cores %v cannot be divided equally among %d relays", options.RelayCores, cluster.Relays)
	}
	return nil
}

// selectServerCores returns the last coreCount adjacent cores that have had no more than their share
// of the device interrupts. A disk's interrupts would charge the archive nodes' writes to the server.
func selectServerCores(available []int, coreCount int, interruptCounts map[int]int) []int {
	total := 0
	for _, count := range interruptCounts {
		total += count
	}
	isInterrupted := func(core int) bool { return interruptCounts[core]*len(interruptCounts) > total }
	for end := len(available); end >= coreCount; end -= coreCount {
		if cores := available[end-coreCount : end]; !slices.ContainsFunc(cores, isInterrupted) {
			return cores
		}
	}
	return available[max(len(available)-coreCount, 0):]
}
