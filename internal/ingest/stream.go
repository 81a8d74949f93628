package ingest

import (
	"bytes"
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"log/slog"
	"net/url"
	"strings"
	"time"

	"tuvalo.example/spectator/client"
	"tuvalo.example/spectator/internal/auth"
	"tuvalo.example/spectator/internal/ingest/rtmp"
	"tuvalo.example/spectator/internal/media/source"
	"tuvalo.example/spectator/internal/node/wait"
	"tuvalo.example/spectator/internal/publish"
	"tuvalo.example/spectator/protocol"
)

const (
	// maxQueuedBytes is 27 s of 2.5 Mbit/s that wait for a grant. Beyond it, TCP holds the encoder back.
	maxQueuedBytes = 8 << 20
	// grantTimeout is how long a stream waits for the coordinators before it is disconnected.
	grantTimeout = 30 * time.Second
	// saveTimeout is how long the frames of a closed connection may take to be saved. It is below --drain-timeout.
	saveTimeout = 20 * time.Second
	// A backlog of up to maxUnpolledBacklog is saved in the time for which an end request waits. With a longer one,
	// the node asks every endPollInterval whether the match is ending.
	maxUnpolledBacklog = time.Second
	endPollInterval    = 500 * time.Millisecond
	// checkTimeout is below the time for which OBS waits for the answer to its publish command.
	checkTimeout = publish.TakeoverTimeout + 4*time.Second
)

// parseStreamKey takes MATCH or MATCH?token=TOKEN. Its errors do not quote the key, which may hold a token anywhere.
func parseStreamKey(request rtmp.Request) (match, token string, err error) {
	match, rawQuery, _ := strings.Cut(strings.TrimSpace(request.StreamKey), "?")
	query, err := url.ParseQuery(rawQuery)
	token = query.Get("token")
	query.Del("token")
	switch {
	case request.Application != protocol.RTMPApplication:
		err = protocol.Errorf(protocol.CodeBadRequest,
			"the server URL must end with /%s, and the match belongs in the stream key", protocol.RTMPApplication)
	case err != nil || len(query) > 0 || protocol.ValidateMatchID(match) != nil:
		err = protocol.Errorf(protocol.CodeBadRequest,
			"the stream key must be MATCH or MATCH?token=TOKEN, where MATCH has up to 128 letters, digits, '.', '_' or '-'")
	}
	return match, token, err
}

// isTruncatedToken reports whether token starts as a JWT, and ends before the end of an ES256 signature.
func isTruncatedToken(token string) bool {
	const headerPrefix, signatureLength = "eyJ", 86 // in base64url
	parts := strings.Split(token, ".")
	return strings.HasPrefix(token, headerPrefix) && (len(parts) < 3 || len(parts[2]) < signatureLength && hasES256Header(parts[0]))
}

func hasES256Header(encoded string) bool {
	header, err := base64.RawURLEncoding.DecodeString(encoded)
	return err == nil && bytes.Contains(header, []byte(`"ES256"`))
}

// serveStream returns nil if the encoder has stopped, and otherwise what to tell it.
func (s *server) serveStream(ctx context.Context, c *connection, request rtmp.Request, logger *slog.Logger) error {
	match, token, err := parseStreamKey(request)
	if err != nil {
		return err
	}
	verified, err := s.Security.AuthorizeToken(token, match, auth.ScopePublish)
	if err == nil {
		err = s.checkReadiness()
	} else if isTruncatedToken(token) {
		err = protocol.Errorf(protocol.CodeUnauthorized, "the token is truncated after %d characters of the stream key; "+
			"copy all of it, and check the maximum length of the encoder's field", len(request.StreamKey))
	}
	if err != nil {
		return err
	}
	status := &streamStatus{match: match, tokenExpiry: verified.ExpiresAt}
	if err := s.streams.addStream(status); err != nil {
		return err
	}
	defer s.streams.removeStream(status)
	s.pending.Remove(c.socket)
	clusterClient, err := client.New(client.Options{
		Coordinators: s.listCoordinatorURLs(), Token: client.StaticToken(token), TLS: s.clientTLS,
	})
	if err != nil {
		return err
	}
	defer clusterClient.Close()
	followCtx, stopFollowing := context.WithCancel(context.WithoutCancel(ctx))
	defer stopFollowing()
	go followCoordinators(followCtx, clusterClient, s.listCoordinatorURLs)
	if err := waitUntilPublishable(ctx, clusterClient, match); err != nil || c.AcceptStream() != nil {
		return err
	}
	if err = s.publishStream(ctx, c, clusterClient, status, logger.With("match", match)); err != nil {
		return fmt.Errorf("match %s: %w", match, classifyError(err))
	}
	return nil
}

