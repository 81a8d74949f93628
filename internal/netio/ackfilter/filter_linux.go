package ackfilter

import (
	"errors"
	"fmt"
	"io"
	"math/bits"
	"os"
	"strings"
	"unsafe"

	"github.com/cilium/ebpf"
	"github.com/cilium/ebpf/asm"
	"github.com/cilium/ebpf/link"
	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
)

// idleRestartPath is a setting under which TCP shrinks a window without any sign in the acknowledgements.
const idleRestartPath = "/proc/sys/net/ipv4/tcp_slow_start_after_idle"

// Filter is a program at one device, and its flows. It is safe for concurrent use.
type Filter struct {
	flowTable
	// Hook is where the program runs: "xdp" or "tc".
	Hook string

	table      *ebpf.Map
	memory     []byte
	attachment io.Closer
}

// Attach filters the input of a device, in its driver if that supports XDP and has no other program. It needs
// CAP_BPF and CAP_NET_ADMIN. With flowCount flows, about one in a hundred more finds its bucket full.
func Attach(deviceName string, flowCount int) (*Filter, error) {
	device, err := netlink.LinkByName(deviceName)
	if err != nil {
		return nil, fmt.Errorf("find device %q: %w", deviceName, err)
	}
	if value, err := os.ReadFile(idleRestartPath); strings.TrimSpace(string(value)) != "0" {
		return nil, errors.Join(errors.New("the filter requires sysctl net.ipv4.tcp_slow_start_after_idle = 0"), err)
	}
	f, err := newFilter(flowCount)
	if err != nil {
		return nil, fmt.Errorf("create the filter's table, which requires CAP_BPF: %w", err)
	}
	hooks := []hook{xdpHook, tcHook}
	if device.Type() == "veth" { // whose driver copies every packet for XDP
		hooks = hooks[1:]
	}
	for _, h := range hooks {
		attachError := f.attachProgram(h, device.Attrs().Index)
		if attachError == nil {
			return f, nil
		}
		err = errors.Join(err, fmt.Errorf("attach at %s, which requires CAP_NET_ADMIN: %w", h.name, attachError))
	}
	f.Close()
	return nil, err
}

func newFilter(flowCount int) (_ *Filter, err error) {
	const bucketsPerFlow, bucketSize = 4, int(unsafe.Sizeof(bucket{}))
	indexBitCount := bits.Len(uint(bucketsPerFlow*flowCount - 1))
	f := &Filter{flowTable: flowTable{hashShift: 64 - indexBitCount}}
	f.table, err = ebpf.NewMap(&ebpf.MapSpec{
		Name: "tuvalo_flows", Type: ebpf.Array, Flags: unix.BPF_F_MMAPABLE,
		KeySize: 4, ValueSize: uint32(bucketSize), MaxEntries: 1 << indexBitCount,
	})
	if err != nil {
		return nil, err
	}
	f.memory, err = unix.Mmap(f.table.FD(), 0, bucketSize<<indexBitCount, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return nil, errors.Join(err, f.table.Close())
	}
	f.buckets = unsafe.Slice((*bucket)(unsafe.Pointer(&f.memory[0])), 1<<indexBitCount)
	return f, nil
}

// loadProgram takes the instruction that puts the time in nanoseconds into R0.
func (f *Filter) loadProgram(h hook, readClock asm.Instruction) (*ebpf.Program, error) {
	return ebpf.NewProgram(&ebpf.ProgramSpec{
		Name: "tuvalo_acks", Type: h.programType, AttachType: h.attachType, Flags: h.flags,
		Instructions: buildProgram(h, f.table.FD(), f.hashShift, readClock),
	})
}

func (f *Filter) attachProgram(h hook, deviceIndex int) error {
	program, err := f.loadProgram(h, asm.FnKtimeGetCoarseNs.Call())
	if err != nil {
		return err
	}
	defer program.Close()
	var attachment link.Link
	if h == xdpHook {
		attachment, err = link.AttachXDP(link.XDPOptions{Program: program, Interface: deviceIndex, Flags: link.XDPDriverMode})
	} else {
		attachment, err = link.AttachTCX(link.TCXOptions{Program: program, Interface: deviceIndex, Attach: h.attachType})
	}
	if err == nil {
		f.attachment, f.Hook = attachment, h.name
	}
	return err
}

// Close detaches the program. No Flow may be used afterwards.
func (f *Filter) Close() {
	if f.attachment != nil {
		_ = f.attachment.Close()
	}
	_ = unix.Munmap(f.memory)
	_ = f.table.Close()
}
