//go:build !unix

package rawsocket

import "errors"

// hasNonBlockingCalls is false on systems that run only the client library, such as
// Windows. A Conn there uses package net, and all queued output goes through its goroutine.
const hasNonBlockingCalls = false

// Receive transfers nothing on this system.
func Receive(int, []byte) (int, error) { return 0, ErrWouldBlock }

// Send transfers nothing on this system.
func Send(int, []byte) (int, error) { return 0, ErrWouldBlock }

func duplicateDescriptor(uintptr) (int, error) { return 0, errors.ErrUnsupported }

func closeDescriptor(int) error { return errors.ErrUnsupported }

func sendBurst(descriptor int, data []byte) (int, error) { return Send(descriptor, data) }