// followCoordinators runs until ctx ends. A stream can outlast the public addresses of all coordinators.
func followCoordinators(ctx context.Context, clusterClient *client.Client, listURLs func() []string) {
	for wait.Sleep(ctx, time.Second) == nil {
		_ = clusterClient.SetCoordinators(listURLs()) // a view without coordinators leaves the previous ones
	}
}

// waitUntilPublishable precedes the first frame. An encoder shows a refusal only then, and a first
// keyframe that waited for a hung predecessor would be too old for viewers. If no answer comes,
// it returns nil, so that the stream waits for the coordinators instead of being refused.
func waitUntilPublishable(ctx context.Context, clusterClient *client.Client, match string) error {
	const pollInterval = 200 * time.Millisecond
	ctx, cancel := context.WithTimeout(ctx, checkTimeout)
	defer cancel()
	for deadline := time.Now().Add(publish.TakeoverTimeout); ; {
		err := clusterClient.CheckPublishable(ctx, match)
		if err == nil {
			return nil
		}
		refusal := protocol.AsError(err)
		mayChange := refusal.IsRetryable() || refusal.Code == protocol.CodeEncoderActive
		if mayChange && time.Now().Before(deadline) && wait.Sleep(ctx, pollInterval) == nil {
			continue
		} else if refusal.IsRetryable() {
			return nil
		}
		return err
	}
}

// publishStream never ends the match, because an encoder that is stopped may be started again.
func (s *server) publishStream(
	nodeCtx context.Context, c *connection, clusterClient *client.Client, status *streamStatus, logger *slog.Logger,
) error {
	ctx, cancel := context.WithCancel(context.WithoutCancel(nodeCtx))
	defer cancel()
	defer context.AfterFunc(nodeCtx, func() {
		_ = c.socket.Close() // the encoder reconnects to another node
		time.AfterFunc(saveTimeout, cancel)
	})()
	logWarning := func(message string) { logger.Warn("RTMP stream has a problem", "problem", message) }
	frames, err := source.OpenStream(ctx, "the stream", source.Stream{
		Demux: c.readPackets, Stop: c.stopReading, MaxQueuedBytes: maxQueuedBytes, OnWarning: logWarning,
	})
	if err != nil {
		return err
	}
	defer frames.Close()
	defer context.AfterFunc(nodeCtx, frames.Flush)()
	go flushOnEndRequest(ctx, frames, func() error { return clusterClient.CheckPublishable(ctx, status.match) })
	grantDeadline := time.Now().Add(grantTimeout)
	releaseTurn := s.grants.waitForTurn(ctx, status.match, func() {
		if c.hasEnded.Load() {
			frames.Flush()
		}
	})
	defer releaseTurn()
	session := &publish.Session{
		Client: clusterClient, Match: status.match, Source: frames,
		KeepsOpen: true, GrantTimeout: max(time.Until(grantDeadline), checkTimeout), SaveTimeout: saveTimeout,
		Options: client.PublishOptions{GetResendLimit: s.streams.getResendLimit},
		OnEpoch: func(grant protocol.Grant, config *protocol.StreamConfig) {
			releaseTurn()
			logger.Info("RTMP stream started", "epoch", grant.Epoch, "tracks", publish.DescribeTracks(config))
		},
		OnFrame: status.recordFrame, OnWarning: logWarning,
		OnNotice: func(message string) { logger.Info("RTMP stream changed", "change", message) },
	}
	err = session.Run(ctx)
	frameCount, savedCount := session.CountFrames()
	logger.Info("RTMP stream ended", "frame_count", frameCount, "saved_count", savedCount)
	return err
}

// flushOnEndRequest runs until ctx ends. A disconnection alone flushes nothing, because viewers would skip the backlog.
func flushOnEndRequest(ctx context.Context, frames source.StreamSource, checkPublishable func() error) {
	for wait.Sleep(ctx, endPollInterval) == nil {
		if frames.MeasureBacklog() <= maxUnpolledBacklog {
			continue
		}
		if err := checkPublishable(); err != nil && protocol.AsError(err).Code == protocol.CodeMatchEnded {
			frames.Flush()
			return
		}
	}
}

// classifyError gives the media pipeline's errors the code of bad input.
func classifyError(err error) error {
	inputError, isInputError := errors.AsType[*source.InputError](err)
	if refusal, hasCode := errors.AsType[*protocol.Error](err); hasCode && isInputError {
		return refusal
	} else if isInputError {
		return protocol.Errorf(protocol.CodeBadFrame, "%v", inputError.Err)
	}
	return err
}
