package admission

import (
	"container/list"
	"net"
	"sync"
)

// ConnectionSet bounds the connections whose clients are not admitted yet. It makes space by
// closing the one that has been idle longest, so silent clients cannot keep others out. Its
// zero value is empty, and it is safe for concurrent use.
type ConnectionSet struct {
	mutex    sync.Mutex
	elements map[net.Conn]*list.Element // nil for a connection that is not idle
	idle     list.List                  // of net.Conn, oldest first
}

// Add inserts an idle connection, whose Close must not block.
func (s *ConnectionSet) Add(connection net.Conn) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.elements == nil {
		s.elements = map[net.Conn]*list.Element{}
	}
	s.elements[connection] = s.idle.PushBack(connection)
}

// SetIdle says whether connection may be evicted.
func (s *ConnectionSet) SetIdle(connection net.Conn, isIdle bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.removeLocked(connection) {
		return
	}
	if s.elements[connection] = nil; isIdle {
		s.elements[connection] = s.idle.PushBack(connection)
	}
}

// Remove returns false if connection has been evicted.
func (s *ConnectionSet) Remove(connection net.Conn) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.removeLocked(connection)
}

func (s *ConnectionSet) removeLocked(connection net.Conn) bool {
	element, isMember := s.elements[connection]
	if element != nil {
		s.idle.Remove(element)
	}
	delete(s.elements, connection)
	return isMember
}

// EvictBeyond closes idle connections until the set has at most limit members.
func (s *ConnectionSet) EvictBeyond(limit int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for len(s.elements) > limit && s.idle.Len() > 0 {
		oldest := s.idle.Front().Value.(net.Conn)
		s.removeLocked(oldest)
		_ = oldest.Close()
	}
}

// Len returns the number of members.
func (s *ConnectionSet) Len() int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return len(s.elements)
}
