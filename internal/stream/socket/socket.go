// Package socket is a subscriber's TCP connection: its TLS, its batched output, the kernel's view of it and its
// congestion control. It knows nothing of frames or matches.
package socket

import (
	"cmp"
	"crypto/tls"
	"errors"
	"io"
	"math"
	"net"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"tuvalo.example/spectator/internal/netio/ackfilter"
	"tuvalo.example/spectator/internal/netio/rawsocket"
	"tuvalo.example/spectator/internal/netio/tlsrecord"
	"tuvalo.example/spectator/internal/stream/scheduler"
)

// Wire is the non-blocking byte stream beneath TLS, as rawsocket.Conn defines it.
type Wire interface {
	net.Conn
	SetReadBudget(byteCount int)
	CountReceivedBytes() int
	BeginBatch(buffer *[]byte)
	EndBatch()
	Flush() error
	CountQueuedBytes() int
}

// Control is what a running session asks of the kernel.
type Control interface {
	// CountUnsentBytes returns how many of the last bytes written the kernel has never transmitted.
	CountUnsentBytes(now time.Duration) (int, error)
	ReadTransportState(now time.Duration) (scheduler.TransportState, error)
	// ControlTransport must follow ReadTransportState.
	ControlTransport(control scheduler.TransportControl)
}

// Socket blocks during the handshake. After EnablePolling nothing blocks, and each batch of output leaves in
// one system call. One goroutine at a time may use it.
type Socket struct {
	// Plaintext is Wire, or TLS over it.
	Plaintext io.ReadWriter
	// Wire is a *rawsocket.Conn and Control is the Socket itself, except in a model.
	Wire    Wire
	Control Control
	// WrittenBytes counts the output since EnablePolling that the kernel has accepted, and BacklogBytes
	// the flushed output that it has not.
	WrittenBytes int64
	BacklogBytes int

	// batch is set by BeginBatch. It holds ciphertext on a TLS connection.
	batch      *[]byte
	raw        *rawsocket.Conn
	descriptor int
	congestion congestionSelector
	tcp        tcpState
	acks       ackThinning
	records    tlsrecord.Conn
}

// Options configure a Socket.
type Options struct {
	// MaxUnsentBytes is the level at which the kernel accepts no more writes.
	MaxUnsentBytes int
	// CongestionControl names an algorithm. With "", it is the system's unless AdaptsCongestionControl.
	CongestionControl string
	// AdaptsCongestionControl chooses the algorithm by the path. It excludes CongestionControl.
	AdaptsCongestionControl bool
	// AckFilter may be nil. Otherwise Close or StopAckFilter must follow New.
	AckFilter *ackfilter.Filter
}

// ConfigureListener sets the options that accepted sockets inherit.
func ConfigureListener(listener *net.TCPListener, options Options) error {
	algorithm := options.CongestionControl
	if options.AdaptsCongestionControl {
		algorithm = losslessCongestionControl
	}
	if algorithm == "" {
		return nil
	}
	return controlDescriptor(listener, func(descriptor int) error { return setCongestionControl(descriptor, algorithm) })
}

// New takes a TCP connection from a listener that ConfigureListener has configured with options. With its linger
// time of 0 the kernel discards unsent frames when the socket closes, even if the process is killed.
func New(now time.Duration, connection net.Conn, options Options) (*Socket, error) {
	raw, err := rawsocket.Wrap(connection)
	if err != nil {
		return nil, err
	}
	s := &Socket{Plaintext: raw, Wire: raw, raw: raw}
	s.Control = s
	if options.AckFilter != nil {
		s.addFlow(options.AckFilter)
	}
	// Another goroutine may close connection at any time, so the descriptor is valid only within this call.
	return s, controlDescriptor(raw, func(descriptor int) error {
		s.descriptor = descriptor
		if options.AdaptsCongestionControl {
			s.selectInitialAlgorithm(now)
		}
		return errors.Join(raw.SetLinger(0), limitSendQueue(descriptor, options.MaxUnsentBytes))
	})
}

