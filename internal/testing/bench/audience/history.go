package audience

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"tuvalo.example/spectator/protocol"
)

// causeClient is the end of a connection that neither the relay nor the network ended.
const causeClient = "the client left"

// connectionHistory is what the harness observed on a connection, to explain its end.
type connectionHistory struct {
	lastReceivedAt time.Duration
	lastFrameAge   time.Duration
	sourceState    protocol.SourceState // of the latest heartbeat
	// end is empty while the connection is in use.
	end string
}

// recordControl notes a message other than a chunk, before the session handles it.
func (c *connection) recordControl(now time.Duration, data []byte) {
	if !slices.Contains([]protocol.MessageType{protocol.TypeHeartbeat, protocol.TypeError, protocol.TypeJoinAnswer}, protocol.GetType(data)) {
		return
	}
	switch message, _ := protocol.Parse(data); message := message.(type) { // The session reports a malformed message.
	case *protocol.Heartbeat:
		c.history.sourceState = message.State
	case *protocol.JoinAnswer:
		if !c.viewer.isFetchingTicket {
			c.viewer.joinURL = ""
		}
		if c.viewer.recordTicket(&message.Ticket); message.IsServing {
			c.endpoint = message.Ticket.Relays[0]
		}
	case *protocol.Error:
		if c.endpoint.Node == "" {
			return // the viewer repeats its ticket request, and records that answer
		}
		c.recordEnd(now, c.viewer.recordError("relay", message)+": "+message.Message)
		if message.Code == protocol.CodeOverloaded {
			c.recordOverload(now)
		}
	}
}

// recordOverload ignores the refusal of a standby while another connection carries frames.
func (c *connection) recordOverload(now time.Duration) {
	v := c.viewer
	if v.current == nil || v.current.history.end != "" {
		v.recorder.RecordAnswer(now)
	}
	if c == v.current {
		v.recorder.RecordShed(now)
	}
}

// recordEnd keeps the first cause for the end of the connection that carries frames.
func (c *connection) recordEnd(now time.Duration, cause string) {
	if h := &c.history; c == c.viewer.current && h.end == "" {
		h.end = fmt.Sprintf("%s at %v, after %v of silence, frame age %v, source %v", cause, now.Round(time.Millisecond),
			(now - h.lastReceivedAt).Round(time.Millisecond), h.lastFrameAge.Round(time.Millisecond), h.sourceState)
		c.viewer.recorder.RecordDisconnect(now)
	}
}

// recordConnect makes the newest connection to endpoint the one that carries frames.
func (v *viewer) recordConnect(now time.Duration, endpoint protocol.Endpoint) {
	var cause string
	if v.current != nil {
		v.current.recordEnd(now, causeClient)
		cause = v.current.history.end
	}
	for _, c := range v.connections {
		if c.endpoint == endpoint && !c.abandoned {
			v.current = c
		}
	}
	v.usesOtherSite = v.isInOtherSite(endpoint.Node)
	v.recorder.RecordConnect(now, strings.TrimSuffix(endpoint.Node, aliasSuffix), cause)
}
