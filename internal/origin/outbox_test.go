package origin

import (
	"reflect"
	"testing"
	"time"

	"tuvalo.example/spectator/protocol"
)

func TestOutboxMergesSavedRangesButNeverAcrossAGap(t *testing.T) {
	var sent []protocol.Message
	o := outbox{send: func(message protocol.Message) { sent = append(sent, message) }}
	for _, sequence := range []uint32{1, 2, 3, 7, 8} {
		o.addSaved(time.Minute, protocol.Saved{First: sequence, Last: sequence}, time.Second)
	}
	o.sendMessage(time.Minute, &protocol.End{})
	expected := []protocol.Message{
		&protocol.Saved{First: 1, Last: 1}, &protocol.Saved{First: 2, Last: 3}, &protocol.Saved{First: 7, Last: 8}, &protocol.End{},
	}
	if !reflect.DeepEqual(sent, expected) {
		t.Errorf("sent %v; expected %v", sent, expected)
	}
}
