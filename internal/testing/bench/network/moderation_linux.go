package network

import (
	"errors"
	"fmt"
	"os"
	"time"
	"unsafe"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
)

const (
	moderationInterval = time.Millisecond
	// After idlePollCount empty polls, a queue delivers its next packet at once.
	idlePollCount = 2
	// overflowPacketCount packets wait in a qdisc while the veth ring of 256 is full.
	overflowPacketCount = 16384
)

// moderateInterrupts makes the veth pair called name deliver to n in batches, as a network card
// does. Otherwise Config.ReceiveCores get an interrupt for every few packets. See journal/delay-line.md.
func (n *Namespace) moderateInterrupts(name string) error {
	if err := n.Do(func() error { return deferPolls(name) }); errors.Is(err, os.ErrPermission) {
		n.LacksModeration = true
		return nil
	} else if err != nil {
		return err
	}
	sender, err := netlink.LinkByName(name)
	if err != nil {
		return err
	}
	overflow := &netlink.GenericQdisc{QdiscType: "pfifo", QdiscAttrs: netlink.QdiscAttrs{LinkIndex: sender.Attrs().Index, Parent: netlink.HANDLE_ROOT}}
	// A veth device polls its queues only if it has receive offload and its peer has no segmentation offload.
	return errors.Join(netlink.LinkSetTxQLen(sender, overflowPacketCount), netlink.QdiscAdd(overflow), setOffload(name, unix.ETHTOOL_STSO, 0),
		n.Do(func() error { return setOffload(name, unix.ETHTOOL_SGRO, 1) }))
}

// setOffload runs an ethtool command that takes one value.
func setOffload(deviceName string, command, value uint32) error {
	descriptor, err := unix.Socket(unix.AF_INET, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return err
	}
	defer unix.Close(descriptor)
	var request struct { // struct ifreq
		name [unix.IFNAMSIZ]byte
		data *[2]uint32
		_    [16]byte
	}
	copy(request.name[:], deviceName)
	request.data = &[2]uint32{command, value}
	if _, _, errno := unix.Syscall(unix.SYS_IOCTL, uintptr(descriptor), unix.SIOCETHTOOL, uintptr(unsafe.Pointer(&request))); errno != 0 {
		return fmt.Errorf("ethtool command %#x on %s: %w", command, deviceName, errno)
	}
	return nil
}

// deferPolls writes to a private, unattached sysfs, because /sys shows the host's devices.
func deferPolls(deviceName string) error {
	filesystem, err := unix.Fsopen("sysfs", unix.FSOPEN_CLOEXEC)
	if err != nil {
		return fmt.Errorf("open sysfs: %w", err)
	}
	defer unix.Close(filesystem)
	if err := unix.FsconfigCreate(filesystem); err != nil {
		return fmt.Errorf("create sysfs: %w", err)
	}
	root, err := unix.Fsmount(filesystem, unix.FSMOUNT_CLOEXEC, 0)
	if err != nil {
		return fmt.Errorf("mount sysfs: %w", err)
	}
	defer unix.Close(root)
	for attribute, value := range map[string]int64{"gro_flush_timeout": moderationInterval.Nanoseconds(), "napi_defer_hard_irqs": idlePollCount} {
		err = errors.Join(err, os.WriteFile(fmt.Sprintf("/proc/self/fd/%d/class/net/%s/%s", root, deviceName, attribute), fmt.Append(nil, value), 0))
	}
	return err
}
