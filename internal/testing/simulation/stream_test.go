package simulation

import (
	"bytes"
	"slices"
	"time"

	"github.com/gobwas/ws"

	"tuvalo.example/spectator/internal/stream/ring"
	"tuvalo.example/spectator/internal/stream/scheduler"
	"tuvalo.example/spectator/protocol"
)

// Package fanout's intervals.
const (
	statusInterval          = 200 * time.Millisecond
	pausedHeartbeatInterval = time.Second
)

// stream models fanout.Stream and its driver around the real ring and scheduler.
type stream struct {
	*process
	ring        *ring.Ring
	state       protocol.SourceState
	newest      protocol.FrameID
	changed     bool
	subscribers []*subscriber
	lastID      uint64

	onKeyframeRequest func(now time.Duration, after protocol.FrameID, urgent bool)
	onReport          func(now time.Duration, subscriberID uint64, report *protocol.Report)
}

type subscriber struct {
	*socket
	id        uint64
	isRelay   bool
	isPaused  bool
	scheduler scheduler.Subscriber
	status    scheduler.Status
	sentState protocol.SourceState

	sentAt, statusAt, wakeAt time.Duration
}

func newStream(owner *process) *stream {
	return &stream{process: owner, ring: ring.New(ring.Config{}), state: protocol.StateConnecting}
}

func (s *stream) SetConfig(config protocol.StreamConfig) { s.ring.SetConfig(config) }

func (s *stream) Append(frame *protocol.Frame) bool {
	switch s.world.defect {
	case defectRestampFrames:
		frame.CaptureTime = s.readClock()
	case defectTruncatePayloads:
		frame.Payload = frame.Payload[:max(1, len(frame.Payload)-1)]
	default:
	}
	s.changed = true
	s.AnnounceNewest(frame.FrameID)
	return s.ring.Append(s.readClock(), frame)
}

func (s *stream) SetState(state protocol.SourceState) {
	if s.state == protocol.StateDraining {
		return
	}
	s.state, s.changed = state, true
	s.world.logEvent("%s is %v", s.id, state)
}

func (s *stream) AnnounceNewest(id protocol.FrameID) {
	if id.Compare(s.newest) > 0 {
		s.newest = id
	}
}

func (s *stream) End(protocol.End) {
	s.world.reportViolation(violationProtocol, "%s ended a match that no encoder ended", s.id)
}

func (s *stream) Audience() (audience protocol.Audience) {
	for _, viewer := range s.subscribers {
		if viewer.isRelay || viewer.isPaused || s.world.defect == defectCountOnlyStruggling && !viewer.status.Struggling {
			continue
		}
		if audience.ViewerCount++; viewer.status.Struggling {
			audience.StrugglingCount++
			audience.StrugglingRateKbps += viewer.status.RateKbps
		}
	}
	audience.StrugglingRateKbps /= max(audience.StrugglingCount, 1)
	return audience
}

func (s *stream) addSubscriber(connection *socket, request *protocol.Subscribe) {
	now := s.readClock()
	s.lastID++
	added := &subscriber{
		socket: connection, id: s.lastID, isRelay: connection.peer.owner.role == roleRelay, isPaused: request.Paused,
		sentState: s.state, sentAt: now, statusAt: now + statusInterval,
	}
	added.scheduler.Init(now, scheduler.Options{
		Cursor: s.chooseCursor(request.Cursor), Relay: added.isRelay || s.world.defect == defectIgnoreReferences, BaseLayerOnly: request.BaseLayerOnly,
		HandshakeRoundTrip: now - connection.acceptedAt,
	})
	added.scheduler.SetPreviousRate(request.LinkKbps)
	s.subscribers = append(s.subscribers, added)
	connection.onMessage = func(data []byte) { s.handleMessage(added, parseMessage(data)) }
	connection.sendMessage(&protocol.Accept{
		Node: s.id, State: s.state, ClientTime: request.ClientTime, ServerTime: protocol.ToMicroseconds(now),
		AckIntervalMillis: int(scheduler.InitialAckInterval.Milliseconds()),
	})
}

