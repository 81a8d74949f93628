package network

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"net/netip"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
)

const (
	// queueSeconds is the throttle's queue length at its rate, that of a router
	// with moderate buffers.
	queueSeconds = 0.2
	// burstSeconds is the token bucket's size at high rates, where a bucket of two
	// packets would be limited by timer resolution.
	burstSeconds = 0.005
	// portsOffset locates both TCP ports after an IPv4 header without options.
	portsOffset = 20
)

// Throttle limits the namespace's inbound node-to-node traffic to rateKbps in
// total. It redirects that traffic, on the device that leads to peer, through a
// token bucket on an IFB device. Of two overlapping throttles the later applies.
func (n *Namespace) Throttle(rateKbps float64, peer netip.Addr, ports PortBlock) (RemoveFunc, error) {
	return n.addThrottle(rateKbps, peer, func(t *throttle, device netlink.Link) error { return t.redirectIngress(device, ports) })
}

// LimitEgress limits all that the namespace sends through the device that leads to
// peer to rateKbps. It fails if that device has a root qdisc other than its default.
func (n *Namespace) LimitEgress(rateKbps float64, peer netip.Addr) (RemoveFunc, error) {
	return n.addThrottle(rateKbps, peer, (*throttle).addTokenBucket)
}

// addThrottle calls install with the device that leads to peer.
func (n *Namespace) addThrottle(rateKbps float64, peer netip.Addr, install func(*throttle, netlink.Link) error) (RemoveFunc, error) {
	limiter := &throttle{namespace: n, id: faultCounter.Add(1), bytesPerSecond: rateKbps * 1000 / 8}
	remove := func() (counters Counters, err error) {
		err = n.Do(func() (err error) {
			counters, err = limiter.readCounters()
			return errors.Join(err, limiter.remove())
		})
		return counters, err
	}
	return remove, n.Do(func() error {
		device, err := limiter.findDevice(peer)
		if err == nil {
			err = install(limiter, device)
		}
		if err != nil {
			return errors.Join(fmt.Errorf("install a throttle of %v kbit/s: %w", rateKbps, err), limiter.remove())
		}
		return nil
	})
}

// throttle's methods run inside its namespace.
type throttle struct {
	namespace      *Namespace
	id             uint32
	bytesPerSecond float64
	packetSize     int
	// queue is the device that has the token bucket.
	queue netlink.Link
	// undoSteps reverse the completed steps of the installation, last first.
	undoSteps []func() error
}

func (t *throttle) addUndoStep(step func() error) {
	t.undoSteps = append([]func() error{step}, t.undoSteps...)
}

func (t *throttle) remove() (err error) {
	for _, step := range t.undoSteps {
		err = errors.Join(err, step())
	}
	return err
}

// findDevice also sets packetSize.
func (t *throttle) findDevice(peer netip.Addr) (netlink.Link, error) {
	routes, err := netlink.RouteGet(peer.AsSlice())
	if err != nil {
		return nil, fmt.Errorf("find the route to %v: %w", peer, err)
	}
	device, err := netlink.LinkByIndex(routes[0].LinkIndex)
	if err == nil {
		t.packetSize = cmp.Or(routes[0].MTU, device.Attrs().MTU)
	}
	return device, err
}

func (t *throttle) redirectIngress(device netlink.Link, ports PortBlock) error {
	if err := t.addIngressQueue(); err != nil {
		return err
	}
	ingress := &netlink.Ingress{QdiscAttrs: netlink.QdiscAttrs{
		LinkIndex: device.Attrs().Index, Parent: netlink.HANDLE_INGRESS, Handle: netlink.MakeHandle(math.MaxUint16, 0),
	}}
	if err := t.namespace.updateIngress(ingress, +1); err != nil {
		return fmt.Errorf("add an ingress qdisc to %s: %w", device.Attrs().Name, err)
	}
	t.addUndoStep(func() error { return t.namespace.updateIngress(ingress, -1) })
	return t.addFilters(ingress, ports)
}

func (t *throttle) addIngressQueue() error {
	device := &netlink.Ifb{LinkAttrs: netlink.NewLinkAttrs()}
	device.Name = fmt.Sprintf("tuvalo%d", t.id)
	if err := netlink.LinkAdd(device); err != nil {
		return fmt.Errorf("add IFB device %s: %w", device.Name, err)
	}
	t.addUndoStep(func() error { return netlink.LinkDel(device) })
	return errors.Join(netlink.LinkSetUp(device), t.addTokenBucket(device))
}

func (t *throttle) addTokenBucket(device netlink.Link) error {
	burstSize := uint32(max(float64(t.packetSize+nodeMTU), t.bytesPerSecond*burstSeconds))
	bucket := &netlink.Tbf{
		QdiscAttrs: netlink.QdiscAttrs{LinkIndex: device.Attrs().Index, Parent: netlink.HANDLE_ROOT},
		Rate:       uint64(t.bytesPerSecond),
		Buffer:     netlink.Xmittime(uint64(t.bytesPerSecond), burstSize),
		Limit:      burstSize + uint32(t.bytesPerSecond*queueSeconds),
	}
	if err := netlink.QdiscAdd(bucket); err != nil {
		return fmt.Errorf("add a token bucket to %s: %w", device.Attrs().Name, err)
	}
	t.queue = device
	t.addUndoStep(func() error { return netlink.QdiscDel(bucket) })
	return nil
}

// updateIngress adds change to the qdisc's reference count. The qdisc exists
// while the count is positive.
func (n *Namespace) updateIngress(ingress *netlink.Ingress, change int) (err error) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.throttleCount == 0 {
		err = netlink.QdiscAdd(ingress)
	} else if n.throttleCount+change == 0 {
		err = netlink.QdiscDel(ingress)
	}
	if err == nil {
		n.throttleCount += change
	}
	return err
}

func (t *throttle) addFilters(ingress *netlink.Ingress, ports PortBlock) error {
	attributes := netlink.FilterAttrs{
		LinkIndex: ingress.LinkIndex, Parent: ingress.Handle, Protocol: unix.ETH_P_IP,
		Priority: math.MaxUint16 - uint16(t.id), // A lower number is evaluated first.
	}
	// Deleting a priority deletes both of its filters.
	t.addUndoStep(func() error { return netlink.FilterDel(&netlink.U32{FilterAttrs: attributes}) })
	const portMask = math.MaxUint16 &^ (PortBlockSize - 1)
	for _, shift := range []int{16, 0} { // source port, destination port
		err := netlink.FilterAdd(&netlink.U32{
			FilterAttrs: attributes,
			Actions:     []netlink.Action{netlink.NewMirredAction(t.queue.Attrs().Index)},
			Sel: &netlink.TcU32Sel{
				Flags: netlink.TC_U32_TERMINAL,
				Keys:  []netlink.TcU32Key{{Off: portsOffset, Mask: portMask << shift, Val: uint32(ports) << shift}},
			},
		})
		if err != nil {
			return fmt.Errorf("add a u32 filter: %w", err)
		}
	}
	return nil
}

func (t *throttle) readCounters() (counters Counters, err error) {
	qdiscs, err := netlink.QdiscList(t.queue)
	for _, qdisc := range qdiscs {
		if statistics := qdisc.Attrs().Statistics; statistics != nil {
			counters.DroppedPackets += uint64(statistics.Queue.Drops)
			counters.MatchedPackets += uint64(statistics.Basic.Packets) + uint64(statistics.Queue.Drops)
			counters.PassedBytes += statistics.Basic.Bytes
		}
	}
	return counters, err
}
