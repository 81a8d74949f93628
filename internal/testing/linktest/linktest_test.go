package linktest

import (
	"bytes"
	"io"
	"math/rand/v2"
	"net"
	"reflect"
	"testing"
	"time"

	"tuvalo.example/spectator/internal/testing/bench/kernellink"
	"tuvalo.example/spectator/internal/testing/bench/link"
	"tuvalo.example/spectator/internal/testing/testenv"
)

func TestShapedPortsHaveTheDelayAndRateOfTheLink(t *testing.T) {
	const rtt, transferTime = 50 * time.Millisecond, 500 * time.Millisecond
	RunIsolated(t, func() {
		profile := link.NewConstant(2000, rtt, time.Second)
		sent := make([]byte, profile.CountBytes(0, transferTime))
		testenv.Must(rand.NewChaCha8([32]byte{}).Read(sent))(t)
		for _, isUplink := range []bool{false, true} {
			listener := testenv.Must(net.Listen("tcp", "127.0.0.1:0"))(t)
			ShapePorts(t, kernellink.Config{Profile: profile, IsUplink: isUplink}, listener.Addr().(*net.TCPAddr).Port)
			start := time.Now()
			receiver := testenv.Must(net.DialTimeout("tcp", listener.Addr().String(), 10*time.Second))(t)
			dialTime := time.Since(start)
			sender := testenv.Must(listener.Accept())(t)
			if isUplink {
				sender, receiver = receiver, sender
			}
			start = time.Now()
			go func() {
				_, _ = sender.Write(sent) // A failure shows in the received bytes.
				sender.Close()
			}()
			received := testenv.Must(io.ReadAll(receiver))(t)
			if elapsed := time.Since(start); !bytes.Equal(received, sent) || dialTime < rtt*9/10 || elapsed < transferTime {
				t.Errorf("IsUplink %t: the dial took %v, and %d of %d bytes took %v", isUplink, dialTime, len(received), len(sent), elapsed)
			}
		}
	})
}

// Chromium takes a new address for a change of network, and aborts requests.
func TestShapePortsAddsNoInterfaceAddress(t *testing.T) {
	RunIsolated(t, func() {
		expected := testenv.Must(net.InterfaceAddrs())(t)
		ShapePorts(t, kernellink.Config{Profile: link.NewConstant(2000, time.Millisecond, time.Second)}, 1)
		if actual := testenv.Must(net.InterfaceAddrs())(t); !reflect.DeepEqual(actual, expected) {
			t.Errorf("the addresses are %v; expected %v", actual, expected)
		}
	})
}
