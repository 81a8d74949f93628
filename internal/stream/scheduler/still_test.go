package scheduler

import (
	"testing"
	"time"

	"tuvalo.example/spectator/internal/testing/bench/link"
	"tuvalo.example/spectator/internal/testing/tcplink"
	"tuvalo.example/spectator/internal/testing/testenv"
)

func TestMotionAfterAStillPictureCostsNoFrame(t *testing.T) {
	const viewerCount = 20
	t.Parallel()
	for _, test := range []struct {
		name                                                        string
		firstStart, stillDuration, motionDuration, keyframeInterval time.Duration
	}{
		{"alternating", 2300 * millisecond, 5 * time.Second, 2300 * millisecond, 2 * time.Second},
		{"still from the start", 0, 5 * time.Second, 2300 * millisecond, 2 * time.Second},
		{"long still", 3 * time.Second, 40100 * millisecond, time.Minute, 2 * time.Second},
		{"brief motion in a long GOP", 100 * millisecond, 2900 * millisecond, 100 * millisecond, time.Minute},
	} {
		t.Run(test.name, func(t *testing.T) {
			t.Parallel()
			options := streamOptions{seed: 1, duration: time.Minute, bitrateKbps: 4000, keyframeRatio: 4, keyframeInterval: test.keyframeInterval}
			options.stills = listStills(test.firstStart, options.duration, test.stillDuration, test.motionDuration)
			stream := recordStream(options)
			for seed := range uint64(viewerCount) {
				viewer := conditions{seed: seed, link: link.NewConstant(100_000, millisecond, time.Second), jitter: 30 * millisecond}
				result := simulateViewer(stream, viewer)
				testenv.RequireNoError(t, result.err)
				if missedCount := result.countMissed(stream, &viewer); missedCount > 0 {
					t.Errorf("viewer %d missed %d of %d frames", seed, missedCount, len(stream.frames))
					printTrace(stream, viewer, test.name)
				}
			}
		})
	}
}

// listStills returns still pictures from firstStart until end, with motionDuration between them.
func listStills(firstStart, end, stillDuration, motionDuration time.Duration) (stills []interval) {
	for start := firstStart; start < end; start += stillDuration + motionDuration {
		stills = append(stills, interval{start, start + stillDuration})
	}
	return stills
}

func TestStillPicturesDoNotPreventRecovery(t *testing.T) {
	const duration, checkedFrameCount = 70 * time.Second, 900
	t.Parallel()
	for _, stillBytes := range []int{stillFrameSize, 500} {
		stream := recordStream(streamOptions{
			seed: 1, duration: duration, bitrateKbps: 4000, keyframeRatio: 4, keyframeInterval: 2 * time.Second,
			stills: listStills(2300*millisecond, duration, 5*time.Second, 2300*millisecond), stillBytes: stillBytes,
		})
		for _, rateKbps := range []float64{60, 100, 200, 400} {
			for _, jitter := range []time.Duration{0, millisecond, 10 * millisecond, 30 * millisecond} {
				steps := []link.Step{{Duration: 4 * time.Second, RateKbps: rateKbps}, {Duration: time.Hour, RateKbps: 1_000_000}}
				result := simulateViewer(stream, conditions{link: link.Profile{RTT: millisecond, Queue: time.Second, Steps: steps}, jitter: jitter})
				testenv.RequireNoError(t, result.err)
				if missedCount := result.countMissedAtEnd(stream, checkedFrameCount); missedCount > 0 {
					t.Errorf("stillBytes %d: missed %d frames after %v kbit/s with a jitter of %v", stillBytes, missedCount, rateKbps, jitter)
				}
			}
		}
	}
}

func TestStillPicturesMakeNoFrameLate(t *testing.T) {
	const duration, bitrateKbps = 40 * time.Second, 1200
	t.Parallel()
	for name, drawLink := range map[string]func(generator) link.Profile{
		"narrow link": func(g generator) link.Profile {
			return link.NewConstant(g.drawLogUniform(40, 120), g.drawMillis(1, 200), time.Second)
		},
		"slow link": func(g generator) link.Profile {
			return link.NewConstant(g.drawLogUniform(120, 900), g.drawMillis(1, 200), time.Second)
		},
		"slowdown in a still picture": func(g generator) link.Profile {
			return link.Profile{RTT: g.drawMillis(1, 200), Queue: time.Second, Steps: []link.Step{
				{Duration: 8 * time.Second, RateKbps: 5 * bitrateKbps}, {Duration: time.Hour, RateKbps: g.drawLogUniform(40, 600)},
			}}
		},
	} {
		for _, stillDuration := range []time.Duration{8100 * millisecond, 20 * time.Second} {
			options := streamOptions{duration: duration, bitrateKbps: bitrateKbps, stills: listStills(3*time.Second, duration, stillDuration, 3*time.Second)}
			viewers := audience{options, 4, 15, func(g generator, _ *recordedStream) conditions {
				return conditions{
					seed: g.Uint64(), joinTime: g.drawMillis(0, 4000), link: drawLink(g),
					jitter: drawOneOf(g, 0, 30*millisecond), tcp: drawOneOf(g, nil, &tcplink.Config{}),
				}
			}}
			if count := viewers.countViolations(t, findLateFrame); count > 0 {
				t.Errorf("%s, still pictures of %v: %d viewers received a late frame; expected 0", name, stillDuration, count)
			}
		}
	}
}
