package client

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"tuvalo.example/spectator/internal/netio/httpapi"
	"tuvalo.example/spectator/internal/node/clock"
	"tuvalo.example/spectator/internal/session/subscription"
	"tuvalo.example/spectator/internal/session/transport"
	"tuvalo.example/spectator/protocol"
)

// maxUnreadAge bounds the frames that wait for ReadFrame. Relays send few frames without
// acknowledgements, but each new connection would add some.
const maxUnreadAge = 10 * time.Second

var errReaderStalled = errors.New("the caller has stopped reading frames")

// ErrClosed is returned by a Viewer or Publisher after Close.
var ErrClosed = errors.New("closed by the caller")

// WatchOptions configures a Viewer.
type WatchOptions struct {
	// BaseLayerOnly excludes T1 and T2 frames, and ExcludesT2 only the latter. Each layer less halves the frame rate.
	BaseLayerOnly, ExcludesT2 bool
	// Audio adds the frames of kind protocol.Audio, if the match has any.
	Audio bool
	// Events adds a frame of kind protocol.EventFrame for each timed event, starting with the latest of
	// each key. protocol.ParseEvent decodes it. It is never Stale.
	Events bool
	// AcceptsReordering says that the caller applies Frame.PresentationOffset. Without it, a match
	// with B-frames fails with protocol.CodeUnsupportedVersion.
	AcceptsReordering bool
	// Wait makes Watch block until the match exists, and ReadFrame block while it is
	// scheduled or interrupted.
	Wait bool
}

// Frame is a frame that the viewer can decode.
type Frame struct {
	protocol.Frame
	// Config is the codec configuration of the frame's epoch.
	Config protocol.StreamConfig
	// CapturedAt is the earliest local time at which the frame can have been captured.
	CapturedAt time.Time
	// Stale marks a frame older than protocol.MaxFrameAge. Decode it, because later
	// frames may reference it, but do not present it.
	Stale bool
}

// ViewerStatus describes a Viewer's connection.
type ViewerStatus struct {
	// Relay is the node of the latest connection.
	Relay           string
	ConnectionCount int
	Level           protocol.DeliveryLevel
	// IsFull is true while the service has no capacity for the viewer, which keeps trying.
	IsFull bool
	// WaitState is protocol.MatchScheduled or protocol.MatchInterrupted until the next frame, and otherwise empty.
	WaitState protocol.MatchState
	// LastError is set while the viewer has no working connection after a failure.
	LastError error
}

// Viewer receives one live match. It moves between relays by itself.
type Viewer struct {
	driver  *transport.Driver
	session *subscription.Session // guarded by driver
	// lifetime ends with the reason why no more frames will arrive.
	lifetime context.Context //nolint:containedctx // the viewer's own lifetime, not a caller's
	stop     context.CancelCauseFunc

	frameArrived chan struct{}

	mutex  sync.Mutex // guards the remaining fields; taken after the driver's lock
	status ViewerStatus
	queue  []queuedFrame
	// receivedBytes counts the chunk messages of all connections.
	receivedBytes uint64
}

type queuedFrame struct {
	Frame
	arrivedAt time.Duration
	// endOffset is Viewer.receivedBytes after the frame's last chunk.
	endOffset uint64
}

// Watch starts watching match. ctx bounds only this call.
func (c *Client) Watch(ctx context.Context, match string, options WatchOptions) (*Viewer, error) {
	v := &Viewer{driver: c.newDriver(), frameArrived: make(chan struct{}, 1)}
	v.lifetime, v.stop = context.WithCancelCause(context.WithoutCancel(ctx))
	context.AfterFunc(v.lifetime, func() {
		v.Status() // keeps the last one
		v.driver.Stop()
	})

	handler := &viewerHandler{Viewer: v, refresher: newRefresher(), ticketAction: "watch"}
	if options.Wait {
		handler.ticketAction = waitAction
	}
	config := subscription.Config{
		Timing: subscription.ViewerTiming, BaseLayerOnly: options.BaseLayerOnly, Audio: options.Audio, Events: options.Events,
		ExcludesT2:        options.ExcludesT2,
		AcceptsReordering: options.AcceptsReordering, Waits: options.Wait, DefersAcks: true, Seed: rand.Uint64(),
	}
	handler.session = subscription.New(config, v.driver, handler)
	v.driver.Start(handler.session)
	if err := handler.fetchFirstTicket(ctx, c, match, options.Wait); err != nil {
		v.Close()
		return nil, err
	}
	go handler.refresher.run(v.lifetime, *handler.token.Load(), func(triggered bool) string { return handler.refresh(c, match, triggered) })
	return v, nil
}

