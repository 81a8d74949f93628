package wsconn

import (
	"crypto/tls"

	"tuvalo.example/spectator/internal/prefetch"
)

// WorkingSet locates the memory that a connection uses for each message, so that a
// process with many connections can prefetch it. The zero value is empty.
type WorkingSet struct {
	conn, socket prefetch.Region
	tls          prefetch.TLSState
}

// LocateWorkingSet must not overlap another call on c.
func (c *Conn) LocateWorkingSet() WorkingSet {
	encrypted, _ := c.stream.(*tls.Conn)
	return WorkingSet{conn: prefetch.GetRegion(c), socket: prefetch.GetRegion(c.socket), tls: prefetch.LocateTLSState(encrypted)}
}

// loadForVisit starts to load what reading and answering a message use.
func (s *WorkingSet) loadForVisit() {
	s.LoadForWrite()
	s.tls.LoadForRead()
}

// LoadForWrite starts to load what sending a message uses.
func (s *WorkingSet) LoadForWrite() {
	s.conn.Load()
	s.socket.Load()
	s.tls.LoadForWrite()
}
