package httpapi

import (
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httptrace"
	"testing"
	"time"

	"tuvalo.example/spectator/internal/testing/testenv"
)

// resolvingTransport reports several addresses for every name, and connects to the first.
type resolvingTransport struct {
	http.RoundTripper
	addresses []net.IPAddr
}

func (r resolvingTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	if trace := httptrace.ContextClientTrace(request.Context()); trace.DNSDone != nil {
		trace.DNSDone(httptrace.DNSDoneInfo{Addrs: r.addresses})
	}
	return r.RoundTripper.RoundTrip(request)
}

// The kernel of a paused process accepts connections, as a listener does that nobody serves.
func TestSendToAnyLeavesAPausedAddressOfAName(t *testing.T) {
	t.Parallel()
	paused := testenv.Must(net.Listen("tcp", "127.0.0.1:0"))(t)
	defer paused.Close()
	_, port, _ := net.SplitHostPort(paused.Addr().String())
	// A redirect to another host must not go to the address that was selected for the first.
	target := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusNoContent) }))
	defer target.Close()
	healthy := httptest.NewUnstartedServer(http.RedirectHandler(target.URL, http.StatusTemporaryRedirect))
	testenv.RequireNoError(t, healthy.Listener.Close())
	healthy.Listener = testenv.Must(net.Listen("tcp", "127.0.0.2:"+port))(t)
	healthy.StartTLS()
	defer healthy.Close()

	client := NewResettingClient(healthy.Client().Transport.(*http.Transport).TLSClientConfig)
	defer client.CloseIdleConnections()
	client.Transport.(*http.Transport).TLSHandshakeTimeout = 2 * time.Second
	client.Transport = resolvingTransport{client.Transport, []net.IPAddr{{IP: net.IPv4(127, 0, 0, 1)}, {IP: net.IPv4(127, 0, 0, 2)}}}
	servers := &ServerList{URLs: []string{"https://" + paused.Addr().String()}}
	response := testenv.Must(servers.SendToAny(t.Context(), Request{Client: client, Method: http.MethodGet, Path: "/"}))(t)
	testenv.RequireNoError(t, response.Body.Close())
}
