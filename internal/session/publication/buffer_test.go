package publication

import (
	"testing"

	"tuvalo.example/spectator/protocol"
)

func TestResendBufferFollowsAChangingLimit(t *testing.T) {
	var s Session
	byteLimit := 1000
	s.LimitResendBuffer(func() int { return byteLimit })
	for sequence := range uint32(20) {
		frame := protocol.Frame{Payload: make([]byte, 100)}
		frame.Sequence = sequence + 1
		s.buffer.append(frame)
	}
	for _, expectedCount := range []int{10, 5} {
		if s.buffer.trim(0, 0); len(s.buffer.frames) != expectedCount || int(s.buffer.droppedThrough) != 20-expectedCount {
			t.Errorf("a limit of %d bytes leaves %d unsaved frames after frame %d", byteLimit, len(s.buffer.frames), s.buffer.droppedThrough)
		}
		byteLimit /= 2
	}
}
