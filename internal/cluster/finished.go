package cluster

import "tuvalo.example/spectator/protocol"

// IsFinished reports whether the match has ended and no encoder can continue it.
func (m *MatchRecord) IsFinished() bool { return m.State == protocol.MatchEnded && !m.Abandoned }
