package origin

import (
	"context"
	"errors"
	"math/rand/v2"
	"net/http"
	"time"

	"golang.org/x/time/rate"

	"tuvalo.example/spectator/internal/auth"
	"tuvalo.example/spectator/internal/netio/httpapi"
	"tuvalo.example/spectator/internal/netio/wsconn"
	"tuvalo.example/spectator/internal/origin/ingest"
	"tuvalo.example/spectator/protocol"
)

const (
	// handshakeTimeout bounds the wait for Publish.
	handshakeTimeout = 5 * time.Second
	// idleTimeout closes the connection of an encoder that sends nothing.
	idleTimeout = 30 * time.Second

	// Each rate limit allows a burst of one whole resend buffer.
	maxBytesPerSecond = protocol.MaxBitrateKbps * 1000 / 8
	maxByteBurst      = protocol.MaxResendBytes + maxBytesPerSecond
	// A frame counts as one message, however many chunks it has.
	maxControlRate       = 30
	maxMessagesPerSecond = protocol.MaxFrameRate + maxControlRate
	maxMessageBurst      = maxMessagesPerSecond * protocol.MaxResendFrameCount / protocol.MaxFrameRate
	// minChunkCost is the least that a chunk counts toward the byte rate.
	minChunkCost = 512
	// maxRenewalCount bounds the additional bursts that an encoderLimiter allows for resent frames.
	maxRenewalCount = 8
)

// serveEncoder runs one encoder connection until it fails or ctx ends.
func (o *origin) serveEncoder(ctx context.Context, writer http.ResponseWriter, request *http.Request) {
	if err := wsconn.CheckSubprotocol(request); err != nil {
		httpapi.WriteError(writer, err)
		return
	}
	socket, err := wsconn.Upgrade(writer, request)
	if err != nil {
		return
	}
	defer socket.Close()
	defer context.AfterFunc(ctx, socket.Close)()
	peer := &encoderPeer{origin: o, socket: socket, output: encoderOutput{socket: socket}, requestPhase: rand.N(requestCycle)}
	if refusal, ok := errors.AsType[*protocol.Error](o.runEncoder(ctx, peer)); ok {
		o.Logger.Warn("encoder refused", "match", peer.assignment.Match, "remote", request.RemoteAddr, "error", refusal)
		socket.Send(refusal)
	}
}

func (o *origin) runEncoder(ctx context.Context, peer *encoderPeer) error {
	publish, err := o.readPublish(peer)
	if err != nil {
		return err
	}
	isNewMatch := publish.Starting && peer.assignment.Epoch == 1
	reserved, err := o.capacity.admitConnection(isNewMatch, &publish.Config)
	if err != nil {
		return err
	}
	defer reserved.releaseConnection()
	peer.key = peer.assignment.Key()
	m := o.acquireMatch(&peer.assignment)
	peer.match = m
	var encoder *ingest.Encoder
	m.withState(func(now time.Duration, state *ingest.Match) {
		if line := m.streams.line; line != nil {
			// A running match is admitted anyway, because the archive has the frames that do not fit.
			if err = line.Reserve(&publish.Config); err != nil && isNewMatch {
				return
			}
			peer.liveConfig = new(publish.Config)
			peer.liveConfig.Broadcast = peer.key.BroadcastSuffix()
		}
		encoder, err = state.Connect(now, peer, peer.assignment, publish)
	})
	if err != nil {
		return err
	}
	defer m.withState(func(_ time.Duration, state *ingest.Match) { state.Disconnect(encoder) })
	if !peer.knowsEveryFence() {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		go peer.verifyEpoch(ctx)
	}

	limiter := newConnectionLimiter(peer.mayLackFrame)
	return o.encoderLoop.Serve(peer.socket, idleTimeout, func(data []byte) error {
		message, err := protocol.Parse(data)
		if err != nil {
			return err
		}
		if err := limiter.chargeMessage(message); err != nil {
			return err
		}
		if chunk, ok := unwrapBackfill(message).(*protocol.Chunk); ok {
			o.IngressBytes.Add(uint64(chunk.GetMessageSize()))
		}
		m.withState(func(now time.Duration, state *ingest.Match) {
			if !state.IsActive() {
				reserved.mayBeNewMatch = !publish.Starting && peer.assignment.Epoch == 1 && !state.HasStarted()
				err = reserved.admitMessage(message)
			}
			if err == nil {
				err = state.HandleMessage(now, encoder, message)
			}
			peer.detectPacketLoss()
			peer.output.flushSaved(now, mergeInterval)
		})
		return err
	})
}

