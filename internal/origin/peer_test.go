package origin

import (
	"context"
	"testing"
)

type subscriberCount int

func (c subscriberCount) SubscriberCount() int { return int(c) }

func TestEndIsNotConfirmedToAnEncoderThatMovedWhileRootsLackedIt(t *testing.T) {
	moved, cancel := context.WithCancel(t.Context())
	cancel()
	if err := waitForSubscribersToLeave(moved, subscriberCount(1)); err == nil {
		t.Error("the wait succeeded although a root remained")
	}
	for _, count := range []subscriberCount{0, 1} {
		if err := waitForSubscribersToLeave(t.Context(), count); err != nil {
			t.Errorf("%d subscribers: %v", count, err)
		}
	}
}
