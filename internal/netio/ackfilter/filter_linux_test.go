package ackfilter

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"os"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/cilium/ebpf"
	"github.com/cilium/ebpf/asm"
	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"tuvalo.example/spectator/internal/testing/linktest"
	"tuvalo.example/spectator/internal/testing/testenv"
)

const (
	// testTime is the constant reading of the program's clock, in ticks.
	testTime = 1 << 20
	// The sequence numbers wrap around within the write.
	firstSequence          = 1<<32 - 10_000
	writeSize, strideBytes = 50_000, 20_000
	testHoldTicks          = 30
	testWindow             = 1000
)

var (
	timestampsOption = []byte{1, 1, 8, 10, 0, 0, 0, 1, 0, 0, 0, 2}
	sackOption       = []byte{1, 1, 5, 10, 0, 0, 0, 1, 0, 0, 0, 2}
)

type packet struct {
	peer, local   netip.AddrPort
	ackedBytes    uint32
	flags, window uint16
	options, data []byte
}

func (p packet) encode() []byte {
	tcp := binary.BigEndian.AppendUint16(binary.BigEndian.AppendUint16(nil, p.peer.Port()), p.local.Port())
	tcp = binary.BigEndian.AppendUint32(append(tcp, 0, 0, 0, 0), firstSequence+p.ackedBytes)
	tcp = binary.BigEndian.AppendUint16(tcp, uint16(tcpSize+len(p.options))/4<<12|p.flags)
	tcp = slices.Concat(binary.BigEndian.AppendUint16(tcp, p.window), make([]byte, 4), p.options, p.data)
	ip := []byte{0x86, 0xdd, 0x60, 0, 0, 0, 0, byte(len(tcp)), unix.IPPROTO_TCP, 64}
	if p.peer.Addr().Is4() {
		ip = []byte{0x08, 0, 0x45, 0, 0, byte(ipv4Size + len(tcp)), 0, 0, 0x40, 0, 64, unix.IPPROTO_TCP, 0, 0}
	}
	frame := slices.Concat(make([]byte, 12), ip, p.peer.Addr().AsSlice(), p.local.Addr().AsSlice(), tcp)
	const minFrameSize = 60
	return append(frame, make([]byte, max(minFrameSize-len(frame), 0))...)
}

// fixture is a program that is attached to no device, and an armed flow that has written writeSize bytes.
type fixture struct {
	t       *testing.T
	hook    hook
	filter  *Filter
	program *ebpf.Program
	flow    *Flow
	// ack is the flow's usual acknowledgement.
	ack packet
}

// runVariants runs test for each hook and IP version, with and without TCP timestamps.
func runVariants(t *testing.T, test func(*fixture)) {
	testenv.RequireRoot(t)
	for _, h := range []hook{xdpHook, tcHook} {
		for _, addresses := range [][2]string{{"192.0.2.7:50000", "198.51.100.1:443"}, {"[2001:db8::7]:50000", "[2001:db8:1::1]:443"}} {
			for _, options := range [][]byte{nil, timestampsOption} {
				t.Run(fmt.Sprintf("%s/%s/timestamps=%v", h.name, addresses[0], options != nil), func(t *testing.T) {
					f := &fixture{t: t, hook: h, filter: testenv.Must(newFilter(16))(t), ack: packet{
						peer: netip.MustParseAddrPort(addresses[0]), local: netip.MustParseAddrPort(addresses[1]),
						flags: ackFlag, window: testWindow, options: options,
					}}
					defer f.filter.Close()
					f.program = testenv.Must(f.filter.loadProgram(h, asm.LoadImm(asm.R0, testTime<<tickShift, asm.DWord)))(t)
					defer f.program.Close()
					f.flow = f.filter.AddFlow(f.ack.peer, f.ack.local)
					f.restartWrite()
					test(f)
				})
			}
		}
	}
}

