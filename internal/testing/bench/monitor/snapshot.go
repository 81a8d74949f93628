package monitor

import (
	"context"
	"time"

	"github.com/prometheus/procfs"
	"github.com/prometheus/procfs/blockdevice"

	"tuvalo.example/spectator/internal/testing/bench/runclock"
	"tuvalo.example/spectator/internal/testing/bench/scenario"
)

// Snapshot holds a host's cumulative counters. Without /proc it has only At.
type Snapshot struct {
	At time.Duration
	// Cores has the cores of the run.
	Cores map[int]procfs.CPUStat
	// DiskBusyTimes is how long each block device has had a request in flight.
	DiskBusyTimes map[string]time.Duration
	// NodeCPUSeconds is keyed by node ID.
	NodeCPUSeconds map[string]float64
}

// TakeSnapshots returns a Snapshot of cores at run time 0 and at each of ends, or fewer if ctx ends first.
func (k *Kernel) TakeSnapshots(ctx context.Context, clock runclock.Clock, ends scenario.PhaseEnds, cores []int) (snapshots []Snapshot) {
	for _, at := range append([]time.Duration{0}, ends[:]...) {
		if !clock.SleepUntil(ctx, at) {
			break
		}
		snapshot := readSnapshot(clock.Now(), cores)
		for _, node := range k.nodes {
			k.SampleProcess(node)
		}
		for id, usage := range k.GetUsages() {
			snapshot.NodeCPUSeconds[id] = usage.CPUSeconds
		}
		snapshots = append(snapshots, snapshot)
	}
	return snapshots
}

func readSnapshot(now time.Duration, cores []int) Snapshot {
	snapshot := Snapshot{
		At: now, Cores: map[int]procfs.CPUStat{}, DiskBusyTimes: map[string]time.Duration{}, NodeCPUSeconds: map[string]float64{},
	}
	files, err := procfs.NewDefaultFS()
	if err != nil {
		return snapshot
	}
	stat, _ := files.Stat()
	for _, core := range cores {
		snapshot.Cores[core] = stat.CPU[int64(core)]
	}
	if devices, err := blockdevice.NewDefaultFS(); err == nil {
		disks, _ := devices.ProcDiskstats()
		for _, disk := range disks {
			snapshot.DiskBusyTimes[disk.DeviceName] = time.Duration(disk.IOsTotalTicks) * time.Millisecond
		}
	}
	return snapshot
}

// TimeShares divides the wall time of some cores. The shares add up to 1.
type TimeShares struct {
	// User is a process's own code, System its system calls, and Interrupt the kernel's handling of packets and timers.
	User      float64 `json:"user"`
	System    float64 `json:"system"`
	Interrupt float64 `json:"interrupt"`
	// DiskWait is idle time during which a task of the core waited for a disk.
	DiskWait float64 `json:"disk_wait"`
	// Stolen is the time in which the hypervisor ran something else.
	Stolen float64 `json:"stolen"`
	Idle   float64 `json:"idle"`
}

// GetBusyShare returns the share in which the cores worked.
func (s TimeShares) GetBusyShare() float64 { return s.User + s.System + s.Interrupt }

// GetSharesSince returns what cores did after earlier. It needs at least one core and an elapsed time. The kernel
// measures idle and stolen time exactly, and samples the rest at its ticks, so those only divide the remainder.
func (s *Snapshot) GetSharesSince(earlier *Snapshot, cores []int) (shares TimeShares) {
	coreSeconds := (s.At - earlier.At).Seconds() * float64(len(cores))
	for _, core := range cores {
		end, start := s.Cores[core], earlier.Cores[core]
		shares.User += end.User + end.Nice - start.User - start.Nice
		shares.System += end.System - start.System
		shares.Interrupt += end.IRQ + end.SoftIRQ - start.IRQ - start.SoftIRQ
		shares.DiskWait += max(end.Iowait-start.Iowait, 0) / coreSeconds
		shares.Stolen += (end.Steal - start.Steal) / coreSeconds
		shares.Idle += (end.Idle - start.Idle) / coreSeconds
	}
	// A core that waits for the hypervisor to wake it is both idle and stolen.
	shares.Idle = max(min(shares.Idle, 1-shares.DiskWait-shares.Stolen), 0)
	if sampledSeconds := shares.GetBusyShare(); sampledSeconds > 0 {
		scale := max(1-shares.Idle-shares.DiskWait-shares.Stolen, 0) / sampledSeconds
		shares.User, shares.System, shares.Interrupt = scale*shares.User, scale*shares.System, scale*shares.Interrupt
	}
	return shares
}

// GetDiskBusyShareSince returns the share of the time after earlier in which the busiest disk had a request in flight.
func (s *Snapshot) GetDiskBusyShareSince(earlier *Snapshot) (share float64) {
	for name, busyTime := range s.DiskBusyTimes {
		share = max(share, float64(busyTime-earlier.DiskBusyTimes[name])/float64(s.At-earlier.At))
	}
	return share
}
