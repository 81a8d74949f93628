package network

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"runtime"
	"syscall"

	"github.com/vishvananda/netlink"
	"github.com/vishvananda/netns"
)

const (
	// isolatedVariable marks a process that IsolateCommand started.
	isolatedVariable = "TUVALO_BENCH_ISOLATED"
	// clientMTU equals the loopback device's, so that viewers and encoders see the
	// same TCP behavior with and without namespaces.
	clientMTU = 65535
	// nodeMTU applies between nodes: at 300 kbit/s, one packet of clientMTU bytes
	// would take 1.7 s.
	nodeMTU = 1500
)

// hubAddress is the address of the isolated process, which routes between the
// nodes and runs their clients. All addresses are in 127.0.0.0/8 because a node
// without TLS credentials refuses any other.
var hubAddress = netip.AddrFrom4([4]byte{127, 1, 0, 1})

// IsolateCommand makes command start in a new, empty network namespace. Without
// root it also gets a user namespace, in which it may configure that network.
func IsolateCommand(command *exec.Cmd) error {
	command.Env = append(command.Environ(), isolatedVariable+"=1")
	command.SysProcAttr = &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWNET, Pdeathsig: syscall.SIGTERM}
	if os.Geteuid() != 0 {
		command.SysProcAttr.Cloneflags |= syscall.CLONE_NEWUSER
		command.SysProcAttr.UidMappings = []syscall.SysProcIDMap{{HostID: os.Geteuid(), Size: 1}}
		command.SysProcAttr.GidMappings = []syscall.SysProcIDMap{{HostID: os.Getegid(), Size: 1}}
	}
	return nil
}

// IsIsolated reports whether IsolateCommand started this process.
func IsIsolated() bool { return os.Getenv(isolatedVariable) != "" }

// CreateNamespaces creates count namespaces and routes between them and this
// process, which must be alone in the empty namespace of IsolateCommand. Routing
// needs two neighbor entries per node; a bridge would need one per pair of nodes
// and overflow the kernel's table, which all namespaces share, at about 32 nodes.
func CreateNamespaces(count int) ([]*Namespace, error) {
	if addresses, err := net.InterfaceAddrs(); err != nil || len(addresses) > 0 {
		return nil, errors.Join(errors.New("refusing to configure a network namespace that is already in use"), err)
	}
	if err := configureLoopback(); err != nil {
		return nil, err
	}
	namespaces := make([]*Namespace, count)
	address := hubAddress
	for index := range namespaces {
		address = address.Next()
		namespaces[index] = &Namespace{Address: address}
		if err := namespaces[index].create(fmt.Sprintf("veth%d", index)); err != nil {
			return nil, fmt.Errorf("create the network namespace for %v: %w", address, err)
		}
	}
	return namespaces, nil
}

// NewNamespace returns a namespace that has only a loopback device.
func NewNamespace() (*Namespace, error) {
	namespace := &Namespace{}
	return namespace, namespace.allocate()
}

func (n *Namespace) allocate() error {
	return runOnThread(func() error {
		handle, err := netns.New()
		n.descriptor = int(handle)
		return err
	}, configureLoopback)
}

func (n *Namespace) create(deviceName string) error {
	if err := n.allocate(); err != nil {
		return err
	}
	attributes := netlink.NewLinkAttrs()
	attributes.Name, attributes.MTU = deviceName, clientMTU
	pair := netlink.NewVeth(attributes)
	pair.PeerName, pair.PeerNamespace = deviceName, netlink.NsFd(n.descriptor)
	if err := netlink.LinkAdd(pair); err != nil {
		return fmt.Errorf("add a veth pair: %w", err)
	}
	if _, err := configureDevice(deviceName, hubAddress, n.Address); err != nil {
		return err
	}
	return n.Do(func() error {
		deviceIndex, err := configureDevice(deviceName, n.Address, hubAddress)
		if err != nil {
			return err
		}
		return netlink.RouteAdd(&netlink.Route{
			LinkIndex: deviceIndex, Gw: hubAddress.AsSlice(), Src: n.Address.AsSlice(), MTU: nodeMTU,
		})
	})
}

// configureLoopback limits the loopback device to 127.0.0.1, and lets the rest
// of 127.0.0.0/8 be routed. These settings belong to the thread's namespace.
func configureLoopback() error {
	for _, setting := range []string{"conf/all/route_localnet", "ip_forward"} {
		if err := os.WriteFile("/proc/sys/net/ipv4/"+setting, []byte("1"), 0); err != nil {
			return err
		}
	}
	loopback, err := netlink.LinkByName("lo")
	if err != nil {
		return err
	}
	localhost := netip.AddrFrom4([4]byte{127, 0, 0, 1})
	return errors.Join(
		netlink.LinkSetUp(loopback),
		netlink.AddrDel(loopback, &netlink.Addr{IPNet: &net.IPNet{IP: localhost.AsSlice(), Mask: net.CIDRMask(8, 32)}}),
		netlink.AddrAdd(loopback, &netlink.Addr{IPNet: netlink.NewIPNet(localhost.AsSlice())}),
	)
}

// configureDevice sets up one end of a point-to-point link and returns its index.
func configureDevice(name string, local, remote netip.Addr) (int, error) {
	device, err := netlink.LinkByName(name)
	if err != nil {
		return 0, err
	}
	return device.Attrs().Index, errors.Join(
		netlink.AddrAdd(device, &netlink.Addr{IPNet: netlink.NewIPNet(local.AsSlice())}),
		netlink.LinkSetUp(device),
		netlink.RouteAdd(&netlink.Route{
			LinkIndex: device.Attrs().Index, Dst: netlink.NewIPNet(remote.AsSlice()),
			Src: local.AsSlice(), Scope: netlink.SCOPE_LINK,
		}),
	)
}

// Do calls function inside the namespace. Sockets and processes that function
// creates on the calling goroutine stay there.
func (n *Namespace) Do(function func() error) error {
	if n.descriptor == 0 {
		return function()
	}
	return runOnThread(func() error { return netns.Set(netns.NsHandle(n.descriptor)) }, function)
}

// runOnThread calls enter, which changes the thread's namespace, then function.
func runOnThread(enter, function func() error) error {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	original, err := netns.Get()
	if err != nil {
		return fmt.Errorf("open the current network namespace: %w", err)
	}
	if err = enter(); err == nil {
		err = function()
	}
	if restoreErr := netns.Set(original); restoreErr != nil {
		// Any goroutine could otherwise run on this thread in the wrong namespace.
		panic(fmt.Errorf("restore the network namespace: %w", restoreErr))
	}
	return errors.Join(err, original.Close())
}
