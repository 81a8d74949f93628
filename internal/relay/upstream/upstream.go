// Package upstream is a relay's receiving side for one match, as a pure state
// machine. It subscribes to a parent relay or to the origins, fills the local
// stream, judges whether the relay is a good source, and merges keyframe requests
// and audience reports toward the origin.
//
// The relay's state follows from its source lag alone: the time since it last held
// every frame that a healthy source held.
package upstream

import (
	"cmp"
	"slices"
	"time"

	"tuvalo.example/spectator/internal/session/subscription"
	"tuvalo.example/spectator/internal/session/transport"
	"tuvalo.example/spectator/internal/stream/feedback"
	"tuvalo.example/spectator/protocol"
)

const (
	// starvedLag redirects the relay's subscribers. They then have 1.5 s to resume without loss.
	// StateStarved ends below subscription.MaxLag.
	starvedLag = 420 * time.Millisecond
	// reconnectRoundTrips is what a change of parent takes. Both limits grow by it.
	reconnectRoundTrips = 5
	// originFallbackDelay without a usable parent makes a relay subscribe to the origins.
	originFallbackDelay = 120 * time.Millisecond
	// originReleaseDelay with a usable parent ends that subscription.
	originReleaseDelay = 2 * time.Second
	// rebalanceInterval is how often a relay tries to move to its first parent, which restores the tree's depth.
	rebalanceInterval = 5 * time.Second
	reportInterval    = 500 * time.Millisecond
	// maxReportEntries keeps a report within protocol.MaxViewerMessageSize.
	maxReportEntries = 32
	tickInterval     = 50 * time.Millisecond
)

// Stream is the relay's local copy of the match. *fanout.Stream implements it.
type Stream interface {
	SetConfig(config protocol.StreamConfig)
	Append(frame *protocol.Frame) bool
	SetState(state protocol.SourceState)
	End(end protocol.End)
	ClearInterruption()
	Audience() protocol.Audience
}

// Sources are the nodes from which a relay may pull a match.
type Sources struct {
	Match string
	Route string
	// Parents are in order of preference. A root has none.
	Parents    []protocol.Endpoint
	Origins    []protocol.Endpoint
	FeedLimit  int // see topology.Sources
	IsInterior bool
}

// Status is an Upstream's observable state.
type Status struct {
	State protocol.SourceState
	// Lag is the source lag, less the time that a change of parent takes. It ignores skipped
	// frames, which wait in no queue.
	Lag time.Duration
	// QueueDelay is the latest round-trip time to Parent, less the least.
	QueueDelay time.Duration
	// Parent is the node that supplies the frames.
	Parent string
	Newest protocol.FrameID
	// LastTimestamp is the highest of any frame.
	LastTimestamp protocol.Microseconds
	// LastFrameAt is when the newest frame arrived, or when the subscription began.
	LastFrameAt  time.Duration
	IngressBytes uint64
	// ViewerCount includes the viewers of descendants, but no paused ones.
	ViewerCount int
	Ended       bool
	// ScheduledKbps is that of the latest lookup, or of a later route if that is higher.
	ScheduledKbps int
}

// Upstream implements transport.Machine.
type Upstream struct {
	// IsUndelayed, if it is set before the first route, takes the stream and its end without the spectator delay.
	IsUndelayed bool

	nodeID    string
	seed      uint64
	transport transport.Transport
	stream    Stream

	routing
	sources Sources
	links   []*link
	// supplier is the link to Status.Parent. Of two links that both deliver, it is the earlier.
	supplier      *link
	usesOrigins   bool
	baseLayerOnly bool
	// parentUsable is whether a parent relay could feed this one, since parentChangedAt.
	parentUsable    bool
	parentChangedAt time.Duration
	// A relay that has become a root keeps its parent until parentReleaseAt, while it connects to the origins.
	parentReleaseAt time.Duration
	// A relay that has ceased to be a root keeps a root's subscriptions until feedReleaseAt, if that is not 0.
	// The origins may refuse its new parent meanwhile.
	feedReleaseAt time.Duration

	status      Status
	cursor      protocol.Cursor
	merge       startMerge
	configEpoch uint32
	syncedAt    time.Duration // until hasSynced, the subscription's start or its first chunk
	caughtUpAt  time.Duration // syncedAt without regard to skipped frames
	hasSynced   bool
	minRTT      time.Duration
	// isIdle is true if frames have stopped since chunkAt, although some source answers. Stalls of this process
	// move chunkAt, because frames may wait in one socket while a Pong is read from another.
	isIdle  bool
	chunkAt time.Duration

	// announcesInterruption is true if the stream has the End of the interruption.
	isInterrupted, announcesInterruption bool

	keyframes    feedback.KeyframeMerger
	audiences    feedback.AudienceTable
	hasChildren  bool
	reportedIdle bool
	reportAt     time.Duration
	rebalanceAt  time.Duration
	tickAt       time.Duration
	// originCheckAt is when expectsAddedOrigin next applies to a relay that has a parent.
	originCheckAt time.Duration
	// originsRespondedAt is when cluster.OriginCount origins were last available without a failed link.
	originsRespondedAt time.Duration
}

