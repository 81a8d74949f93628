package utilization

import (
	"math"
	"testing"
	"testing/synctest"
	"time"
)

func TestWithheldShareIsTheLargerOfStallsAndStolenTime(t *testing.T) {
	for _, test := range []struct {
		stalls                                  time.Duration
		stolenSeconds, withheld, expectedStolen float64
	}{{0, 0, 0, 0}, {time.Second, 1, 0.5, 0.125}, {0, 2, 0.25, 0.25}, {time.Minute, -1, 1, 0}} {
		times := CPUTimes{stalls: test.stalls, cores: coreTimes{count: 4, stolen: test.stolenSeconds}}
		withheld, stolen := times.GetWithheldSharesSince(CPUTimes{}, 2*time.Second)
		if withheld != test.withheld || stolen != test.expectedStolen {
			t.Errorf("withheld, stolen = %v, %v; expected %+v", withheld, stolen, test)
		}
	}
}

func TestPunctualTimerIsNoStall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var meter StallMeter
		if stall, err := meter.Sleep(t.Context(), time.Second); stall != 0 || err != nil || meter.ReadCPUTimes().stalls != 0 {
			t.Fatalf("Sleep returned %v, %v; expected no stall", stall, err)
		}
	})
}

func TestWithheldFilterIgnoresOnePauseAndOutlastsRepeatedStalls(t *testing.T) {
	var filter WithheldFilter
	for _, step := range []struct {
		share, expected float64
		sampleCount     int
	}{{1, 0, 1}, {0, 0, 10}, {0.6, 0.57, 8}, {0, 0.42, 8}, {0, 0, 100}} {
		for range step.sampleCount {
			filter.AddSample(step.share)
		}
		if math.Abs(filter.Share-step.expected) > 0.03 {
			t.Fatalf("share = %v after %+v", filter.Share, step)
		}
	}
}
