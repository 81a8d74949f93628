package client

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"tuvalo.example/spectator/internal/node/wait"
)

func TestRenewalOutlastsASlowOrHungTokenSource(t *testing.T) {
	// A call that starts within outage hangs, and any other takes delay.
	for _, test := range []struct{ outage, delay, expected time.Duration }{
		{0, 11 * time.Second, 11 * time.Second},
		{45 * time.Second, 0, 50 * time.Second},
		{time.Hour, 0, renewalTimeout},
	} {
		synctest.Test(t, func(t *testing.T) {
			start := time.Now()
			c := Client{options: Options{Token: func(ctx context.Context, _ string) (string, error) {
				if time.Since(start) < test.outage {
					<-ctx.Done()
					return "", ctx.Err()
				}
				return "token", wait.Sleep(ctx, test.delay)
			}}}
			_, err := c.renewToken(t.Context(), "final")
			if elapsed := time.Since(start); elapsed != test.expected || (err != nil) != (test.expected == renewalTimeout) {
				t.Errorf("%+v: the renewal took %v, and its error is %v", test, elapsed, err)
			}
		})
	}
}
