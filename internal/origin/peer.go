package origin

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"tuvalo.example/spectator/internal/archive/replicator"
	"tuvalo.example/spectator/internal/clock"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/fanout"
	"tuvalo.example/spectator/internal/ingest"
	"tuvalo.example/spectator/internal/wsconn"
	"tuvalo.example/spectator/protocol"
)

const (
	// endAttemptTimeout bounds one attempt to record a match's end at the coordinators.
	endAttemptTimeout = 2 * time.Second
	// endAttemptCount attempts outlast the time after which coordinators end a match without an encoder.
	endAttemptCount = 60
	// endDeliveryTimeout exceeds the time that an encoder takes to leave an origin that no root hears.
	endDeliveryTimeout = time.Second
)

var (
	errNoArchive = errors.New("the cluster had no archive nodes when the match started")
	errFenced    = protocol.Errorf(protocol.CodeEncoderReplaced, "another encoder holds a higher epoch of this match")
)

// encoderPeer implements ingest.Peer on a WebSocket and the replicator.
type encoderPeer struct {
	origin     *origin
	socket     *wsconn.Conn
	stream     *fanout.Stream
	assignment cluster.Assignment
	config     protocol.StreamConfig
	sentAt     atomic.Int64

	// Guarded by the match's mutex. writer is nil while nothing is being saved.
	writer       *replicator.Writer
	cancelFinish context.CancelFunc
}

func (p *encoderPeer) Send(message protocol.Message) {
	switch message := message.(type) {
	case *protocol.KeyframeRequest:
		p.origin.commands.WithLabelValues("keyframe").Inc()
	case *protocol.Bitrate:
		p.origin.commands.WithLabelValues("bitrate").Inc()
		p.origin.Logger.Info("target bitrate changed", "match", p.assignment.Match, "target_kbps", message.TargetKbps)
	}
	p.sentAt.Store(int64(clock.Now()))
	p.socket.Send(message)
}

func (p *encoderPeer) LastSendTime() time.Duration { return time.Duration(p.sentAt.Load()) }

func (p *encoderPeer) Refuse(err error) {
	p.socket.Send(protocol.AsError(err))
	p.socket.Close()
}

func (p *encoderPeer) CheckArchive() error {
	if len(p.assignment.Archives) == 0 {
		return errNoArchive
	}
	return p.origin.replicator.CheckQuorum(p.assignment.Archives)
}

func (p *encoderPeer) StartSaving(savedThrough uint32) {
	if len(p.assignment.Archives) > 0 {
		p.writer = p.origin.replicator.Open(p.assignment, p.config, savedThrough, replicator.Hooks{
			OnSaved:  func(saved protocol.Saved) { p.Send(&saved) },
			OnFenced: func() { p.Refuse(errFenced) },
		})
	}
}

func (p *encoderPeer) SaveFrame(frame *protocol.Frame) {
	if p.writer != nil {
		p.writer.Append(frame)
	}
}

func (p *encoderPeer) StopSaving() {
	if p.cancelFinish != nil {
		p.cancelFinish()
	}
	if p.writer != nil {
		p.writer.Close()
	}
	p.writer, p.cancelFinish = nil, nil
}

// FinishMatch tells viewers of the end only after the archive and the coordinators
// had the chance to refuse it, because a replaced encoder must not end a match.
func (p *encoderPeer) FinishMatch(end protocol.End) {
	ctx, cancel := context.WithCancel(context.Background())
	p.cancelFinish = cancel
	go func(writer *replicator.Writer) {
		var err error
		if writer != nil {
			err = writer.Finish(ctx, end.Last)
		}
		if err == nil {
			err = p.recordEnd(context.WithoutCancel(ctx), endAttemptCount)
		}
		if err == nil {
			p.stream.End(end)
			err = waitForSubscribersToLeave(ctx, p.stream)
		}
		if err == nil {
			p.Send(&end)
		} else if ctx.Err() == nil {
			p.Refuse(err)
		}
	}(p.writer)
}

// waitForSubscribersToLeave returns once every root has taken the End. If they are
// cut off, the wait lets the encoder deliver its last frames through the standby.
func waitForSubscribersToLeave(ctx context.Context, stream interface{ SubscriberCount() int }) error {
	for deadline := clock.Now() + endDeliveryTimeout; stream.SubscriberCount() > 0 && clock.Now() < deadline; {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(ingest.TickInterval):
		}
	}
	return nil
}

// recordEnd fails only if the coordinators know a higher epoch. Without their
// quorum it succeeds, and repeats the attempt in the background.
func (p *encoderPeer) recordEnd(ctx context.Context, attemptCount int) error {
	attempt, cancel := context.WithTimeout(ctx, endAttemptTimeout)
	defer cancel()
	err := p.origin.Membership.EndMatch(attempt, p.assignment.Match, p.assignment.Epoch)
	if err == nil || protocol.AsError(err).Code == protocol.CodeEncoderReplaced {
		return err
	}
	if protocol.AsError(err).IsRetryable() && attemptCount > 1 {
		time.AfterFunc(endAttemptTimeout, func() { _ = p.recordEnd(ctx, attemptCount-1) })
	}
	return nil
}
