package wire

import (
	"context"
	"slices"
	"sort"
	"time"

	"tuvalo.example/spectator/audit/record"
)

const (
	originTimeout    = 4 * time.Second
	flushTimeout     = 500 * time.Millisecond
	redialDelay      = 250 * time.Millisecond
	minOverloadDelay = 800 * time.Millisecond
	maxOverloadDelay = 4 * time.Second
)

// origin is a publisher's view of one origin. Its connection is nil between attempts.
type origin struct {
	*connection
	endpoint           Endpoint
	clockOffset        int64 // Lower bound. Both ends share one clock source, so it needs no widening for drift.
	status             fields
	lastSent, lastPing time.Time
	nextDial           time.Time
	overloadDelay      time.Duration // Doubles with each overloaded, until a connection closes for another reason.
	isOverloaded       bool          // The current connection got overloaded.
	lastStarved        time.Time
	silence            record.Interval
	pongs              pongHistory
}

func (o *origin) isUsable(now time.Time) bool {
	return o.connection != nil && o.isAccepted && o.state != stateDraining && now.Sub(o.lastReceivedAt) < 800*time.Millisecond
}

type publisher struct {
	encoder
	client       *Client
	grant        Grant
	events       chan event
	origins      []*origin
	active       *origin
	savedThrough uint32
	lastMove     time.Time
	backoff      backoff
	isStopped    bool
}

// StreamOptions describes an encode.
type StreamOptions struct {
	BitrateKbps       int
	KeyframeInterval  time.Duration
	IdleDuration      time.Duration // The encoder alternates between this long with frames and this long without.
	HasKeyframeBudget bool          // Without it, only the origins limit requested keyframes.
	SendsStarting     bool          // Publish has the optional field starting until the first Activate.

	HasAudioAndEvents, HasThirdLayer, HasBFrames bool
}

// EncodePublish returns the Publish message for grant.
func (c *Client) EncodePublish(grant Grant, options StreamOptions) []byte {
	config := Object{"epoch": grant.Epoch, "codec": "vp8", "width": 640, "height": 360, "bitrate_kbps": options.BitrateKbps, "keyframe_interval_ms": options.KeyframeInterval.Milliseconds()}
	if options.HasAudioAndEvents {
		config["audio"] = Object{"codec": "opus", "sample_rate": 48000, "channel_count": 2, "bitrate_kbps": 32}
	}
	if options.HasThirdLayer {
		config["layer_count"] = 3
	}
	if options.HasBFrames {
		config["codec"], config["reorder_depth"] = "avc1.64001f", 1
	}
	return EncodeJSON(TypePublish, Object{
		"match": grant.Match, "token": c.Token, "grant": grant.Signed, "client_time_us": toClock(time.Now()), "starting": options.SendsStarting,
		"config": config,
	})
}

// PublishMatch encodes until end is closed, and then ends the match. Canceling ctx is an encoder crash, which
// happens after the recorded frames were written to the socket.
func (c *Client) PublishMatch(ctx context.Context, grant Grant, options StreamOptions, end <-chan struct{}) *record.Encoder {
	connectionContext, cancel := context.WithCancel(context.WithoutCancel(ctx))
	defer cancel()
	history := &record.Encoder{Match: grant.Match, Epoch: grant.Epoch, TimestampBase: grant.TimestampBase, BitrateKbps: options.BitrateKbps, Granted: time.Now()}
	history.HasKeyframeBudget, history.FirstSequences = options.HasKeyframeBudget, map[uint32]uint32{}
	history.Delay = time.Duration(grant.DelayMs) * time.Millisecond
	p := publisher{encoder: encoder{history: history, options: options, targetKbps: options.BitrateKbps}, client: c, grant: grant, events: make(chan event, 64)}
	p.framesPerGOP = uint32(options.KeyframeInterval / frameInterval)
	for _, endpoint := range grant.Origins {
		p.origins = append(p.origins, &origin{endpoint: endpoint})
	}
	ticker := time.NewTicker(frameInterval)
	for ctx.Err() == nil && !p.isStopped {
		p.maintainConnections(connectionContext)
		if len(p.events) == 0 {
			p.selectOrigin(time.Now())
		}
		select {
		case e := <-p.events:
			p.handleEvent(e)
		case <-end:
			end, history.EndSent = nil, time.Now()
			p.sendEnd()
		case <-ticker.C:
			isIdle := options.IdleDuration > 0 && time.Since(history.Granted)/options.IdleDuration%2 == 1
			if history.EndSent.IsZero() && !isIdle {
				index := len(history.Frames)
				for p.encodeFrames(time.Now()); index < len(history.Frames); index++ {
					p.sendFrame(index)
				}
			}
		}
	}
	history.Stopped = time.Now()
	for !p.isStopped && p.active != nil && p.active.unwrittenCount.Load() > 0 && time.Since(history.Stopped) < flushTimeout {
		time.Sleep(time.Millisecond)
	}
	return history
}

func (p *publisher) sendEnd() {
	if p.active != nil && !p.history.EndSent.IsZero() {
		p.active.send(EncodeJSON(TypeEnd, Object{"last": p.getNewestID()}))
	}
}

func (p *publisher) sendFrame(index int) {
	if p.active == nil {
		return
	}
	frame, payload := p.history.Frames[index], p.payloads[index]
	for offset := 0; offset < len(payload); offset += maxChunkPayload {
		part := payload[offset:min(offset+maxChunkPayload, len(payload))]
		p.active.send(EncodeChunk(frame, toClock(frame.Time)+p.active.clockOffset, offset, part))
	}
	p.active.lastSent = time.Now()
}

