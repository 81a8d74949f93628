package httpapi

import (
	"context"
	"crypto/tls"
	"encoding/binary"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httptrace"
	"os"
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

// serveAddressQuery answers one DNS query over TCP with 127.0.0.1 and 127.0.0.2, if it is for type A.
func serveAddressQuery(connection net.Conn) {
	defer connection.Close()
	const headerSize, typeA = 12, 1
	query := make([]byte, 512)
	if _, err := io.ReadAtLeast(connection, query, 2+headerSize); err != nil {
		return
	}
	end := 2 + headerSize
	for query[end] != 0 {
		end += 1 + int(query[end])
	}
	reply := query[2 : end+5] // the header and the question
	copy(reply[2:], "\x81\x80\x00\x01\x00\x00\x00\x00\x00\x00")
	for host := byte(1); host <= 2 && query[end+2] == typeA; host++ {
		reply = append(append(reply, "\xc0\x0c\x00\x01\x00\x01\x00\x00\x00\x00\x00\x04"...), 127, 0, 0, host)
		reply[7] = host // the answer count
	}
	_, _ = connection.Write(append(binary.BigEndian.AppendUint16(nil, uint16(len(reply))), reply...)) // the lookup reports a failure
}

// handshakeTransport dials as a client of NewClient does. Its handshake with pausedAddress times out at once.
type handshakeTransport struct {
	pausedAddress string
	pausedCount   int
}

func (h *handshakeTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	trace := httptrace.ContextClientTrace(request.Context())
	trace.GetConn(request.URL.Host)
	connection, err := dialNode(request.Context(), "tcp", request.URL.Host)
	if err != nil {
		return nil, err
	}
	defer connection.Close()
	if connection.RemoteAddr().String() == h.pausedAddress {
		h.pausedCount++
		trace.TLSHandshakeDone(tls.ConnectionState{}, os.ErrDeadlineExceeded)
		return nil, os.ErrDeadlineExceeded
	}
	return &http.Response{StatusCode: http.StatusNoContent, Body: http.NoBody, Request: request}, nil
}

func TestLaterRequestsDialAPausedAddressOfANameLast(t *testing.T) {
	paused := testenv.Must(net.Listen("tcp", "127.0.0.1:0"))(t)
	defer paused.Close()
	_, port, _ := net.SplitHostPort(paused.Addr().String())
	healthy := testenv.Must(net.Listen("tcp", "127.0.0.2:"+port))(t)
	defer healthy.Close()
	servers := &ServerList{URLs: []string{"https://relays.test.:" + port}}
	servers.addresses.resolver = &net.Resolver{PreferGo: true, Dial: func(context.Context, string, string) (net.Conn, error) {
		clientEnd, serverEnd := net.Pipe()
		go serveAddressQuery(serverEnd)
		return clientEnd, nil
	}}
	transport := &handshakeTransport{pausedAddress: paused.Addr().String()}
	sendRequest := func() {
		request := Request{Client: &http.Client{Transport: transport}, Method: http.MethodGet, Path: "/"}
		testenv.RequireNoError(t, testenv.Must(servers.SendToAny(t.Context(), request))(t).Body.Close())
	}
	for range 3 {
		sendRequest()
	}
	if transport.pausedCount != 1 {
		t.Errorf("the paused address got %d handshakes; expected 1", transport.pausedCount)
	}
	// It resumes, and the other one pauses.
	transport.pausedAddress = healthy.Addr().String()
	sendRequest()
	// It is the only one left.
	transport.pausedAddress = ""
	testenv.RequireNoError(t, healthy.Close())
	sendRequest()
}
