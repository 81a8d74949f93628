package kernellink

import (
	"errors"
	"fmt"
	"time"
	"unsafe"

	"github.com/vishvananda/netlink"
	"github.com/vishvananda/netlink/nl"
	"golang.org/x/sys/unix"
)

// deviceQueueLength packets wait in a TUN device for the next tick.
const deviceQueueLength = 16384

// device is a non-blocking TUN device with segmentation offload. It disappears when it is closed.
type device struct {
	descriptor, index int
	// handle configures the namespace of the device.
	handle *netlink.Handle
}

// createDevice creates a device in the namespace of the calling thread.
func createDevice() (*device, error) {
	descriptor, err := unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil, fmt.Errorf("open /dev/net/tun: %w", err)
	}
	d := &device{descriptor: descriptor}
	if err := d.configure(); err != nil {
		return nil, errors.Join(err, unix.Close(descriptor))
	}
	return d, nil
}

func (d *device) configure() error {
	request, err := unix.NewIfreq("")
	if err != nil {
		return err
	}
	request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI | unix.IFF_VNET_HDR)
	if err := unix.IoctlIfreq(d.descriptor, unix.TUNSETIFF, request); err != nil {
		return fmt.Errorf("create a TUN device: %w", err)
	}
	created, err := netlink.LinkByName(request.Name())
	if err != nil {
		return err
	}
	d.index = created.Attrs().Index
	// Chromium aborts its HTTP/2 requests when any device gets an address. A kernel without IPv6 assigns none.
	if err := netlink.LinkSetIP6AddrGenMode(created, nl.IN6_ADDR_GEN_MODE_NONE); err != nil && !errors.Is(err, unix.EAFNOSUPPORT) {
		return fmt.Errorf("disable the link-local address of %s: %w", request.Name(), err)
	}
	d.handle, err = netlink.NewHandle(unix.NETLINK_ROUTE)
	return errors.Join(err, unix.IoctlSetInt(d.descriptor, unix.TUNSETOFFLOAD, unix.TUN_F_CSUM|unix.TUN_F_TSO4),
		netlink.LinkSetTxQLen(created, deviceQueueLength), netlink.LinkSetMTU(created, mtu), netlink.LinkSetUp(created))
}

// transferPacket bypasses the Go scheduler, because the system call never blocks.
func (d *device) transferPacket(systemCall uintptr, data []byte) (int, error) {
	size, _, errno := unix.RawSyscall(systemCall, uintptr(d.descriptor), uintptr(unsafe.Pointer(&data[0])), uintptr(len(data)))
	if errno != 0 {
		return 0, errno
	}
	return int(size), nil
}

// readPacket returns 0 if no packet is waiting.
func (d *device) readPacket(buffer []byte) (size int, err error) {
	if size, err = d.transferPacket(unix.SYS_READ, buffer); errors.Is(err, unix.EAGAIN) {
		return 0, nil
	}
	return size, err
}

func (d *device) writePacket(data []byte) error {
	_, err := d.transferPacket(unix.SYS_WRITE, data)
	return err
}

// close fails if the device's queue ever overflowed.
func (d *device) close() error {
	defer d.handle.Close()
	state, err := d.handle.LinkByIndex(d.index)
	if err == nil && state.Attrs().Statistics.TxDropped > 0 {
		err = fmt.Errorf("a delay line fell behind: its TUN device dropped %d packets", state.Attrs().Statistics.TxDropped)
	}
	return errors.Join(err, unix.Close(d.descriptor))
}

// raiseThreadPriority lets the calling thread preempt the endpoints, as a network needs none
// of their CPU time. It needs root; without that, Line.Close reports any lag.
func raiseThreadPriority() {
	const niceValue = -10
	_ = unix.Setpriority(unix.PRIO_PROCESS, 0, niceValue)
}

// sleepThread may return early. time.Sleep rounds up to a millisecond in an idle process.
func sleepThread(duration time.Duration) {
	if duration > 0 {
		_ = unix.Nanosleep(new(unix.NsecToTimespec(int64(duration))), nil)
	}
}
