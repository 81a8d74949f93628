package kernellink

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"time"

	"github.com/vishvananda/netlink"
	"github.com/vishvananda/netlink/nl"
	"golang.org/x/sys/unix"

	"tuvalo.example/spectator/internal/testing/bench/network"
)

const (
	// The clients' addresses are in 127.0.0.0/8, from firstClientOffset, which is above the nodes'.
	firstClientOffset, loopbackAddressCount = 2 << 16, 1 << 24
	// The rules of a detour precede the one for local addresses, whose default priority is 0.
	portRulePriority, localRulePriority = 1, 2
	// firstRoutingTable is above the kernel's own.
	firstRoutingTable = 256
)

var anyAddress = &net.IPNet{IP: net.IPv4zero, Mask: net.CIDRMask(0, 32)}

// StartInNamespace puts links between the namespace of network.CreateNamespaces and a new one
// for their clients. A socket there uses links[0], unless Link.Dial opens it. All links must
// agree in AggregatesSegments.
func StartInNamespace(links []*Link, getRunTime func() time.Duration) (*Line, error) {
	l := &Line{links: links, getRunTime: getRunTime}
	return l.start(func() (err error) {
		if l.server.device, err = createDevice(); err != nil {
			return err
		}
		block, err := l.assignAddresses()
		if err != nil {
			return err
		}
		if l.Namespace, err = network.NewNamespace(); err != nil {
			return err
		}
		return errors.Join(netlink.RouteAdd(&netlink.Route{LinkIndex: l.server.index, Dst: block, Scope: netlink.SCOPE_LINK}),
			l.Namespace.Do(func() error { return l.createClientDevice(block) }))
	})
}

// assignAddresses derives the block from the device's index, which no other process's Line has.
func (l *Line) assignAddresses() (block *net.IPNet, err error) {
	offset := firstClientOffset + l.server.index*MaxLinkCount
	if len(l.links) > MaxLinkCount || offset >= loopbackAddressCount {
		return nil, fmt.Errorf("127.0.0.0/8 has no block for %d links on device %d", len(l.links), l.server.index)
	}
	address := netip.AddrFrom4([4]byte{127, byte(offset >> 16), byte(offset >> 8), 0})
	block = &net.IPNet{IP: address.AsSlice(), Mask: net.CIDRMask(32-addressBlockBits, 32)}
	for _, path := range l.links {
		path.line, path.address, address = l, address, address.Next()
	}
	return block, nil
}

func (l *Line) createClientDevice(block *net.IPNet) (err error) {
	if l.client.device, err = createDevice(); err != nil {
		return err
	}
	toServers := &netlink.Route{LinkIndex: l.client.index, Dst: anyAddress, Src: block.IP, Scope: netlink.SCOPE_LINK}
	if l.links[0].AggregatesSegments() {
		toServers.QuickACK = 1 // Otherwise the kernel withholds acknowledgements until the client's next poll.
	}
	return errors.Join(
		netlink.AddrAdd(&netlink.Tuntap{LinkAttrs: netlink.LinkAttrs{Index: l.client.index}}, &netlink.Addr{IPNet: netlink.NewIPNet(block.IP)}),
		netlink.RouteAdd(&netlink.Route{LinkIndex: l.client.index, Dst: block, Table: unix.RT_TABLE_LOCAL, Type: unix.RTN_LOCAL, Scope: netlink.SCOPE_HOST}),
		netlink.RouteAdd(toServers))
}

// StartOnPorts puts path between the listeners on serverPorts and all their later clients, in
// this process's namespace. Connections to other ports stay on the loopback device.
func StartOnPorts(path *Link, serverPorts []int, getRunTime func() time.Duration) (*Line, error) {
	l := &Line{links: []*Link{path}, getRunTime: getRunTime}
	return l.start(func() (err error) {
		if err := l.createDetourDevices(network.Localhost); err != nil {
			return err
		}
		for _, port := range serverPorts {
			ports := netlink.NewRulePortRange(uint16(port), uint16(port))
			fromServer, fromClient := l.server.newRule("lo", portPair{source: ports}), l.client.newRule("lo", portPair{destination: ports})
			err = errors.Join(err, netlink.RuleAdd(fromServer), netlink.RuleAdd(fromClient))
		}
		return err
	})
}

// createDetourDevices creates both devices in the calling thread's namespace, each with a routing
// table that leads to it. A connection that is routed there has the address source.
func (l *Line) createDetourDevices(source netip.Addr) (err error) {
	for _, side := range []*endpoint{&l.server, &l.client} {
		if side.device, err = createDevice(); err != nil {
			return err
		}
		err = netlink.RouteReplace(&netlink.Route{
			LinkIndex: side.index, Dst: anyAddress, Src: source.AsSlice(), Table: side.getRoutingTable(), Scope: netlink.SCOPE_LINK,
		})
		if err != nil {
			return err
		}
	}
	return allowLocalDetours()
}

// allowLocalDetours lets packets between local addresses leave and enter through other devices.
func allowLocalDetours() (err error) {
	for _, setting := range []string{"route_localnet", "accept_local"} {
		err = errors.Join(err, os.WriteFile("/proc/sys/net/ipv4/conf/all/"+setting, []byte("1"), 0))
	}
	rule := netlink.NewRule()
	rule.Family, rule.Table, rule.Priority = nl.FAMILY_V4, unix.RT_TABLE_LOCAL, localRulePriority
	if addErr := netlink.RuleAdd(rule); !errors.Is(addErr, unix.EEXIST) {
		rule.Priority = 0
		return errors.Join(err, addErr, netlink.RuleDel(rule))
	}
	return err
}

func (d *device) getRoutingTable() int { return firstRoutingTable + d.index }

// portPair selects TCP packets by their ports. A nil range selects every port.
type portPair struct{ source, destination *netlink.RulePortRange }

// newRule returns a rule that routes to d the packets with ports that enter through inputDevice.
// Packets of local sockets enter through "lo".
func (d *device) newRule(inputDevice string, ports portPair) *netlink.Rule {
	rule := netlink.NewRule()
	rule.Family, rule.Priority, rule.Table = nl.FAMILY_V4, portRulePriority, d.getRoutingTable()
	rule.IifName, rule.IPProto, rule.Sport, rule.Dport = inputDevice, unix.IPPROTO_TCP, ports.source, ports.destination
	return rule
}
