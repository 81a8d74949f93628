package wire

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"tuvalo.example/spectator/audit/record"
)

const (
	attemptStagger = 1100 * time.Millisecond
	attemptTimeout = 8 * time.Second
	silenceTimeout = 300 * time.Millisecond
)

type position struct {
	record.FrameID
	Timestamp int64 `json:"timestamp_us"`
}

type cursor struct {
	position
	BaseSequence uint32         `json:"base_sequence"`
	Audio        position       `json:"audio,omitzero"`
	Event        record.FrameID `json:"event,omitzero"`
}

// reception is the state of the connection that carries frames.
type reception struct {
	assembler
	isPaused              bool
	byteCount, ackedCount uint64
	lastChunk, lastAck    time.Time
}

type viewer struct {
	client        *Client
	history       *record.Viewer
	options       ViewerOptions
	stallDuration time.Duration
	events        chan event
	tickets       chan Ticket

	ticket           Ticket
	isFetchingTicket bool
	relayIndex       int
	attemptCount     int
	nextAttempt      time.Time
	active           *connection
	attempts         []*connection

	reception   reception
	ackInterval time.Duration
	cursor      *cursor
	linkKbps    int // From the latest Delivery.
	lastAction  time.Time
	keyframe    record.FrameID
}

// ViewerOptions selects a viewer's behavior.
type ViewerOptions struct {
	Class           record.Class
	RateKbps        int  // The read rate of a slow viewer.
	FirstRelayIndex int  // The candidate of each ticket to try first.
	SendsLinkRate   bool // Subscribe and Resume have the optional link_kbps.
}

// WatchMatch watches until ctx or the match ends.
func (c *Client) WatchMatch(ctx context.Context, match string, options ViewerOptions) *record.Viewer {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	history := &record.Viewer{Match: match, Class: options.Class, RateKbps: options.RateKbps, Started: time.Now()}
	v := viewer{client: c, history: history, options: options, events: make(chan event), tickets: make(chan Ticket, 1)}
	v.stallDuration = time.Second + rand.N(6*time.Second)
	ticker := time.NewTicker(40 * time.Millisecond)
	for ctx.Err() == nil && history.End == nil && !history.SawMatchEnded {
		v.maintainConnections(ctx)
		select {
		case e := <-v.events:
			v.handleEvent(e)
		case ticket, isLive := <-v.tickets:
			v.isFetchingTicket, history.SawMatchEnded = false, !isLive && v.active == nil
			if !isLive {
				v.tickets = make(chan Ticket, 1)
			} else if len(ticket.Relays) > 0 {
				v.adoptTicket(ticket)
			}
		case <-ticker.C:
			v.performClassAction()
		}
		v.sendAck()
	}
	history.Stopped = time.Now()
	return history
}

func (v *viewer) adoptTicket(ticket Ticket) {
	if v.ticket.Route == "" {
		v.history.Started = time.Now() // No frame is due without a ticket.
	}
	v.ticket, v.relayIndex = ticket, v.options.FirstRelayIndex
}

func (v *viewer) logEvent(format string, arguments ...any) {
	v.history.Events = append(v.history.Events, record.Event{Time: time.Now(), Text: fmt.Sprintf(format, arguments...)})
}

// encodeRequest returns a Subscribe or Resume with the fields of body, the cursor and the optional link rate.
func (v *viewer) encodeRequest(messageType byte, body Object) []byte {
	body["cursor"] = v.cursor
	if v.options.SendsLinkRate && v.linkKbps > 0 {
		body["link_kbps"] = v.linkKbps
		v.history.LinkRateCount++
		v.logEvent("send link_kbps %d", v.linkKbps)
	}
	return EncodeJSON(messageType, body)
}

func (v *viewer) fetchTicket() {
	if v.isFetchingTicket {
		return
	}
	v.isFetchingTicket = true
	go func() {
		ticket, code := v.client.RequestTicket(v.history.Match)
		if code == "match_ended" {
			close(v.tickets)
			return
		}
		if code != "ok" {
			time.Sleep(500 * time.Millisecond)
		}
		v.tickets <- ticket
	}()
}

// throttleRead runs on a connection's reader goroutine.
func (v *viewer) throttleRead(size int) {
	switch v.history.Class {
	case record.Slow, record.Pausing:
		time.Sleep(v.getTransferTime(size))
	case record.Stalled:
		time.Sleep(v.stallDuration - time.Since(clockOrigin)%(3*v.stallDuration))
	}
}

