//go:build !linux

package utilization

import (
	"errors"
	"math"
	"net"
	"net/netip"
	"time"
)

func readCoreTimes() coreTimes { return coreTimes{} }

func readCPUQuota() float64 { return math.Inf(1) }

// ReadDeviceMbps returns 0, because the speed of the network devices is unknown.
func ReadDeviceMbps(net.IP) int { return 0 }

// ProbeRoundTrip is not supported.
func ProbeRoundTrip(netip.AddrPort) (time.Duration, error) { return 0, errors.ErrUnsupported }

// ReadAcceptDelay returns 0, because the age of a connection is unknown.
func ReadAcceptDelay(*net.TCPConn) time.Duration { return 0 }
