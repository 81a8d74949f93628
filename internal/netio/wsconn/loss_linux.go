package wsconn

// CountOutOfOrderPackets returns how many packets have arrived while an earlier one was missing.
// It is 0 unless a Loop serves the connection.
func (c *Conn) CountOutOfOrderPackets() uint32 { return c.socket.CountOutOfOrderPackets() }
