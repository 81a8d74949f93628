package node

import (
	"context"
	"io"
	"log/slog"
	"sync"
	"sync/atomic"

	"golang.org/x/time/rate"
)

// Each log message has its own rate limit, so that a client that provokes one
// can neither fill the disk nor hide the others.
const (
	logRecordsPerSecond = 20
	logRecordBurst      = 2000 // one record per match at the target size
)

// LogConfig holds the logging flags.
type LogConfig struct {
	LogLevel  slog.Level `default:"info" help:"Least severe level to log: debug, info, warn or error."`
	LogFormat string     `default:"json" enum:"json,text" help:"Log format: json or text."`
}

// NewLogger returns a logger that writes to output. Its messages must be constants,
// with values in attributes.
func (c LogConfig) NewLogger(output io.Writer) *slog.Logger {
	options := &slog.HandlerOptions{Level: c.LogLevel}
	var handler slog.Handler = slog.NewJSONHandler(output, options)
	if c.LogFormat == "text" {
		handler = slog.NewTextHandler(output, options)
	}
	return slog.New(rateLimitedHandler{Handler: handler, limits: new(sync.Map)})
}

type rateLimitedHandler struct {
	slog.Handler
	limits *sync.Map // message to *messageLimit
}

type messageLimit struct {
	limiter         *rate.Limiter
	suppressedCount atomic.Int64
}

func (h rateLimitedHandler) Handle(ctx context.Context, record slog.Record) error {
	entry, _ := h.limits.LoadOrStore(record.Message, &messageLimit{limiter: rate.NewLimiter(logRecordsPerSecond, logRecordBurst)})
	limit := entry.(*messageLimit)
	if record.Level > slog.LevelDebug && !limit.limiter.Allow() {
		limit.suppressedCount.Add(1)
		return nil
	}
	if count := limit.suppressedCount.Swap(0); count > 0 {
		record = record.Clone()
		record.AddAttrs(slog.Int64("suppressed_count", count))
	}
	return h.Handler.Handle(ctx, record)
}

func (h rateLimitedHandler) WithAttrs(attributes []slog.Attr) slog.Handler {
	return rateLimitedHandler{Handler: h.Handler.WithAttrs(attributes), limits: h.limits}
}

func (h rateLimitedHandler) WithGroup(name string) slog.Handler {
	return rateLimitedHandler{Handler: h.Handler.WithGroup(name), limits: h.limits}
}
