package proxy

import (
	"bufio"
	"cmp"
	"context"
	"crypto/tls"
	"encoding/base64"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"

	socks "golang.org/x/net/proxy"
)

const maxConnectResponseSize = 64 << 10

// defaultPorts has the schemes that net/http supports.
var defaultPorts = map[string]string{"http": "80", "https": "443", "socks5": "1080", "socks5h": "1080"}

// Tunnel connects through a proxy. It exists because net/http does not hand out the socket of its own tunnels.
type Tunnel struct {
	URL *url.URL
	// TLS verifies an https proxy. It may be nil.
	TLS *tls.Config
	// DialProxy opens the TCP connection to the proxy.
	DialProxy func(ctx context.Context, network, address string) (net.Conn, error)
}

// DialContext returns the connection from DialProxy, or a tls.Conn over it, once it leads to address.
func (t Tunnel) DialContext(ctx context.Context, network, address string) (net.Conn, error) {
	port, isSupported := defaultPorts[t.URL.Scheme]
	if !isSupported {
		return nil, fmt.Errorf("proxy %s has the scheme %q; expected http, https, socks5 or socks5h", t.URL.Host, t.URL.Scheme)
	}
	socket, err := t.DialProxy(ctx, network, net.JoinHostPort(t.URL.Hostname(), cmp.Or(t.URL.Port(), port)))
	if err != nil {
		return nil, fmt.Errorf("proxy %s: %w", t.URL.Host, err)
	}
	stopCancellation := context.AfterFunc(ctx, func() { _ = socket.Close() })
	stream, err := t.openTunnel(socket, network, address)
	if !stopCancellation() {
		err = ctx.Err()
	}
	if err != nil {
		_ = socket.Close()
		return nil, fmt.Errorf("proxy %s: %w", t.URL.Host, err)
	}
	return stream, nil
}

func (t Tunnel) openTunnel(socket net.Conn, network, address string) (net.Conn, error) {
	switch t.URL.Scheme {
	case "http":
		return socket, t.sendConnect(socket, address)
	case "https":
		config := cmp.Or(t.TLS.Clone(), new(tls.Config))
		config.ServerName, config.NextProtos = cmp.Or(config.ServerName, t.URL.Hostname()), nil
		stream := tls.Client(socket, config)
		return stream, t.sendConnect(stream, address)
	}
	dialer, err := socks.FromURL(t.URL, connectedDialer{socket})
	if err == nil {
		_, err = dialer.Dial(network, address)
	}
	return socket, err
}

// sendConnect may read ahead, because a server of TLS or HTTP sends nothing before its client does.
func (t Tunnel) sendConnect(stream net.Conn, address string) error {
	request := &http.Request{Method: http.MethodConnect, URL: &url.URL{Opaque: address}, Host: address, Header: http.Header{}}
	if user := t.URL.User; user != nil {
		password, _ := user.Password()
		request.Header.Set("Proxy-Authorization", "Basic "+base64.StdEncoding.EncodeToString([]byte(user.Username()+":"+password)))
	}
	if err := request.Write(stream); err != nil {
		return err
	}
	response, err := http.ReadResponse(bufio.NewReader(io.LimitReader(stream, maxConnectResponseSize)), request)
	if err != nil {
		return err
	}
	return checkConnectResponse(request, response) // the body of a success is the tunnel, so it is not closed
}

func checkConnectResponse(request *http.Request, response *http.Response) error {
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("CONNECT %s was refused with status %.100q; check HTTPS_PROXY and NO_PROXY", request.Host, response.Status)
	}
	return nil
}

// connectedDialer gives an open connection to the SOCKS client.
type connectedDialer struct{ socket net.Conn }

func (d connectedDialer) Dial(string, string) (net.Conn, error) { return d.socket, nil }