func (f *fixture) restartWrite() {
	f.flow.Disarm()
	f.expectAck(0, false)
	end := uint32(firstSequence)
	f.flow.SetWriteEnd(end + writeSize)
	f.flow.progressTime.Store(testTime)
	f.flow.Arm(Limits{StrideBytes: strideBytes, MaxHold: testHoldTicks << tickShift})
}

func (f *fixture) isDropped(frame []byte) bool {
	result := int32(testenv.Must(f.program.Run(&ebpf.RunOptions{Data: frame}))(f.t))
	if result != f.hook.dropResult {
		testenv.RequireEqual(f.t, "result", result, f.hook.passResult)
	}
	return result == f.hook.dropResult
}

func (f *fixture) expectAck(ackedBytes uint32, isDropped bool) {
	f.t.Helper()
	ack := f.ack
	ack.ackedBytes = ackedBytes
	testenv.RequireEqual(f.t, fmt.Sprintf("the acknowledgement of %d bytes is dropped", ackedBytes), f.isDropped(ack.encode()), isDropped)
}

func TestOnlyEachStrideAndTheLastSegmentPass(t *testing.T) {
	runVariants(t, func(f *fixture) {
		for ackedBytes := uint32(1000); ackedBytes <= writeSize; ackedBytes += 1000 {
			f.expectAck(ackedBytes, ackedBytes%strideBytes != 0 && ackedBytes < writeSize-maxSegmentSize)
			sequence, ok := f.flow.GetLastAck()
			testenv.RequireEqual(f.t, "GetLastAck is current", ok && sequence == firstSequence+ackedBytes, true)
		}
	})
}

func TestAcknowledgementPassesAfterTheHold(t *testing.T) {
	runVariants(t, func(f *fixture) {
		f.expectAck(1000, true)
		f.flow.firstDropTime.Store(testTime - testHoldTicks + 1)
		f.expectAck(2000, true)
		f.flow.firstDropTime.Store(testTime - testHoldTicks)
		f.expectAck(3000, false)
		f.expectAck(4000, true)
	})
}

func TestSilenceIsATimeoutOnlyBeyondTheRoundTrip(t *testing.T) {
	runVariants(t, func(f *fixture) {
		// A longer round trip counts as the largest that the limits hold.
		for roundTripTicks, countedTicks := range map[time.Duration]int32{0: 0, 150: 150, 1000: 255} {
			for _, isTimeout := range []bool{false, true} {
				f.restartWrite()
				f.flow.Arm(Limits{StrideBytes: strideBytes, MaxHold: testHoldTicks << tickShift, MinRoundTrip: roundTripTicks << tickShift})
				if f.flow.progressTime.Store(uint32(testTime - minTimeoutTicks - countedTicks)); !isTimeout {
					f.flow.progressTime.Add(1)
				}
				f.expectAck(1000, !isTimeout)
				testenv.RequireEqual(f.t, "IsArmed", f.flow.IsArmed(), !isTimeout)
			}
		}
	})
}

func TestRepeatOfADroppedAcknowledgementEndsTheSilence(t *testing.T) {
	runVariants(t, func(f *fixture) {
		const earlierTime = testTime - 100
		for _, data := range [][]byte{nil, {1}} {
			f.restartWrite()
			f.flow.progressTime.Store(earlierTime)
			f.expectAck(1000, true)
			repeat := f.ack
			repeat.ackedBytes, repeat.data = 1000, data
			// Only the first repeat restarts TCP's timer.
			for _, expectedTime := range []uint32{testTime, earlierTime} {
				testenv.RequireEqual(f.t, "the repeat is dropped", f.isDropped(repeat.encode()), false)
				testenv.RequireEqual(f.t, "progressTime", f.flow.progressTime.Swap(earlierTime), expectedTime)
			}
		}
	})
}

func TestTruncatedHeadersPass(t *testing.T) {
	runVariants(t, func(f *fixture) {
		ack := f.ack
		ack.ackedBytes = 1000
		// The kernel runs a program only on a whole IP header, and the program reads four bytes of options.
		start := ethernetSize + ipv4Size
		if ack.peer.Addr().Is6() {
			start = ethernetSize + ipv6Size
		}
		for size := start; size < start+tcpSize+min(len(ack.options), 4); size++ {
			f.restartWrite()
			testenv.RequireEqual(f.t, fmt.Sprintf("the first %d bytes are dropped", size), f.isDropped(ack.encode()[:size]), false)
		}
	})
}

