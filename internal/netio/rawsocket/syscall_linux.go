package rawsocket

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// Receive reads from a socket without blocking. It returns 0 and no error at the end of the stream.
func Receive(descriptor int, buffer []byte) (int, error) {
	return transferBytes(unix.SYS_RECVFROM, descriptor, buffer, 0)
}

// Send writes the part of data that fits into a socket's send buffer.
func Send(descriptor int, data []byte) (int, error) {
	return transferBytes(unix.SYS_SENDTO, descriptor, data, 0)
}

// sendBurst is Send, and keeps later data out of the offload packets that hold this data.
func sendBurst(descriptor int, data []byte) (int, error) {
	return transferBytes(unix.SYS_SENDTO, descriptor, data, unix.MSG_EOR)
}

// transferBytes calls sendto or recvfrom, which skip the file layer of write and read.
func transferBytes(systemCall uintptr, descriptor int, data []byte, flags uintptr) (int, error) {
	count, _, errno := unix.RawSyscall6(systemCall, uintptr(descriptor),
		uintptr(unsafe.Pointer(unsafe.SliceData(data))), uintptr(len(data)), flags|unix.MSG_DONTWAIT|unix.MSG_NOSIGNAL, 0, 0)
	if errno != 0 {
		return 0, errno
	}
	return int(count), nil
}

// GetQueueLength returns the bytes in a socket's queue. request is unix.SIOCINQ or unix.SIOCOUTQ.
func GetQueueLength(descriptor int, request uintptr) (int, error) {
	var length int32
	if _, _, errno := unix.RawSyscall(unix.SYS_IOCTL, uintptr(descriptor), request, uintptr(unsafe.Pointer(&length))); errno != 0 {
		return 0, errno
	}
	return int(length), nil
}
