package utilization

import (
	"fmt"
	"testing"
	"time"
)

// testUplink sends one match through a first-in, first-out link, in steps of a millisecond.
type testUplink struct {
	UplinkModel
	now                   time.Duration
	byteRate, queuedBytes float64
	sentBytes             int64
	// probeDelay and socketDelay are queues beyond the uplink.
	probeDelay, socketDelay time.Duration
}

const testCapacity = 160 * testByteRate

func (u *testUplink) serveViewers(viewerCount int64, duration time.Duration) {
	const frameInterval, keyframeInterval, keyframeSize = 33 * time.Millisecond, 1980 * time.Millisecond, 8 * testByteRate / 30
	for end := u.now + duration; u.now < end; u.now += time.Millisecond {
		var size int64
		if u.now%keyframeInterval == frameInterval {
			size = keyframeSize
		} else if u.now%frameInterval == 0 {
			size = (2*testByteRate - keyframeSize) / 59
		}
		u.sentBytes += viewerCount * size
		u.queuedBytes = max(u.queuedBytes-u.byteRate/1000, 0) + float64(viewerCount*size)
		if u.now%ProbeInterval == 0 {
			delay := time.Duration(u.queuedBytes / u.byteRate * float64(time.Second))
			sample := UplinkSample{SentAt: u.now, SentBytes: u.sentBytes, Delay: delay + u.probeDelay, SessionCount: viewerCount}
			if delay+u.socketDelay >= sample.Delay/2 {
				sample.DelayedCount = viewerCount
			} else { // weak links and delayed acknowledgements
				sample.PromptCount, sample.DelayedCount = viewerCount/4, viewerCount*3/4
			}
			u.AddSample(sample)
			u.Advance(u.now)
		}
	}
}

func TestKeyframesRevealTheCapacityBeforeTheLinkIsFull(t *testing.T) {
	for _, viewerCount := range []int64{60, 80, 128} {
		u := testUplink{byteRate: testCapacity}
		u.serveViewers(viewerCount, 1900*time.Millisecond)
		requireNear(t, fmt.Sprint("capacity with ", viewerCount, " viewers"), u.GetCapacity(), testCapacity, 0.05)
	}
}

func TestSuddenLimitIsLearnedAtOnceAndForgottenLater(t *testing.T) {
	u := testUplink{byteRate: 100 * testCapacity}
	u.serveViewers(320, 5*time.Second)
	u.byteRate = testCapacity
	if u.serveViewers(320, lastingQueueTime); !u.HasLastingQueue() {
		t.Errorf("no lasting queue after %v at twice the capacity", lastingQueueTime)
	}
	requireNear(t, "capacity", u.GetCapacity(), testCapacity, 0.05)
	u.byteRate = 100 * testCapacity
	if u.serveViewers(100, time.Minute); u.HasLastingQueue() || u.GetCapacity() < u.byteRate {
		t.Errorf("a minute after the limit: lasting queue %v, capacity %.3g; expected false and at least %.3g", u.HasLastingQueue(), u.GetCapacity(), u.byteRate)
	}
}

func TestQueuesBeyondTheUplinkAndDeparturesSetNoLimit(t *testing.T) {
	for name, u := range map[string]*testUplink{
		"no queue": {}, "slow viewers": {socketDelay: time.Second}, "congested path to other nodes": {probeDelay: 200 * time.Millisecond},
	} {
		u.byteRate = 100 * testCapacity
		for _, viewerCount := range []int64{300, 10, 0} {
			if u.serveViewers(viewerCount, 3*time.Second); u.GetCapacity() != 0 || u.HasLastingQueue() {
				t.Errorf("%s, %d viewers: capacity %.3g, lasting queue %v; expected neither", name, viewerCount, u.GetCapacity(), u.HasLastingQueue())
			}
		}
	}
}
