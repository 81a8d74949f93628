package origin

import (
	"time"

	"tuvalo.example/spectator/internal/origin/delay"
	"tuvalo.example/spectator/internal/origin/ingest"
	"tuvalo.example/spectator/internal/stream/fanout"
	"tuvalo.example/spectator/protocol"
)

// streamSet holds the streams of one match, and implements ingest.Stream. The match's mutex guards it.
type streamSet struct {
	// spectators never changes. It is behind line, if there is one.
	spectators *fanout.Stream
	// casters has no delay. It is nil unless the match has a line, or a caster has waited for its start.
	casters *fanout.Stream
	// line is nil unless the match has started with a spectator delay.
	line *delay.Line
}

// visitUndelayed calls visit with each stream that follows the encoder directly.
func (s *streamSet) visitUndelayed(visit func(*fanout.Stream)) {
	if s.casters != nil {
		visit(s.casters)
	}
	if s.line == nil {
		visit(s.spectators)
	}
}

func (s *streamSet) SetConfig(config protocol.StreamConfig) {
	s.visitUndelayed(func(stream *fanout.Stream) { stream.SetConfig(config) })
}

func (s *streamSet) Append(frame *protocol.Frame) (isAppended bool) {
	s.visitUndelayed(func(stream *fanout.Stream) { isAppended = stream.Append(frame) })
	return isAppended
}

func (s *streamSet) SetState(state protocol.SourceState) {
	s.visitUndelayed(func(stream *fanout.Stream) { stream.SetState(state) })
}

func (s *streamSet) AnnounceNewest(id protocol.FrameID) {
	s.visitUndelayed(func(stream *fanout.Stream) { stream.AnnounceNewest(id) })
}

func (s *streamSet) announceEnd(end protocol.End) {
	if s.visitUndelayed(func(stream *fanout.Stream) { stream.End(end) }); s.line != nil {
		s.line.End(end)
	}
}

func (s *streamSet) countUndelayedSubscribers() (count int) {
	s.visitUndelayed(func(stream *fanout.Stream) { count += stream.SubscriberCount() })
	return count
}

func (s *streamSet) isInUse() bool {
	return s.spectators.SubscriberCount() > 0 || s.countUndelayedSubscribers() > 0 || s.line != nil && !s.line.IsEmpty()
}

func (s *streamSet) close() {
	if s.line != nil {
		s.line.Close()
	}
	if s.spectators.Close(); s.casters != nil {
		s.casters.Close()
	}
}

// newStream returns the stream of m for casters or for spectators. Delayed spectators have no effect on the encoder,
// because they would see it only after the delay. Casters must not lower the bitrate for all spectators.
func (o *origin) newStream(m *match, isForCasters bool) *fanout.Stream {
	withFeedback := func(action func(now time.Duration, state *ingest.Match)) {
		m.withState(func(now time.Duration, state *ingest.Match) {
			if isForCasters || m.streams.line == nil {
				action(now, state)
			}
		})
	}
	return o.Engine.NewStream(m.key.Name(), fanout.StreamHooks{
		OnKeyframeRequest: func(after protocol.FrameID, urgent bool) {
			withFeedback(func(now time.Duration, state *ingest.Match) { state.RequestKeyframe(now, after, urgent) })
		},
		OnReport: func(subscriberID uint64, report *protocol.Report) {
			if isForCasters {
				report.Audience = nil
			}
			withFeedback(func(now time.Duration, state *ingest.Match) { state.HandleReport(now, subscriberID, report) })
		},
	})
}

// openCasterStream requires the mutex of m, which must have had no encoder unless it has the stream already.
func (o *origin) openCasterStream(m *match) {
	if m.streams.casters == nil {
		m.streams.casters = o.newStream(m, true)
	}
}
