package estimator

import (
	"math"
	"testing"
	"time"

	"tuvalo.example/spectator/protocol"
)

func TestTheSampleAfterAnOutageDecidesTheRate(t *testing.T) {
	const chunkSize, streamRate, initialRate = 8000, 300_000, 100_000
	const roundTrip, outageLength = 100 * time.Millisecond, 2500 * time.Millisecond
	for _, finalRate := range []float64{5000, initialRate} {
		link, now := NewLink(&DefaultParameters, roundTrip), roundTrip
		link.AssumeRate(initialRate)
		link.RecordSend(0, 20*chunkSize, true)
		acknowledgeChunk := func(duration time.Duration) {
			now += duration
			link.AddSample(now, protocol.Ack{ByteCount: link.AckedBytes + chunkSize, ReceiveTime: now}, streamRate, 0)
		}
		checkRate := func(phase string, expected float64, isOutdated bool) {
			if math.Abs(link.Rate/expected-1) > 0.1 || link.IsRateOutdated() != isOutdated {
				t.Errorf("%s: Rate = %.0f and IsRateOutdated = %v; expected %.0f and %v",
					phase, link.Rate, link.IsRateOutdated(), expected, isOutdated)
			}
		}
		for range 10 {
			acknowledgeChunk(DivideByRate(chunkSize, initialRate))
		}
		acknowledgeChunk(outageLength)
		checkRate("after the outage", initialRate, true)
		acknowledgeChunk(DivideByRate(chunkSize, finalRate))
		checkRate("one sample later", finalRate, false)
	}
}
