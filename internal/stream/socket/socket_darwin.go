package socket

import (
	"errors"
	"time"

	"golang.org/x/sys/unix"

	"tuvalo.example/spectator/internal/netio/ackfilter"
	"tuvalo.example/spectator/internal/stream/scheduler"
)

const (
	losslessCongestionControl = ""
	// sendBufferFactor leaves space for bytes in flight, which SO_SNDBUF counts too.
	sendBufferFactor = 4
)

func limitSendQueue(descriptor, maxUnsentBytes int) error {
	return unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_SNDBUF, sendBufferFactor*maxUnsentBytes)
}

func setPeerTimeout(int, time.Duration) error { return nil }

// CountUnsentBytes returns the length of the send buffer, bytes in flight included.
func (s *Socket) CountUnsentBytes(time.Duration) (int, error) {
	return unix.GetsockoptInt(s.descriptor, unix.SOL_SOCKET, unix.SO_NWRITE)
}

type (
	congestionSelector struct{}
	tcpState           struct{}
	ackThinning        struct{ flow *ackfilter.Flow }
)

func (*Socket) addFlow(*ackfilter.Filter) {}
func (*Socket) learnSequence()            {}
func (*Socket) announceWrite(int)         {}

// StopAckFilter does nothing, because only Linux has the filter.
func (*Socket) StopAckFilter() {}

// UpdateAckFilter returns false.
func (*Socket) UpdateAckFilter(_, _ time.Duration) bool { return false }

func (*Socket) selectInitialAlgorithm(time.Duration) {}

// ControlTransport implements Control.
func (*Socket) ControlTransport(scheduler.TransportControl) {}

// ReadTransportState implements Control.
func (*Socket) ReadTransportState(time.Duration) (scheduler.TransportState, error) {
	return scheduler.TransportState{}, errors.ErrUnsupported
}

func setCongestionControl(int, string) error {
	return errors.New("--congestion-control requires Linux")
}
