package transport

import (
	"context"
	"crypto/tls"
	"net/url"
	"sync"
	"time"

	"tuvalo.example/spectator/internal/netio/wsconn"
	"tuvalo.example/spectator/internal/node/clock"
	"tuvalo.example/spectator/protocol"
)

// Driver runs one Machine on WebSocket connections and the process clock. It is
// that machine's Transport, and serializes every call into it.
type Driver struct {
	// DiscardsOnClose makes Close reset a connection, so that its unsent bytes do not
	// compete with the next one for the uplink. Stop still flushes them. Set it before Start.
	DiscardsOnClose bool
	// SelectProxy, if it is set before Start, returns the proxy for a WebSocket URL, or nil.
	SelectProxy func(address string) (*url.URL, error)
	tlsConfig   *tls.Config

	mutex       sync.Mutex // guards the machine and every field below
	machine     Machine    // nil before Start and after Stop
	connections map[ConnectionID]*connection
	lastID      ConnectionID
	timer       *time.Timer
	timerDue    time.Duration
}

type connection struct {
	cancelDial context.CancelFunc
	socket     *wsconn.Conn // nil until open
}

// NewDriver returns a driver that dials wss URLs with tlsConfig.
func NewDriver(tlsConfig *tls.Config) *Driver {
	d := &Driver{tlsConfig: tlsConfig, connections: map[ConnectionID]*connection{}, timerDue: Never}
	d.timer = time.AfterFunc(Never, func() {
		d.Do(func(now time.Duration) {
			d.timerDue = Never
			d.machine.Tick(now)
		})
	})
	return d
}

// Start attaches machine and ticks it.
func (d *Driver) Start(machine Machine) {
	d.mutex.Lock()
	d.machine = machine
	d.mutex.Unlock()
	d.Do(machine.Tick)
}

// Do calls action with exclusive access to the machine, unless the driver has
// stopped. It must not be called from the machine's own callbacks.
func (d *Driver) Do(action func(now time.Duration)) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.machine == nil {
		return
	}
	action(clock.Now())
	// A deadline that moved later costs one early Tick instead of a timer update per message.
	if deadline := d.machine.Deadline(); deadline < d.timerDue {
		d.timerDue = deadline
		d.timer.Reset(deadline - clock.Now())
	}
}

// Stop closes every connection. The machine is not called after it returns.
func (d *Driver) Stop() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.machine, d.DiscardsOnClose = nil, false
	d.timer.Stop()
	for id := range d.connections {
		d.Close(id)
	}
}

// Dial implements Transport.
func (d *Driver) Dial(endpoint protocol.Endpoint) ConnectionID {
	return d.startConnection(endpoint, []string{protocol.Subprotocol})
}

// DialSubscribed implements Joiner.
func (d *Driver) DialSubscribed(endpoint protocol.Endpoint, subscribe *protocol.Subscribe) ConnectionID {
	return d.startConnection(endpoint, protocol.ListJoinSubprotocols(subscribe))
}

func (d *Driver) startConnection(endpoint protocol.Endpoint, subprotocols []string) ConnectionID {
	ctx, cancel := context.WithCancel(context.Background())
	d.lastID++
	id := d.lastID
	d.connections[id] = &connection{cancelDial: cancel}
	go func() {
		err := d.runConnection(ctx, id, endpoint.URL, subprotocols)
		d.Do(func(now time.Duration) {
			d.Close(id)
			d.machine.HandleClose(now, id, err)
		})
	}()
	return id
}

// Send implements Transport.
func (d *Driver) Send(id ConnectionID, message []byte) {
	if c := d.connections[id]; c != nil {
		c.socket.SendBytes(message)
	}
}

// Close implements Transport.
func (d *Driver) Close(id ConnectionID) {
	c := d.connections[id]
	if c == nil {
		return
	}
	delete(d.connections, id)
	c.cancelDial()
	if c.socket != nil && d.DiscardsOnClose {
		c.socket.Reset()
	} else if c.socket != nil {
		c.socket.Close()
	}
}

func (d *Driver) dialSocket(ctx context.Context, address string, subprotocols []string) (_ *wsconn.Conn, err error) {
	var proxyURL *url.URL
	if d.SelectProxy != nil {
		if proxyURL, err = d.SelectProxy(address); err != nil {
			return nil, err
		}
	}
	return wsconn.DialThroughProxy(ctx, proxyURL, address, d.tlsConfig, subprotocols)
}

func (d *Driver) runConnection(ctx context.Context, id ConnectionID, address string, subprotocols []string) error {
	socket, err := d.dialSocket(ctx, address, subprotocols)
	if err != nil {
		return err
	}
	defer socket.Close()
	d.Do(func(now time.Duration) {
		if c := d.connections[id]; c != nil {
			c.socket = socket
			d.machine.HandleOpen(now, id)
		}
	})
	for ctx.Err() == nil {
		message, err := socket.ReadMessage()
		if err != nil {
			return err
		}
		d.Do(func(now time.Duration) { d.machine.HandleMessage(now, id, message) })
	}
	return ctx.Err()
}