// readPublish reads and authorizes the first message, and records it in peer.
func (o *origin) readPublish(peer *encoderPeer) (*protocol.Publish, error) {
	if err := peer.socket.SetReadDeadline(time.Now().Add(handshakeTimeout)); err != nil {
		return nil, err
	}
	message, err := peer.socket.Receive()
	if err != nil {
		return nil, err
	}
	publish, ok := message.(*protocol.Publish)
	if !ok {
		return nil, protocol.Errorf(protocol.CodeBadRequest, "the first message is %T; expected Publish", message)
	}
	if err := o.Security.VerifyToken(publish.Token, auth.ScopePublish, publish.Match); err != nil {
		return nil, err
	}
	if peer.assignment, err = o.VerifyAssignment(auth.PurposeGrant, publish.Grant, publish.Match); err != nil {
		return nil, err
	}
	o.replicaSets.updateGrant(&peer.assignment)
	publish.Config.Epoch = peer.assignment.Epoch
	publish.Config.Broadcast = "" // a publisher may have copied it from a viewer
	peer.config, peer.usesBackfill = publish.Config, publish.Backfill
	return publish, publish.Config.Validate()
}

// connectionLimiter enforces the rate limits of one connection.
type connectionLimiter struct {
	// A frame that the origin had no capacity to save comes twice, so backfill has its own limits.
	live, backfill *encoderLimiter
	mayLackFrame   func(sequence uint32) bool
}

func newConnectionLimiter(mayLackFrame func(sequence uint32) bool) connectionLimiter {
	return connectionLimiter{live: newEncoderLimiter(), backfill: newEncoderLimiter(), mayLackFrame: mayLackFrame}
}

func (c connectionLimiter) chargeMessage(message protocol.Message) error {
	limiter, charged := c.live, unwrapBackfill(message)
	_, isBackfill := message.(*protocol.Backfill)
	if isBackfill {
		limiter = c.backfill
	}
	if chunk, ok := charged.(*protocol.Chunk); ok && chunk.Offset == 0 {
		if chunk.Sequence > limiter.highestSequence {
			limiter.highestSequence = chunk.Sequence
		} else if !limiter.hasResentFrame {
			// A live sequence repeats after an Activate, or to restart an incomplete frame.
			limiter.hasResentFrame = !isBackfill || c.mayLackFrame(chunk.Sequence)
		}
	}
	return limiter.chargeMessage(charged)
}

// unwrapBackfill returns the Chunk of a Backfill, and any other message unchanged.
func unwrapBackfill(message protocol.Message) protocol.Message {
	if backfill, ok := message.(*protocol.Backfill); ok {
		return &backfill.Chunk
	}
	return message
}

// encoderLimiter limits either the backfill of a connection or all its other messages.
type encoderLimiter struct {
	bytes, messages, audioFrames, eventFrames *rate.Limiter
	highestSequence                           uint32
	// hasResentFrame is true if the current burst was charged for a frame that the origin needed again.
	hasResentFrame bool
	renewalCount   int
}

func newEncoderLimiter() *encoderLimiter {
	limiter := new(encoderLimiter)
	limiter.resetBurst()
	return limiter
}

func (l *encoderLimiter) resetBurst() {
	l.bytes = rate.NewLimiter(maxBytesPerSecond, maxByteBurst)
	l.messages = rate.NewLimiter(maxMessagesPerSecond, maxMessageBurst)
	l.audioFrames = rate.NewLimiter(protocol.MaxAudioFrameRate, maxMessageBurst)
	l.eventFrames = rate.NewLimiter(protocol.MaxEventFrameRate, maxMessageBurst)
	l.hasResentFrame = false
}

// chargeMessage returns rate_limited, which publishers treat as final, only for a burst without resent
// frames. Any other exhausted burst is renewed, and after maxRenewalCount renewals the error is retryable.
func (l *encoderLimiter) chargeMessage(message protocol.Message) error {
	if err := l.consumeTokens(message); err == nil || !l.hasResentFrame {
		return err
	} else if l.renewalCount == maxRenewalCount {
		return protocol.Errorf(protocol.CodeUnavailable,
			"resent frames exceeded the rate limit's burst more than %d times on this connection; connect again", maxRenewalCount)
	}
	l.renewalCount++
	l.resetBurst()
	return l.consumeTokens(message)
}

func (l *encoderLimiter) consumeTokens(message protocol.Message) error {
	now := time.Now()
	chunk, isChunk := message.(*protocol.Chunk)
	if isChunk && !l.bytes.AllowN(now, max(len(chunk.Data), minChunkCost)) {
		return protocol.Errorf(protocol.CodeRateLimited, "the stream exceeds %d kbit/s", protocol.MaxBitrateKbps)
	}
	switch {
	case isChunk && chunk.Kind == protocol.Audio:
		if !l.audioFrames.AllowN(now, 1) {
			return protocol.Errorf(protocol.CodeRateLimited, "the encoder exceeds %d audio frames per second", protocol.MaxAudioFrameRate)
		}
	case isChunk && chunk.Kind == protocol.EventFrame:
		if !l.eventFrames.AllowN(now, 1) {
			return protocol.Errorf(protocol.CodeRateLimited, "the encoder exceeds %d event frames per second", protocol.MaxEventFrameRate)
		}
	case (!isChunk || chunk.Offset == 0) && !l.messages.AllowN(now, 1):
		return protocol.Errorf(protocol.CodeRateLimited, "the encoder exceeds %d frames and %d other messages per second",
			protocol.MaxFrameRate, maxControlRate)
	}
	return nil
}