func (v *viewer) getTransferTime(size int) time.Duration {
	return time.Duration(size * 8 * int(time.Millisecond) / v.options.RateKbps)
}

func (v *viewer) needsFailover() bool {
	timeout := silenceTimeout
	switch v.history.Class {
	case record.Slow, record.Shaped, record.Pausing:
		timeout += 2 * v.getTransferTime(maxChunkPayload)
	case record.Stalled:
		timeout = 8 * time.Second
	}
	return v.active == nil || v.active.state >= stateStarved || time.Since(v.active.lastReceivedAt) > timeout
}

func (v *viewer) maintainConnections(ctx context.Context) {
	if len(v.ticket.Relays) == 0 {
		v.fetchTicket()
		return
	}
	for _, attempt := range slices.Clone(v.attempts) {
		isActiveLost := v.active == nil || time.Since(v.active.lastReceivedAt) > time.Second
		switch {
		case !v.needsFailover() || time.Since(attempt.dialed) > attemptTimeout:
			v.closeConnection(attempt)
		case attempt.isAccepted && (attempt.state == stateHealthy || isActiveLost):
			v.activateConnection(attempt)
			attempt.send(v.encodeRequest(TypeResume, Object{}))
		case attempt.state >= stateStarved:
			v.closeConnection(attempt)
		}
	}
	if !v.needsFailover() || len(v.attempts) == 2 || time.Now().Before(v.nextAttempt) ||
		len(v.attempts) == 1 && time.Since(v.attempts[0].dialed) < attemptStagger {
		return
	}
	v.startAttempt(ctx)
}

func (v *viewer) startAttempt(ctx context.Context) {
	relays := v.ticket.Relays
	if v.active != nil && relays[v.relayIndex%len(relays)].Node == v.active.node {
		v.relayIndex++
	}
	endpoint := relays[v.relayIndex%len(relays)]
	v.logEvent("dial %s", endpoint.Node)
	v.attempts = append(v.attempts, v.client.connect(ctx, endpoint, v.events, v.throttleRead))
	v.relayIndex++
	v.attemptCount++
	if v.attemptCount >= 4 {
		backoff := 250 * time.Millisecond << min(v.attemptCount-4, 5)
		v.nextAttempt = time.Now().Add(backoff/2 + rand.N(backoff/2))
	}
	if v.attemptCount%len(relays) == 0 {
		v.fetchTicket()
	}
}

func (v *viewer) closeConnection(conn *connection) {
	conn.close()
	v.attempts = slices.DeleteFunc(v.attempts, func(other *connection) bool { return other == conn })
	if v.active == conn {
		v.active = nil
	}
}

func (v *viewer) activateConnection(conn *connection) {
	if v.active != nil {
		v.active.close()
	}
	v.attempts = slices.DeleteFunc(v.attempts, func(other *connection) bool { return other == conn })
	v.active, v.reception, conn.lastReceivedAt = conn, reception{}, time.Now()
	v.history.Connections = append(v.history.Connections, record.Connection{Node: conn.node, Started: time.Now(), FirstFrameIndex: len(v.history.Frames)})
	v.logEvent("use %s", conn.node)
}

func (v *viewer) handleEvent(e event) {
	conn := e.source
	if conn != v.active && !slices.Contains(v.attempts, conn) {
		return
	}
	conn.lastReceivedAt = e.time
	switch {
	case e.isClosed:
		v.logEvent("%s closed", conn.node)
		v.closeConnection(conn)
	case e.isOpened:
		subscribe := Object{
			"match": v.history.Match, "token": v.client.Token, "route": v.ticket.Route,
			"base_layer_only": v.history.Class == record.BaseLayer, "paused": v.active != nil, "client_time_us": toClock(time.Now()),
		}
		if v.history.Class != record.VideoOnly {
			subscribe["tracks"], subscribe["layer_count"], subscribe["accepts_reordering"] = []string{"video", "audio", "events"}, 3, true
		}
		conn.send(v.encodeRequest(TypeSubscribe, subscribe))
		if v.active == nil {
			v.activateConnection(conn)
		}
	default:
		v.handleMessage(e)
	}
}

