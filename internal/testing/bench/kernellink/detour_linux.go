package kernellink

import (
	"errors"
	"math"
	"os"
	"time"

	"github.com/vishvananda/netlink"

	"tuvalo.example/spectator/internal/testing/bench/network"
)

// Start reroutes open connections as well as new ones.
func (d Detour) Start(getRunTime func() time.Duration) (network.RemoveFunc, error) {
	// The node is the link's client, and an uplink does not aggregate segments.
	l := &Line{links: []*Link{NewLink(Config{Profile: d.Profile, IsUplink: true})}, getRunTime: getRunTime}
	_, err := l.start(func() error {
		return d.Namespace.Do(func() error {
			// The kernel does not forward a received packet once it has found the packet's socket.
			err := os.WriteFile("/proc/sys/net/ipv4/ip_early_demux", []byte("0"), 0)
			return errors.Join(err, l.createDetourDevices(d.Namespace.Address))
		})
	})
	if err != nil {
		return nil, err
	}
	updateRules := func(update func(*netlink.Rule) error) error {
		return d.Namespace.Do(func() (err error) {
			for _, rule := range d.listRules(l) {
				err = errors.Join(err, update(rule))
			}
			return err
		})
	}
	if err := updateRules(netlink.RuleAdd); err != nil {
		return nil, errors.Join(err, l.Close())
	}
	return func() (network.Counters, error) {
		err := updateRules(netlink.RuleDel)
		time.Sleep(d.Profile.RTT + d.Profile.Queue) // Close would drop the packets on the link.
		err = errors.Join(err, l.Close())
		return l.counters, err
	}, nil
}

func (d Detour) listRules(l *Line) (rules []*netlink.Rule) {
	first, last := uint16(d.Ports), uint16(d.Ports)+network.PortBlockSize-1
	if !d.IsPublic {
		nodePorts := netlink.NewRulePortRange(first, last)
		for _, ports := range []portPair{{source: nodePorts}, {destination: nodePorts}} {
			rules = append(rules, l.client.newRule("lo", ports), l.server.newRule(d.Namespace.DeviceName, ports))
		}
		return rules
	}
	// The kernel refuses a range that includes port 0 or 65535.
	otherPorts := []*netlink.RulePortRange{
		netlink.NewRulePortRange(1, first-1), netlink.NewRulePortRange(last+1, math.MaxUint16-1),
	}
	for _, source := range otherPorts {
		for _, destination := range otherPorts {
			rules = append(rules, l.client.newRule("lo", portPair{source, destination}))
		}
	}
	return rules
}
