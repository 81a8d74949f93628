package wsconn

import (
	"bufio"
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"net/http"
	neturl "net/url"
	"slices"
	"strings"

	"github.com/gobwas/ws"

	"tuvalo.example/spectator/internal/netio/proxy"
	"tuvalo.example/spectator/internal/netio/rawsocket"
	"tuvalo.example/spectator/internal/netio/wsframe"
	"tuvalo.example/spectator/protocol"
)

const (
	// maxQueuedBytes bounds the write queue. It exceeds a publisher's largest resend.
	maxQueuedBytes = 96 << 20
	// maxServerQueuedBytes bounds the write queue of an accepted connection, which
	// carries only control messages.
	maxServerQueuedBytes = 256 << 10
)

// Dial opens a connection to a ws or wss URL.
func Dial(ctx context.Context, url string, tlsConfig *tls.Config) (*Conn, error) {
	return DialSubprotocols(ctx, url, tlsConfig, []string{protocol.Subprotocol})
}

// DialSubprotocols is Dial with another offer than protocol.Subprotocol.
func DialSubprotocols(ctx context.Context, url string, tlsConfig *tls.Config, subprotocols []string) (*Conn, error) {
	return DialThroughProxy(ctx, nil, url, tlsConfig, subprotocols)
}

// DialThroughProxy is DialSubprotocols through the proxy at proxyURL, unless that is nil.
func DialThroughProxy(ctx context.Context, proxyURL *neturl.URL, url string, tlsConfig *tls.Config, subprotocols []string) (*Conn, error) {
	dialer := ws.Dialer{Protocols: subprotocols, TLSConfig: tlsConfig, NetDial: new(rawsocket.Dialer).DialContext}
	if proxyURL != nil {
		dialer.NetDial = proxy.Tunnel{URL: proxyURL, TLS: tlsConfig, DialProxy: dialer.NetDial}.DialContext
	}
	stream, buffered, _, err := dialer.Dial(ctx, url)
	if err != nil {
		return nil, fmt.Errorf("connect to %s: %w", url, err)
	}
	return newConn(stream, buffered, ws.StateClientSide, maxQueuedBytes)
}

// CheckSubprotocol returns a CodeUnsupportedVersion error unless request offers
// protocol.Subprotocol.
func CheckSubprotocol(request *http.Request) error {
	offered := strings.Join(request.Header.Values("Sec-WebSocket-Protocol"), ",")
	if !slices.Contains(strings.Fields(strings.ReplaceAll(offered, ",", " ")), protocol.Subprotocol) {
		return protocol.Errorf(protocol.CodeUnsupportedVersion, "the WebSocket subprotocol must be %s", protocol.Subprotocol)
	}
	return nil
}

// Upgrade takes over an HTTP request that arrived through a rawsocket.Listener. On
// error it has already written the response.
func Upgrade(writer http.ResponseWriter, request *http.Request) (*Conn, error) {
	upgrader := ws.HTTPUpgrader{Protocol: func(name string) bool { return name == protocol.Subprotocol }}
	stream, buffered, _, err := upgrader.Upgrade(request, writer)
	if err != nil {
		if stream != nil {
			_ = stream.Close()
		}
		return nil, fmt.Errorf("upgrade to WebSocket: %w", err)
	}
	return newConn(stream, buffered.Reader, ws.StateServerSide, maxServerQueuedBytes)
}

// newConn takes over the input that the handshake left in buffered, which may be nil.
func newConn(stream net.Conn, buffered *bufio.Reader, side ws.State, queueLimit int) (*Conn, error) {
	underlying := removeTLS(stream)
	socket, ok := underlying.(*rawsocket.Conn)
	if !ok {
		_ = stream.Close()
		return nil, fmt.Errorf("the connection is a %T; expected a *rawsocket.Conn", underlying)
	}
	socket.EnableWriteQueue(queueLimit)
	c := &Conn{stream: stream, socket: socket, side: side, decoder: wsframe.NewDecoder(side, protocol.MaxMessageSize), limiter: newFrameLimiter()}
	if buffered != nil {
		input, _ := buffered.Peek(buffered.Buffered()) // reads nothing, so it cannot fail
		c.decoder.AddInput(input)
		c.decoder.RetainInput()
	}
	return c, nil
}

// removeTLS returns the connection beneath all TLS layers of stream. An https proxy adds a second one.
func removeTLS(stream net.Conn) net.Conn {
	if encrypted, ok := stream.(*tls.Conn); ok {
		return removeTLS(encrypted.NetConn())
	}
	return stream
}
