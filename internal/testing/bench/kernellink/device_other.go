//go:build !linux

package kernellink

import (
	"errors"
	"time"

	"tuvalo.example/spectator/internal/testing/bench/network"
)

const deviceQueueLength = 0

var errNeedsLinux = errors.New("kernel links need Linux")

// StartInNamespace fails on this operating system.
func StartInNamespace([]*Link, func() time.Duration) (*Line, error) { return nil, errNeedsLinux }

// StartOnPorts fails on this operating system.
func StartOnPorts(*Link, []int, func() time.Duration) (*Line, error) { return nil, errNeedsLinux }

// Start fails on this operating system.
func (Detour) Start(func() time.Duration) (network.RemoveFunc, error) { return nil, errNeedsLinux }

type device struct{}

func (*device) readPacket([]byte) (int, error) { return 0, errNeedsLinux }
func (*device) writePacket([]byte) error       { return errNeedsLinux }
func (*device) close() error                   { return errNeedsLinux }
func raiseThreadPriority()                     {}
func sleepThread(duration time.Duration)       { time.Sleep(duration) }
