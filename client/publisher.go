package client

import (
	"bytes"
	"cmp"
	"context"
	cryptorand "crypto/rand"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/url"
	"time"

	"tuvalo.example/spectator/internal/netio/httpapi"
	"tuvalo.example/spectator/internal/node/clock"
	"tuvalo.example/spectator/internal/node/wait"
	"tuvalo.example/spectator/internal/session/publication"
	"tuvalo.example/spectator/internal/session/transport"
	"tuvalo.example/spectator/protocol"
)

const (
	// connectTimeout is how long Publish waits for an origin to accept.
	connectTimeout = 10 * time.Second
)

var errFinished = protocol.Errorf(protocol.CodeMatchEnded, "the publisher has finished the match")

// UnsavedError is returned by Finish if some frames were never acknowledged.
type UnsavedError = publication.UnsavedError

// PublishOptions configures a Publisher. Every callback is optional. Callbacks
// run one at a time, must return promptly, and must not call the Publisher.
type PublishOptions struct {
	// Config describes the stream. Its Epoch is ignored.
	Config protocol.StreamConfig
	// Delay is the least spectator delay. A match starts with the longer of this and its schedule's.
	// Publish fails if the match has already started with a shorter one.
	Delay time.Duration
	// OnKeyframeRequest asks the encoder to make its next frame a keyframe. Such
	// keyframes are at least protocol.MinKeyframeSpacing apart.
	OnKeyframeRequest func()
	// OnBitrate gives the encoder a new target, at most Config.BitrateKbps.
	OnBitrate func(targetKbps int)
	// OnSaved reports each frame that two archive nodes hold, once and in order.
	OnSaved func(saved protocol.Saved)
	// OnGap reports sequences, inclusive, that will never be acknowledged because
	// the archive or the uplink was unavailable for longer than the resend buffer lasts.
	OnGap func(first, last uint32)
	// OnSaveError reports why saving has stopped, and "" when it continues.
	OnSaveError func(reason string)
	// OnConnectionError reports why no frame has reached an origin for 2 s, and "" when
	// frames arrive again. The publisher keeps its frames and reconnects meanwhile.
	OnConnectionError func(reason string)
	// OnOrigin reports the node ID of the active origin, at the start and after each failover.
	OnOrigin func(node string)
	// GetResendLimit returns how many bytes of unsaved frames the publisher may keep now, for a
	// process whose publishers share its memory. At most protocol.MaxResendBytes are kept.
	GetResendLimit func() int
}

// EncodedFrame is an encoder's output for one picture, or for one packet of kind protocol.Audio.
type EncodedFrame struct {
	Kind protocol.FrameKind
	// Timestamp is the decode time since this publisher's first frame. It must increase by at least
	// a microsecond within its track, and be at most protocol.MaxTrackSkew behind the other track.
	Timestamp time.Duration
	// PresentationOffset is the presentation time minus Timestamp. It requires Config.ReorderDepth.
	PresentationOffset time.Duration
	// CapturedAt starts the frame's age. The zero value means now.
	CapturedAt time.Time
	Payload    []byte
}

// Publisher sends one encoder's frames. It moves between origins by itself, and
// is safe for concurrent use.
type Publisher struct {
	grant   protocol.Grant
	driver  *transport.Driver
	session *publication.Session // guarded by driver
	handler *publisherHandler    // guarded by driver
	// lifetime ends with the reason why no more frames can be written.
	lifetime context.Context //nolint:containedctx // the publisher's own lifetime, not a caller's
}

