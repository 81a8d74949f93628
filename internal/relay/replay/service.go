// Package replay serves recordings from a relay. It reads them from their archive nodes, and
// offers them as cached HLS segments, as files and as protocol messages. A response contains
// every saved frame of its range, or fails. See docs/replay.md.
package replay

import (
	"context"
	"crypto/tls"
	"log/slog"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"tuvalo.example/spectator/internal/archive/nodeapi"
	"tuvalo.example/spectator/internal/auth"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/protocol"
)

// These bound the frames that are not counted in the cache yet, and the connections to archive nodes.
// A response holds no connection while it waits for its client.
const (
	maxConcurrentLoads    = 16
	maxConcurrentScans    = 8
	maxConnectionsPerNode = 24
)

// Capacity is the part of the node that live work leaves.
type Capacity interface {
	// CheckCapacity returns a CodeOverloaded error if nothing is left for the request that has ctx.
	CheckCapacity(ctx context.Context) error
	// WaitForCPU returns when the CPU time that sending byteCount bytes would take is spare.
	WaitForCPU(ctx context.Context, byteCount int) error
}

// Config configures a Service. Only TLS and Metrics may be nil.
type Config struct {
	View           func() *cluster.View
	LookupMatch    func(ctx context.Context, id string) (cluster.MatchRecord, error)
	VerifyURLToken func(urlToken string, now time.Time) (auth.URLToken, error)
	Capacity       Capacity
	CacheBytes     int64
	TLS            *tls.Config
	Logger         *slog.Logger
	Metrics        prometheus.Registerer
}

// Service is the http.Handler for protocol.RecordingPath.
type Service struct {
	Config
	logLimiter    rate.Sometimes
	nodes         *nodeapi.Client
	cache         *cache
	loads, scans  *semaphore.Weighted
	downloadCount atomic.Int64
	useCount      prometheus.Counter
	loadCount     prometheus.Counter
	// ctx is that of the work that several requests share. Close cancels it.
	ctx    context.Context
	cancel context.CancelFunc

	mutex      sync.Mutex
	recordings map[recordingKey]*recording
}

// NewService returns a Service. It makes no connection yet.
func NewService(config Config) *Service {
	metrics := promauto.With(config.Metrics)
	s := &Service{
		logLimiter: rate.Sometimes{Interval: time.Second},
		Config:     config,
		nodes:      nodeapi.NewClient(config.View, config.TLS),
		cache:      newCache(config.CacheBytes),
		recordings: map[recordingKey]*recording{},
		loads:      semaphore.NewWeighted(maxConcurrentLoads),
		scans:      semaphore.NewWeighted(maxConcurrentScans),
		useCount: metrics.NewCounter(prometheus.CounterOpts{
			Name: "tuvalo_replay_segment_uses_total", Help: "Segments that replays and downloads needed.",
		}),
		loadCount: metrics.NewCounter(prometheus.CounterOpts{
			Name: "tuvalo_replay_segment_loads_total", Help: "Segments read from archive nodes.",
		}),
	}
	metrics.NewGaugeFunc(prometheus.GaugeOpts{Name: "tuvalo_replay_cache_bytes", Help: "Size of the replay cache."},
		func() float64 { return float64(s.cache.countBytes()) })
	s.nodes.LimitConnections(maxConnectionsPerNode)
	s.ctx, s.cancel = context.WithCancel(context.Background())
	return s
}

// Close stops the shared work and releases idle connections.
func (s *Service) Close() {
	s.cancel()
	s.nodes.Close()
}

// exchange is one request with a valid URL token. Its serve methods return an error only if they have written nothing.
type exchange struct {
	*recording
	writer                  http.ResponseWriter
	request                 *http.Request
	expiresAt, captureLimit time.Time // see auth.URLToken
	wasSignedAfterEnd       bool
	// namesArchives is false for the URL tokens of release 3c65ee8, which do not say whether the match had ended either.
	namesArchives bool
}

func (s *Service) ServeHTTP(w http.ResponseWriter, request *http.Request) {
	if err := s.serveRequest(w, request); err != nil {
		s.writeError(w, request, err)
	}
}

func (s *Service) serveRequest(w http.ResponseWriter, request *http.Request) error {
	path, hasPrefix := strings.CutPrefix(request.URL.Path, protocol.RecordingPath)
	if !hasPrefix || request.Method != http.MethodGet && request.Method != http.MethodHead {
		return protocol.Errorf(protocol.CodeBadRequest,
			"this connection serves only GET and HEAD below %s", protocol.RecordingPath)
	}
	signed, name, _ := strings.Cut(path, "/")
	urlToken, err := s.VerifyURLToken(signed, time.Now())
	if err == nil {
		err = s.Capacity.CheckCapacity(request.Context())
	}
	if err != nil {
		return err
	}
	e := &exchange{
		recording: s.getRecording(signed, urlToken.Match, urlToken.IsUndelayed), writer: w, request: request,
		expiresAt: urlToken.ExpiresAt, captureLimit: urlToken.CaptureLimit, wasSignedAfterEnd: urlToken.Match.IsFinished(),
		namesArchives: len(urlToken.Match.Archives) > 0,
	}
	switch name {
	case "media.m3u8":
		return e.servePlaylist()
	case "index.json":
		return e.serveIndex()
	case "replay":
		return s.runDownload(func() error { return e.serveStream(e.writeMessages) })
	case "recording":
		return s.runDownload(func() error { return e.serveStream(e.writeFile) })
	case "recording.webm":
		return s.runDownload(e.serveWebM)
	case "recording.mp4":
		return s.runDownload(e.serveMovie)
	}
	return e.serveSegment(name)
}

// serveStream reads past the cache, because it returns the payloads unchanged and up to the last saved frame.
func (e *exchange) serveStream(respond func(context.Context, http.ResponseWriter, *plan) error) error {
	requested, err := parseInterval(e.request.URL.Query())
	if err != nil {
		return err
	}
	ctx := e.request.Context()
	planned, err := e.createDecidedPlan(ctx, requested, 0, func(p *plan) bool {
		return p.quorumError != nil || p.match.IsFinished() && p.floor != cluster.FinalFloor
	})
	if err == nil {
		err = e.checkStreamAccess(planned)
	}
	if err != nil {
		return err
	}
	planned.checkExistence = e.newExistenceCheck()
	e.writer.Header().Set("Cache-Control", "no-store")
	return respond(ctx, e.writer, planned)
}

// abortResponse ends a file, which cannot carry an error, so that the client sees it as truncated.
func (s *Service) abortResponse(ctx context.Context, match string, err error) {
	if ctx.Err() == nil {
		s.Logger.Warn("download aborted", "match", match, "error", err)
	}
	panic(http.ErrAbortHandler)
}
