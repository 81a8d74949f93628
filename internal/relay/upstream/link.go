package upstream

import (
	"time"

	"tuvalo.example/spectator/internal/node/utilization"
	"tuvalo.example/spectator/internal/session/subscription"
	"tuvalo.example/spectator/protocol"
)

// link is a subscription to one origin, or to one of the parent relays. It is
// that session's handler.
type link struct {
	upstream *Upstream
	session  *subscription.Session
	// origin is the origin's node ID, or empty on the link to the parent relays.
	origin string

	assembler protocol.Assembler
	chunkAt   time.Duration
	state     protocol.SourceState
	// noEncoderAt is when an origin last answered that it receives no new frames.
	noEncoderAt time.Duration
	baseline    utilization.Baseline
	finished    bool
}

func (l *link) HandleConnect(now time.Duration, _ protocol.Endpoint) {
	l.assembler, l.chunkAt, l.state = protocol.Assembler{}, now, l.session.Status().State
	l.upstream.reportAt, l.baseline = now, utilization.Baseline{}
	l.baseline.AddSample(now, l.session.Status().MinRTT)
}

func (l *link) HandleChunk(now time.Duration, chunk *protocol.Chunk) error {
	u := l.upstream
	if u.status.IngressBytes == 0 { // the backfill takes as many round trips as the handshake did
		u.syncedAt, u.caughtUpAt = now, now
	}
	l.chunkAt, u.chunkAt, u.isIdle = now, now, false
	u.status.IngressBytes += uint64(chunk.GetMessageSize())
	frame, complete, err := l.assembler.Add(chunk)
	if complete {
		u.receiveFrame(now, l, &frame)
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
	case *protocol.Heartbeat:
		if message.State != l.state {
			// Measuring at once lets a chain of new subscriptions become healthy in a few round trips.
			l.state = message.State
			l.session.Send(&protocol.Ping{ClientTime: now})
		}
	case *protocol.Pong:
		l.recordPong(now, message.ClientTime)
	case *protocol.End:
		l.upstream.appendHeldFrames(now)
		l.upstream.End(*message)
	}
}

func (l *link) recordPong(now, pingTime time.Duration) {
	u := l.upstream
	u.isIdle = u.isIdle || pingTime >= u.chunkAt+subscription.IdleTimeout
	if l.origin != "" && l.state == protocol.StateConnecting {
		l.noEncoderAt = pingTime
	}
	queueDelay := l.baseline.AddSample(now, now-pingTime)
	if l == u.supplier {
		u.status.QueueDelay = queueDelay
	}
}

// RequestTicket does nothing: the relay calls SetSources whenever membership changes.
func (l *link) RequestTicket() {}

// HandleFinish marks a link whose session gave up, to be replaced at the next rebalance.
func (l *link) HandleFinish(error) { l.finished = true }
