package client

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"tuvalo.example/spectator/internal/node/wait"
)

func TestRenewalTimeoutGrowsUntilASlowTokenSourceFits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var timeout growingTimeout
		var seconds []float64
		for _, delay := range []time.Duration{time.Second, 11 * time.Second, 11 * time.Second, time.Hour, time.Hour, time.Hour, time.Hour} {
			start := time.Now()
			ctx, finish := timeout.startCall(t.Context())
			_ = wait.Sleep(ctx, delay)
			finish()
			seconds = append(seconds, time.Since(start).Seconds())
		}
		if expected := []float64{1, 10, 11, 20, 40, 80, 80}; !slices.Equal(seconds, expected) {
			t.Errorf("the calls took %v s, expected %v", seconds, expected)
		}
	})
}
