//go:build !linux

package wsconn

// CountOutOfOrderPackets returns 0 on this operating system.
func (*Conn) CountOutOfOrderPackets() uint32 { return 0 }