func (s *stream) chooseCursor(requested protocol.Cursor) protocol.Cursor {
	if s.world.defect == defectIgnoreCursor {
		return protocol.Cursor{}
	}
	return requested
}

func (s *stream) handleMessage(sender *subscriber, message protocol.Message) {
	now := s.readClock()
	sender.wakeAt = now
	switch message := message.(type) {
	case *protocol.Ack:
		if err := sender.scheduler.HandleAck(now, *message); err != nil {
			s.world.reportViolation(violationProtocol, "%s refused an acknowledgement: %v", s.id, err)
		}
	case *protocol.Ping:
		sender.sendControl(&protocol.Pong{ClientTime: message.ClientTime, ServerTime: now, Newest: s.newest})
	case *protocol.Resume:
		sender.isPaused, sender.statusAt = false, now+statusInterval
		sender.scheduler.SetPreviousRate(message.LinkKbps)
		sender.scheduler.Resume(now, s.chooseCursor(message.Cursor))
	case *protocol.KeyframeRequest:
		s.onKeyframeRequest(now, message.After, sender.isRelay)
	case *protocol.Report:
		s.onReport(now, sender.id, message)
	}
}

// serveSubscribers returns when it is next due.
func (s *stream) serveSubscribers() time.Duration {
	now, changed, next := s.readClock(), s.changed, scheduler.Never
	s.changed = false
	s.subscribers = slices.DeleteFunc(s.subscribers, func(target *subscriber) bool { return target.closed })
	for _, target := range s.subscribers {
		if changed || now >= target.wakeAt {
			s.serveSubscriber(now, target)
		}
		next = min(next, target.wakeAt)
	}
	if s.changed {
		return now
	}
	return next
}

func (s *stream) serveSubscriber(now time.Duration, target *subscriber) {
	heartbeatInterval, wakeAt := pausedHeartbeatInterval, scheduler.Never
	if !target.isPaused {
		s.sendFrames(now, target)
		heartbeatInterval, wakeAt = protocol.HeartbeatInterval, min(target.scheduler.WakeTime(), target.statusAt)
	}
	if s.state != target.sentState || now >= target.sentAt+heartbeatInterval {
		target.sentState = s.state
		target.sendControl(&protocol.Heartbeat{State: s.state, Newest: s.newest})
	}
	target.wakeAt = min(wakeAt, target.sentAt+heartbeatInterval)
}

func (s *stream) sendFrames(now time.Duration, target *subscriber) {
	snapshot := s.ring.Snapshot()
	for {
		send, ok := target.scheduler.Next(now, snapshot)
		if !ok {
			break
		}
		if send.Config != nil {
			target.sendControl(send.Config)
		}
		target.sendChunks(send.Data)
		if send.Complete && !target.isRelay {
			s.world.checkFrameAge(s.id+" sent", send.Frame.FrameID)
		}
	}
	if target.scheduler.NeedsKeyframe(now, snapshot) {
		s.onKeyframeRequest(now, snapshot.Keyframe.FrameID, true)
	}
	if now < target.statusAt {
		return
	}
	target.status, target.statusAt = target.scheduler.PollStatus(now, snapshot), now+statusInterval
	if target.status.DeliveryChanged {
		s.world.logEvent("%s serves %s at level %s", s.id, target.peer.owner.id, target.status.Delivery.Level)
		target.sendControl(&target.status.Delivery)
	}
	if target.status.Stalled {
		target.closeSocket()
	}
}

func (s *subscriber) sendControl(message protocol.Message) {
	s.sentAt = s.owner.readClock()
	s.sendMessage(message)
}

// sendChunks sends the payload of each WebSocket message in wire.
func (s *subscriber) sendChunks(wire []byte) {
	s.sentAt = s.owner.readClock()
	for len(wire) > 0 {
		header, err := ws.ReadHeader(bytes.NewReader(wire))
		if err != nil {
			panic(err)
		}
		wire = wire[ws.HeaderSize(header):]
		s.sendBytes(wire[:header.Length])
		wire = wire[header.Length:]
	}
}
