package utilization

import (
	"errors"
	"math"
	"net"
	"strings"
	"testing"
	"testing/fstest"
	"time"

	"github.com/prometheus/procfs"

	"tuvalo.example/spectator/internal/testing/testenv"
)

func TestProbeIsTimedButNeverAccepted(t *testing.T) {
	listener := testenv.Must(net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)}))(t)
	address := listener.Addr().(*net.TCPAddr).AddrPort()
	// The deferred ACK leaves after 200 ms, which a starved test may need for a probe.
	testenv.WaitUntil(t, time.Minute, func() error {
		if roundTrip := testenv.Must(ProbeRoundTrip(address))(t); roundTrip <= 0 || roundTrip >= ProbeTimeout {
			t.Fatalf("round trip = %v", roundTrip)
		}
		testenv.RequireNoError(t, listener.SetDeadline(time.Now().Add(50*time.Millisecond)))
		connection, err := listener.Accept()
		if err == nil {
			return errors.Join(errors.New("the application accepted the probe"), connection.Close())
		}
		return nil
	})
	testenv.RequireNoError(t, listener.Close())
	if _, err := ProbeRoundTrip(address); err == nil {
		t.Error("a closed listener answered the probe")
	}
}

func TestBaselineAbsorbsALongerRouteButNotABriefQueue(t *testing.T) {
	var baseline Baseline
	baseline.AddSample(0, time.Millisecond)
	for _, step := range []struct{ now, expected time.Duration }{
		{time.Second, 68 * time.Millisecond}, {35 * time.Second, 0},
	} {
		if excess := baseline.AddSample(step.now, 71*time.Millisecond); excess != step.expected {
			t.Errorf("excess at %v = %v, expected %v", step.now, excess, step.expected)
		}
	}
}

func TestOnlyPhysicalDevicesWithAKnownSpeedBoundTheUplink(t *testing.T) {
	devices := fstest.MapFS{
		"public/device": {}, "public/speed": {Data: []byte("10000\n")},
		"private/device": {}, "private/speed": {Data: []byte("25000\n")},
		"virtio/device": {}, "virtio/speed": {Data: []byte("-1\n")},
		"veth/speed": {Data: []byte("10000\n")},
	}
	for names, expected := range map[string]int{
		"public": 10_000, "public private": 25_000, "public virtio": 0, "veth": 0, "": 0,
	} {
		if actual := findHighestSpeed(devices, strings.Fields(names)); actual != expected {
			t.Errorf("speed of %q = %d, expected %d", names, actual, expected)
		}
	}
}

func TestQuotaIsTheLeastOfAGroupAndItsAncestors(t *testing.T) {
	hierarchy := fstest.MapFS{
		"pod/cpu.max": {Data: []byte("150000 100000\n")}, "pod/relay/cpu.max": {Data: []byte("max 100000\n")},
		"cpu/cpu.cfs_quota_us": {Data: []byte("50000\n")}, "cpu/cpu.cfs_period_us": {Data: []byte("100000\n")},
		"cpu/relay/cpu.cfs_quota_us": {Data: []byte("-1\n")}, "cpu/relay/cpu.cfs_period_us": {Data: []byte("100000\n")},
	}
	for expected, group := range map[float64]procfs.Cgroup{
		1.5:         {Path: "/pod/relay"},
		0.5:         {HierarchyID: 1, Controllers: []string{"cpu", "cpuacct"}, Path: "/relay"},
		math.Inf(1): {HierarchyID: 2, Controllers: []string{"memory"}, Path: "/pod"},
	} {
		if actual := findCPUQuota(hierarchy, []procfs.Cgroup{group}); actual != expected {
			t.Errorf("quota of %+v = %v, expected %v", group, actual, expected)
		}
	}
}

func TestInterruptsCountWhereTheyCompeteWithTheProcess(t *testing.T) {
	for name, test := range map[string]struct {
		coreCount float64
		cores     coreTimes
		expected  [2]float64
	}{
		"own core":                {1, coreTimes{count: 1, tasks: 0.25, interrupts: 0.25}, [2]float64{0.5, 0.5}},
		"shared core":             {1, coreTimes{count: 1, tasks: 0.75, interrupts: 0.25}, [2]float64{1.0 / 3, 0.25}},
		"quota on a large host":   {0.5, coreTimes{count: 8, tasks: 0.25, interrupts: 0.25}, [2]float64{0.5, 0}},
		"quota of most of a host": {1.75, coreTimes{count: 2, tasks: 0.25, interrupts: 0.25}, [2]float64{0.25, 0.5}},
	} {
		times := CPUTimes{process: 250 * time.Millisecond, cores: test.cores}
		busyShare, interruptShare := times.GetSharesSince(CPUTimes{}, time.Second, test.coreCount)
		if [2]float64{busyShare, interruptShare} != test.expected {
			t.Errorf("%s: shares = %v and %v, expected %v", name, busyShare, interruptShare, test.expected)
		}
	}
}

func TestAcceptDelayCountsFromTheConnectionsStart(t *testing.T) {
	listener := testenv.Must(net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)}))(t)
	defer listener.Close()
	const wait, clockTick = 60 * time.Millisecond, 10 * time.Millisecond
	start, client := time.Now(), testenv.Must(net.Dial("tcp", listener.Addr().String()))(t)
	defer client.Close()
	time.Sleep(wait)
	testenv.Must(client.Write([]byte("ClientHello")))(t)
	connection := testenv.Must(listener.AcceptTCP())(t)
	defer connection.Close()
	if delay := ReadAcceptDelay(connection); delay < wait/2 || delay > 2*(time.Since(start)+clockTick) {
		t.Errorf("delay = %v; expected about %v", delay, time.Since(start))
	}
}