// New returns an Upstream that connects once it has sources.
func New(now time.Duration, nodeID string, seed uint64, connector transport.Transport, stream Stream) *Upstream {
	return &Upstream{
		nodeID: nodeID, seed: seed, transport: connector, stream: stream,
		status:   Status{State: protocol.StateConnecting, LastFrameAt: now},
		syncedAt: now, caughtUpAt: now, chunkAt: now, parentChangedAt: now + subscription.RelayTiming.SilenceTimeout,
		rebalanceAt: now + rebalanceInterval, tickAt: now, originCheckAt: now + time.Duration(seed%uint64(originCheckInterval)),
	}
}

// Status returns the current state.
func (u *Upstream) Status() Status { return u.status }

// RequestKeyframe merges a subscriber's request.
func (u *Upstream) RequestKeyframe(now time.Duration, after protocol.FrameID, urgent bool) {
	u.keyframes.Request(now, after, urgent)
	u.update(now)
}

// SetBaseLayerOnly says whether the sources should omit T1, to leave capacity on the relay's
// link for other matches. The relay is in StateStarved meanwhile.
func (u *Upstream) SetBaseLayerOnly(now time.Duration, baseLayerOnly bool) {
	if baseLayerOnly != u.baseLayerOnly {
		u.baseLayerOnly, u.reportAt = baseLayerOnly, now
		u.update(now)
	}
}

// HandleReport merges a child relay's report.
func (u *Upstream) HandleReport(now time.Duration, report *protocol.Report) {
	u.audiences.Update(now, report.Audience)
}

// End ends the stream and closes every link, unless end belongs to a replaced epoch.
// An interruption is only passed on, so the tree stays in place for the encoder's return.
func (u *Upstream) End(end protocol.End) {
	if u.status.Ended || end.Last.Epoch < u.status.Newest.Epoch {
		return
	}
	if end.Interrupted {
		if !u.announcesInterruption && end.Last.Epoch >= u.assignment.Epoch {
			u.isInterrupted, u.announcesInterruption = true, true
			u.stream.End(end)
		}
		return
	}
	u.status.Ended, u.status.Lag, u.status.QueueDelay, u.tickAt = true, 0, 0, transport.Never
	u.setState(protocol.StateHealthy)
	u.stream.End(end)
	for _, l := range u.links {
		l.session.Close()
	}
}

func (u *Upstream) clearInterruption() {
	if u.noEncoderUntil = 0; u.isInterrupted {
		u.isInterrupted, u.announcesInterruption = false, false
		u.stream.ClearInterruption()
	}
}

// HandleOpen implements transport.Machine.
func (u *Upstream) HandleOpen(now time.Duration, id transport.ConnectionID) {
	u.dispatch(now, func(session *subscription.Session) { session.HandleOpen(now, id) })
}

// HandleMessage implements transport.Machine.
func (u *Upstream) HandleMessage(now time.Duration, id transport.ConnectionID, message []byte) {
	u.dispatch(now, func(session *subscription.Session) { session.HandleMessage(now, id, message) })
}

// HandleClose implements transport.Machine.
func (u *Upstream) HandleClose(now time.Duration, id transport.ConnectionID, err error) {
	u.dispatch(now, func(session *subscription.Session) { session.HandleClose(now, id, err) })
}

// Tick implements transport.Machine.
func (u *Upstream) Tick(now time.Duration) {
	u.dispatch(now, func(session *subscription.Session) { session.Tick(now) })
}

// Deadline implements transport.Machine.
func (u *Upstream) Deadline() time.Duration {
	deadline := u.tickAt
	for _, l := range u.links {
		deadline = min(deadline, l.session.Deadline())
	}
	return deadline
}

// dispatch passes an event to every session. All of them resume from the
// stream's position, whichever link filled it.
func (u *Upstream) dispatch(now time.Duration, deliver func(*subscription.Session)) {
	u.discountStall(now)
	for _, l := range u.links {
		l.session.SetCursor(u.cursor)
		deliver(l.session)
	}
	u.update(now)
}

// discountStall takes the lateness of the tick for time in which this process did not run.
func (u *Upstream) discountStall(now time.Duration) {
	if now > u.tickAt {
		u.chunkAt, u.tickAt = u.chunkAt+now-u.tickAt, now
	}
}

