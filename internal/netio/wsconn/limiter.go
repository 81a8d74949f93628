package wsconn

import (
	"github.com/gobwas/ws"
	"golang.org/x/time/rate"

	"tuvalo.example/spectator/protocol"
)

// Limits of an accepted connection. docs/limits.md lists them.
const (
	// burstSeconds is the longest stall whose input a publisher sends at once.
	burstSeconds = 30
	// maxControlRate is far above the keep-alive rate of WebSocket libraries.
	maxControlRate  = 20
	maxControlBurst = maxControlRate * burstSeconds
	// maxFragmentRate allows the highest bitrate in fragments of 1 KiB.
	maxFragmentRate  = protocol.MaxBitrateKbps * 1000 / 8 / 1024
	maxFragmentBurst = maxFragmentRate * burstSeconds
)

// frameLimiter limits the WebSocket frames that no MessageHandler sees.
type frameLimiter struct {
	controls, fragments *rate.Limiter
}

func newFrameLimiter() frameLimiter {
	return frameLimiter{
		controls:  rate.NewLimiter(maxControlRate, maxControlBurst),
		fragments: rate.NewLimiter(maxFragmentRate, maxFragmentBurst),
	}
}

// chargeFrame counts a ping, a pong, or a fragment that is not its message's last.
func (l frameLimiter) chargeFrame(opCode ws.OpCode) error {
	limiter, name := l.controls, "pings and pongs"
	if opCode == ws.OpContinuation {
		limiter, name = l.fragments, "fragments"
	}
	if !limiter.Allow() {
		return protocol.Errorf(protocol.CodeRateLimited, "the connection exceeds %v WebSocket %s per second", limiter.Limit(), name)
	}
	return nil
}
