package gateway

import (
	"crypto/rand"
	"crypto/tls"
	"io"
	"net/http"
	"net/url"
	"strings"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"tuvalo.example/spectator/internal/auth"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/joins"
	"tuvalo.example/spectator/internal/joins/snapshot"
	"tuvalo.example/spectator/internal/netio/httpapi"
	"tuvalo.example/spectator/internal/node"
	"tuvalo.example/spectator/protocol"
)

const (
	// maxConnectionsPerCoordinator bounds, for each of a forwarder's clients, the handshakes and
	// the concurrent requests that any audience can cause through one relay.
	maxConnectionsPerCoordinator = 8
	// A body is held in memory, to be sent to several coordinators. Only a restore needs a large one.
	maxBodySize      = 8 << 10
	maxAdminBodySize = 8 << 20
)

// forwarder passes API requests to any coordinator, because a redirect would drop their Authorization header.
type forwarder struct {
	runtime      *node.Runtime
	coordinators *httpapi.ServerList
	// peerClients reach the coordinators through another relay.
	coordinatorClients, peerClients clientPair
	requestCount                    prometheus.Counter
}

// clientPair keeps the requests of encoders and operators from waiting for the connections of the audience.
type clientPair struct{ audience, priority *http.Client }

func newClientPair(tlsConfig *tls.Config, wrapTransport func(*http.Transport) http.RoundTripper) clientPair {
	newClient := func() *http.Client {
		httpClient := httpapi.NewResettingClient(tlsConfig.Clone())
		transport := httpClient.Transport.(*http.Transport)
		transport.MaxConnsPerHost = maxConnectionsPerCoordinator
		httpClient.Transport = wrapTransport(transport)
		httpClient.CheckRedirect = func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }
		return httpClient
	}
	return clientPair{newClient(), newClient()}
}

func newForwarder(runtime *node.Runtime) *forwarder {
	return &forwarder{
		runtime: runtime, coordinators: httpapi.NewRandomServerList(runtime.Coordinators),
		coordinatorClients: newClientPair(runtime.Security.InternalClientTLS(cluster.RoleCoordinator),
			func(transport *http.Transport) http.RoundTripper {
				return forwardingTransport{transport, runtime.Self.Cluster}
			}),
		peerClients: newClientPair(runtime.Security.PublicClientTLS(),
			func(transport *http.Transport) http.RoundTripper { return transport }),
		requestCount: promauto.With(runtime.Metrics).NewCounter(prometheus.CounterOpts{
			Name: "tuvalo_relay_forwarded_requests_total", Help: "API requests that the relay passed to a coordinator.",
		}),
	}
}

func (f *forwarder) closeIdleConnections() {
	for _, clients := range []clientPair{f.coordinatorClients, f.peerClients} {
		clients.audience.CloseIdleConnections()
		clients.priority.CloseIdleConnections()
	}
}

// serveRequest asks the relay at peerURL, or the coordinators if peerURL is empty.
func (f *forwarder) serveRequest(w http.ResponseWriter, request *http.Request, peerURL string) {
	f.requestCount.Inc()
	response, err := f.forwardRequest(request, peerURL)
	if err != nil {
		httpapi.WriteError(w, err)
		return
	}
	defer response.Body.Close()
	for _, name := range []string{"Content-Type", "Cache-Control", "Location", protocol.MatchVersionHeader, protocol.StaleHeader} {
		w.Header()[name] = response.Header[name]
	}
	w.WriteHeader(response.StatusCode)
	if _, err := io.Copy(w, response.Body); err != nil {
		panic(http.ErrAbortHandler) // or the client would take a truncated response for a whole one
	}
}

func (f *forwarder) forwardRequest(request *http.Request, peerURL string) (*http.Response, error) {
	target := url.URL{Path: request.URL.Path, RawPath: request.URL.RawPath}
	query := request.URL.Query()
	if strings.HasSuffix(target.Path, "/publish") && query.Get("request_id") == "" {
		query.Set("request_id", rand.Text()) // makes it idempotent, as SendToAny requires
	}
	if site := f.runtime.Self.Site; site != "" && !query.Has(joins.RelaySiteParameter) {
		query.Set(joins.RelaySiteParameter, site)
	}
	query.Del(cluster.IdentityParameter)
	query.Del(cluster.VersionParameter)
	target.RawQuery = query.Encode()
	servers, clients := f.coordinators, f.coordinatorClients
	if peerURL != "" {
		servers, clients = &httpapi.ServerList{URLs: []string{peerURL}}, f.peerClients
	}
	forwarded := httpapi.Request{
		Client: clients.priority, Method: request.Method, Path: target.String(), Token: httpapi.BearerToken(request),
	}
	forwarded.RequireSenderRevision()
	if !forwarded.HasPriority() {
		forwarded.Client = clients.audience
	}
	var err error
	forwarded.Body, err = f.readBody(request)
	if err != nil {
		return nil, err
	}
	response, err := servers.SendToAny(request.Context(), forwarded)
	if httpapi.IsConnectionError(err) { // its text has internal addresses
		f.runtime.Logger.Debug("cannot forward a request", "error", err)
		err = protocol.Errorf(protocol.CodeUnavailable,
			"the request needs a coordinator, and none answers relay %s", f.runtime.Self.ID)
	}
	return response, err
}

func (f *forwarder) readBody(request *http.Request) ([]byte, error) {
	maxSize := int64(maxBodySize)
	if request.ContentLength != 0 &&
		f.runtime.Security.VerifyToken(httpapi.BearerToken(request), auth.ScopeAdmin, auth.AnyMatch) == nil {
		maxSize = maxAdminBodySize
	}
	body, err := io.ReadAll(http.MaxBytesReader(nil, request.Body, maxSize))
	if err != nil {
		err = protocol.Errorf(protocol.CodeBadRequest,
			"with this token, a request body has at most %d bytes: %v", maxSize, err)
	}
	return body, err
}

// forwardingTransport sends a request for a coordinator's internal URL to snapshot.ForwardPrefix.
type forwardingTransport struct {
	*http.Transport
	identity cluster.Identity
}

func (t forwardingTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	internalURL := request.URL.Scheme + "://" + request.URL.Host
	address, err := url.Parse(t.identity.AddToURL(internalURL + snapshot.ForwardPrefix + request.URL.RequestURI()))
	if err != nil {
		return nil, err
	}
	request = request.Clone(request.Context())
	request.URL = address
	return t.Transport.RoundTrip(request)
}
