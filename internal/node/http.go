package node

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"log"
	"log/slog"
	"net"
	"net/http"
	"net/url"
	"strings"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"tuvalo.example/spectator/internal/auth"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/cluster/membership"
	"tuvalo.example/spectator/internal/netio/httpapi"
	"tuvalo.example/spectator/protocol"
)

// Limits of the HTTP listeners. docs/limits.md lists them.
const (
	// requestTimeout applies to the TLS handshake, and again to reading a request.
	requestTimeout = 10 * time.Second
	idleTimeout    = time.Minute
	// WriteStallTimeout applies to each write, so that a long replay is not cut off.
	WriteStallTimeout    = time.Minute
	maxHeaderSize        = 16 << 10
	maxPublicConnections = 16384
	// shutdownTimeout is how long requests in progress may run after a drain starts.
	shutdownTimeout = 2 * time.Second
	// preflightMaxAgeSeconds is the longest that Chromium accepts.
	preflightMaxAgeSeconds = "7200"
)

// ServePublicHTTP serves clients on listener until ctx is cancelled, with limits, the Host and Origin
// checks and CORS. It may be called once.
func (rt *Runtime) ServePublicHTTP(ctx context.Context, handler http.Handler, tlsConfig *tls.Config, listener net.Listener) error {
	server := rt.newClientFacingServer(rt.Security, allowCrossOrigin(handler), maxPublicConnections)
	requestCount := promauto.With(rt.Metrics).NewCounterVec(prometheus.CounterOpts{
		Name: "tuvalo_http_requests_total", Help: "Requests to the public HTTP API, by status code.",
	}, []string{"code"})
	server.Handler = promhttp.InstrumentHandlerCounter(requestCount, server.Handler)
	return serveHTTP(ctx, server, tlsConfig, listener)
}

// ServeInternalHTTP serves handler on InternalListener, with mutual TLS, until ctx is cancelled. It refuses
// the requests of other clusters and of other cluster versions.
func (rt *Runtime) ServeInternalHTTP(ctx context.Context, handler http.Handler) error {
	server := rt.newServer(rt.Security, http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		if err := rt.checkPeer(w, request); err != nil {
			httpapi.WriteError(w, err)
			return
		}
		handler.ServeHTTP(w, request)
	}))
	return serveHTTP(ctx, server, rt.Security.InternalServerTLS(), rt.InternalListener)
}

func (rt *Runtime) checkPeer(w http.ResponseWriter, request *http.Request) error {
	isCoordinator := rt.Self.Role == cluster.RoleCoordinator
	if isCoordinator && !strings.HasPrefix(request.URL.Path, "/internal/") {
		return nil // etcd's own requests state neither a version nor a cluster
	}
	if err := membership.CheckPeerVersion(w, request); err != nil {
		rt.Logger.Warn("refused a node of another cluster version", "address", request.RemoteAddr, "error", err)
		return err
	}
	peer := cluster.Identity(request.URL.Query().Get(cluster.IdentityParameter))
	if isCoordinator {
		return rt.Identities.CheckMember(peer)
	}
	return rt.Identities.CheckPeer(peer)
}

func (rt *Runtime) newServer(security *auth.Security, handler http.Handler) *http.Server {
	return &http.Server{
		Handler:           limitHeaderSize(checkRequestSource(security, handler)),
		ReadHeaderTimeout: requestTimeout,
		IdleTimeout:       idleTimeout,
		MaxHeaderBytes:    maxHeaderSize,
		ErrorLog:          log.New(serverLogWriter{rt.Logger}, "", 0),
	}
}

// newClientFacingServer adds the limits for clients that are not nodes of the cluster.
func (rt *Runtime) newClientFacingServer(security *auth.Security, handler http.Handler, maxConnections int) *http.Server {
	server := rt.newServer(security, http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		handler.ServeHTTP(deadlineWriter{w}, request)
	}))
	server.ReadTimeout = requestTimeout
	server.WriteTimeout = WriteStallTimeout
	server.ConnContext = func(ctx context.Context, connection net.Conn) context.Context {
		return context.WithValue(ctx, connectionKey{}, &clientConnection{socket: connection})
	}
	server.ConnState = limitConnections(maxConnections)
	return server
}

type connectionKey struct{}

type clientConnection struct {
	socket net.Conn
	// hasUsedHandshakeTurn is true once PublicServer.Deprioritize has seen a request of the connection.
	hasUsedHandshakeTurn atomic.Bool
}

// GetConnection returns the connection of the client's request that has ctx.
func GetConnection(ctx context.Context) net.Conn {
	return ctx.Value(connectionKey{}).(*clientConnection).socket
}

// serveHTTP speaks only HTTP/1.1, because WebSocket handlers take over the connection.
func serveHTTP(ctx context.Context, server *http.Server, tlsConfig *tls.Config, listener net.Listener) error {
	if tlsConfig != nil {
		listener = tls.NewListener(listener, tlsConfig)
	}
	result := make(chan error, 1)
	go func() { result <- server.Serve(listener) }()
	select {
	case err := <-result:
		return err
	case <-ctx.Done():
	}
	shutdownContext, cancel := context.WithTimeout(context.WithoutCancel(ctx), shutdownTimeout)
	defer cancel()
	if server.Shutdown(shutdownContext) != nil {
		server.Close()
	}
	return nil
}