// ReadFrame returns the next frame, whose timestamp exceeds the previous one's of its track and
// whose reference was returned earlier. It returns io.EOF at the end of the match.
func (v *Viewer) ReadFrame(ctx context.Context) (Frame, error) {
	for {
		hasEnded := v.lifetime.Err() != nil
		if frame, ok := v.takeFrame(); ok {
			frame.Stale = frame.Kind != protocol.EventFrame && time.Since(frame.CapturedAt) > protocol.MaxFrameAge
			return frame, nil
		} else if hasEnded {
			return Frame{}, context.Cause(v.lifetime)
		}
		select {
		case <-v.frameArrived:
		case <-v.lifetime.Done():
		case <-ctx.Done():
			return Frame{}, ctx.Err()
		}
	}
}

// takeFrame acknowledges the frame that it returns, so that the relay takes a slow reader
// for a slow link and sends it fewer frames.
func (v *Viewer) takeFrame() (_ Frame, ok bool) {
	v.mutex.Lock()
	if len(v.queue) == 0 {
		v.mutex.Unlock()
		return Frame{}, false
	}
	next := v.queue[0]
	if v.queue = slices.Delete(v.queue, 0, 1); len(v.queue) > 0 {
		v.signalFrame() // for a concurrent reader
	}
	v.mutex.Unlock()
	v.driver.Do(func(now time.Duration) {
		v.mutex.Lock()
		defer v.mutex.Unlock()
		unreadBytes := v.receivedBytes - next.endOffset
		if len(v.queue) == 0 {
			unreadBytes = 0 // the chunks of an incomplete frame wait for no reader
		}
		v.session.MarkConsumed(now, unreadBytes)
	})
	return next.Frame, true
}

func (v *Viewer) signalFrame() {
	select {
	case v.frameArrived <- struct{}{}:
	default:
	}
}

// Status returns the state of the connection.
func (v *Viewer) Status() ViewerStatus {
	v.driver.Do(func(time.Duration) {
		current := v.session.Status()
		if current.Connected {
			current.LastError = nil
		}
		v.mutex.Lock()
		defer v.mutex.Unlock()
		v.status.Level, v.status.IsFull, v.status.LastError = current.Level, current.IsFull, current.LastError
	})
	v.mutex.Lock()
	defer v.mutex.Unlock()
	return v.status
}

// Close stops watching.
func (v *Viewer) Close() { v.stop(ErrClosed) }

// viewerHandler is the part of a Viewer that runs under its driver's lock.
type viewerHandler struct {
	*Viewer
	refresher    refresher
	ticketAction string
	assembler    protocol.Assembler
	cursor       protocol.Cursor
	events       protocol.EventFilter
	config       protocol.StreamConfig
	renewals     singleflight.Group
	// Each renewal stores a new pointer in token. refusedToken is that of the last ticket request if it was refused.
	token        atomic.Pointer[string]
	refusedToken *string
	// joinAnswer is not nil while the first connection may bring the ticket. It takes nil if that has failed.
	joinAnswer chan *protocol.JoinAnswer
}

// refresh renews the token, and the candidates too if the session asked for them. It returns the latest token.
func (h *viewerHandler) refresh(c *Client, match string, renewTicket bool) string {
	previous := h.token.Load()
	h.renewToken(c, match)
	token := h.token.Load()
	if !renewTicket {
		return *token
	}
	var ticket protocol.Ticket
	err := c.postWithToken(h.lifetime, match, h.ticketAction, *token, &ticket)
	if err != nil && protocol.AsError(err).Code == protocol.CodeUnavailable && h.fetchTicketFromRelay(c, match, *token, &ticket) {
		err = nil
	}
	// The refusal of a token that the source could not replace in time is temporary.
	isStale := token == cmp.Or(h.refusedToken, previous)
	isTemporary := err != nil && (!isFinal(err) || isTokenError(err) && isStale)
	if h.refusedToken = nil; err != nil && isTokenError(err) {
		h.refusedToken = token
	}
	h.driver.Do(func(now time.Duration) {
		switch {
		case err == nil:
			h.session.SetTicket(now, ticket)
		case !isTemporary && !h.session.Status().Connected:
			h.HandleFinish(err)
		default:
			h.session.SetTicketError(now, err)
		}
	})
	return *token
}

