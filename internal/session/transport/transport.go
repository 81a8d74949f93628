// Package transport separates the client-side state machines from sockets and
// timers. Driver runs a Machine on real WebSockets; tests, the simulation and the
// load generator supply their own Transport.
package transport

import (
	"math"
	"math/rand/v2"
	"time"

	"tuvalo.example/spectator/protocol"
)

// Never is the deadline of a machine that waits for nothing.
const Never = time.Duration(math.MaxInt64)

// ConnectionID identifies a connection within one Transport. It is never reused.
type ConnectionID uint64

// Transport opens connections for a Machine. Its methods never block and never
// call the machine.
type Transport interface {
	// Dial starts to connect. The result arrives as HandleOpen or HandleClose.
	Dial(endpoint protocol.Endpoint) ConnectionID
	// Send queues one message on an open connection. It does not retain message.
	Send(id ConnectionID, message []byte)
	// Close abandons a connection in any state. Later events for it are ignored.
	Close(id ConnectionID)
}

// Joiner is a Transport that can send a viewer's first message in the WebSocket handshake.
type Joiner interface {
	// DialSubscribed is Transport.Dial with protocol.JoinSubprotocol. It does not retain subscribe.
	DialSubscribed(endpoint protocol.Endpoint, subscribe *protocol.Subscribe) ConnectionID
}

// Machine is a deterministic state machine. Calls must not overlap, and now must
// not be negative or decrease.
type Machine interface {
	HandleOpen(now time.Duration, id ConnectionID)
	// HandleMessage does not retain message.
	HandleMessage(now time.Duration, id ConnectionID, message []byte)
	HandleClose(now time.Duration, id ConnectionID, err error)
	// Tick runs the timers that are due. Extra calls are harmless.
	Tick(now time.Duration)
	// Deadline returns when Tick is next due. Any other call may change it.
	Deadline() time.Duration
}

// GetBackoff returns a random delay between a half and the whole of
// min(initial * 2^exponent, limit).
func GetBackoff(random *rand.Rand, initial, limit time.Duration, exponent int) time.Duration {
	const maxExponent = 16 // prevents overflow
	delay := min(initial<<min(exponent, maxExponent), limit)
	return delay - time.Duration(random.Int64N(int64(delay)/2+1))
}