// SetPeerTimeout changes how long the peer may acknowledge nothing, or keep its receive window closed.
func (s *Socket) SetPeerTimeout(timeout time.Duration) error {
	return controlDescriptor(s.raw, func(descriptor int) error { return setPeerTimeout(descriptor, timeout) })
}

// NewModel returns a socket without a descriptor, whose wire never blocks.
func NewModel(wire Wire, control Control) *Socket {
	return &Socket{Plaintext: wire, Wire: wire, Control: control, descriptor: -1}
}

// AcceptTLS performs the server's handshake, after which Plaintext is encrypted.
func (s *Socket) AcceptTLS(config *tls.Config) (err error) {
	s.Plaintext, err = s.records.Accept(s.raw, config)
	return err
}

// PrepareForViewer makes WritePlaintext use package tlsrecord, if the connection permits, and prepares UpdateAckFilter.
// It must follow the read of the first request, which has acknowledged all output, and precede the answer.
func (s *Socket) PrepareForViewer() {
	s.records.StartSealing()
	_ = controlDescriptor(s.raw, func(int) error { // if it fails, so does the answer
		s.learnSequence()
		return nil
	})
}

// IsSealing reports whether package tlsrecord writes the records.
func (s *Socket) IsSealing() bool { return s.records.IsSealing() }

// GetRawConn returns Wire, for a caller that takes the connection over. A model has none.
func (s *Socket) GetRawConn() *rawsocket.Conn { return s.raw }

// EnablePolling ends the handshake's blocking mode, and returns the descriptor to poll. The caller bounds BacklogBytes.
func (s *Socket) EnablePolling() (descriptor int, err error) {
	s.raw.EnableWriteQueue(math.MaxInt)
	s.descriptor, err = s.raw.Detach()
	return s.descriptor, err
}

// BeginBatch empties *buffer, which then collects the output for each Flush. EndBatch must precede
// any other use of the buffer.
func (s *Socket) BeginBatch(buffer *[]byte) {
	s.batch = buffer
	s.Wire.BeginBatch(buffer)
}

// EndBatch gives the buffer back. Output that has not been flushed is lost, so then Close must follow.
func (s *Socket) EndBatch() {
	s.batch = nil
	s.Wire.EndBatch()
}

// WritePlaintext appends data to the batch, or writes it if there is none. TLS fails only after
// it has sent an alert, and then a read has failed too.
func (s *Socket) WritePlaintext(data []byte) {
	if s.batch != nil && s.records.IsSealing() {
		*s.batch = s.records.AppendRecords(*s.batch, data)
	} else {
		_, _ = s.Plaintext.Write(data)
	}
}

// IsBlocked reports whether the kernel has refused output.
func (s *Socket) IsBlocked() bool { return s.BacklogBytes > 0 }

// GetOutputOffset returns the value that WrittenBytes has once all output is written. It requires a batch.
func (s *Socket) GetOutputOffset() int64 { return s.WrittenBytes + int64(s.BacklogBytes+len(*s.batch)) }

// Flush gives the backlog and the batch to the kernel, and returns how much it accepted. The rest is the new backlog.
func (s *Socket) Flush() (byteCount int, err error) {
	pendingBytes := s.BacklogBytes + len(*s.batch)
	s.tcp = tcpState{}
	s.announceWrite(pendingBytes)
	if err := s.Wire.Flush(); err != nil {
		return 0, err
	}
	s.BacklogBytes = s.Wire.CountQueuedBytes()
	s.WrittenBytes += int64(pendingBytes - s.BacklogBytes)
	return pendingBytes - s.BacklogBytes, nil
}

// CloseWrite ends the output of a polled socket. If it fails, so does the next read.
func (s *Socket) CloseWrite() { _ = unix.Shutdown(s.descriptor, unix.SHUT_WR) }

// Close resets the connection.
func (s *Socket) Close() {
	s.StopAckFilter()
	_ = s.Wire.Close()
}

// controlDescriptor calls operation with the descriptor of a connection or listener.
func controlDescriptor(owner syscall.Conn, operation func(descriptor int) error) error {
	raw, err := owner.SyscallConn()
	if err != nil {
		return err
	}
	controlError := raw.Control(func(descriptor uintptr) { err = operation(int(descriptor)) })
	return cmp.Or(controlError, err)
}
