package fanout

import (
	"errors"
	"time"

	"golang.org/x/sys/unix"

	"tuvalo.example/spectator/internal/stream/scheduler"
)

const (
	viewerCongestionControl   = ""
	losslessCongestionControl = ""
	// sendBufferFactor leaves room for bytes in flight, which SO_SNDBUF counts too.
	sendBufferFactor = 4
)

func limitSendQueue(descriptor, maxUnsentBytes int) error {
	return unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_SNDBUF, sendBufferFactor*maxUnsentBytes)
}

// countUnsentBytes returns the length of the send buffer, bytes in flight included.
func (s *socket) countUnsentBytes(time.Duration) (int, error) {
	return unix.GetsockoptInt(s.descriptor, unix.SOL_SOCKET, unix.SO_NWRITE)
}

type (
	congestionSelector struct{}
	tcpState           struct{}
)

func (*socket) selectInitialAlgorithm(time.Duration)        {}
func (*socket) controlTransport(scheduler.TransportControl) {}

func (*socket) readTransportState(time.Duration) (scheduler.TransportState, error) {
	return scheduler.TransportState{}, errors.ErrUnsupported
}

func setCongestionControl(int, string) error {
	return errors.New("--congestion-control requires Linux")
}
