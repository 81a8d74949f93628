//go:build !linux

package utilization

import (
	"errors"
	"net/netip"
	"time"
)

func readCoreTimes(int) (tasks, interrupts time.Duration) { return 0, 0 }

// ReadDeviceMbps returns 0, because the speed of the network devices is unknown.
func ReadDeviceMbps() int { return 0 }

func startProbe(netip.AddrPort) (int, error) { return 0, errors.ErrUnsupported }

func readProbe(int) (time.Duration, error) { return 0, errors.ErrUnsupported }
