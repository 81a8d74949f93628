package protocol

// Message types of a viewer's standby connection.
const (
	TypeWarmUp MessageType = iota + 48
	// TypePadding answers WarmUp. Clients ignore it, like any unknown type.
	TypePadding
	TypePeerAvailable
)

// MaxWarmUpBytes is the most padding that one standby gets.
const MaxWarmUpBytes = 120_000

// WarmUp asks a relay to send padding on a standby, so that TCP's slow start is over
// before a failover needs the connection.
type WarmUp struct {
	ByteCount int `json:"byte_count"`
}

// PeerAvailable tells a viewer that its relay is no longer the only usable one of its site or cluster,
// so that it can have a standby again.
type PeerAvailable struct{}

func (*WarmUp) messageType() MessageType        { return TypeWarmUp }
func (*PeerAvailable) messageType() MessageType { return TypePeerAvailable }

func init() {
	register[WarmUp]()
	register[PeerAvailable]()
}
