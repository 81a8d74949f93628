package kernellink

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/netip"
	"time"

	"github.com/vishvananda/netlink"

	"tuvalo.example/spectator/internal/testing/bench/link"
	"tuvalo.example/spectator/internal/testing/bench/population"
)

const (
	// delayLineSize packets fill one direction of a 500 Mbit/s link with an RTT of 200 ms.
	delayLineSize = 4096
	// headerFactor converts a scenario's rates, which count TCP payload, to rates of
	// IP packets with 52 bytes of headers.
	headerFactor = mtu / (mtu - 52.0)
	// outageBytesPerSecond stands for a rate of 0, which TBF refuses. It passes one
	// packet when the outage starts, and the next after 150 s.
	outageBytesPerSecond = 10
	// burstTime at the link's rate is added to the bucket's one packet, so that a
	// late timer loses no tokens.
	burstTime      = 2 * time.Millisecond
	peakRateFactor = 10
	discardPort    = 9
)

type delayedPacket struct {
	dueAt time.Duration
	data  []byte
}

// delayLine is one direction's propagation. One goroutine adds to it.
type delayLine struct {
	packets     chan delayedPacket
	random      *rand.Rand
	lossPercent float64
}

func newDelayLine(viewer *population.Viewer, stream uint64) delayLine {
	return delayLine{
		packets: make(chan delayedPacket, delayLineSize), random: rand.New(rand.NewPCG(viewer.Seed, stream)),
		lossPercent: viewer.Group.LossPercent,
	}
}

func (l *delayLine) addPacket(dueAt time.Duration, packet []byte) {
	if 100*l.random.Float64() >= l.lossPercent && len(l.packets) < cap(l.packets) {
		l.packets <- delayedPacket{dueAt: dueAt, data: bytes.Clone(packet)}
	}
}

// shapedLink is one viewer's link.
type shapedLink struct {
	network          *Network
	model            link.Link // only its profile and uplink are used
	address          netip.Addr
	device           *netlink.Tuntap
	downlink, uplink delayLine
}

func newShapedLink(n *Network, viewer *population.Viewer, address netip.Addr) (*shapedLink, error) {
	device, err := createDevice(netlink.NewIPNet(address.AsSlice()))
	if err != nil {
		return nil, err
	}
	l := &shapedLink{
		network: n, model: link.Link{Profile: viewer.Link}, address: address, device: device,
		downlink: newDelayLine(viewer, 1), uplink: newDelayLine(viewer, 2),
	}
	if err := l.setRate(0); err != nil {
		return nil, errors.Join(err, device.Fds[0].Close())
	}
	return l, nil
}

func (l *shapedLink) startGoroutines() {
	n := l.network
	n.goroutines.Go(l.followSchedule)
	n.goroutines.Go(func() {
		n.readPackets(l.device, func(packet []byte) { l.downlink.addPacket(n.getRunTime()+l.model.RTT/2, packet) })
	})
	go n.writePackets(l.downlink.packets, n.device.Fds[0])
	go n.writePackets(l.uplink.packets, l.device.Fds[0])
}

func (l *shapedLink) sendUp(packet []byte) {
	if dueAt := l.model.SendUp(l.network.getRunTime()); dueAt < link.Never {
		l.uplink.addPacket(dueAt, packet)
	}
}

func (l *shapedLink) followSchedule() {
	for n := l.network; n.lifetime.Err() == nil; {
		rateKbps, until := l.model.GetRate(n.getRunTime())
		if err := l.setRate(rateKbps); err != nil {
			n.stop(err)
		}
		select {
		case <-n.lifetime.Done():
		case <-time.After(until - n.getRunTime()):
		}
	}
}

// setRate creates or changes the token bucket, which keeps its queued packets.
func (l *shapedLink) setRate(rateKbps float64) error {
	bytesPerSecond := max(rateKbps*1000/8*headerFactor, outageBytesPerSecond)
	err := netlink.QdiscReplace(&netlink.Tbf{
		QdiscAttrs: netlink.QdiscAttrs{LinkIndex: l.device.Index, Parent: netlink.HANDLE_ROOT, Handle: netlink.MakeHandle(1, 0)},
		Rate:       uint64(bytesPerSecond),
		Buffer:     netlink.Xmittime(uint64(bytesPerSecond), mtu+1+uint32(bytesPerSecond*burstTime.Seconds())),
		Limit:      uint32(max(float64(l.model.QueueBytes())*headerFactor, 2*mtu)),
		// The peak bucket makes TBF split every segmentation offload packet. One that
		// was queued whole would block the queue once the rate and bucket shrink.
		Peakrate: uint64(peakRateFactor * bytesPerSecond),
		Minburst: mtu + 1,
	})
	if err != nil {
		return fmt.Errorf("set the rate of %s to %.0f kbit/s: %w", l.device.Name, rateKbps, err)
	}
	// TBF keeps the timer that it set at the old rate until another packet arrives.
	socket, err := net.DialUDP("udp4", nil, net.UDPAddrFromAddrPort(netip.AddrPortFrom(l.address, discardPort)))
	if err != nil {
		return err
	}
	defer socket.Close()
	_, err = socket.Write(nil)
	return err
}
