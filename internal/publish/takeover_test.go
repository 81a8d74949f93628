package publish

import (
	"testing"
	"testing/synctest"
	"time"

	"tuvalo.example/spectator/client"
	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

func TestOutageDoesNotUseUpTheTakeoverTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const outage = 20 * time.Second
		startTime := time.Now()
		_, err := retryGrant(t.Context(), func() (*client.Publisher, error) {
			if time.Since(startTime) < outage {
				return nil, protocol.Errorf(protocol.CodeUnavailable, "no quorum")
			}
			return nil, protocol.Errorf(protocol.CodeEncoderActive, "another encoder is active")
		}, func(string) {})
		if testenv.RequireCode(t, err, protocol.CodeEncoderActive); time.Since(startTime) != outage+TakeoverTimeout {
			t.Errorf("the last request was made after %v; expected %v", time.Since(startTime), outage+TakeoverTimeout)
		}
	})
}
