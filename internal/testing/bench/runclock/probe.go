package runclock

import (
	"context"
	"encoding/binary"
	"fmt"
	"net"
	"net/netip"
	"sync/atomic"
	"time"
)

const (
	// probeTimeout exceeds the round trip between any two sites.
	probeTimeout = 500 * time.Millisecond
	// probeInterval spreads probes over several scheduling periods of a busy host.
	probeInterval = 5 * time.Millisecond
)

// packet is both the request and the reply, so a reply is never the larger.
type packet struct {
	// RunID keeps apart hosts that were given different scenarios or hosts.
	RunID uint64
	// SentAt is the client's run time, which the server echoes.
	SentAt     time.Duration
	ServerTime time.Duration
	// StartedAt is run time 0 on the server's wall clock, in Unix nanoseconds.
	StartedAt  int64
	IsReply    bool
	IsFinished bool
}

// Server reports this host's run time, and whether its clients have finished.
// It accepts no commands.
type Server struct {
	connection *net.UDPConn
	isFinished atomic.Bool
}

// StartServer answers probes with runID at address until Close.
func StartServer(address netip.AddrPort, runID uint64, clock Clock) (*Server, error) {
	connection, err := net.ListenUDP("udp4", net.UDPAddrFromAddrPort(address))
	if err != nil {
		return nil, fmt.Errorf("start the clock server: %w", err)
	}
	server := &Server{connection: connection}
	go server.serve(runID, clock)
	return server, nil
}

func (s *Server) serve(runID uint64, clock Clock) {
	buffer, startedAt := make([]byte, binary.Size(packet{})), clock.ToTime(0).UnixNano()
	for {
		size, client, err := s.connection.ReadFromUDPAddrPort(buffer)
		if err != nil {
			return
		}
		var message packet
		if _, err := binary.Decode(buffer[:size], binary.BigEndian, &message); err != nil || message.RunID != runID || message.IsReply {
			continue
		}
		message.ServerTime, message.StartedAt = clock.Now(), startedAt
		message.IsReply, message.IsFinished = true, s.isFinished.Load()
		_, _ = binary.Encode(buffer, binary.BigEndian, message)
		_, _ = s.connection.WriteToUDPAddrPort(buffer, client) // The client repeats a lost probe.
	}
}

// SetFinished announces that this host no longer needs the other hosts' nodes.
func (s *Server) SetFinished() { s.isFinished.Store(true) }

// Close stops the server.
func (s *Server) Close() error { return s.connection.Close() }

// Measurement compares a clock with a server's.
type Measurement struct {
	// Offset is the server's run time less the local one.
	Offset time.Duration
	// MaxError bounds the error of Offset: it is half of the round trip.
	MaxError time.Duration
	// StartedAt is run time 0 on the server's wall clock.
	StartedAt  time.Time
	IsFinished bool
}

// Measure sends probeCount probes to the server at address, and returns the
// measurement with the shortest round trip. It fails if none is answered.
func Measure(ctx context.Context, address netip.AddrPort, runID uint64, clock Clock, probeCount int) (Measurement, error) {
	connection, err := net.DialUDP("udp4", nil, net.UDPAddrFromAddrPort(address))
	if err != nil {
		return Measurement{}, err
	}
	defer connection.Close()
	var best *Measurement
	for range probeCount {
		var sample Measurement
		if sample, err = sendProbe(connection, runID, clock); err == nil && (best == nil || sample.MaxError < best.MaxError) {
			best = &sample
		}
		if !clock.SleepUntil(ctx, clock.Now()+probeInterval) {
			break
		}
	}
	if best == nil {
		return Measurement{}, fmt.Errorf("no answer from the clock server at %v: %w", address, err)
	}
	return *best, nil
}

func sendProbe(connection *net.UDPConn, runID uint64, clock Clock) (Measurement, error) {
	_ = connection.SetDeadline(time.Now().Add(probeTimeout))
	request := packet{RunID: runID, SentAt: clock.Now()}
	if err := binary.Write(connection, binary.BigEndian, request); err != nil {
		return Measurement{}, err
	}
	for {
		var reply packet
		if err := binary.Read(connection, binary.BigEndian, &reply); err != nil {
			return Measurement{}, err
		}
		if reply.SentAt == request.SentAt { // Any other reply answers a probe that timed out.
			halfTrip := (clock.Now() - request.SentAt) / 2
			return Measurement{
				Offset: reply.ServerTime - request.SentAt - halfTrip, MaxError: halfTrip,
				StartedAt: time.Unix(0, reply.StartedAt), IsFinished: reply.IsFinished,
			}, nil
		}
	}
}

// Adjust returns the clock whose run time is that of c plus offset.
func (c Clock) Adjust(offset time.Duration) Clock { return c - Clock(offset) }