// Publish obtains a new epoch of match, creating the match if needed, and returns
// once an origin accepts frames. ctx bounds only this call.
func (c *Client) Publish(ctx context.Context, match string, options PublishOptions) (*Publisher, error) {
	delay := protocol.ToMilliseconds(options.Delay)
	if err := cmp.Or(options.Config.Validate(), protocol.ValidateDelay(delay)); err != nil {
		return nil, err
	}
	p := &Publisher{handler: &publisherHandler{
		options: options, refresher: newRefresher(), activated: make(chan struct{}, 1), lookups: make(chan struct{}, 1),
	}}
	token, err := c.requestGrant(ctx, match, delay, &p.grant)
	if err != nil {
		return nil, err
	}
	p.lifetime, p.handler.stop = context.WithCancelCause(context.WithoutCancel(ctx))
	p.driver = c.newDriver()
	p.driver.DiscardsOnClose = true
	p.session = publication.New(publication.Config{Grant: p.grant, Stream: options.Config, Token: token, Seed: rand.Uint64()}, p.driver, p.handler)
	p.session.LimitResendBuffer(options.GetResendLimit)
	p.driver.Start(p.session)
	context.AfterFunc(p.lifetime, p.driver.Stop)
	go p.handler.refresher.run(p.lifetime, token, func(bool) string {
		fresh, err := c.renewToken(p.lifetime, match)
		if err == nil {
			p.driver.Do(func(time.Duration) { p.session.SetToken(fresh) })
		}
		return fresh
	})
	go p.serveLookups(c)

	ctx, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	select {
	case <-p.handler.activated:
		return p, nil
	case <-p.lifetime.Done():
		return nil, context.Cause(p.lifetime)
	case <-ctx.Done():
		return nil, p.abort("no origin accepted the match", ctx.Err())
	}
}

// requestGrant fills grant and returns the token that it used. Every attempt has
// the same request ID, so a retry after a lost response yields the same grant.
func (c *Client) requestGrant(
	ctx context.Context, match string, delay protocol.Milliseconds, grant *protocol.Grant,
) (token string, err error) {
	action := "publish?request_id=" + cryptorand.Text()
	if delay > 0 {
		action += fmt.Sprintf("&%s=%d", protocol.DelayParameter, delay)
	}
	err = retryRequest(ctx, retryInterval, func(err error) bool { return !isFinal(err) }, func() (err error) {
		token, err = c.postAction(ctx, match, action, grant)
		return err
	})
	if err == nil && grant.Delay < delay {
		err = protocol.Errorf(protocol.CodeUnsupportedVersion, "the cluster has ignored the delay of %v", delay.Duration())
	}
	return token, err
}

// serveLookups answers the session's requests for its origins' addresses. The session repeats one that fails.
func (p *Publisher) serveLookups(c *Client) {
	for {
		select {
		case <-p.lifetime.Done():
			return
		case <-p.handler.lookups:
		}
		query := url.Values{"grant_id": {p.grant.ID}}
		p.driver.Do(func(now time.Duration) { query[protocol.UnreachableParameter] = p.session.ListUnreachableOrigins(now) })
		list, err := callWithHedging(p.lifetime, func(ctx context.Context) (list protocol.OriginList, err error) {
			err = c.Call(ctx, http.MethodGet, "/v1/matches/"+p.grant.Match+"/origins?"+query.Encode(), p.grant.Match, &list)
			return list, err
		})
		if err == nil {
			p.driver.Do(func(now time.Duration) { p.session.SetOrigins(now, list) })
		}
	}
}

// Grant returns the epoch, timestamp base and origins that the publisher holds.
func (p *Publisher) Grant() protocol.Grant { return p.grant }

// Done is closed once no more frames can be written, for example because another encoder has replaced this one.
func (p *Publisher) Done() <-chan struct{} { return p.lifetime.Done() }

// Err returns why Done is closed, or nil before that.
func (p *Publisher) Err() error { return context.Cause(p.lifetime) }

// WriteFrame sends a copy of frame and returns the header that viewers get. It
// does not wait for the network. A frame refused with protocol.CodeBadFrame
// changes nothing; any other error is final.
func (p *Publisher) WriteFrame(frame EncodedFrame) (header protocol.FrameHeader, err error) {
	numbered := protocol.Frame{Payload: bytes.Clone(frame.Payload)}
	numbered.Kind, numbered.Timestamp, numbered.PresentationOffset = frame.Kind, frame.Timestamp, frame.PresentationOffset
	numbered.CaptureTime = clock.FromTime(cmp.Or(frame.CapturedAt, time.Now()))
	p.driver.Do(func(now time.Duration) { header, err = p.session.WriteFrame(now, numbered) })
	return header, cmp.Or(context.Cause(p.lifetime), err)
}