func (u *Upstream) appendFrame(now time.Duration, source *link, frame *protocol.Frame) {
	if frame.Compare(u.status.Newest) <= 0 {
		return
	}
	u.clearInterruption()
	u.stream.Append(frame)
	u.cursor.Advance(&frame.FrameHeader)
	u.keyframes.ObserveFrame(now, &frame.FrameHeader, len(frame.Payload))
	u.status.Newest, u.status.LastFrameAt = frame.FrameID, now
	u.status.LastTimestamp = max(u.status.LastTimestamp, protocol.ToMicroseconds(frame.Timestamp))
	if u.supplier == nil || u.supplier == source || now >= u.supplier.chunkAt+subscription.IdleTimeout {
		u.supplier, u.status.Parent = source, source.session.Status().Endpoint.Node
		u.minRTT = u.getMinRTT()
	}
}

// getMinRTT returns the least round trip of any link. A link that opened during a throttle
// has measured only the throttle's queue.
func (u *Upstream) getMinRTT() time.Duration {
	minRTT := u.supplier.session.Status().MinRTT
	for _, l := range u.links {
		minRTT = min(minRTT, cmp.Or(l.session.Status().MinRTT, transport.Never))
	}
	return minRTT
}

func (u *Upstream) update(now time.Duration) {
	if u.status.Ended {
		return
	}
	u.discountStall(now)
	u.releaseHeldFrames(now)
	u.updateSyncedTime(now)
	slack := reconnectRoundTrips * min(u.minRTT, protocol.HeartbeatInterval)
	if !u.hasSynced { // the round trip is unknown, and the source may be in a distant site
		slack = reconnectRoundTrips * protocol.HeartbeatInterval
	}
	lag := now - u.syncedAt - slack
	u.tickAt = now + tickInterval
	if lag < starvedLag {
		u.tickAt = min(u.tickAt, now+starvedLag-lag)
	}
	if u.status.Lag = max(now-u.caughtUpAt-slack, 0); lag >= starvedLag || u.baseLayerOnly {
		u.setState(protocol.StateStarved)
	} else if lag < subscription.MaxLag && u.hasSynced {
		u.setState(protocol.StateHealthy)
	}
	u.updateLinks(now)
	if now >= u.reportAt || u.reportedIdle != u.isIdle {
		u.sendReport(now)
	}
	if u.status.State == protocol.StateConnecting {
		return // the backfill may hold a keyframe
	}
	if after, send := u.keyframes.Poll(now); send {
		u.broadcast(&protocol.KeyframeRequest{After: after})
	}
}

func (u *Upstream) updateSyncedTime(now time.Duration) {
	// While no origin receives new frames, there is nothing to lag behind.
	syncedAt, skippedAt, noEncoderAt := time.Duration(0), transport.Never, transport.Never
	for _, l := range u.links {
		linkSyncedAt, linkSkippedAt := l.session.GetSyncTimes(now)
		if syncedAt = max(syncedAt, linkSyncedAt); l == u.supplier {
			skippedAt = linkSkippedAt
		}
		if l.origin != "" && u.mayHaveEncoder(now, l) {
			noEncoderAt = min(noEncoderAt, l.noEncoderAt)
		}
	}
	if noEncoderAt != transport.Never {
		syncedAt = max(syncedAt, noEncoderAt)
	}
	if u.awaitsOtherOrigins(now) {
		syncedAt = now
	}
	if syncedAt > 0 {
		u.caughtUpAt = max(u.caughtUpAt, syncedAt)
		u.syncedAt, u.hasSynced = max(u.syncedAt, min(syncedAt, skippedAt)), true
	}
}

func (u *Upstream) setState(state protocol.SourceState) {
	if state != u.status.State {
		u.status.State = state
		u.stream.SetState(state)
	}
}

func (u *Upstream) sendReport(now time.Duration) {
	u.reportAt, u.reportedIdle = now+reportInterval, u.isIdle
	local := u.stream.Audience()
	local.Relay = u.nodeID
	if u.status.State != protocol.StateHealthy {
		local.StrugglingCount, local.StrugglingRateKbps = 0, 0 // a relay link is the cause
	}
	u.audiences.Update(now, []protocol.Audience{local})
	audience := u.audiences.GetEntries(now)
	u.status.ViewerCount, u.hasChildren = 0, len(audience) > 1
	for _, entry := range audience {
		u.status.ViewerCount += entry.ViewerCount
	}
	for entries := range slices.Chunk(audience, maxReportEntries) {
		u.broadcast(&protocol.Report{
			Audience: entries, Newest: u.status.Newest, Idle: u.isIdle, BaseLayerOnly: u.baseLayerOnly,
		})
	}
}

func (u *Upstream) broadcast(message protocol.Message) {
	for _, l := range u.links {
		l.session.Send(message)
	}
}
