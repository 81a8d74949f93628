//go:build !linux

package audience

import (
	"errors"
	"time"
)

type poller struct{}

func newPoller() (*poller, error) { return nil, errors.New("simulated viewers need Linux") }

func (*poller) addSocket(int) error              { return errors.ErrUnsupported }
func (*poller) removeSocket(int)                 {}
func (*poller) pollSockets(int, func(int, bool)) {}
func (*poller) close()                           {}

type receiver struct{}

func (*receiver) receiveBytes(int, []byte) (int, time.Time, error) {
	return 0, time.Time{}, errors.ErrUnsupported
}

func countUnreadBytes(int) int { return 0 }