// WriteEvent sends a timed event for the first picture that is presented at or after eventTime, which counts as
// EncodedFrame.Timestamp does and must not decrease. Write it before that picture. An event that is refused with
// protocol.CodeBadFrame or protocol.CodeRateLimited changes nothing. Events take sequences, as frames do.
func (p *Publisher) WriteEvent(key, data string, eventTime time.Duration) (err error) {
	p.driver.Do(func(now time.Duration) { err = p.session.WriteEvent(now, key, data, eventTime) })
	return cmp.Or(context.Cause(p.lifetime), err)
}

// Finish ends the match and closes the publisher. It returns nil once every frame
// is saved, and an *UnsavedError if the match ended with a gap, or with events but no keyframe.
func (p *Publisher) Finish(ctx context.Context) error {
	p.driver.Do(p.session.End)
	select {
	case <-ctx.Done():
		return p.abort("the end of the match was not confirmed", ctx.Err())
	case <-p.lifetime.Done():
	}
	if err := context.Cause(p.lifetime); !errors.Is(err, errFinished) {
		return err
	}
	return nil
}

// Close disconnects without ending the match, which another encoder can continue.
// No callback runs after it returns.
func (p *Publisher) Close() {
	p.handler.stop(ErrClosed)
	p.driver.Stop()
}

// abort closes the publisher and explains what it was waiting for.
func (p *Publisher) abort(summary string, cause error) error {
	defer p.Close()
	p.driver.Do(func(time.Duration) {
		if p.handler.saveError != "" {
			summary += " (" + p.handler.saveError + ")"
		} else if err := p.session.LastError(); err != nil {
			cause = fmt.Errorf("%w (%w)", cause, httpapi.ExplainReset(err))
		}
	})
	return fmt.Errorf("%s: %w", summary, cause)
}

// publisherHandler passes the session's output to the caller's callbacks.
type publisherHandler struct {
	options            PublishOptions
	refresher          refresher
	activated, lookups chan struct{}
	saveError          string
	stop               context.CancelCauseFunc
}

func (h *publisherHandler) HandleActivate(origin protocol.Endpoint) {
	if h.options.OnOrigin != nil {
		h.options.OnOrigin(origin.Node)
	}
	wait.Notify(h.activated)
}

func (h *publisherHandler) HandleKeyframeRequest() {
	if h.options.OnKeyframeRequest != nil {
		h.options.OnKeyframeRequest()
	}
}

func (h *publisherHandler) HandleBitrate(targetKbps int) {
	if h.options.OnBitrate != nil {
		h.options.OnBitrate(targetKbps)
	}
}

func (h *publisherHandler) HandleSaved(saved protocol.Saved) {
	if h.options.OnSaved != nil {
		h.options.OnSaved(saved)
	}
}

func (h *publisherHandler) HandleGap(first, last uint32) {
	if h.options.OnGap != nil {
		h.options.OnGap(first, last)
	}
}

func (h *publisherHandler) HandleSaveError(reason string) {
	h.saveError = reason
	if h.options.OnSaveError != nil {
		h.options.OnSaveError(reason)
	}
}

func (h *publisherHandler) HandleConnectionError(reason string) {
	if h.options.OnConnectionError != nil {
		h.options.OnConnectionError(reason)
	}
}

func (h *publisherHandler) RequestOrigins() { wait.Notify(h.lookups) }

func (h *publisherHandler) RequestToken() { h.refresher.trigger() }

func (h *publisherHandler) HandleFinish(err error) { h.stop(cmp.Or(err, errFinished)) }
