package client

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"sync"
	"time"

	"tuvalo.example/spectator/internal/node/clock"
	"tuvalo.example/spectator/internal/session/subscription"
	"tuvalo.example/spectator/internal/session/transport"
	"tuvalo.example/spectator/protocol"
)

// frameQueueSize is small so that a slow reader stops acknowledgements, and the
// relay sends it fewer frames.
const frameQueueSize = 8

// ErrClosed is returned by a Viewer or Publisher after Close.
var ErrClosed = errors.New("closed by the caller")

// WatchOptions configures a Viewer.
type WatchOptions struct {
	// BaseLayerOnly excludes T1 frames, which halves the frame rate.
	BaseLayerOnly bool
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
	// LastError is set while every candidate relay fails.
	LastError error
}

// Viewer receives one live match. It moves between relays by itself.
type Viewer struct {
	driver *transport.Driver
	frames chan Frame
	// lifetime ends with the reason why no more frames will arrive.
	lifetime context.Context //nolint:containedctx // the viewer's own lifetime, not a caller's
	stop     context.CancelCauseFunc

	statusMutex sync.Mutex
	status      ViewerStatus
}

// Watch starts watching match. ctx bounds only this call.
func (c *Client) Watch(ctx context.Context, match string, options WatchOptions) (*Viewer, error) {
	var ticket protocol.Ticket
	var token string
	err := retryRequest(ctx, joinRetryInterval, isOverloaded, func() (err error) {
		token, err = c.postAction(ctx, match, "watch", &ticket)
		return err
	})
	if err != nil {
		return nil, err
	}
	v := &Viewer{driver: transport.NewDriver(c.options.TLS), frames: make(chan Frame, frameQueueSize)}
	v.lifetime, v.stop = context.WithCancelCause(context.WithoutCancel(ctx))
	context.AfterFunc(v.lifetime, v.driver.Stop)

	handler := &viewerHandler{Viewer: v, refresher: newRefresher()}
	config := subscription.Config{Timing: subscription.ViewerTiming, BaseLayerOnly: options.BaseLayerOnly, Seed: rand.Uint64()}
	handler.session = subscription.New(config, v.driver, handler)
	handler.session.SetToken(token)
	v.driver.Start(handler.session)
	v.driver.Do(func(now time.Duration) { handler.session.SetTicket(now, ticket) })
	go handler.refresher.run(v.lifetime, token, func(triggered bool) string { return handler.refresh(c, match, triggered) })
	return v, nil
}

// ReadFrame returns the next frame, whose timestamp exceeds the previous one's and
// whose reference was returned earlier. It returns io.EOF at the end of the match.
func (v *Viewer) ReadFrame(ctx context.Context) (Frame, error) {
	var frame Frame
	select {
	case frame = <-v.frames:
	case <-ctx.Done():
		return Frame{}, ctx.Err()
	case <-v.lifetime.Done():
		select {
		case frame = <-v.frames:
		default:
			return Frame{}, context.Cause(v.lifetime)
		}
	}
	frame.Stale = time.Since(frame.CapturedAt) > protocol.MaxFrameAge
	return frame, nil
}

// Status returns the state of the connection.
func (v *Viewer) Status() ViewerStatus {
	v.statusMutex.Lock()
	defer v.statusMutex.Unlock()
	return v.status
}

// Close stops watching.
func (v *Viewer) Close() { v.stop(ErrClosed) }

// viewerHandler is the part of a Viewer that runs under its driver's lock.
type viewerHandler struct {
	*Viewer
	session   *subscription.Session
	refresher refresher
	assembler protocol.Assembler
	cursor    protocol.Cursor
	config    protocol.StreamConfig
}

// refresh renews the token, and the candidates too if the session asked for them.
func (h *viewerHandler) refresh(c *Client, match string, renewTicket bool) string {
	token, err := c.getToken(h.lifetime, match)
	if err != nil {
		return ""
	}
	h.driver.Do(func(time.Duration) { h.session.SetToken(token) })
	if !renewTicket {
		return token
	}
	ticket, err := c.GetTicket(h.lifetime, match)
	h.driver.Do(func(now time.Duration) {
		switch {
		case err == nil:
			h.session.SetTicket(now, ticket)
		case isFinal(err) && !h.session.Status().Connected:
			h.HandleFinish(err)
		}
	})
	return token
}

func (h *viewerHandler) updateStatus(update func(*ViewerStatus)) {
	h.statusMutex.Lock()
	defer h.statusMutex.Unlock()
	update(&h.status)
}

func (h *viewerHandler) HandleConnect(_ time.Duration, endpoint protocol.Endpoint) {
	h.updateStatus(func(status *ViewerStatus) {
		*status = ViewerStatus{Relay: endpoint.Node, ConnectionCount: status.ConnectionCount + 1, Level: protocol.LevelFull}
	})
}

func (h *viewerHandler) HandleChunk(_ time.Duration, chunk *protocol.Chunk) error {
	frame, complete, err := h.assembler.Add(chunk)
	if !complete {
		return err
	}
	if !h.cursor.Precedes(&frame.FrameHeader) || !h.cursor.CanDecode(&frame.FrameHeader) || frame.Epoch != h.config.Epoch {
		return protocol.Errorf(protocol.CodeBadFrame, "frame %v is out of order or undecodable at cursor %v", frame.FrameID, h.cursor)
	}
	h.cursor.Advance(&frame.FrameHeader)
	frame.Payload = bytes.Clone(frame.Payload)
	select {
	case h.frames <- Frame{Frame: frame, Config: h.config, CapturedAt: clock.ToTime(frame.CaptureTime)}:
	case <-h.lifetime.Done():
	}
	return nil
}

func (h *viewerHandler) HandleControl(_ time.Duration, message protocol.Message) {
	switch message := message.(type) {
	case *protocol.StreamConfig:
		h.config = *message
	case *protocol.Delivery:
		h.updateStatus(func(status *ViewerStatus) { status.Level = message.Level })
	}
}

func (h *viewerHandler) RequestTicket() {
	h.updateStatus(func(status *ViewerStatus) { status.LastError = h.session.Status().LastError })
	h.refresher.trigger()
}

func (h *viewerHandler) HandleFinish(err error) {
	if err != nil && protocol.AsError(err).Code == protocol.CodeMatchEnded {
		err = nil
	}
	h.stop(cmp.Or(err, io.EOF))
}