func (v *viewer) handleMessage(e event) {
	conn, previousState := e.source, e.source.state
	switch messageType, body := decodeMessage(e.message); messageType {
	case TypeAccept:
		conn.isAccepted, conn.state = true, body.State
		v.ackInterval = time.Duration(body.AckIntervalMs) * time.Millisecond
	case TypeHeartbeat:
		conn.state = e.message[1]
	case TypeDelivery:
		v.logEvent("%s", e.message[1:])
		v.linkKbps = body.LinkKbps
		v.ackInterval = time.Duration(body.AckIntervalMs) * time.Millisecond
	case TypeDeadline:
		v.history.DeadlineIndexes = append(v.history.DeadlineIndexes, len(v.history.Frames))
	case TypeStreamConfig:
		v.reception.configEpoch = body.Epoch
	case TypeChunk:
		v.handleChunk(e)
	case TypeEnd:
		if conn == v.active {
			v.history.End = &body.Last
		} else {
			v.history.StandbyEnds = append(v.history.StandbyEnds, body.Last)
		}
	case TypeError:
		v.logEvent("%s %s: %s", conn.node, body.Code, body.Message)
		v.history.Errors = append(v.history.Errors, body.Code+": "+body.Message)
		v.closeConnection(conn)
		v.history.SawMatchEnded = body.Code == "match_ended"
	}
	if conn.state != previousState {
		v.logEvent("%s state %d", conn.node, conn.state)
	}
}

func (v *viewer) handleChunk(e event) {
	if e.source != v.active {
		v.history.Errors = append(v.history.Errors, "malformed: chunk on a connection that subscribed paused")
		return
	}
	v.reception.byteCount += uint64(len(e.message))
	v.reception.lastChunk = e.time
	frame, err := v.reception.addChunk(e.message)
	if err != nil {
		v.history.Errors = append(v.history.Errors, err.Error())
	}
	if frame == nil {
		return
	}
	frame.Time, frame.Node = e.time, e.source.node
	v.history.Frames = append(v.history.Frames, *frame)
	if v.active.state == stateHealthy {
		v.attemptCount, v.nextAttempt = 0, time.Time{}
	}
	if v.cursor == nil {
		v.cursor = new(cursor)
	}
	switch frame.Kind {
	case record.Audio:
		v.cursor.Audio = position{frame.FrameID, frame.Timestamp}
	case record.TimedEvent:
		v.cursor.Event = frame.FrameID
	default:
		v.cursor.position = position{frame.FrameID, frame.Timestamp}
	}
	if frame.Kind <= record.T0 {
		v.cursor.BaseSequence = frame.Sequence
	}
	if frame.Kind == record.Keyframe {
		v.keyframe = frame.FrameID
	}
}

func (v *viewer) sendAck() {
	r := &v.reception
	if v.active != nil && r.byteCount > r.ackedCount && time.Since(r.lastAck) >= v.ackInterval {
		v.active.send(EncodeBinary(TypeAck, r.byteCount, toClock(r.lastChunk), time.Since(r.lastChunk).Microseconds()))
		r.ackedCount, r.lastAck = r.byteCount, time.Now()
	}
}

func (v *viewer) performClassAction() {
	if v.active == nil || !v.active.isAccepted || v.cursor == nil {
		return
	}
	switch elapsed := time.Since(v.lastAction); {
	case v.history.Class == record.Requester && elapsed > 100*time.Millisecond:
		v.active.send(EncodeBinary(TypeKeyframeRequest, v.keyframe))
	case v.history.Class == record.Resetting && elapsed > 3*time.Second:
		v.closeConnection(v.active)
		v.cursor.BaseSequence = 0
		v.history.ResetIndexes = append(v.history.ResetIndexes, len(v.history.Frames))
	case v.reception.isPaused && rand.N(3) == 0:
		v.active.send(v.encodeRequest(TypeResume, Object{}))
		v.reception.isPaused = false
	case v.history.Class == record.Pausing && elapsed > 1500*time.Millisecond:
		v.active.send(EncodeJSON(TypePause, Object{}))
		v.reception.isPaused = true
	case elapsed > 5*time.Second:
		v.active.send(EncodeBinary(TypePing, toClock(time.Now())))
	default:
		return
	}
	v.lastAction = time.Now()
}
