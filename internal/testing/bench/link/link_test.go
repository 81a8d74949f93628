package link

import (
	"testing"
	"time"

	"pgregory.net/rapid"
)

// phone carries 100 bytes per millisecond for 1 s, nothing for 2 s, then 200 for 1 s.
var phone = Profile{
	Steps: []Step{{time.Second, 800}, {2 * time.Second, 0}, {time.Second, 1600}},
	RTT:   100 * time.Millisecond, Queue: time.Second,
}

func TestLinkQueuesAcrossAnOutage(t *testing.T) {
	link := Link{Profile: phone}
	for _, test := range []struct{ nowMs, byteCount, arrivalMs, backlog int }{
		{0, 50_000, 550, 50_000},
		{100, 70_000, 3150, 110_000},
		{2000, 0, 3150, 20_000},
		{3900, 30_000, 4150, 30_000},
	} {
		now := time.Duration(test.nowMs) * time.Millisecond
		arrival := link.SendDown(now, test.byteCount)
		if arrival != time.Duration(test.arrivalMs)*time.Millisecond || link.GetBacklog(now) != test.backlog {
			t.Errorf("%+v: arrival is %v and backlog is %d", test, arrival, link.GetBacklog(now))
		}
	}
	if before, during := link.SendUp(0), link.SendUp(2*time.Second); before != phone.RTT/2 || during != 3*time.Second+phone.RTT/2 {
		t.Errorf("uplink arrivals are %v before the outage and %v during it", before, during)
	}
	if size := phone.QueueBytes(); size != 75_000 {
		t.Errorf("QueueBytes is %d; expected 1 s at the mean rate of 600 kbit/s", size)
	}
}

func TestDeadLinkNeverDelivers(t *testing.T) {
	for _, profile := range []Profile{NewConstant(0, 0, 0), {Steps: []Step{{time.Second, 0}, {time.Second, 0}}}} {
		link := Link{Profile: profile}
		if link.SendDown(0, 1) < Never || link.SendDown(time.Hour, 1) < Never || link.SendUp(0) < Never || link.GetBacklog(0) == 0 {
			t.Errorf("%+v delivered something", profile)
		}
	}
}

func TestGetSlowdownDelayCountsOnlyDecreases(t *testing.T) {
	for interval, expectedMs := range map[[2]int]int{
		{100, 900}: 0, {100, 1500}: 500, {1000, 1100}: 100, {1100, 3900}: 0, {500, 3900}: 2000, {3900, 4100}: 50, {-500, 100}: 50,
	} {
		delay := phone.GetSlowdownDelay(time.Duration(interval[0])*time.Millisecond, time.Duration(interval[1])*time.Millisecond)
		if delay != time.Duration(expectedMs)*time.Millisecond {
			t.Errorf("GetSlowdownDelay for %v ms is %v; expected %d ms", interval, delay, expectedMs)
		}
	}
}

func TestCountBytesInvertsGetFinishTime(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		profile := phone
		profile.Phase = time.Duration(rapid.Int64Range(0, 4e9).Draw(t, "phase"))
		start, size := time.Duration(rapid.Int64Range(0, 1e11).Draw(t, "start")), rapid.IntRange(0, 1<<21).Draw(t, "size")
		if count := profile.CountBytes(start, profile.GetFinishTime(start, size)); count != size {
			t.Fatalf("the link carries %d bytes in the time that it needs for %d", count, size)
		}
	})
}

func TestTokenBucketPassesABurstAndRefillsAtTheRate(t *testing.T) {
	path := Link{Profile: NewConstant(8, 0, time.Second)} // one byte per millisecond
	path.BurstBytes = 100
	for _, step := range []struct{ sentAtMs, byteCount, expectedMs int }{
		{0, 60, 0}, {0, 60, 20}, {0, 10, 30}, {80, 70, 100}, {5000, 150, 5050},
	} {
		arrival := path.SendDown(time.Duration(step.sentAtMs)*time.Millisecond, step.byteCount)
		if arrival != time.Duration(step.expectedMs)*time.Millisecond {
			t.Errorf("%+v: the bytes arrived at %v", step, arrival)
		}
	}
}
