package wire

import (
	"testing"
	"time"

	"tuvalo.example/spectator/audit/record"
)

func getTime(milliseconds int) time.Time {
	return clockOrigin.Add(time.Duration(milliseconds) * time.Millisecond)
}

func TestBackoffLimitDoublesAndResets(t *testing.T) {
	b, now := backoff{}, getTime(0)
	for _, expectedSeconds := range []float64{1, 2, 4, 8, 8} {
		if b.start(now); b.limit.Seconds() != expectedSeconds {
			t.Fatalf("limit is %v, expected %v s", b.limit, expectedSeconds)
		}
		now = b.end.Add(1999 * time.Millisecond)
	}
	if b.start(b.end.Add(2 * time.Second)); b.limit != time.Second {
		t.Errorf("limit is %v after 2 s without a backoff, expected 1s", b.limit)
	}
}

func TestMoveDuringBackoffNeedsEveryCondition(t *testing.T) {
	for name, test := range map[string]struct {
		change      func(active, standby *origin)
		expectsMove bool
	}{
		"all conditions":             {func(_, _ *origin) {}, true},
		"short silence":              {func(active, _ *origin) { active.lastReceivedAt = getTime(1400) }, false},
		"unresponsive active origin": {func(active, _ *origin) { active.pongs = pongHistory{} }, false},
		"late Pong of the standby":   {func(_, standby *origin) { standby.pongs.addPong(getTime(1850), getTime(1990)) }, false},
		"old Pong of the standby":    {func(_, standby *origin) { standby.pongs.lastArrival = getTime(1500) }, false},
	} {
		active := &origin{connection: &connection{lastReceivedAt: getTime(1200)}}
		standby := &origin{connection: &connection{}}
		for _, milliseconds := range []int{200, 400} {
			active.pongs.addPong(getTime(milliseconds), getTime(milliseconds))
			standby.pongs.addPong(getTime(1400+milliseconds), getTime(1400+milliseconds))
		}
		test.change(active, standby)
		p := publisher{encoder: encoder{history: &record.Encoder{}}, active: active, backoff: backoff{end: getTime(8000)}}
		if reason := p.findMoveReason(standby, getTime(2000)); (reason != "") != test.expectsMove {
			t.Errorf("%s: reason is %q, expectsMove is %t", name, reason, test.expectsMove)
		}
	}
}

func TestKeyframeBudgetDelaysRequests(t *testing.T) {
	// The other frames of 10 s repay about three keyframes.
	for hasBudget, expectedCount := range map[bool]int{false: 20, true: 11} {
		e := encoder{history: &record.Encoder{HasKeyframeBudget: hasBudget}, framesPerGOP: 600, targetKbps: 600}
		for index := range 300 {
			e.hasKeyframeRequest = true
			e.encodeFrames(getTime(34 * index))
		}
		if count := len(e.history.ExtraKeyframes); count != expectedCount {
			t.Errorf("HasKeyframeBudget %t: got %d requested keyframes, expected %d", hasBudget, count, expectedCount)
		}
	}
}
