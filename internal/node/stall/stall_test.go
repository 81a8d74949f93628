package stall

import (
	"testing"
	"time"
)

// findTimeout returns when a silence deadline of 1 s expires if each timer is late by the next of delays.
func findTimeout(delays ...time.Duration) time.Duration {
	const deadline = time.Second
	var detector Detector
	for index := 0; ; index++ {
		dueAt := detector.ExtendDeadline(deadline)
		now := dueAt + delays[min(index, len(delays)-1)]
		if detector.Observe(now, dueAt); now >= detector.ExtendDeadline(deadline) {
			return now
		}
	}
}

func TestDeadlineIsExtendedOnlyByStalls(t *testing.T) {
	for name, test := range map[string]struct {
		delays   []time.Duration
		expected time.Duration
	}{
		"timer jitter": {[]time.Duration{GracePeriod}, time.Second + GracePeriod},
		"one stall":    {[]time.Duration{time.Minute, 0}, time.Second + time.Minute + GracePeriod},
		"two stalls":   {[]time.Duration{time.Second, time.Second, 0}, 3*time.Second + 2*GracePeriod},
		"always late":  {[]time.Duration{time.Second}, 5*time.Second + 3*GracePeriod},
	} {
		if actual := findTimeout(test.delays...); actual != test.expected {
			t.Errorf("%s: timeout at %v, expected %v", name, actual, test.expected)
		}
	}
}

func TestEverySeparateStallGetsOneGracePeriod(t *testing.T) {
	var detector Detector
	for now := time.Minute; now < time.Hour; now += time.Minute {
		detector.Observe(now, now-time.Second)
		detector.Observe(now+GracePeriod/2, now-time.Second)
		if actual := detector.ExtendDeadline(now); actual != now+GracePeriod {
			t.Fatalf("deadline after a stall until %v = %v, expected %v", now, actual, now+GracePeriod)
		}
	}
}
