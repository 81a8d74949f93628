package httpapi

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"net"
	"net/http/httptrace"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

// net.Dialer tries a name's next address only if TCP fails, but the kernel of a paused process still accepts connections.

// maxAddressAttempts is how many addresses of one name may time out in their TLS handshake.
const maxAddressAttempts = 3

// selectedAddress is the IP address that replaces the name in a request's new connections to hostPort, but not after a redirect to another.
type selectedAddress struct{ hostPort, ip string }

// addressKey is the context key of a selectedAddress.
type addressKey struct{}

// avoidancePeriod outlasts the requests that were waiting for a connection when a handshake timed out.
const avoidancePeriod = 2 * responseTimeout

var errAvoidedAddress = errors.New("a TLS handshake with this address has timed out recently")

// addressHistory lets the requests of one ServerList learn from each other's handshakes. The zero value is ready to use.
type addressHistory struct {
	// timeoutTimes maps IP:port to the time.Time of its latest handshake timeout.
	timeoutTimes sync.Map
	// resolver is nil except in tests.
	resolver *net.Resolver
}

// historyKey is the context key of an *addressHistory.
type historyKey struct{}

func (h *addressHistory) isAvoided(address string) bool {
	timeoutTime, isFound := h.timeoutTimes.Load(address)
	return isFound && time.Since(timeoutTime.(time.Time)) < avoidancePeriod
}

// dialAddress connects to an avoided address only if no other address of the name accepts the connection.
func (h *addressHistory) dialAddress(ctx context.Context, network, address string) (net.Conn, error) {
	var hasSkipped atomic.Bool
	dialer := net.Dialer{Timeout: connectTimeout, Resolver: h.resolver}
	selectiveDialer := dialer
	selectiveDialer.Control = func(_, resolved string, _ syscall.RawConn) error {
		if h.isAvoided(resolved) {
			hasSkipped.Store(true)
			return errAvoidedAddress
		}
		return nil
	}
	connection, err := selectiveDialer.DialContext(ctx, network, address)
	if err != nil && hasSkipped.Load() {
		return dialer.DialContext(ctx, network, address)
	}
	return connection, err
}

func dialNode(ctx context.Context, network, address string) (net.Conn, error) {
	if selected, _ := ctx.Value(addressKey{}).(selectedAddress); selected.hostPort == address {
		_, port, _ := net.SplitHostPort(address) // net/http always adds one
		address = net.JoinHostPort(selected.ip, port)
	}
	history, _ := ctx.Value(historyKey{}).(*addressHistory)
	return cmp.Or(history, new(addressHistory)).dialAddress(ctx, network, address)
}

// addressTrace observes the connections of one request to one name.
type addressTrace struct {
	mutex          sync.Mutex
	hostPort       string // of the latest request, which a redirect changes
	resolved       []net.IPAddr
	dialed         []string
	connected      string // the IP:port of the latest connection
	handshakeError error
}

func (a *addressTrace) attachToContext(ctx context.Context, history *addressHistory) context.Context {
	withLock := func(action func()) {
		a.mutex.Lock()
		defer a.mutex.Unlock()
		action()
	}
	return httptrace.WithClientTrace(context.WithValue(ctx, historyKey{}, history), &httptrace.ClientTrace{
		GetConn: func(hostPort string) { withLock(func() { a.hostPort = hostPort }) },
		DNSDone: func(info httptrace.DNSDoneInfo) { withLock(func() { a.resolved = info.Addrs }) },
		ConnectStart: func(_, address string) {
			host, _, _ := net.SplitHostPort(address) // the dialer has joined them
			withLock(func() { a.dialed = append(a.dialed, host) })
		},
		ConnectDone: func(_, address string, err error) {
			host, _, _ := net.SplitHostPort(address)
			withLock(func() {
				if err == nil {
					a.connected = address
				} else if errors.Is(err, errAvoidedAddress) { // it was skipped, so a later attempt may select it
					a.dialed = slices.DeleteFunc(a.dialed, func(dialed string) bool { return dialed == host })
				}
			})
		},
		TLSHandshakeDone: func(_ tls.ConnectionState, err error) {
			withLock(func() {
				if a.handshakeError = err; isTimeout(err) {
					history.timeoutTimes.Store(a.connected, time.Now())
				}
			})
		},
	})
}

func isTimeout(err error) bool {
	netError, isNetError := errors.AsType[net.Error](err)
	return isNetError && netError.Timeout()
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
	if !isTimeout(a.handshakeError) {
		return selectedAddress{}
	}
	for _, address := range a.resolved {
		if !slices.Contains(a.dialed, address.String()) {
			return selectedAddress{a.hostPort, address.String()}
		}
	}
	return selectedAddress{}
}
