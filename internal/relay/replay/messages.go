package replay

import (
	"bufio"
	"cmp"
	"context"
	"math"
	"net/http"
	"net/url"
	"time"

	"tuvalo.example/spectator/protocol"
)

const outputBufferSize = 32 << 10

// interval is a range of timestamps, inclusive at both ends.
type interval struct{ from, to time.Duration }

const unbounded = time.Duration(math.MaxInt64)

func parseInterval(query url.Values) (interval, error) {
	parsed := interval{to: unbounded}
	for name, bound := range map[string]*time.Duration{"from": &parsed.from, "to": &parsed.to} {
		if text := query.Get(name); text != "" {
			var err error
			*bound, err = time.ParseDuration(text)
			if err != nil || *bound < 0 {
				return parsed, protocol.Errorf(protocol.CodeBadRequest,
					"%s %.40q must be a duration such as 10s or 1500ms, and not negative", name, text)
			}
		}
	}
	if parsed.to < parsed.from {
		return parsed, protocol.Errorf(protocol.CodeBadRequest, "to %v is before from %v", parsed.to, parsed.from)
	}
	return parsed, nil
}

// sink consumes a replay.
type sink interface {
	// acceptsKind reports whether writeFrame takes the frames of kind, which is T2 or not video.
	acceptsKind(kind protocol.FrameKind) bool
	writeConfig(config protocol.StreamConfig) error
	writeFrame(frame *protocol.Frame) error
	writeGap(gap protocol.ReplayGap) error
}

// messageWriter is the sink for the length-prefixed format.
type messageWriter struct {
	output     *bufio.Writer
	buffer     []byte
	frameCount int
	// The client declares these.
	hasAudio, hasEvents, hasT2, acceptsReordering bool
}

func newMessageWriter(w http.ResponseWriter, query url.Values) (*messageWriter, error) {
	reordering := cmp.Or(query.Get(protocol.ReorderingParameter), "false")
	if reordering != "true" && reordering != "false" {
		return nil, protocol.Errorf(protocol.CodeBadRequest,
			"%s %.40q must be true or false", protocol.ReorderingParameter, reordering)
	}
	layerCount := cmp.Or(query.Get(protocol.LayerCountParameter), "2")
	if layerCount != "2" && layerCount != "3" {
		return nil, protocol.Errorf(protocol.CodeBadRequest, "%s %.40q must be 2 or 3", protocol.LayerCountParameter, layerCount)
	}
	tracks := query.Get(protocol.TracksParameter)
	return &messageWriter{
		output:   bufio.NewWriterSize(w, outputBufferSize),
		hasAudio: protocol.DeclaresTrack(tracks, protocol.TrackAudio), hasEvents: protocol.DeclaresTrack(tracks, protocol.TrackEvents),
		acceptsReordering: reordering == "true", hasT2: layerCount == "3",
	}, nil
}

func (m *messageWriter) acceptsKind(kind protocol.FrameKind) bool {
	return kind == protocol.Audio && m.hasAudio || kind == protocol.EventFrame && m.hasEvents || kind == protocol.T2 && m.hasT2
}

func (m *messageWriter) writeMessage(message protocol.Message) error {
	m.buffer = protocol.AppendPrefixed(m.buffer[:0], message)
	_, err := m.output.Write(m.buffer)
	return err
}

func (m *messageWriter) writeConfig(config protocol.StreamConfig) error {
	if config.ReorderDepth > 0 && !m.acceptsReordering {
		return protocol.Errorf(protocol.CodeUnsupportedVersion,
			"epoch %d has B-frames, so a client must apply presentation offsets and declare %s=true",
			config.Epoch, protocol.ReorderingParameter)
	}
	if !m.hasAudio {
		config.Audio = protocol.AudioConfig{}
	}
	if !m.hasT2 {
		config.LayerCount = 0
	}
	return m.writeMessage(&config)
}

func (m *messageWriter) writeGap(gap protocol.ReplayGap) error { return m.writeMessage(&gap) }

func (m *messageWriter) writeFrame(frame *protocol.Frame) error {
	m.frameCount++
	for chunk := range protocol.SplitFrame(frame, protocol.MaxChunkDataSize) {
		if err := m.writeMessage(&chunk); err != nil {
			return err
		}
	}
	return nil
}

func (e *exchange) writeMessages(ctx context.Context, w http.ResponseWriter, planned *plan) error {
	writer, err := newMessageWriter(w, e.request.URL.Query())
	if err != nil {
		return err
	}
	if planned.firstSequence > 1 && writer.hasAudio {
		if planned.firstSequence, err = planned.findAudioStart(ctx); err != nil {
			return err
		}
	}
	w.Header().Set("Content-Type", protocol.ReplayContentType)
	// The ignored errors mean that the client has disconnected.
	_ = writer.writeMessage(&planned.info)
	_ = writer.output.Flush()
	_ = http.NewResponseController(w).Flush()
	if err := planned.streamEpochs(ctx, writer); err != nil {
		_ = writer.writeMessage(e.service.redactError(ctx, err))
	} else {
		_ = writer.writeMessage(&protocol.ReplayEnd{FrameCount: writer.frameCount})
	}
	_ = writer.output.Flush()
	return nil
}
