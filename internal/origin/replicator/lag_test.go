package replicator

import (
	"testing"
	"time"
)

func TestOnlyALinkThatFallsBehindIsSlow(t *testing.T) {
	const never = time.Duration(0)
	for _, test := range []struct {
		name string
		// The node answers nothing for outage, and then speed times the rate of the live frames.
		outage time.Duration
		speed  float64
		// backlog is that at the start, and maxBacklog the limit that trimming sets. Both are durations of video.
		backlog, maxBacklog time.Duration
		expectedAt          time.Duration
	}{
		{name: "fast", speed: 2, maxBacklog: time.Hour, expectedAt: never},
		{name: "short pause", outage: 1900 * time.Millisecond, speed: 2, maxBacklog: time.Hour, expectedAt: never},
		{name: "backlog of an outage", backlog: time.Minute, speed: 1.2, maxBacklog: time.Hour, expectedAt: never},
		{name: "half the rate", speed: 0.5, maxBacklog: time.Hour, expectedAt: 3500 * time.Millisecond},
		{name: "outrun by the others", speed: 0.5, maxBacklog: maxReleasedAge, expectedAt: 3500 * time.Millisecond},
		{name: "no verdicts", outage: time.Hour, maxBacklog: time.Hour, expectedAt: 2700 * time.Millisecond},
	} {
		var monitor lagMonitor
		backlog, slowAt := test.backlog, never
		for now := maintenanceInterval; now < time.Minute && slowAt == never; now += maintenanceInterval {
			var answered time.Duration
			if now > test.outage {
				answered = min(backlog+maintenanceInterval, time.Duration(test.speed*float64(maintenanceInterval)))
			}
			backlog = min(backlog+maintenanceInterval-answered, test.maxBacklog)
			monitor.addedBytes += int64(maintenanceInterval)
			monitor.answeredBytes += int64(answered)
			if monitor.addSample(now, backlog); monitor.isSlow {
				slowAt = now
			}
		}
		if slowAt != test.expectedAt {
			t.Errorf("%s: slow from %v; expected %v", test.name, slowAt, test.expectedAt)
		}
		if monitor.addSample(time.Minute, 0); monitor.isSlow || (monitor.probationEnd > time.Minute) != (slowAt != never) {
			t.Errorf("%s: the state without a lag is %+v; expected only a probation after slowness", test.name, monitor)
		}
	}
}
