//go:build !linux

package wsconn

import "time"

// Loop reads each connection on the goroutine that calls Serve. Only Linux has an event loop.
type Loop struct{}

// NewLoop returns a Loop.
func NewLoop() (*Loop, error) { return new(Loop), nil }

// Close does nothing.
func (*Loop) Close() {}

// GetReadDelay returns 0.
func (*Loop) GetReadDelay() time.Duration { return 0 }

// Serve passes the messages of c to handle until that fails, c is closed or fails, or
// no message arrives for idleTimeout.
func (*Loop) Serve(c *Conn, idleTimeout time.Duration, handle MessageHandler) error {
	for {
		if err := c.SetReadDeadline(time.Now().Add(idleTimeout)); err != nil {
			return err
		}
		message, err := c.ReadMessage()
		if err == nil {
			err = handle(message)
		}
		if err != nil {
			return err
		}
	}
}
