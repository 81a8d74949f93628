package wsconn

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"net"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"testing"

	"tuvalo.example/spectator/internal/testing/proxytest"
	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

// proxiedHost is in httptest's certificate. Only the test's proxy maps it to an address.
const proxiedHost = "example.com:8082"

func listenAsProxy(t *testing.T, scheme string) (net.Listener, *url.URL) {
	listener := testenv.Must(net.Listen("tcp", "127.0.0.1:0"))(t)
	t.Cleanup(func() { _ = listener.Close() })
	return listener, &url.URL{Scheme: scheme, Host: listener.Addr().String(), User: proxytest.User}
}

func TestMessagesPassEachKindOfProxy(t *testing.T) {
	certificateSource := httptest.NewTLSServer(http.NotFoundHandler())
	certificateSource.Close()
	clientTLS := &tls.Config{RootCAs: x509.NewCertPool()}
	clientTLS.RootCAs.AddCert(certificateSource.Certificate())

	runWithAndWithoutTLS(t, func(f *fixture) {
		scheme, serverAddress, _ := strings.Cut(f.url, "://")
		dialServer := func(address string) (net.Conn, error) {
			if address != proxiedHost {
				return nil, errors.New("unknown host")
			}
			return net.Dial("tcp", serverAddress)
		}
		for proxyScheme, serve := range map[string]func(net.Listener, proxytest.DialTarget){
			"http": proxytest.ServeHTTP, "https": proxytest.ServeHTTP, "socks5": proxytest.ServeSOCKS,
		} {
			listener, proxyURL := listenAsProxy(f.T, proxyScheme)
			if proxyScheme == "https" {
				listener = tls.NewListener(listener, certificateSource.TLS)
			}
			go serve(listener, dialServer)
			client := testenv.Must(DialThroughProxy(f.Context(), proxyURL, scheme+"://"+proxiedHost, clientTLS, []string{protocol.Subprotocol}))(f.T)
			server, message := <-f.accepted, bytes.Repeat([]byte{7}, protocol.MaxMessageSize)
			client.SendBytes(message)
			server.SendBytes(testenv.Must(server.ReadMessage())(f.T))
			if !bytes.Equal(testenv.Must(client.ReadMessage())(f.T), message) {
				f.Errorf("the %s proxy changed the message", proxyScheme)
			}
			client.Reset()
			server.Close()
		}
	})
}

func TestProxyErrorNamesTheProxyButNotItsPassword(t *testing.T) {
	listener, proxyURL := listenAsProxy(t, "http")
	go proxytest.ServeHTTP(listener, func(string) (net.Conn, error) { return nil, errors.New("unknown host") })
	for expected, changedURL := range map[string]url.URL{
		`status "502 Bad Gateway"`: *proxyURL,
		`status "407 Proxy`:        {Scheme: "http", Host: proxyURL.Host, User: url.UserPassword("operator", "other-word")},
		`has the scheme "ftp"`:     {Scheme: "ftp", Host: proxyURL.Host, User: proxyURL.User},
	} {
		_, err := DialThroughProxy(t.Context(), &changedURL, "wss://"+proxiedHost, nil, nil)
		testenv.RequireErrorContains(t, err, expected)
		if !strings.Contains(err.Error(), "proxy "+proxyURL.Host) || strings.Contains(err.Error(), "word") {
			t.Errorf("the error is %q; expected the proxy's address without its password", err)
		}
	}
}

func TestCancellationEndsTheWaitForASilentProxy(t *testing.T) {
	for _, scheme := range []string{"http", "https", "socks5"} {
		listener, proxyURL := listenAsProxy(t, scheme)
		ctx, cancel := context.WithCancel(t.Context())
		accepted := make(chan net.Conn, 1)
		go func() {
			defer cancel()
			connection, err := listener.Accept()
			if accepted <- connection; err == nil {
				_, _ = connection.Read(make([]byte, 1))
			}
		}()
		if _, err := DialThroughProxy(ctx, proxyURL, "wss://"+proxiedHost, nil, nil); !errors.Is(err, context.Canceled) {
			t.Errorf("with a %s proxy, the error is %v; expected context.Canceled", scheme, err)
		}
		_ = (<-accepted).Close()
	}
}
