package protocol

import (
	"encoding/base64"
	"strings"
)

// TypeJoinAnswer is the type of JoinAnswer.
const TypeJoinAnswer MessageType = 51

const (
	// JoinSubprotocol replaces Subprotocol in a WebSocket handshake that carries the Subscribe message.
	JoinSubprotocol = "tuvalo.v1.join"
	// subscribePrefix starts the offered subprotocol that holds that message, because a browser can set no other header.
	subscribePrefix = "tuvalo.subscribe."
)

// TicketOptions are the parameters of a ticket request that a Subscribe message carries in place of a route.
type TicketOptions struct {
	// Site is that of SiteParameter.
	Site string `json:"site,omitempty"`
	// CanWait is true if a scheduled or interrupted match will do.
	CanWait bool `json:"wait,omitempty"`
}

// JoinAnswer is the first message after a Subscribe with TicketOptions.
type JoinAnswer struct {
	Ticket Ticket `json:"ticket"`
	// IsServing is true if the server is the ticket's first relay, and Accept or Error follows. Otherwise the connection ends.
	IsServing bool `json:"serving,omitempty"`
}

func (*JoinAnswer) messageType() MessageType { return TypeJoinAnswer }

func init() { register[JoinAnswer]() }

// ListJoinSubprotocols returns what a WebSocket handshake offers in order to carry subscribe.
func ListJoinSubprotocols(subscribe *Subscribe) []string {
	return []string{JoinSubprotocol, subscribePrefix + base64.RawURLEncoding.EncodeToString(Append(nil, subscribe))}
}

// ParseJoinSubprotocols returns the Subscribe message in a Sec-WebSocket-Protocol header. It returns nil and no
// error if header does not offer JoinSubprotocol. An error never quotes header, which holds a token.
func ParseJoinSubprotocols(header string) (*Subscribe, error) {
	var encoded string
	var isJoin bool
	for name := range strings.SplitSeq(header, ",") {
		name = strings.TrimSpace(name)
		if value, hasPrefix := strings.CutPrefix(name, subscribePrefix); hasPrefix {
			encoded = value
		}
		isJoin = isJoin || name == JoinSubprotocol
	}
	if !isJoin {
		return nil, nil //nolint:nilnil // an ordinary handshake
	}
	data, err := base64.RawURLEncoding.DecodeString(encoded)
	if err != nil || len(data) == 0 || len(data) > MaxViewerMessageSize {
		return nil, Errorf(CodeBadRequest,
			"the subprotocol %s requires another that is %q and a Subscribe message of at most %d bytes in unpadded base64url",
			JoinSubprotocol, subscribePrefix, MaxViewerMessageSize)
	}
	return ParseSubscribe(data)
}

// ParseSubscribe decodes a subscriber's first message, and validates its match ID.
func ParseSubscribe(data []byte) (*Subscribe, error) {
	if messageType := GetType(data); messageType != TypeSubscribe {
		return nil, Errorf(CodeBadRequest, "the first message has type %d; expected Subscribe (%d)", messageType, TypeSubscribe)
	}
	message, err := Parse(data)
	if err != nil {
		return nil, err
	}
	subscribe := message.(*Subscribe)
	return subscribe, ValidateMatchID(subscribe.Match)
}
