package subscription

import "tuvalo.example/spectator/internal/prefetch"

// LocateMemory returns the memory that a message on the current connection uses.
func (s *Session) LocateMemory() (session, connection prefetch.Region) {
	return prefetch.GetRegion(s), prefetch.GetRegion(s.current)
}
