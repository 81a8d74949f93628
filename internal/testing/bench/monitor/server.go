package monitor

import (
	"math"
	"net/netip"
	"strconv"
	"time"

	"github.com/prometheus/procfs"

	"tuvalo.example/spectator/internal/testing/bench/network"
)

// CoreMeter measures how long some cores were not idle. That includes the interrupts on
// an otherwise idle core, which the kernel charges to no process.
type CoreMeter struct {
	cores       []int
	start       time.Time
	idleSeconds float64 // at start
}

// StartCoreMeter starts to measure cores.
func StartCoreMeter(cores []int) *CoreMeter {
	return &CoreMeter{cores: cores, start: time.Now(), idleSeconds: readIdleSeconds(cores)}
}

// GetBusySeconds returns the sum over the cores since the start.
func (m *CoreMeter) GetBusySeconds() float64 {
	return time.Since(m.start).Seconds()*float64(len(m.cores)) - (readIdleSeconds(m.cores) - m.idleSeconds)
}

func readIdleSeconds(cores []int) (seconds float64) {
	// Only Linux pins cores, and without /proc the run has failed before.
	files, _ := procfs.NewDefaultFS()
	stat, _ := files.Stat()
	for _, core := range cores {
		seconds += stat.CPU[int64(core)].Idle + stat.CPU[int64(core)].Iowait
	}
	return seconds
}

// CountDeviceInterrupts returns each core's interrupts from devices since boot, or nothing without /proc.
func CountDeviceInterrupts() map[int]int {
	counts := map[int]int{}
	process, _ := procfs.Self()
	interrupts, _ := process.Interrupts()
	for _, interrupt := range interrupts {
		for core, text := range interrupt.Values {
			if count, err := strconv.Atoi(text); err == nil && interrupt.Devices != "" {
				counts[core] += count
			}
		}
	}
	return counts
}

// AlgorithmCounts counts sockets by their TCP congestion control algorithm.
type AlgorithmCounts map[string]int

// AddSockets counts the established connections of listener.
func (c AlgorithmCounts) AddSockets(sockets []network.Socket, listener netip.AddrPort) {
	for _, socket := range sockets {
		if socket.IsEstablished && socket.Local == listener {
			c[socket.CongestionControl]++
		}
	}
}

// GetShares returns each algorithm's share of the sockets, to three decimals.
func (c AlgorithmCounts) GetShares() map[string]float64 {
	total, shares := 0, map[string]float64{}
	for _, count := range c {
		total += count
	}
	for name, count := range c {
		shares[name] = math.Round(1000*float64(count)/float64(total)) / 1000
	}
	return shares
}