// limitHeaderSize enforces maxHeaderSize, because net/http reads up to 8 KiB beyond Server.MaxHeaderBytes.
func limitHeaderSize(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		if size := getHeaderSize(request); size > maxHeaderSize {
			w.Header().Set("Connection", "close")
			message := fmt.Sprintf("the request line and headers have %d bytes; the limit is %d", size, maxHeaderSize)
			http.Error(w, message, http.StatusRequestHeaderFieldsTooLarge)
			return
		}
		next.ServeHTTP(w, request)
	})
}

// getHeaderSize returns the bytes before the body of request, counting one space before each field's value.
func getHeaderSize(request *http.Request) int {
	size := len(request.Method) + len(request.RequestURI) + len(request.Proto) + len("  \r\n\r\n")
	addField := func(name string, values ...string) {
		for _, value := range values {
			size += len(name) + len(value) + len(": \r\n")
		}
	}
	// net/http removes these two from request.Header.
	addField("Host", request.Host)
	addField("Transfer-Encoding", request.TransferEncoding...)
	for name, values := range request.Header {
		addField(name, values...)
	}
	return size
}

func checkRequestSource(security *auth.Security, next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		w.Header().Set("X-Content-Type-Options", "nosniff")
		err := security.CheckRequest(request.Host, getPageOrigin(request))
		if err == nil && !security.HasCredentials() && isEmbeddedByOtherSite(request.Header) {
			err = protocol.Errorf(protocol.CodeForbidden, "a cross-site request needs a loopback Origin header, because this node has no credentials")
		}
		if err != nil {
			httpapi.WriteError(w, err)
			return
		}
		next.ServeHTTP(w, request)
	})
}

// getPageOrigin returns the Origin header, or the Referer header for a read of a recording whose Origin is "null". A browser
// sends that after a coordinator's redirect to a relay. A page can omit its Referer, but cannot name another origin in it.
func getPageOrigin(request *http.Request) string {
	origin := request.Header.Get("Origin")
	isRead := request.Method == http.MethodGet || request.Method == http.MethodHead || request.Method == http.MethodOptions
	if origin == "null" && isRead && strings.HasPrefix(request.URL.Path, protocol.RecordingPath) {
		return cmp.Or(request.Referer(), origin)
	}
	return origin
}

// isEmbeddedByOtherSite detects the requests that browsers send without an Origin
// header: another site's iframe, script or video element. A link passes.
func isEmbeddedByOtherSite(header http.Header) bool {
	// After a redirect to another port, Firefox also calls the video of a loopback page cross-site.
	if page, err := url.Parse(header.Get("Referer")); err == nil && header.Get("Sec-Fetch-Dest") == "video" && auth.IsLoopbackHost(page.Hostname()) {
		return false
	}
	return header.Get("Origin") == "" && header.Get("Sec-Fetch-Site") == "cross-site" &&
		header.Get("Sec-Fetch-Dest") != "document"
}

// allowCrossOrigin lets every origin that passed checkRequestSource read
// responses. The API uses no cookies, so an origin gains only what its token permits.
func allowCrossOrigin(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		header := w.Header()
		header.Set("Access-Control-Allow-Origin", "*")
		header.Set("Access-Control-Expose-Headers", "*")
		if request.Method != http.MethodOptions {
			next.ServeHTTP(w, request)
			return
		}
		header.Set("Access-Control-Allow-Methods", "GET, HEAD, POST, DELETE")
		header.Set("Access-Control-Allow-Headers", "Authorization, Content-Type, Range, If-Range, If-None-Match")
		header.Set("Access-Control-Max-Age", preflightMaxAgeSeconds)
		w.WriteHeader(http.StatusNoContent)
	})
}

// deadlineWriter extends the write deadline before each write.
type deadlineWriter struct{ http.ResponseWriter }

func (w deadlineWriter) Write(data []byte) (int, error) {
	if err := http.NewResponseController(w.ResponseWriter).SetWriteDeadline(time.Now().Add(WriteStallTimeout)); err != nil {
		return 0, err
	}
	return w.ResponseWriter.Write(data)
}

// Unwrap gives http.ResponseController access to Flush and Hijack.
func (w deadlineWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }

// serverLogWriter receives net/http's own messages. Any client can cause a failed
// handshake, so those are logged at debug level; the rest are panics and accept errors.
type serverLogWriter struct{ logger *slog.Logger }

func (w serverLogWriter) Write(line []byte) (int, error) {
	level := slog.LevelError
	if bytes.HasPrefix(line, []byte("http: TLS handshake error")) {
		level = slog.LevelDebug
	}
	w.logger.Log(context.Background(), level, "HTTP server error", "error", string(bytes.TrimSpace(line)))
	return len(line), nil
}
