package rawsocket

import "golang.org/x/sys/unix"

// CountOutOfOrderPackets returns how many packets have arrived while an earlier one was missing.
// It is 0 unless the connection is polled and open, and before Linux 5.4.
func (c *Conn) CountOutOfOrderPackets() uint32 {
	c.queue.mutex.Lock()
	defer c.queue.mutex.Unlock()
	if !c.isPolled() || c.queue.isClosed {
		return 0
	}
	info, err := unix.GetsockoptTCPInfo(c.descriptor, unix.IPPROTO_TCP, unix.TCP_INFO)
	if err != nil {
		return 0
	}
	return info.Rcv_ooopack
}
