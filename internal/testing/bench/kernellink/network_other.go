//go:build !linux

package kernellink

import (
	"context"
	"errors"
	"net"
	"time"

	"tuvalo.example/spectator/internal/testing/bench/population"
)

// Network exists only on Linux.
type Network struct{}

// Create fails on this system.
func Create([]*population.Viewer, func() time.Duration) (*Network, error) {
	return nil, errors.New("kernel_link needs Linux")
}

// Dial fails on this system.
func (*Network) Dial(context.Context, population.ID, string) (net.Conn, error) {
	return nil, errors.ErrUnsupported
}

// Close does nothing on this system.
func (*Network) Close() error { return nil }
