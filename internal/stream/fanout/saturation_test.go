package fanout

import (
	"math"
	"testing"
	"time"

	"tuvalo.example/spectator/protocol"
)

// startPromptViewers returns an estimator whose viewers have kept up at 1,000 bytes per second in total.
func startPromptViewers(viewerCount int) (*saturationEstimator, []delaySample) {
	estimator, samples := new(saturationEstimator), make([]delaySample, viewerCount)
	addSamples(estimator, samples, promptPeriod, true)
	estimator.update(0, 1000)
	return estimator, samples
}

func addSamples(estimator *saturationEstimator, samples []delaySample, now time.Duration, keepsUp bool) {
	for index := range samples {
		estimator.addSample(now, &samples[index], keepsUp)
	}
}

func TestSaturationNeedsManyDelayedViewers(t *testing.T) {
	for _, test := range []struct {
		viewerCount, delayedCount int
		expected                  bool
	}{{100, 29, false}, {100, 30, true}, {11, 11, false}, {12, 12, true}} {
		estimator, samples := startPromptViewers(test.viewerCount)
		addSamples(estimator, samples[:test.delayedCount], time.Minute, false)
		if began := estimator.update(0, 1000); began != test.expected || (estimator.getUtilization(1000) == 1) != test.expected {
			t.Errorf("%+v: saturation began: %v, utilization %v", test, began, estimator.getUtilization(1000))
		}
	}
}

func TestViewersThatAreOftenDelayedShowNoSaturation(t *testing.T) {
	estimator, _ := startPromptViewers(10)
	weak := make([]delaySample, 1000)
	for step := range 100 {
		addSamples(estimator, weak, time.Duration(step)*calibrationInterval, step%8 != 0)
		requireEqual(t, "saturation began", estimator.update(calibrationInterval, 1000), false)
	}
}

func TestEstimatedLimitFollowsDeparturesAndRecovers(t *testing.T) {
	for remainingRate, expectedLimit := range map[int64]float64{1000: 900, 600: 540, 0: 225} {
		estimator, samples := startPromptViewers(100)
		getLimit := func() float64 { return math.Round(1 / estimator.getUtilization(1)) }
		addSamples(estimator, samples, time.Minute, false)
		for range saturationWindowLength {
			estimator.update(0, remainingRate)
		}
		requireEqual(t, "limit", getLimit(), expectedLimit)
		estimator.update(limitDoublingTime, remainingRate)
		requireEqual(t, "limit after limitDoublingTime", getLimit(), 2*expectedLimit)
	}
}

func TestSaturatedRelayIsStarvedOnlyForPausedViewers(t *testing.T) {
	f := newFixture(t, Config{}, false)
	f.startPublishing(1000, 10)
	playing, paused := f.subscribe(Viewers, protocol.Subscribe{}), f.subscribe(Viewers, protocol.Subscribe{Paused: true})
	waitForValue(t, "state of the paused viewer", protocol.StateStarved, func() protocol.SourceState {
		f.engine.admission.saturation.delayedCount.Store(minDelayedCount)
		return readUntil[*protocol.Accept](f.sendSubscribe(Viewers, protocol.Subscribe{Paused: true})).State
	})
	requireEqual(t, "state of a new viewer", readUntil[*protocol.Accept](f.sendSubscribe(Viewers, protocol.Subscribe{})).State, protocol.StateHealthy)
	requireEqual(t, "utilization", f.engine.Stats().Utilization, 1)
	playing.readFrame()
	paused.exchangePing()
}