// fetchTicketFromRelay reports whether the relay of the working connection has filled ticket. It can do so without coordinators.
func (h *viewerHandler) fetchTicketFromRelay(c *Client, match, token string, ticket *protocol.Ticket) bool {
	var status subscription.Status
	if h.driver.Do(func(time.Duration) { status = h.session.Status() }); !status.Connected {
		return false
	}
	ctx, cancel := context.WithTimeout(h.lifetime, relayTicketTimeout)
	defer cancel()
	relay := httpapi.ServerList{URLs: []string{status.Endpoint.GetHTTPURL(protocol.SubscribePath)}}
	return c.postToServers(ctx, &relay, match, h.ticketAction, token, ticket) == nil
}

// renewToken waits for the token source for at most renewalWaitTimeout.
// A slower call continues, so that a failover can use the previous token meanwhile.
func (h *viewerHandler) renewToken(c *Client, match string) {
	renewal := h.renewals.DoChan(match, func() (any, error) {
		token, err := c.renewToken(h.lifetime, match)
		if err == nil {
			h.setToken(token)
		}
		return nil, err
	})
	select {
	case <-renewal:
	case <-time.After(renewalWaitTimeout):
	}
}

// setToken ignores a token that is no JWT after one that is, as it would an error of the token source.
func (h *viewerHandler) setToken(token string) {
	access, hasNewAccess := parseAccess(token), false
	if previous := h.token.Load(); previous != nil {
		previousAccess := parseAccess(*previous)
		if previousAccess.isJWT && !access.isJWT {
			return
		}
		hasNewAccess = access != previousAccess
	}
	h.token.Store(&token)
	h.driver.Do(func(now time.Duration) {
		h.session.SetToken(token)
		if hasNewAccess {
			h.session.Resubscribe(now)
		}
	})
}

func (h *viewerHandler) setWaitState(state protocol.MatchState) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.status.WaitState = state
}

func (h *viewerHandler) HandleConnect(_ time.Duration, endpoint protocol.Endpoint) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.status.Relay = endpoint.Node
	h.status.ConnectionCount++
}

func (h *viewerHandler) HandleChunk(now time.Duration, chunk *protocol.Chunk) error {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.receivedBytes += uint64(chunk.GetMessageSize())
	if len(h.queue) == 0 {
		h.session.MarkConsumed(now, 0)
	} else if now > h.queue[0].arrivedAt+maxUnreadAge {
		return errReaderStalled
	}
	frame, complete, err := h.assembler.Add(chunk)
	if !complete {
		return err
	}
	if !h.cursor.Precedes(&frame.FrameHeader) || !h.cursor.CanDecode(&frame.FrameHeader) || frame.Epoch != h.config.Epoch {
		return protocol.Errorf(protocol.CodeBadFrame, "frame %v is out of order or undecodable at cursor %v", frame.FrameID, h.cursor)
	}
	h.status.WaitState = ""
	if h.cursor.Advance(&frame.FrameHeader); !h.events.PassFrame(&frame) {
		return nil
	}
	frame.Payload = bytes.Clone(frame.Payload)
	h.queue = append(h.queue, queuedFrame{
		Frame: Frame{Frame: frame, Config: h.config, CapturedAt: clock.ToTime(frame.CaptureTime)}, arrivedAt: now, endOffset: h.receivedBytes,
	})
	h.signalFrame()
	return nil
}

func (h *viewerHandler) HandleControl(_ time.Duration, message protocol.Message) {
	if config, ok := message.(*protocol.StreamConfig); ok {
		h.config = *config
	} else if end, ok := message.(*protocol.End); ok && end.Interrupted {
		h.setWaitState(protocol.MatchInterrupted)
	} else if answer, ok := message.(*protocol.JoinAnswer); ok {
		h.setWaitState(answer.Ticket.State)
		h.finishJoin(answer)
	}
}

func (h *viewerHandler) RequestTicket() {
	if !h.finishJoin(nil) {
		h.refresher.trigger()
	}
}

func (h *viewerHandler) HandleFinish(err error) {
	if err != nil && protocol.AsError(err).Code == protocol.CodeMatchEnded {
		err = nil
	}
	h.stop(cmp.Or(err, io.EOF))
}
