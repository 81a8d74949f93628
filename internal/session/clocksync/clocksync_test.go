package clocksync

import (
	"math/rand/v2"
	"testing"
	"time"
)

func TestTranslationNeverMakesATimeLater(t *testing.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		drawDuration := func(limit time.Duration) time.Duration { return time.Duration(random.Int64N(int64(limit))) }
		offset, driftPPM := drawDuration(2*time.Hour)-time.Hour, random.Int64N(300)-150
		toServer := func(local time.Duration) time.Duration {
			return local + offset + time.Duration(int64(local)*driftPPM/1_000_000)
		}

		var estimator Estimator
		for now := time.Duration(0); now < 10*time.Minute; {
			sentAt := now
			answeredAt := sentAt + time.Millisecond + drawDuration(100*time.Millisecond)
			now = answeredAt + time.Millisecond + drawDuration(2*time.Second)
			estimator.AddSample(sentAt, toServer(answeredAt), now)
			now += drawDuration(10 * time.Second)
			if early := now - estimator.ToLocal(now, toServer(now)); early < 0 || early > 110*time.Millisecond {
				t.Fatalf("seed %d: ToLocal is %v early; expected 0 to the uplink delay", seed, early)
			}
			if early := toServer(now) - estimator.ToServer(now, now); early < 0 {
				t.Fatalf("seed %d: ToServer is %v late", seed, -early)
			}
		}
	}
}

func TestASuspendedClockDiscardsOldSamples(t *testing.T) {
	var estimator Estimator
	estimator.AddSample(0, 0, 0)
	estimator.AddSample(time.Second, time.Hour, time.Second)
	if actual := estimator.ToLocal(time.Second, time.Hour); actual != time.Second {
		t.Errorf("ToLocal = %v; expected 1s", actual)
	}
}
