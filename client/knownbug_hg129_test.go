//go:build knownbugs

package client

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"tuvalo.example/spectator/internal/testing/knownbug"
)

// The token source hangs on its first call only, and refuses other calls until that one is cancelled.
func TestKnownBugHG129HungCallBlocksRenewalIfConcurrentCallsAreRefused(t *testing.T) {
	var failures []string
	synctest.Test(t, func(t *testing.T) {
		start := time.Now()
		var hasHung, isBusy atomic.Bool
		c := Client{options: Options{Token: func(ctx context.Context, _ string) (string, error) {
			if isBusy.Swap(true) {
				return "", errors.New("too many concurrent calls")
			}
			defer isBusy.Store(false)
			if !hasHung.Swap(true) {
				<-ctx.Done()
			}
			return "token", ctx.Err()
		}}}
		if _, err := c.renewToken(t.Context(), "final"); err != nil {
			failures = append(failures, fmt.Sprintf("the renewal failed after %v: %v", time.Since(start), err))
		}
	})
	knownbug.Bug{ID: "HG129", Symptom: "^the renewal failed after 1m25s: .*deadline exceeded$"}.ExpectFailures(t, failures)
}
