package utilization

import (
	"errors"
	"net/netip"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// readCoreTimes returns CPUTimes.Tasks and CPUTimes.Interrupts.
func readCoreTimes(coreCount int) (tasks, interrupts time.Duration) {
	var cores unix.CPUSet
	if unix.SchedGetaffinity(0, &cores) != nil || cores.Count() > coreCount {
		return 0, 0
	}
	filesystem, err := procfs.NewDefaultFS()
	if err != nil {
		return 0, 0
	}
	statistics, _ := filesystem.Stat() // without it, only the process's own time counts
	for index, core := range statistics.CPU {
		if cores.IsSet(int(index)) {
			tasks += time.Duration((core.User + core.Nice + core.System) * float64(time.Second))
			interrupts += time.Duration((core.IRQ + core.SoftIRQ) * float64(time.Second))
		}
	}
	return tasks, interrupts
}

// ReadDeviceMbps returns the total speed of the host's physical network devices, or 0 if it is unknown.
func ReadDeviceMbps() int { return sumDeviceSpeeds("/sys/class/net") }

// sumDeviceSpeeds ignores virtual devices, such as veth, which report an arbitrary speed.
func sumDeviceSpeeds(directory string) (totalMbps int) {
	links, _ := filepath.Glob(filepath.Join(directory, "*", "device")) // fails only for a malformed pattern
	for _, link := range links {
		readAttribute := func(name string) string {
			value, _ := os.ReadFile(filepath.Join(filepath.Dir(link), name))
			return strings.TrimSpace(string(value))
		}
		if readAttribute("operstate") == "down" {
			continue
		}
		speed, err := strconv.Atoi(readAttribute("speed"))
		if err != nil || speed <= 0 {
			return 0
		}
		totalMbps += speed
	}
	return totalMbps
}

// startProbe sends a SYN. The handshake's last ACK is deferred, and closing the socket
// sends a reset in its place.
func startProbe(peer netip.AddrPort) (descriptor int, err error) {
	family, address := unix.AF_INET6, unix.Sockaddr(&unix.SockaddrInet6{Addr: peer.Addr().As16(), Port: int(peer.Port())})
	if ip := peer.Addr().Unmap(); ip.Is4() {
		family, address = unix.AF_INET, &unix.SockaddrInet4{Addr: ip.As4(), Port: int(peer.Port())}
	}
	if descriptor, err = unix.Socket(family, unix.SOCK_STREAM|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0); err != nil {
		return 0, err
	}
	err = errors.Join(
		unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_QUICKACK, 0),
		unix.SetsockoptLinger(descriptor, unix.SOL_SOCKET, unix.SO_LINGER, &unix.Linger{Onoff: 1}))
	if err == nil {
		err = unix.Connect(descriptor, address)
	}
	if err != nil && !errors.Is(err, unix.EINPROGRESS) {
		return 0, errors.Join(err, unix.Close(descriptor))
	}
	return descriptor, nil
}

// readProbe returns the round trip that the kernel measured, or errProbePending.
func readProbe(descriptor int) (time.Duration, error) {
	info, err := unix.GetsockoptTCPInfo(descriptor, unix.IPPROTO_TCP, unix.TCP_INFO)
	switch {
	case err != nil:
		return 0, err
	case info.State == unix.BPF_TCP_SYN_SENT:
		return 0, errProbePending
	case info.State != unix.BPF_TCP_ESTABLISHED || info.Total_retrans > 0:
		return 0, unix.ENOTCONN
	}
	return time.Duration(info.Rtt) * time.Microsecond, nil
}
