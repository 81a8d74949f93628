package fanout

import (
	"crypto/tls"
	"errors"
	"math"
	"net"
	"runtime"
	"time"

	"golang.org/x/time/rate"
)

const (
	// A key exchange first waits if live viewers wait for their loop. The delay is 0 at
	// pacingStart and stays small, because a viewer that waits 2 s loses frames. It rises
	// to maxPacingDelay at pacingEnd, just short of the silence at which current viewers
	// fail over. See journal/admission.md.
	pacingStart    = 40 * time.Millisecond
	pacingEnd      = 240 * time.Millisecond
	maxPacingDelay = 8 * time.Millisecond
	// refusalHandshakeRate is how many key exchanges per second and core a full node
	// spends on sending CodeOverloaded, about 1% of its CPU. It resets other connections.
	refusalHandshakeRate = 20
)

var errRefusedEarly = errors.New("the node is full, so the connection was reset before the key exchange")

// keyExchangeGate bounds the CPU that viewers' TLS handshakes take from the sessions.
// It is safe for concurrent use.
type keyExchangeGate struct {
	// cpuTokens has one element for each key exchange in progress. No token is held
	// while waiting for a client.
	cpuTokens      chan struct{}
	refusalLimiter *rate.Limiter
	admission      *admission
	getQueueDelay  func() time.Duration
}

func newKeyExchangeGate(coreCount int, a *admission, getQueueDelay func() time.Duration) *keyExchangeGate {
	refusalRate := coreCount * refusalHandshakeRate
	return &keyExchangeGate{
		cpuTokens: make(chan struct{}, coreCount), refusalLimiter: rate.NewLimiter(rate.Limit(refusalRate), refusalRate),
		admission: a, getQueueDelay: getQueueDelay,
	}
}

// recordWastedHandshake counts a handshake that ended in CodeOverloaded. A burst of
// resuming viewers that fits wastes none, so none of them is refused early.
func (g *keyExchangeGate) recordWastedHandshake() { g.refusalLimiter.Reserve() }

// refuseEarly counts a refusal and returns true if the node is full and cannot afford
// to say so.
func (g *keyExchangeGate) refuseEarly() bool {
	r, exhausted := g.admission.findExhaustedResource(newViewer)
	if !exhausted || g.refusalLimiter.Tokens() >= 1 {
		return false
	}
	g.admission.refusals[r].Add(1)
	return true
}

// acquireCPU waits for a token, and then for as long as the loops need their cores.
// It returns errRefusedEarly, and holds no token, if the node has filled up meanwhile.
func (g *keyExchangeGate) acquireCPU() error {
	g.cpuTokens <- struct{}{}
	if g.refuseEarly() {
		g.releaseCPU()
		return errRefusedEarly
	}
	time.Sleep(getPacingDelay(g.getQueueDelay()))
	runtime.Gosched() // a goroutine woken by a channel would otherwise run before the loops
	return nil
}

func (g *keyExchangeGate) releaseCPU() { <-g.cpuTokens }

func getPacingDelay(queueDelay time.Duration) time.Duration {
	pressure := min(max(float64(queueDelay-pacingStart)/float64(pacingEnd-pacingStart), 0), 1)
	// An idle thread would extend a shorter sleep to a millisecond.
	return time.Duration(math.Pow(pressure, 4) * float64(maxPacingDelay)).Truncate(time.Millisecond)
}

// addGate returns a copy of config whose handshakes wait at the gate once the whole
// ClientHello has arrived. Their sockets must wrap a gatedConnection.
func addGate(config *tls.Config) *tls.Config {
	gated := config.Clone()
	gated.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		err := hello.Conn.(*socket).Conn.(*gatedConnection).acquireCPU()
		if err != nil || config.GetConfigForClient == nil {
			return nil, err
		}
		return config.GetConfigForClient(hello)
	}
	return gated
}

// gatedConnection holds a CPU token from the ClientHello until its next I/O, which is
// when crypto/tls computes the shared key and signs. Later steps do not queue again.
type gatedConnection struct {
	net.Conn
	gate         *keyExchangeGate
	holdsCPU     bool
	writtenBytes int
}

// maxRetryRequestSize exceeds a HelloRetryRequest, after which the key exchange is
// still to come, and is less than an answer with a certificate.
const maxRetryRequestSize = 200

func (g *gatedConnection) Read(buffer []byte) (int, error) {
	g.releaseCPU()
	count, err := g.Conn.Read(buffer)
	if err == nil && g.writtenBytes > 0 && g.writtenBytes <= maxRetryRequestSize {
		err = g.acquireCPU()
	}
	return count, err
}

func (g *gatedConnection) Write(data []byte) (int, error) {
	g.releaseCPU()
	g.writtenBytes += len(data)
	return g.Conn.Write(data)
}

func (g *gatedConnection) acquireCPU() error {
	err := g.gate.acquireCPU()
	if g.holdsCPU = err == nil; !g.holdsCPU {
		_ = g.Close() // or crypto/tls would send a misleading "internal error" alert
	}
	return err
}

func (g *gatedConnection) releaseCPU() {
	if g.holdsCPU {
		g.holdsCPU = false
		g.gate.releaseCPU()
	}
}
