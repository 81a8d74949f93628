package protocol

import "time"

// Message types of a viewer's standby connection.
const (
	TypeWarmUp MessageType = iota + 48
	// TypePadding answers WarmUp. Clients ignore it, like any unknown type.
	TypePadding
	TypePeerAvailable
)

// MaxWarmUpBytes is the most padding that one standby gets.
const MaxWarmUpBytes = 120_000

// EarlyWarmUpRoundTrip is the round trip beyond which a failover to a standby without padding loses frames. A joiner
// then sends WarmUp before the relay has measured its link, and relies on its latest keyframe's rate.
const EarlyWarmUpRoundTrip = 220 * time.Millisecond

// WarmUp asks a relay to send padding on a standby, so that TCP's slow start is over
// before a failover needs the connection.
type WarmUp struct {
	ByteCount int `json:"byte_count"`
}

// Padding has no meaning, and parses as Unknown. A publisher sends it to measure the path to its standby origin.
type Padding struct {
	Filler string `json:"filler"`
}

// IsPadding reports whether a result of Parse is Padding.
func IsPadding(message Message) bool { return message.messageType() == TypePadding }

// PeerAvailable tells a viewer that its relay is no longer the only usable one of its site or cluster,
// so that it can have a standby again.
type PeerAvailable struct{}

func (*WarmUp) messageType() MessageType        { return TypeWarmUp }
func (*Padding) messageType() MessageType       { return TypePadding }
func (*PeerAvailable) messageType() MessageType { return TypePeerAvailable }

func init() {
	register[WarmUp]()
	register[PeerAvailable]()
}
