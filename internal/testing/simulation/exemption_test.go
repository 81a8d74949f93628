package simulation

import (
	"maps"
	"testing"
	"time"

	"tuvalo.example/spectator/protocol"
)

func TestOnlyAFailoverExcusesLossOnADistantLink(t *testing.T) {
	const gopDuration = 2 * time.Second
	// The times count from a keyframe. The fault begins 1 s before it.
	for name, test := range map[string]struct {
		hasFailover                   bool
		failoverAt, lossAt, lossEndAt time.Duration
		isExcused                     bool
	}{
		"no failover":                      {false, 0, -time.Second, 0, false},
		"until the next keyframe":          {true, -500 * time.Millisecond, -time.Second, 0, true},
		"the keyframe after the failover":  {true, -500 * time.Millisecond, -time.Second, gopDuration, false},
		"a keyframe before Resume arrives": {true, -100 * time.Millisecond, -time.Second, gopDuration, true},
		"over 2 s before the failover":     {true, 1500 * time.Millisecond, -time.Second, 0, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := relayFaultCase{relayCount: 0, minRoundTrip: maxRoundTrip + 10*time.Millisecond, maxRoundTrip: maxRoundTrip + 20*time.Millisecond, maxDelay: time.Second}.runWorld(1, nil)
			v := w.viewers[0]
			var keyframeAt time.Duration
			for _, frame := range w.encoders[1].frames {
				if frame.Kind == protocol.Keyframe {
					keyframeAt = frame.CaptureTime + 2*gopDuration - time.Millisecond
				}
			}
			w.runUntil(keyframeAt - time.Second)
			v.recordFault(w.processes[v.relayID])
			if w.runUntil(keyframeAt + test.failoverAt); test.hasFailover {
				v.HandleConnect(v.readClock(), protocol.Endpoint{Node: v.relayID})
			}
			w.runUntil(keyframeAt + gopDuration + 2*protocol.MaxFrameAge)
			if v.checkCompleteness(0); len(w.violations) > 0 {
				t.Fatalf("violations without a loss: %v", w.violations)
			}
			maps.DeleteFunc(v.received, func(id protocol.FrameID, _ bool) bool {
				offset := w.getEncodedFrame(id).CaptureTime - keyframeAt
				return test.lossAt <= offset && offset < test.lossEndAt
			})
			if v.checkCompleteness(0); (len(w.violations) == 0) != test.isExcused {
				t.Errorf("violations: %v; expected isExcused = %t", w.violations, test.isExcused)
			}
		})
	}
}
