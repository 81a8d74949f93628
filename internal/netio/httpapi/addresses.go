package httpapi

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"net/http/httptrace"
	"slices"
	"sync"
)

// net.Dialer tries a name's next address only if TCP fails, but the kernel of a paused process still accepts connections.

// maxAddressAttempts is how many addresses of one name may time out in their TLS handshake.
const maxAddressAttempts = 3

// selectedAddress is the IP address that replaces the name in a request's new connections to hostPort, but not after a redirect to another.
type selectedAddress struct{ hostPort, ip string }

// addressKey is the context key of a selectedAddress.
type addressKey struct{}

func dialNode(ctx context.Context, network, address string) (net.Conn, error) {
	if selected, _ := ctx.Value(addressKey{}).(selectedAddress); selected.hostPort == address {
		_, port, _ := net.SplitHostPort(address) // net/http always adds one
		address = net.JoinHostPort(selected.ip, port)
	}
	return (&net.Dialer{Timeout: connectTimeout}).DialContext(ctx, network, address)
}

// addressTrace observes the connections of one request to one name.
type addressTrace struct {
	mutex          sync.Mutex
	hostPort       string // of the latest request, which a redirect changes
	resolved       []net.IPAddr
	dialed         []string
	handshakeError error
}

func (a *addressTrace) attachToContext(ctx context.Context) context.Context {
	withLock := func(action func()) {
		a.mutex.Lock()
		defer a.mutex.Unlock()
		action()
	}
	return httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{
		GetConn: func(hostPort string) { withLock(func() { a.hostPort = hostPort }) },
		DNSDone: func(info httptrace.DNSDoneInfo) { withLock(func() { a.resolved = info.Addrs }) },
		ConnectStart: func(_, address string) {
			host, _, _ := net.SplitHostPort(address) // the dialer has joined them
			withLock(func() { a.dialed = append(a.dialed, host) })
		},
		TLSHandshakeDone: func(_ tls.ConnectionState, err error) { withLock(func() { a.handshakeError = err }) },
	})
}

func (a *addressTrace) getHandshakeError() error {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.handshakeError
}

// selectNextAddress returns an address that has not been dialed if the latest handshake has timed out, and otherwise zero.
func (a *addressTrace) selectNextAddress() selectedAddress {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if timeout, isNetError := errors.AsType[net.Error](a.handshakeError); !isNetError || !timeout.Timeout() {
		return selectedAddress{}
	}
	for _, address := range a.resolved {
		if !slices.Contains(a.dialed, address.String()) {
			return selectedAddress{a.hostPort, address.String()}
		}
	}
	return selectedAddress{}
}
