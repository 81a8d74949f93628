//go:build unix && !linux

package rawsocket

import "golang.org/x/sys/unix"

// Receive reads from a non-blocking socket. It returns 0 and no error at the end of the stream.
func Receive(descriptor int, buffer []byte) (int, error) {
	count, err := unix.Read(descriptor, buffer)
	return max(count, 0), err
}

// Send writes the part of data that fits into a non-blocking socket's send buffer.
func Send(descriptor int, data []byte) (int, error) {
	count, err := unix.Write(descriptor, data)
	return max(count, 0), err
}

func sendBurst(descriptor int, data []byte) (int, error) { return Send(descriptor, data) }
