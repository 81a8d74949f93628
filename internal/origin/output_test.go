package origin

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"tuvalo.example/spectator/protocol"
)

type messageLog []string

func (l *messageLog) Send(message protocol.Message) {
	if saved, ok := message.(*protocol.Saved); ok {
		*l = append(*l, fmt.Sprintf("%d-%d", saved.First, saved.Last))
	} else {
		*l = append(*l, fmt.Sprintf("%T", message))
	}
}

func (l *messageLog) expectMessages(t *testing.T, expected ...string) {
	t.Helper()
	if !slices.Equal(*l, expected) {
		t.Errorf("sent %q; expected %q", *l, expected)
	}
	*l = nil
}

func newSaved(sequence uint32) protocol.Saved {
	return protocol.Saved{Epoch: 1, First: sequence, Last: sequence}
}

func TestEverySecondFrameTriggersAMergedSaved(t *testing.T) {
	var sent messageLog
	output := encoderOutput{socket: &sent}
	for sequence := uint32(1); sequence <= 7; sequence++ {
		now := time.Duration(sequence-1) * time.Second / 30
		output.flushSaved(now, mergeInterval)
		output.deferSaved(now+10*time.Millisecond, newSaved(sequence))
	}
	sent.expectMessages(t, "1-2", "3-4", "5-6")
	if sentAt := output.getLastSendTime(); sentAt != 200*time.Millisecond {
		t.Errorf("the last send time is %v; a deferred Saved must not postpone the heartbeat", sentAt)
	}
	output.flushSaved(0, 0) // another goroutine may have read the clock later
	sent.expectMessages(t, "7-7")
}

func TestMergedSavedCoversNoGapAndPrecedesOtherMessages(t *testing.T) {
	var sent messageLog
	output := encoderOutput{socket: &sent}
	for _, sequence := range []uint32{1, 2, 4, 5} {
		output.deferSaved(0, newSaved(sequence))
	}
	output.sendMessage(0, &protocol.End{})
	output.flushSaved(time.Second, 0)
	sent.expectMessages(t, "1-2", "4-5", "*protocol.End")
}
