//go:build knownbugs

package overload

import (
	"fmt"
	"testing"
	"time"

	"tuvalo.example/spectator/internal/testing/knownbug"
)

func TestKnownBugBP342PolicedConnectionOfALowBitrateDoesNotCountAsLossy(t *testing.T) {
	const packetInterval, roundTrip = 50 * time.Millisecond, 30 * time.Millisecond
	const lossInterval = 13 // in packets, which exceeds minPolicedLossRatio
	var connection Connection
	sample := ConnectionSample{PendingTime: time.Second, RoundTrip: roundTrip, MinRoundTrip: roundTrip, HasBeenFast: true}
	for index := 1; index <= 20*lossInterval; index++ {
		sample.At += packetInterval
		if sample.DeliveredCount++; index%lossInterval == 0 {
			sample.LossCount++
		}
		connection.AddSample(sample)
	}
	var failures []string
	if health := connection.GetHealth(); health != BehindWithLoss {
		failures = append(failures, fmt.Sprintf("health = %d with 7%% loss; expected BehindWithLoss", health))
	}
	knownbug.Bug{ID: "BP342", Symptom: "expected BehindWithLoss"}.ExpectFailures(t, failures)
}
