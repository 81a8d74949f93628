//go:build !linux

package network

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"os/exec"
)

var errNeedsLinux = errors.New("network namespaces and socket statistics need Linux")

// IsolateCommand fails on this operating system.
func IsolateCommand(*exec.Cmd) error { return errNeedsLinux }

// IsIsolated returns false on this operating system.
func IsIsolated() bool { return false }

// CreateNamespaces fails on this operating system.
func CreateNamespaces([]Config) ([]*Namespace, error) { return nil, errNeedsLinux }

// EnableLoopback fails on this operating system.
func EnableLoopback(int, Config) (*Namespace, error) { return nil, errNeedsLinux }

// Dial fails on this operating system.
func (*Namespace) Dial(context.Context, netip.Addr, string) (net.Conn, error) {
	return nil, errNeedsLinux
}

// Do calls function.
func (*Namespace) Do(function func() error) error { return function() }

// Partition fails on this operating system.
func (*Namespace) Partition([]netip.Addr, PortBlock, *Process) (RemoveFunc, error) {
	return nil, errNeedsLinux
}

// Throttle fails on this operating system.
func (*Namespace) Throttle(float64, netip.Addr, PortBlock) (RemoveFunc, error) {
	return nil, errNeedsLinux
}

// LimitEgress fails on this operating system.
func (*Namespace) LimitEgress(float64, netip.Addr) (RemoveFunc, error) { return nil, errNeedsLinux }

// ListSockets fails on this operating system.
func (*Namespace) ListSockets() ([]Socket, error) { return nil, errNeedsLinux }
