package wire

import (
	"context"
	"testing"
)

func TestNoEventIsDeliveredAfterCancellation(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	events := make(chan event, 100)
	sendEvent(ctx, events, event{})
	cancel()
	for range cap(events) - 1 {
		sendEvent(ctx, events, event{})
	}
	if len(events) != 1 {
		t.Errorf("got %d events, expected only the 1 sent before the cancellation", len(events))
	}
}
