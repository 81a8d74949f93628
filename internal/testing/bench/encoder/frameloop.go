package encoder

import (
	"context"
	"slices"
	"time"

	"tuvalo.example/spectator/client"
	"tuvalo.example/spectator/internal/testing/bench/checker"
	"tuvalo.example/spectator/internal/testing/bench/runclock"
	"tuvalo.example/spectator/protocol"
)

// maxBatchBytes bounds how long a captured frame waits for the others of its batch.
const maxBatchBytes = 64 << 10

// frameLoop encodes, logs and sends the frames of all of a worker's matches on one goroutine.
// A goroutine and a timer per match cost more than the encoding. See journal/decisions/wide-tree.md.
type frameLoop struct {
	clock    runclock.Clock
	log      *logWriter
	arrivals chan frameSchedule

	// The loop's goroutine owns the remaining fields.
	schedules  []frameSchedule
	batch      []capturedFrame
	batchBytes int
}

// frameWriter is implemented by *client.Publisher.
type frameWriter interface {
	WriteFrame(frame client.EncodedFrame) (protocol.FrameHeader, error)
}

// frameSchedule is one match in a frameLoop.
type frameSchedule struct {
	encoder *matchEncoder
	output  frameWriter
	// start is the run time of the epoch's first frame, plus the stalls since. The next frame is due at dueAt.
	start, dueAt time.Duration
	result       chan<- error // nil once it has the result
}

// capturedFrame is a frame whose log entry may not be written yet.
type capturedFrame struct {
	client.EncodedFrame
	schedule *frameSchedule
	sequence uint32
	// sendEvent is nil unless an event precedes the frame.
	sendEvent func() error
}

func newFrameLoop(clock runclock.Clock, log *logWriter) *frameLoop {
	return &frameLoop{clock: clock, log: log, arrivals: make(chan frameSchedule)}
}

// writeFrames writes the frames of e to output until its match or ctx ends, or a frame is refused.
func (l *frameLoop) writeFrames(ctx context.Context, e *matchEncoder, output frameWriter) error {
	start, result := e.match.Start, make(chan error, 1)
	if now := l.clock.Now(); now > start+maxLag {
		start = now
	}
	if start >= e.match.End {
		return nil
	}
	for arrivals := l.arrivals; ; arrivals = nil {
		select {
		case arrivals <- frameSchedule{encoder: e, output: output, start: start, dueAt: start, result: result}:
		case err := <-result:
			return err
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// run returns when ctx ends.
func (l *frameLoop) run(ctx context.Context) {
	timer := time.NewTimer(0)
	for {
		select {
		case <-ctx.Done():
			return
		case added := <-l.arrivals:
			l.schedules = append(l.schedules, added)
		case <-timer.C:
		}
		l.sendDueFrames()
		if len(l.schedules) > 0 {
			timer.Reset(l.getNextDueTime() - l.clock.Now())
		}
	}
}

func (l *frameLoop) getNextDueTime() time.Duration {
	dueAt := l.schedules[0].dueAt
	for index := range l.schedules {
		dueAt = min(dueAt, l.schedules[index].dueAt)
	}
	return dueAt
}

// sendDueFrames sends at most one frame of each match, and removes the finished matches.
func (l *frameLoop) sendDueFrames() {
	now := l.clock.Now()
	for index := range l.schedules {
		if s := &l.schedules[index]; s.dueAt <= now {
			if l.captureFrame(s); l.batchBytes >= maxBatchBytes {
				l.sendBatch()
			}
		}
	}
	l.sendBatch()
	l.schedules = slices.DeleteFunc(l.schedules, func(s frameSchedule) bool { return s.result == nil })
}

func (l *frameLoop) captureFrame(s *frameSchedule) {
	e, now := s.encoder, l.clock.Now().Truncate(time.Microsecond)
	if now > s.dueAt+maxLag {
		addEvent(l.log, &l.log.pending.Others, event{
			MatchIndex: e.match.Index, Stall: Stall{MatchGroup: e.match.Group.Name, From: s.dueAt, Until: now},
		})
		s.start += now - s.dueAt
	}
	e.source.SetStill(now < e.match.Group.StillUntil)
	sendEvent := l.captureEvent(e, now)
	frame := e.source.Encode(now)
	s.dueAt = s.start + e.source.GetNextFrameTime()
	addEvent(l.log, &l.log.pending.Frames, frameEvent{
		MatchIndex: e.match.Index, Frame: checker.DescribeFrame(&frame.FrameHeader, frame.Payload, now), IsExtraKeyframe: frame.ExtraKeyframe,
	})
	l.logRepeat(e, &frame)
	if s.dueAt >= e.match.End && e.events.latest.Key != "" {
		l.logEventFrame(e) // Finish repeats it
	}
	l.batch = append(l.batch, capturedFrame{
		client.EncodedFrame{Kind: frame.Kind, Timestamp: frame.Elapsed, CapturedAt: l.clock.ToTime(now), Payload: frame.Payload},
		s, frame.Sequence, sendEvent,
	})
	l.batchBytes += len(frame.Payload)
}

// sendBatch writes the log first, so that it covers every frame that anyone can receive.
func (l *frameLoop) sendBatch() {
	l.log.flushBatch()
	for _, frame := range l.batch {
		s := frame.schedule
		if err := frame.write(); err != nil || s.dueAt >= s.encoder.match.End {
			s.result <- err
			s.result = nil
		}
	}
	l.batch, l.batchBytes = l.batch[:0], 0
}