func (p *publisher) maintainConnections(ctx context.Context) {
	now, pingInterval := time.Now(), time.Second
	if p.backoff.isActive(now) {
		pingInterval = backoffPingInterval
	}
	for _, o := range p.origins {
		if o.connection == nil && now.After(o.nextDial) {
			o.connection = p.client.connect(ctx, o.endpoint, p.events, nil)
		}
		if o.connection == nil {
			continue
		}
		if now.Sub(o.dialed) > originTimeout && now.Sub(o.lastReceivedAt) > originTimeout {
			o.close()
		}
		if o.isAccepted && now.Sub(o.lastSent) > 200*time.Millisecond-frameInterval {
			o.send(EncodeBinary(TypeHeartbeat, byte(stateHealthy), p.getNewestID()))
			o.lastSent = now
		}
		if o.isAccepted && now.Sub(o.lastPing) > pingInterval-frameInterval/2 {
			o.send(EncodeBinary(TypePing, toClock(now)))
			o.lastPing = now
		}
	}
}

// findFirstKeptIndex returns the index of the oldest frame that is under 2 s old, or unsaved and under 30 s old.
func (p *publisher) findFirstKeptIndex(now time.Time) int {
	frames := p.history.Frames
	return sort.Search(len(frames), func(index int) bool {
		age := now.Sub(frames[index].Time)
		return age < 2*time.Second || frames[index].Sequence > p.savedThrough && age < 30*time.Second
	})
}

func (p *publisher) activateOrigin(next *origin, reason string, now time.Time) {
	if p.active != nil {
		p.active.send(EncodeJSON(TypePause, Object{}))
		p.backoff.start(now)
	}
	for _, o := range p.origins {
		o.pongs = pongHistory{leastRoundTrip: o.pongs.leastRoundTrip}
	}
	p.active, p.lastMove, next.lastReceivedAt = next, now, now
	p.options.SendsStarting = false
	p.history.Activations = append(p.history.Activations, record.Activation{Time: now, Node: next.node, SavedThrough: p.savedThrough, Reason: reason})
	next.send(EncodeJSON(TypeActivate, Object{"saved_through": p.savedThrough, "target_kbps": p.targetKbps, "has_keyframe_budget": p.options.HasKeyframeBudget}))
	for index := p.findFirstKeptIndex(now); index < len(p.history.Frames); index++ {
		p.sendFrame(index)
	}
	p.sendEnd()
}

func (p *publisher) handleEvent(e event) {
	index := slices.IndexFunc(p.origins, func(o *origin) bool { return o.connection == e.source })
	o := p.origins[index]
	if o.isAccepted && e.time.Sub(o.lastReceivedAt) > 700*time.Millisecond {
		o.silence = record.Interval{Start: o.lastReceivedAt, End: e.time}
	}
	o.lastReceivedAt = e.time
	switch {
	case e.isOpened:
		o.lastPing = time.Now() // Publish and Accept give the first round trip.
		o.send(p.client.EncodePublish(p.grant, p.options))
	case e.isClosed:
		var overloadDelay time.Duration
		if o.isOverloaded {
			overloadDelay = min(max(2*o.overloadDelay, minOverloadDelay), maxOverloadDelay)
		}
		*o = origin{endpoint: o.endpoint, nextDial: e.time.Add(max(redialDelay, overloadDelay)), overloadDelay: overloadDelay}
		if p.active == o {
			p.active = nil
		}
	default:
		p.handleMessage(o, e)
	}
}

func (p *publisher) handleMessage(o *origin, e event) {
	history := p.history
	if o.state == stateStarved {
		o.lastStarved = e.time
	}
	switch messageType, body := decodeMessage(e.message); messageType {
	case TypeAccept:
		o.isAccepted, o.state, o.clockOffset = true, body.State, body.ServerTime-toClock(e.time)
		o.pongs.leastRoundTrip = e.time.Sub(o.lastPing)
	case TypePong:
		if sent := clockOrigin.Add(time.Duration(bigEndian.Uint64(e.message[1:])) * time.Microsecond); !sent.Before(p.lastMove) {
			o.pongs.addPong(sent, e.time)
		}
		o.clockOffset = max(o.clockOffset, int64(bigEndian.Uint64(e.message[9:]))-toClock(e.time))
	case TypeHeartbeat:
		o.state = e.message[1]
	case TypeOriginStatus:
		o.status = body
	case TypeSaved:
		first, last := decodeFrameID(e.message[1:]), bigEndian.Uint32(e.message[9:])
		history.Saved = append(history.Saved, record.Range{Epoch: first.Epoch, First: first.Sequence, Last: last, Time: e.time})
		p.savedThrough = max(p.savedThrough, last)
	case TypeKeyframeRequest:
		history.KeyframeRequests = append(history.KeyframeRequests, record.Command{Time: e.time, Node: o.node, Silence: o.silence})
		if o == p.active && decodeFrameID(e.message[1:]).Sequence >= p.keyframe {
			p.hasKeyframeRequest = true
		}
	case TypeBitrate:
		history.Bitrates = append(history.Bitrates, record.Command{Time: e.time, Node: o.node, TargetKbps: body.TargetKbps})
		if o == p.active {
			p.targetKbps = body.TargetKbps
		}
	case TypeEnd:
		history.EndConfirmed, p.isStopped = e.time, true
	case TypeError:
		history.Errors = append(history.Errors, body.Code+": "+body.Message)
		o.isOverloaded = body.Code == "overloaded"
		p.isStopped = body.Code != "unavailable" && !o.isOverloaded
	}
}