func TestInformativePacketsPassAndSignsOfLossDisarm(t *testing.T) {
	runVariants(t, func(f *fixture) {
		for name, test := range map[string]struct {
			change  func(*packet)
			disarms bool
		}{
			"data":                    {func(p *packet) { p.data = []byte{1} }, false},
			"FIN":                     {func(p *packet) { p.flags |= 0x01 }, false},
			"RST":                     {func(p *packet) { p.flags |= 0x04 }, false},
			"no ACK flag":             {func(p *packet) { p.flags = 0 }, false},
			"duplicate":               {func(p *packet) { p.ackedBytes = 0 }, false},
			"beyond the write":        {func(p *packet) { p.ackedBytes = writeSize + 1 }, false},
			"halved window":           {func(p *packet) { p.window /= 2 }, false},
			"other peer port":         {func(p *packet) { p.peer = netip.AddrPortFrom(p.peer.Addr(), 1) }, false},
			"other local port":        {func(p *packet) { p.local = netip.AddrPortFrom(p.local.Addr(), 1) }, false},
			"other peer address":      {func(p *packet) { p.peer = netip.AddrPortFrom(p.peer.Addr().Next(), p.peer.Port()) }, false},
			"other local address":     {func(p *packet) { p.local = netip.AddrPortFrom(p.local.Addr().Next(), p.local.Port()) }, false},
			"SACK":                    {func(p *packet) { p.options = slices.Concat(p.options, sackOption) }, true},
			"ECE":                     {func(p *packet) { p.flags |= 0x40 }, true},
			"accurate ECN":            {func(p *packet) { p.flags |= 0x100 }, true},
			"timeout":                 {func(*packet) { f.flow.progressTime.Store(uint32(testTime - minTimeoutTicks)) }, true},
			"clock of another origin": {func(*packet) { f.flow.progressTime.Store(testTime + 1000) }, true},
		} {
			f.restartWrite()
			ack := f.ack
			ack.ackedBytes = 1000
			test.change(&ack)
			testenv.RequireEqual(f.t, name+": is dropped", f.isDropped(ack.encode()), false)
			testenv.RequireEqual(f.t, name+": IsArmed", f.flow.IsArmed(), !test.disarms)
			if test.disarms {
				f.expectAck(2000, false)
			}
		}
	})
}

func TestChangedHeadersAreDroppedOnlyIfTheyStillNameTheFlow(t *testing.T) {
	runVariants(t, func(f *fixture) {
		ack, random := f.ack, rand.New(rand.NewPCG(1, 2))
		ack.ackedBytes = 1000
		// These are the EtherType, the length, the protocol, the addresses and the ports.
		significant := []int{12, 13, 14, 16, 17, 21, 23}
		start, end := 26, 38
		if ack.peer.Addr().Is6() {
			significant, start, end = []int{12, 13, 18, 19, 20}, 22, 58
		}
		for offset := start; offset < end; offset++ {
			significant = append(significant, offset)
		}
		for _, offset := range significant {
			f.restartWrite()
			frame := ack.encode()
			frame[offset] ^= byte(1 + random.IntN(255))
			result, err := f.program.Run(&ebpf.RunOptions{Data: append(frame, make([]byte, ipv6Size)...)})
			testenv.RequireNoError(f.t, err)
			testenv.RequireEqual(f.t, fmt.Sprintf("the result with byte %d changed", offset), int32(result), f.hook.passResult)
		}
	})
}

