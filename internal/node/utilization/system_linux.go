package utilization

import (
	"bytes"
	"context"
	"fmt"
	"io/fs"
	"math"
	"net"
	"net/netip"
	"os"
	"path"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// readCoreTimes returns the sums over the cores on which the process may run, or zeros.
func readCoreTimes() (times coreTimes) {
	var cores unix.CPUSet
	filesystem, err := procfs.NewDefaultFS()
	if err != nil || unix.SchedGetaffinity(0, &cores) != nil {
		return times
	}
	statistics, _ := filesystem.Stat() // without it, only the process's own time counts
	for index, core := range statistics.CPU {
		if cores.IsSet(int(index)) {
			times.count++
			times.tasks += core.User + core.Nice + core.System
			times.interrupts += core.IRQ + core.SoftIRQ
			times.stolen += core.Steal
		}
	}
	return times
}

// readCPUQuota returns the least quota in cores of the process's cgroup and its ancestors, or infinity.
func readCPUQuota() float64 {
	process, _ := procfs.Self() // Cgroups fails too
	groups, _ := process.Cgroups()
	return findCPUQuota(os.DirFS("/sys/fs/cgroup"), groups)
}

// findCPUQuota reads both versions of the hierarchy. A container sees only its own group, at the root.
func findCPUQuota(hierarchy fs.FS, groups []procfs.Cgroup) float64 {
	lowest := math.Inf(1)
	for _, group := range groups {
		mount, names := ".", []string{"cpu.max"}
		if slices.Contains(group.Controllers, "cpu") {
			mount, names = "cpu", []string{"cpu.cfs_quota_us", "cpu.cfs_period_us"}
		} else if group.HierarchyID != 0 {
			continue
		}
		for directory := path.Join("/", group.Path); ; directory = path.Dir(directory) {
			var text bytes.Buffer
			for _, name := range names {
				content, _ := fs.ReadFile(hierarchy, path.Join(mount, directory, name))
				text.Write(content)
			}
			var quota, period float64 // without a quota, the first is "max" or -1
			if _, err := fmt.Fscan(&text, &quota, &period); err == nil && quota > 0 {
				lowest = min(lowest, quota/period)
			}
			if directory == "/" {
				break
			}
		}
	}
	return lowest
}

// ReadDeviceMbps returns the speed of the network device through which a listener on address sends, or 0 if it
// is unknown. For a wildcard address, that is the fastest device.
func ReadDeviceMbps(address net.IP) int {
	devices, _ := net.Interfaces() // without them, the speed is unknown
	var names []string
	for _, device := range devices {
		addresses, _ := device.Addrs()
		if device.Flags&net.FlagLoopback == 0 && slices.ContainsFunc(addresses, func(own net.Addr) bool {
			return address.IsUnspecified() || own.(*net.IPNet).IP.Equal(address)
		}) {
			names = append(names, device.Name)
		}
	}
	return findHighestSpeed(os.DirFS("/sys/class/net"), names)
}

// findHighestSpeed returns 0 if any device is virtual, such as veth or a bond, or has no known speed.
func findHighestSpeed(devices fs.FS, names []string) (highestMbps int) {
	for _, name := range names {
		content, _ := fs.ReadFile(devices, path.Join(name, "speed"))
		speed, _ := strconv.Atoi(strings.TrimSpace(string(content)))
		if _, err := fs.Stat(devices, path.Join(name, "device")); err != nil || speed <= 0 {
			return 0
		}
		highestMbps = max(highestMbps, speed)
	}
	return highestMbps
}

// ProbeRoundTrip times the first round trip of a TCP handshake with peer. The two kernels answer and time
// it, so a busy or paused process adds nothing. A reset replaces the deferred last ACK, so the peer's
// application never sees the connection.
func ProbeRoundTrip(peer netip.AddrPort) (time.Duration, error) {
	dialer := net.Dialer{Timeout: ProbeTimeout, KeepAlive: -1, Control: func(_, _ string, raw syscall.RawConn) error {
		return raw.Control(func(descriptor uintptr) { // without these options, the peer sees an empty connection
			_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_QUICKACK, 0)
			_ = unix.SetsockoptLinger(int(descriptor), unix.SOL_SOCKET, unix.SO_LINGER, &unix.Linger{Onoff: 1})
		})
	}}
	connection, err := dialer.DialTCP(context.Background(), "tcp", netip.AddrPort{}, peer)
	if err != nil {
		return 0, err
	}
	defer connection.Close()
	return time.Duration(readTCPInfo(connection).Rtt) * time.Microsecond, nil
}

// ReadAcceptDelay returns how long a connection that has not sent anything waited in its listener's backlog.
func ReadAcceptDelay(connection *net.TCPConn) time.Duration {
	return time.Duration(readTCPInfo(connection).Last_data_sent) * time.Millisecond
}

// readTCPInfo returns zeros for a closed connection.
func readTCPInfo(connection *net.TCPConn) *unix.TCPInfo {
	info := new(unix.TCPInfo)
	raw, _ := connection.SyscallConn()
	_ = raw.Control(func(descriptor uintptr) {
		info, _ = unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO)
	})
	return info
}
