package kernellink

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"tuvalo.example/spectator/internal/testing/bench/network"
	"tuvalo.example/spectator/internal/testing/bench/population"
)

const (
	mtu = 1500
	// maxLinkCount bounds the number of network devices of one worker.
	maxLinkCount = 2000
	// A run is invalid if over maxLateShare of its packets left a delay line more
	// than maxLateness after they were due.
	maxLateness  = 50 * time.Millisecond
	maxLateShare = 0.01
	// sourceAddressOffset is in the IPv4 header.
	sourceAddressOffset = 12
)

// baseAddress precedes the viewers' addresses. Like the nodes', they are in 127.0.0.0/8.
var baseAddress = netip.AddrFrom4([4]byte{127, 2, 0, 0})

// Network is the links of some viewers. Its methods are safe for concurrent use.
type Network struct {
	namespace  *network.Namespace // the viewers'
	device     *netlink.Tuntap    // in namespace
	byViewer   map[population.ID]*shapedLink
	byAddress  map[netip.Addr]*shapedLink
	getRunTime func() time.Duration

	// lifetime ends with Close, or with the first failure.
	lifetime               context.Context
	stop                   context.CancelCauseFunc
	goroutines             sync.WaitGroup
	packetCount, lateCount atomic.Int64
}

// Create builds a link for each viewer. This process must be in the namespace of
// network.IsolateCommand, and no other process there may call Create.
func Create(viewers []*population.Viewer, getRunTime func() time.Duration) (*Network, error) {
	if !network.IsIsolated() {
		return nil, errors.New("kernel_link configures devices only in a run's own network namespace")
	} else if len(viewers) > maxLinkCount {
		return nil, fmt.Errorf("%d viewer sessions have kernel_link; the limit is %d", len(viewers), maxLinkCount)
	}
	n := &Network{byViewer: map[population.ID]*shapedLink{}, byAddress: map[netip.Addr]*shapedLink{}, getRunTime: getRunTime}
	n.lifetime, n.stop = context.WithCancelCause(context.Background())
	if err := n.createDevices(viewers); err != nil {
		return nil, errors.Join(fmt.Errorf("create the devices for kernel_link: %w", err), n.Close())
	}
	n.goroutines.Go(func() {
		n.readPackets(n.device, func(packet []byte) {
			if source := n.byAddress[netip.AddrFrom4([4]byte(packet[sourceAddressOffset:]))]; source != nil {
				source.sendUp(packet)
			}
		})
	})
	for _, shaped := range n.byViewer {
		shaped.startGoroutines()
	}
	return n, nil
}

func (n *Network) createDevices(viewers []*population.Viewer) (err error) {
	if n.namespace, err = network.NewNamespace(); err != nil {
		return err
	}
	address := baseAddress
	for _, viewer := range viewers {
		address = address.Next()
		shaped, err := newShapedLink(n, viewer, address)
		if err != nil {
			return err
		}
		n.byViewer[viewer.ID], n.byAddress[address] = shaped, shaped
	}
	return n.namespace.Do(func() (err error) {
		if n.device, err = createDevice(&net.IPNet{IP: net.IPv4zero, Mask: net.CIDRMask(0, 32)}); err != nil {
			return err
		}
		for address := range n.byAddress {
			if err := netlink.AddrAdd(n.device, &netlink.Addr{IPNet: netlink.NewIPNet(address.AsSlice())}); err != nil {
				return err
			}
		}
		return nil
	})
}

// createDevice returns a TUN device that receives the packets for destination. It
// disappears when its file is closed.
func createDevice(destination *net.IPNet) (*netlink.Tuntap, error) {
	device := &netlink.Tuntap{
		LinkAttrs: netlink.NewLinkAttrs(), Mode: netlink.TUNTAP_MODE_TUN, Flags: netlink.TUNTAP_NO_PI, Queues: 1, NonPersist: true,
	}
	if err := netlink.LinkAdd(device); err != nil {
		return nil, err
	}
	err := errors.Join(netlink.LinkSetTxQLen(device, delayLineSize), netlink.LinkSetMTU(device, mtu), netlink.LinkSetUp(device),
		netlink.RouteAdd(&netlink.Route{LinkIndex: device.Index, Dst: destination, Scope: netlink.SCOPE_LINK}))
	if err != nil {
		return nil, errors.Join(err, device.Fds[0].Close())
	}
	return device, nil
}

// readPackets calls handle with each packet that leaves device, until it is closed.
func (n *Network) readPackets(device *netlink.Tuntap, handle func(packet []byte)) {
	buffer := make([]byte, mtu)
	for {
		size, err := device.Fds[0].Read(buffer)
		if err != nil {
			n.stop(fmt.Errorf("read from %s: %w", device.Name, err))
			return
		}
		handle(buffer[:size])
	}
}

// writePackets writes each packet of line to destination when it is due.
func (n *Network) writePackets(line <-chan delayedPacket, destination *os.File) {
	for packet := range line {
		if n.lifetime.Err() != nil {
			continue
		}
		time.Sleep(packet.dueAt - n.getRunTime())
		if n.packetCount.Add(1); n.getRunTime() > packet.dueAt+maxLateness {
			n.lateCount.Add(1)
		}
		if err := writePacket(destination, packet.data); err != nil {
			n.stop(fmt.Errorf("write to a TUN device: %w", err))
		}
	}
}

// writePacket avoids the lock of File.Write, which would serialize the TCP input
// processing of all viewers.
func writePacket(destination *os.File, packet []byte) error {
	raw, err := destination.SyscallConn()
	if err != nil {
		return err
	}
	controlError := raw.Control(func(descriptor uintptr) { _, err = unix.Write(int(descriptor), packet) })
	return errors.Join(controlError, err)
}

// Dial opens a TCP connection through the link of viewer.
func (n *Network) Dial(ctx context.Context, viewer population.ID, address string) (connection net.Conn, err error) {
	dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: n.byViewer[viewer].address.AsSlice()}}
	err = n.namespace.Do(func() (err error) {
		connection, err = dialer.DialContext(ctx, "tcp4", address)
		return err
	})
	return connection, err
}

// Close removes the devices. An error means that the links did not behave as configured.
func (n *Network) Close() error {
	failure := context.Cause(n.lifetime)
	n.stop(nil)
	if n.device != nil {
		_ = n.device.Fds[0].Close()
	}
	for _, shaped := range n.byViewer {
		n.goroutines.Go(func() { _ = shaped.device.Fds[0].Close() }) // each waits for an RCU grace period
	}
	n.goroutines.Wait()
	for _, shaped := range n.byViewer {
		close(shaped.downlink.packets)
		close(shaped.uplink.packets)
	}
	if late, total := n.lateCount.Load(), n.packetCount.Load(); float64(late) > maxLateShare*float64(total) {
		return errors.Join(failure, fmt.Errorf("%d of %d packets were delayed over %v too long", late, total, maxLateness))
	}
	return failure
}
