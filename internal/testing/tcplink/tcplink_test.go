package tcplink

import (
	"testing"
	"time"

	"pgregory.net/rapid"

	"tuvalo.example/spectator/internal/testing/bench/link"
)

const roundTrip = 100 * time.Millisecond

// transferBytes returns when byteCount bytes, written at now, have been received.
func transferBytes(connection *Connection, now time.Duration, byteCount int) time.Duration {
	for endOffset := connection.Write(now, byteCount); now < Never && connection.Advance(now) < endOffset; {
		now = connection.WakeTime()
	}
	return now
}

func TestSlowStartDoublesEachFlight(t *testing.T) {
	for segmentCount, flightCount := range map[int]int{10: 1, 11: 2, 30: 2, 31: 3, 70: 3, 71: 4} {
		path := New(Config{Profile: link.NewConstant(1e6, roundTrip, time.Second), Algorithm: Cubic})
		actual, expected := transferBytes(path.Connect(0), 0, segmentCount*SegmentSize), time.Duration(flightCount)*roundTrip-roundTrip/2
		if (actual - expected).Abs() > 2*time.Millisecond {
			t.Errorf("%d segments took %v; expected %v", segmentCount, actual, expected)
		}
	}
}

func TestUtilizationDependsOnAlgorithmAndLoss(t *testing.T) {
	const rateKbps, idealTime = 4000, time.Minute
	for _, test := range []struct {
		config    Config
		low, high float64
	}{
		{Config{Algorithm: Proxy, LossPercent: 3}, 0.99, 1},
		{Config{Algorithm: Cubic}, 0.96, 1},
		{Config{Algorithm: BBR}, 0.92, 0.99},
		{Config{Algorithm: BBR, LossPercent: 3}, 0.8, 0.97},
		// The Mathis formula gives 0.2.
		{Config{Algorithm: Cubic, LossPercent: 3}, 0.13, 0.27},
	} {
		test.config.Profile = link.NewConstant(rateKbps, roundTrip, roundTrip)
		elapsed := transferBytes(New(test.config).Connect(0), 0, test.config.Profile.CountBytes(0, idealTime))
		if actual := idealTime.Seconds() / elapsed.Seconds(); actual < test.low || actual > test.high {
			t.Errorf("%+v: utilization is %.3f; expected %v to %v", test.config, actual, test.low, test.high)
		}
	}
}

func TestAbandonedConnectionDelaysTheNext(t *testing.T) {
	path := New(Config{Profile: link.NewConstant(100, roundTrip, 2*time.Second), Algorithm: Cubic})
	abandoned := path.Connect(0)
	abandoned.Write(0, 1<<20)
	abandoned.Advance(0)
	if actual := abandoned.CountTransmittedBytes(); actual != initialWindow*SegmentSize {
		t.Fatalf("%d bytes were transmitted; expected the initial window", actual)
	}
	expected := getTransferTime(initialWindow*SegmentSize+100, 100*bytesPerKilobit) + roundTrip/2
	if actual := transferBytes(path.Connect(0), 0, 100); (actual - expected).Abs() > time.Millisecond {
		t.Errorf("100 bytes arrived at %v; expected %v", actual, expected)
	}
}

func TestEveryByteArrivesAndNoneFasterThanTheLink(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		drawMillis := func(name string, low, high int) time.Duration {
			return time.Duration(rapid.IntRange(low, high).Draw(t, name)) * time.Millisecond
		}
		profile := link.Profile{RTT: drawMillis("rtt", 0, 400), Queue: drawMillis("queue", 0, 1000), Steps: []link.Step{
			{Duration: drawMillis("uptime", 2000, 5000), RateKbps: rapid.Float64Range(100, 1e5).Draw(t, "rate")}, {Duration: drawMillis("outage", 1, 2000)},
		}}
		path := New(Config{
			Profile: profile, LossPercent: rapid.Float64Range(0, 10).Draw(t, "loss"),
			Algorithm: rapid.SampledFrom([]Algorithm{BBR, Cubic, Proxy}).Draw(t, "algorithm"), Seed: rapid.Uint64().Draw(t, "seed"),
		})
		connection, now := path.Connect(0), time.Duration(0)
		for range 10 {
			byteCount := rapid.IntRange(1, 200_000).Draw(t, "byteCount")
			earliest := profile.GetFinishTime(now, byteCount) + profile.RTT/2 - time.Microsecond
			if now = transferBytes(connection, now, byteCount); now < earliest || now >= Never {
				t.Fatalf("%d bytes arrived at %v; expected a finite time from %v on", byteCount, now, earliest)
			}
		}
	})
}
