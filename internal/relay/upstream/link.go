package upstream

import (
	"time"

	"tuvalo.example/spectator/internal/session/subscription"
	"tuvalo.example/spectator/protocol"
)

const (
	// maxPendingPongs covers the frame deadline at the relays' ping rate.
	maxPendingPongs = 32
	// idleLinkTimeout without a chunk means that a parent has nothing left to send.
	idleLinkTimeout = 200 * time.Millisecond
	// maxQueueDelay exceeds the jitter of a link between data centres that is not full.
	maxQueueDelay = 50 * time.Millisecond
)

// link is a subscription to one origin, or to one of the parent relays. It is
// that session's handler.
type link struct {
	upstream *Upstream
	session  *subscription.Session
	// origin is the origin's node ID, or empty on the link to the parent relays.
	origin string

	assembler   protocol.Assembler
	connectedAt time.Duration
	chunkAt     time.Duration
	state       protocol.SourceState
	// thinned is true while the server sheds frames on this link.
	thinned bool
	// delayed is true if the latest round trip exceeded the least by maxQueueDelay.
	delayed bool
	// pendingPongs name frames that the relay has not received yet.
	pendingPongs []protocol.Pong
	// noEncoderAt is when an origin last answered that it hears no new frames.
	noEncoderAt time.Duration
	finished    bool
}

func (l *link) HandleConnect(now time.Duration, _ protocol.Endpoint) {
	l.assembler, l.pendingPongs, l.thinned, l.chunkAt = protocol.Assembler{}, nil, false, now
	l.state, l.connectedAt = l.session.Status().State, now
	l.upstream.reportAt = now
}

func (l *link) HandleChunk(now time.Duration, chunk *protocol.Chunk) error {
	l.chunkAt = now
	l.upstream.status.IngressBytes += uint64(protocol.ChunkHeaderSize + len(chunk.Data))
	frame, complete, err := l.assembler.Add(chunk)
	if complete {
		l.upstream.appendFrame(now, l, &frame)
	}
	return err
}

func (l *link) HandleControl(now time.Duration, message protocol.Message) {
	switch message := message.(type) {
	case *protocol.StreamConfig:
		if message.Epoch > l.upstream.configEpoch {
			l.upstream.configEpoch = message.Epoch
			l.upstream.stream.SetConfig(*message)
		}
	case *protocol.Delivery:
		l.thinned = message.Level != protocol.LevelFull
	case *protocol.Heartbeat:
		if message.State != l.state {
			// Measuring at once lets a chain of new subscriptions become healthy in a few round trips.
			l.state = message.State
			l.session.Send(&protocol.Ping{ClientTime: now})
		}
	case *protocol.Pong:
		l.recordPong(*message)
		status := l.session.Status()
		if l.delayed = now-message.ClientTime > status.MinRTT+maxQueueDelay; status.Endpoint.Node == l.upstream.status.Parent {
			l.upstream.status.Delayed = l.delayed
		}
	case *protocol.End:
		l.upstream.End(*message)
	}
}

func (l *link) recordPong(pong protocol.Pong) {
	switch {
	case l.state == protocol.StateStarved:
	case l.state == protocol.StateConnecting:
		if l.origin != "" {
			l.noEncoderAt = pong.ClientTime
		}
	case l.origin == "" && pong.ClientTime > l.chunkAt+idleLinkTimeout:
		// The parent's newest frame has expired or has already arrived.
		l.pendingPongs = append(l.pendingPongs[:0], protocol.Pong{ClientTime: pong.ClientTime})
	default:
		l.pendingPongs = append(l.pendingPongs[max(0, len(l.pendingPongs)-maxPendingPongs):], pong)
	}
}

// takeSyncedTime consumes the pongs whose frame the relay now holds, and returns
// the time of the latest, or 0.
func (l *link) takeSyncedTime(newest protocol.FrameID) (syncedAt time.Duration) {
	for len(l.pendingPongs) > 0 && l.pendingPongs[0].Newest.Compare(newest) <= 0 {
		syncedAt, l.pendingPongs = l.pendingPongs[0].ClientTime, l.pendingPongs[1:]
	}
	return syncedAt
}

// RequestTicket does nothing: the relay calls SetSources whenever membership changes.
func (l *link) RequestTicket() {}

// HandleFinish marks a link whose session gave up, to be replaced at the next rebalance.
func (l *link) HandleFinish(error) { l.finished = true }
