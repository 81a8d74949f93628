package fault

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"runtime"
	"slices"
	"time"

	"github.com/prometheus/procfs"

	"tuvalo.example/spectator/internal/testing/bench/kernellink"
	"tuvalo.example/spectator/internal/testing/bench/link"
	"tuvalo.example/spectator/internal/testing/bench/monitor"
	"tuvalo.example/spectator/internal/testing/bench/network"
	"tuvalo.example/spectator/internal/testing/bench/scenario"
)

const (
	// drainTimeout is well above the nodes' own drain timeout.
	drainTimeout = time.Minute
	// stopTimeout allows a thread to finish an fsync, which SIGSTOP cannot interrupt.
	stopTimeout      = 10 * time.Second
	stopPollInterval = time.Millisecond
	// unlimitedRateKbps exceeds what a delay line can forward.
	unlimitedRateKbps = 10_000_000
)

// revertFunc ends a fault and describes the evidence that it held.
type revertFunc func() (evidence string, err error)

// applyFault returns once the fault holds. index is its index in the scenario.
func (i *Injector) applyFault(ctx context.Context, fault scenario.Fault, index int, target target) (revertFunc, error) {
	if fault.Action.NeedsPacketFilter() {
		return i.filterPackets(fault, target.Node)
	}
	processes, err := listRunning(target.processes)
	if err != nil {
		return nil, err
	}
	pid := processes[0].PID()
	evidence := fmt.Sprintf("process %d exited on SIGKILL", pid)
	switch fault.Action {
	case scenario.ActionPause:
		return pauseProcesses(processes)
	case scenario.ActionStealCPU:
		thief := cpuThief{
			fault: fault, process: processes[0], random: rand.New(rand.NewPCG(i.Seed, uint64(index))),
			hasOutage: func() bool { return i.hasOutage(target.ID) },
		}
		return thief.start(), nil
	case scenario.ActionWipe:
		evidence, err = evidence+" and its data directory was removed", target.Wipe()
	case scenario.ActionRestart:
		drainContext, cancel := context.WithTimeout(context.WithoutCancel(ctx), drainTimeout)
		defer cancel()
		evidence, err = fmt.Sprintf("process %d exited with status 0 on SIGTERM", pid), target.Stop(drainContext)
	default:
		for _, process := range processes {
			process.Kill()
		}
	}
	return func() (_ string, err error) {
		for _, process := range processes {
			if ctx.Err() == nil {
				err = errors.Join(err, process.Start())
			}
		}
		return evidence, err
	}, err
}

func pauseProcesses(processes []Process) (_ revertFunc, err error) {
	for _, process := range processes {
		err = errors.Join(err, process.Pause())
	}
	for _, process := range processes {
		err = errors.Join(err, waitUntilStopped(process.PID()))
	}
	evidence := fmt.Sprintf("process %d stopped on SIGSTOP", processes[0].PID())
	return func() (_ string, err error) {
		running, _ := listRunning(processes) // Another fault may have killed them since.
		for _, process := range running {
			err = errors.Join(err, process.Resume())
		}
		return evidence, err
	}, err
}

// waitUntilStopped returns when the kernel shows every thread of pid as stopped.
func waitUntilStopped(pid int) error {
	if runtime.GOOS != "linux" {
		return nil
	}
	isActive := func(thread procfs.Proc) bool {
		stat, err := thread.Stat()
		return err == nil && stat.State != "T"
	}
	for deadline := time.Now().Add(stopTimeout); time.Now().Before(deadline); time.Sleep(stopPollInterval) {
		if threads, err := procfs.AllThreads(pid); err != nil || !slices.ContainsFunc(threads, isActive) {
			return err
		}
	}
	return fmt.Errorf("process %d did not stop within %v of SIGSTOP", pid, stopTimeout)
}

func (i *Injector) installFilter(fault scenario.Fault, node monitor.Node) (network.RemoveFunc, error) {
	namespace, process := node.Namespace, node.GetProcess()
	if fault.NeedsDelayLine() {
		return i.startDetour(fault, namespace)
	}
	var peers []netip.Addr
	for role, addresses := range i.Addresses {
		if fault.Peers == "" || fault.Peers == role {
			peers = append(peers, addresses...)
		}
	}
	slices.SortFunc(peers, netip.Addr.Compare)
	isOnlyTarget := func(peer netip.Addr) bool { return peer == namespace.Address && process == nil }
	peers = slices.DeleteFunc(slices.Compact(peers), isOnlyTarget)
	if len(peers) == 0 {
		return nil, errors.New("the target has no such peers at another address")
	}
	switch fault.Action {
	case scenario.ActionPartition:
		return namespace.Partition(peers, i.Ports, process)
	case scenario.ActionSaturate:
		return namespace.LimitEgress(fault.RateKbps, peers[0])
	default:
		return namespace.Throttle(fault.RateKbps, peers[0], i.Ports)
	}
}

// startDetour applies a fault that the kernel has no queueing discipline for.
func (i *Injector) startDetour(fault scenario.Fault, namespace *network.Namespace) (network.RemoveFunc, error) {
	const millisecond = float64(time.Millisecond)
	profile := link.NewConstant(cmp.Or(fault.RateKbps, unlimitedRateKbps),
		time.Duration(fault.RTTMs*millisecond), time.Duration(fault.QueueMs*millisecond))
	profile.BurstBytes = int(1000 * fault.BurstKB)
	isPublic := fault.Peers == scenario.PeersViewer
	return kernellink.Detour{Namespace: namespace, Ports: i.Ports, IsPublic: isPublic, Profile: profile}.Start(i.Clock.Now)
}

func (i *Injector) filterPackets(fault scenario.Fault, node monitor.Node) (revertFunc, error) {
	remove, err := i.installFilter(fault, node)
	started := time.Now()
	return func() (string, error) {
		seconds := time.Since(started).Seconds()
		counters, err := remove()
		if err == nil && counters.MatchedPackets == 0 {
			err = errors.New("the packet filter matched no packet")
		}
		return fmt.Sprintf("the filter dropped %d of %d packets and passed %.0f kbit/s",
			counters.DroppedPackets, counters.MatchedPackets, float64(counters.PassedBytes)*8/1000/seconds), err
	}, err
}