func TestBucketHoldsTwoFlowsAndARemovedFlowPasses(t *testing.T) {
	runVariants(t, func(f *fixture) {
		first, firstAck := f.flow, f.ack
		firstKey := newFlowKey(f.ack.peer, f.ack.local)
		var flows []*Flow
		for port := uint16(1); len(flows) < 2; port++ {
			peer := netip.AddrPortFrom(f.ack.peer.Addr(), port)
			if key := newFlowKey(peer, f.ack.local); key.computeHash()>>f.filter.hashShift == firstKey.computeHash()>>f.filter.hashShift {
				if flows = append(flows, f.filter.AddFlow(peer, f.ack.local)); len(flows) == 1 {
					f.ack.peer = peer
				}
			}
		}
		testenv.RequireEqual(f.t, "the third flow", flows[1], nil)
		f.flow = flows[0]
		_, hasAck := f.flow.GetLastAck()
		testenv.RequireEqual(f.t, "a new flow has an acknowledgement", hasAck, false)
		f.restartWrite()
		f.expectAck(1000, true)
		f.ack = firstAck
		f.expectAck(1000, true)
		first.Remove()
		f.expectAck(2000, false)
	})
}

func TestSilenceCountsOnlyWhileBytesAreOutstanding(t *testing.T) {
	var flow Flow
	flow.SetWriteEnd(1000)
	age := uint32(readMonotonicClock()>>tickShift) - flow.progressTime.Load()
	testenv.RequireEqual(t, "the first write sets the time", age < uint32(time.Hour>>tickShift) && flow.progressTime.Load() != 0, true)
	flow.progressTime.Store(1)
	flow.SetWriteEnd(2000)
	testenv.RequireEqual(t, "the time after a second write", flow.progressTime.Load(), 1)
}

// keepOnlyCapabilities changes the calling thread, which then ends with its goroutine.
func keepOnlyCapabilities(t *testing.T, capabilities ...int) {
	runtime.LockOSThread()
	var data [2]unix.CapUserData
	for _, capability := range capabilities {
		data[capability/32].Effective |= 1 << (capability % 32)
		data[capability/32].Permitted |= 1 << (capability % 32)
	}
	if err := unix.Capset(&unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}, &data[0]); err != nil {
		t.Error(err)
	}
}

// attachWithCapabilities returns the hook or the error. The filter stays until the test ends.
func attachWithCapabilities(t *testing.T, deviceName string, capabilities ...int) (hookName string, err error) {
	done := make(chan struct{})
	go func() {
		defer close(done)
		keepOnlyCapabilities(t, capabilities...)
		var filter *Filter
		if filter, err = Attach(deviceName, 16); err == nil {
			hookName = filter.Hook
			t.Cleanup(filter.Close)
		}
	}()
	<-done
	return hookName, err
}

func TestAttachPrefersXDPAndNamesWhatItLacks(t *testing.T) {
	linktest.RunInEmptyNamespace(t, func() {
		testenv.RequireNoError(t, netlink.LinkAdd(&netlink.Veth{LinkAttrs: netlink.LinkAttrs{Name: "container"}, PeerName: "peer"}))
		tap := &netlink.Tuntap{LinkAttrs: netlink.LinkAttrs{Name: "public"}, Mode: netlink.TUNTAP_MODE_TAP}
		testenv.RequireNoError(t, netlink.LinkAdd(tap))
		_, err := Attach("absent", 16)
		testenv.RequireErrorContains(t, err, `device "absent"`)
		testenv.RequireNoError(t, os.WriteFile(idleRestartPath, []byte("1"), 0))
		_, err = Attach("public", 16)
		testenv.RequireErrorContains(t, err, "tcp_slow_start_after_idle")
		testenv.RequireNoError(t, os.WriteFile(idleRestartPath, []byte("0"), 0))
		_, err = attachWithCapabilities(t, "public")
		testenv.RequireErrorContains(t, err, "requires CAP_")
		// A second relay on the device finds XDP taken.
		for _, test := range []struct{ device, expected string }{{"public", "xdp"}, {"public", "tc"}, {"container", "tc"}} {
			hookName := testenv.Must(attachWithCapabilities(t, test.device, unix.CAP_BPF, unix.CAP_NET_ADMIN))(t)
			testenv.RequireEqual(t, "hook of "+test.device, hookName, test.expected)
		}
	})
}
