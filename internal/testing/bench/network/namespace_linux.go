package network

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"runtime"
	"sync"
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

// CreateNamespaces creates a namespace for each of configs, and routes between them and this
// process, which must be alone in the empty namespace of IsolateCommand. Routing
// needs two neighbor entries per node; a bridge would need one per pair of nodes
// and overflow the kernel's table, which all namespaces share, at about 32 nodes.
func CreateNamespaces(configs []Config) ([]*Namespace, error) {
	if err := requireUnusedNamespace(); err != nil {
		return nil, err
	}
	if err := configureLoopback(); err != nil {
		return nil, err
	}
	namespaces := make([]*Namespace, len(configs))
	address := hubAddress
	for index := range namespaces {
		address = address.Next()
		namespaces[index] = &Namespace{Address: address, DeviceName: fmt.Sprintf("veth%d", index)}
		if err := namespaces[index].create(configs[index]); err != nil {
			return nil, fmt.Errorf("create the network namespace for %v: %w", address, err)
		}
	}
	return namespaces, nil
}

func requireUnusedNamespace() error {
	if addresses, err := net.InterfaceAddrs(); err != nil || len(addresses) > 0 {
		return errors.Join(errors.New("refusing to configure a network namespace that is already in use"), err)
	}
	return nil
}

// EnableLoopback is the alternative to CreateNamespaces for nodes that share this process's
// namespace and its loopback device, whose MTU it sets.
func EnableLoopback(mtu int, config Config) (*Namespace, error) {
	if err := requireUnusedNamespace(); err != nil {
		return nil, err
	}
	loopback, err := netlink.LinkByName("lo")
	if err != nil {
		return nil, err
	}
	namespace := GetProcessNamespace(Localhost)
	return namespace, errors.Join(namespace.applyConfig(config), netlink.LinkSetMTU(loopback, mtu), netlink.LinkSetUp(loopback))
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

func (n *Namespace) create(config Config) error {
	if err := n.allocate(); err != nil {
		return err
	}
	if err := n.Do(func() error { return n.applyConfig(config) }); err != nil {
		return err
	}
	attributes := netlink.NewLinkAttrs()
	attributes.Name, attributes.MTU = n.DeviceName, clientMTU
	if config.PollInterval > 0 {
		attributes.NumRxQueues, attributes.NumTxQueues = len(config.ReceiveCores), len(config.ReceiveCores)
	}
	pair := netlink.NewVeth(attributes)
	pair.PeerName, pair.PeerNamespace = n.DeviceName, netlink.NsFd(n.descriptor)
	if err := netlink.LinkAdd(pair); err != nil {
		return fmt.Errorf("add a veth pair: %w", err)
	}
	if config.PollInterval == 0 {
		return n.connectToHub()
	}
	return n.connectWithPolling(config)
}

// connectToHub starts both ends of the veth pair.
func (n *Namespace) connectToHub() error {
	if _, err := configureDevice(n.DeviceName, hubAddress, n.Address); err != nil {
		return err
	}
	return n.Do(func() error {
		deviceIndex, err := configureDevice(n.DeviceName, n.Address, hubAddress)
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
	return errors.Join(
		netlink.LinkSetUp(loopback),
		netlink.AddrDel(loopback, &netlink.Addr{IPNet: &net.IPNet{IP: Localhost.AsSlice(), Mask: net.CIDRMask(8, 32)}}),
		netlink.AddrAdd(loopback, &netlink.Addr{IPNet: netlink.NewIPNet(Localhost.AsSlice())}),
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
	return runOnThread(n.enter, function)
}

func (n *Namespace) enter() error { return netns.Set(netns.NsHandle(n.descriptor)) }

// Dial connects from source, inside a namespace of NewNamespace, to address. Unlike a dial
// in Do, it holds no thread while it waits.
func (n *Namespace) Dial(ctx context.Context, source netip.Addr, address string) (net.Conn, error) {
	restore, err := switchThread(n.enter)
	defer restore()
	if err != nil {
		return nil, err
	}
	dialer := net.Dialer{KeepAlive: -1, LocalAddr: &net.TCPAddr{IP: source.AsSlice()}, Control: func(_, _ string, _ syscall.RawConn) error {
		restore() // The socket exists. With network tcp4, this runs on the caller's goroutine.
		return nil
	}}
	return dialer.DialContext(ctx, "tcp4", address)
}

// runOnThread calls enter, which changes the thread's namespace, then function.
func runOnThread(enter, function func() error) error {
	restore, err := switchThread(enter)
	defer restore()
	if err != nil {
		return err
	}
	return function()
}

// switchThread locks the goroutine to its thread and calls enter. The goroutine must
// call restore at least once, also after an error.
func switchThread(enter func() error) (restore func(), err error) {
	runtime.LockOSThread()
	original, err := netns.Get()
	if err != nil {
		return runtime.UnlockOSThread, fmt.Errorf("open the current network namespace: %w", err)
	}
	return sync.OnceFunc(func() {
		if err := errors.Join(netns.Set(original), original.Close()); err != nil {
			// Any goroutine could otherwise run on this thread in the wrong namespace.
			panic(fmt.Errorf("restore the network namespace: %w", err))
		}
		runtime.UnlockOSThread()
	}), enter()
}
