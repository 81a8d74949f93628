package client

import (
	"context"
	"errors"
	"sync/atomic"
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
		{time.Hour, 0, 85 * time.Second},
	} {
		synctest.Test(t, func(t *testing.T) {
			start := time.Now()
			var runningCount atomic.Int32
			c := Client{options: Options{Token: func(ctx context.Context, _ string) (string, error) {
				runningCount.Add(1)
				defer runningCount.Add(-1)
				if time.Since(start) < test.outage {
					<-ctx.Done()
					return "", ctx.Err()
				}
				return "token", wait.Sleep(ctx, test.delay)
			}}}
			_, err := c.renewToken(t.Context(), "final")
			if elapsed := time.Since(start); elapsed != test.expected || (err != nil) != (test.outage == time.Hour) {
				t.Errorf("%+v: the renewal took %v, and its error is %v", test, elapsed, err)
			}
			if synctest.Wait(); runningCount.Load() > 0 {
				t.Errorf("%+v: %d calls outlast the renewal", test, runningCount.Load())
			}
		})
	}
}

func TestRefusedConcurrentCallDoesNotEndARenewal(t *testing.T) {
	errBackend, errConcurrent := errors.New("backend failure"), errors.New("too many concurrent calls")
	for _, delay := range []time.Duration{time.Second, 11 * time.Second, 35 * time.Second} {
		for _, expectedErr := range []error{nil, errBackend} {
			synctest.Test(t, func(t *testing.T) {
				start := time.Now()
				var isBusy atomic.Bool
				c := Client{options: Options{Token: func(ctx context.Context, _ string) (string, error) {
					if isBusy.Swap(true) {
						return "", errConcurrent
					}
					return "token", errors.Join(wait.Sleep(ctx, delay), expectedErr)
				}}}
				_, err := c.renewToken(t.Context(), "final")
				if elapsed := time.Since(start); elapsed != delay || !errors.Is(err, expectedErr) {
					t.Errorf("the renewal took %v, and its error is %v; expected %v and %v", elapsed, err, delay, expectedErr)
				}
			})
		}
	}
}
