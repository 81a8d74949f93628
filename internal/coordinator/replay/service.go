// Package replay is the coordinator's side of the archive. It reads a match from
// its archive nodes and serves it over HTTP, and seals an epoch before its
// replacement. A replay contains every saved frame of its range, or ends with an error.
package replay

import (
	"bufio"
	"cmp"
	"context"
	"crypto/tls"
	"log/slog"
	"math"
	"mime"
	"net/http"
	"net/url"
	"time"

	"golang.org/x/sync/semaphore"

	"tuvalo.example/spectator/internal/archive/nodeapi"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/media"
	"tuvalo.example/spectator/internal/netio/httpapi"
	"tuvalo.example/spectator/protocol"
)

const (
	// maxConcurrentReplays bounds a coordinator's memory and its connections to archive nodes.
	maxConcurrentReplays = 512
	outputBufferSize     = 64 << 10
)

// Config configures a Service. Only View is required.
type Config struct {
	View   func() *cluster.View
	TLS    *tls.Config
	Logger *slog.Logger
}

// Service is safe for concurrent use.
type Service struct {
	nodes    *nodeapi.Client
	logger   *slog.Logger
	capacity *semaphore.Weighted
}

// NewService returns a Service. It makes no connection yet.
func NewService(config Config) *Service {
	return &Service{
		nodes: nodeapi.NewClient(config.View, config.TLS), logger: cmp.Or(config.Logger, slog.Default()),
		capacity: semaphore.NewWeighted(maxConcurrentReplays),
	}
}

// Close releases idle connections.
func (s *Service) Close() { s.nodes.Close() }

// ServeReplay answers GET /v1/matches/{match}/replay, as package protocol specifies.
func (s *Service) ServeReplay(w http.ResponseWriter, request *http.Request, match cluster.MatchRecord) {
	s.servePlan(w, request, &match, writeMessages)
}

// ServeRecording answers GET /v1/matches/{match}/recording with a video file. A
// file cannot carry an error, so a failure after the first byte aborts the response.
func (s *Service) ServeRecording(w http.ResponseWriter, request *http.Request, match cluster.MatchRecord) {
	s.servePlan(w, request, &match, s.writeFile)
}

// servePlan calls respond, which returns an error only if it has written nothing.
func (s *Service) servePlan(w http.ResponseWriter, request *http.Request, match *cluster.MatchRecord,
	respond func(context.Context, http.ResponseWriter, *plan) error,
) {
	if !s.capacity.TryAcquire(1) {
		httpapi.WriteError(w, protocol.Errorf(protocol.CodeOverloaded, "this coordinator is serving its limit of %d replays", maxConcurrentReplays))
		return
	}
	defer s.capacity.Release(1)
	requested, err := parseInterval(request.URL.Query())
	var planned *plan
	if err == nil {
		planned, err = s.createPlan(request.Context(), match, requested)
	}
	if err == nil {
		w.Header().Set("Cache-Control", "no-store")
		err = respond(request.Context(), w, planned)
	}
	if err != nil {
		httpapi.WriteError(w, err)
	}
}

// interval is a range of timestamps, inclusive at both ends.
type interval struct{ from, to time.Duration }

const unbounded = time.Duration(math.MaxInt64)

func parseInterval(query url.Values) (interval, error) {
	parsed := interval{to: unbounded}
	for name, bound := range map[string]*time.Duration{"from": &parsed.from, "to": &parsed.to} {
		if text := query.Get(name); text != "" {
			var err error
			if *bound, err = time.ParseDuration(text); err != nil || *bound < 0 {
				return parsed, protocol.Errorf(protocol.CodeBadRequest, "%s %.40q must be a duration such as 10s or 1500ms, and not negative", name, text)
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
	writeConfig(config protocol.StreamConfig) error
	writeFrame(frame *protocol.Frame) error
	writeGap(gap protocol.ReplayGap) error
}

// messageWriter is the sink for the length-prefixed format.
type messageWriter struct {
	output     *bufio.Writer
	buffer     []byte
	frameCount int
}

func (m *messageWriter) writeMessage(message protocol.Message) error {
	m.buffer = protocol.AppendPrefixed(m.buffer[:0], message)
	_, err := m.output.Write(m.buffer)
	return err
}

func (m *messageWriter) writeConfig(config protocol.StreamConfig) error {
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

func writeMessages(ctx context.Context, w http.ResponseWriter, planned *plan) error {
	w.Header().Set("Content-Type", protocol.ReplayContentType)
	writer := messageWriter{output: bufio.NewWriterSize(w, outputBufferSize)}
	// The ignored errors mean that the client has disconnected.
	_ = writer.writeMessage(&planned.info)
	_ = writer.output.Flush()
	_ = http.NewResponseController(w).Flush()
	if err := planned.streamEpochs(ctx, &writer); err != nil {
		_ = writer.writeMessage(protocol.AsError(err))
	} else {
		_ = writer.writeMessage(&protocol.ReplayEnd{FrameCount: writer.frameCount})
	}
	_ = writer.output.Flush()
	return nil
}

func (s *Service) writeFile(ctx context.Context, w http.ResponseWriter, planned *plan) error {
	codec, err := planned.checkFile()
	if err != nil {
		return err
	}
	extension, contentType, err := media.GetFileType(codec)
	if err != nil {
		return protocol.Errorf(protocol.CodeBadRequest, "%v", err)
	}
	w.Header().Set("Content-Type", contentType)
	w.Header().Set("Content-Disposition", mime.FormatMediaType("attachment", map[string]string{"filename": planned.info.Match + extension}))
	output := bufio.NewWriterSize(w, outputBufferSize)
	if err := planned.streamEpochs(ctx, &fileWriter{output: output}); err != nil {
		if ctx.Err() == nil {
			s.logger.Warn("recording aborted", "match", planned.info.Match, "error", err)
		}
		panic(http.ErrAbortHandler)
	}
	_ = output.Flush() // fails only if the client has disconnected
	return nil
}
