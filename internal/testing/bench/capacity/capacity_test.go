package capacity

import (
	"slices"
	"testing"

	"tuvalo.example/spectator/internal/testing/bench/checker"
	"tuvalo.example/spectator/internal/testing/bench/network"
	"tuvalo.example/spectator/internal/testing/bench/runner"
	"tuvalo.example/spectator/internal/testing/testenv"
)

func TestSearchEndsJustBelowTheLimit(t *testing.T) {
	for _, test := range []struct {
		limit, guess  int
		step          float64
		maxTrialCount int
	}{
		{6400, 3000, coarseStep, 8}, {900, 3000, coarseStep, 9}, {6400, 6300, fineStep, 4}, {6400, 7000, fineStep, 6},
		{0, 3000, coarseStep, 17}, {maxViewerCount, 3000, coarseStep, 6},
	} {
		trialCount := 0
		found := testenv.Must(searchLargest(test.guess, test.step, func(count int) (bool, error) {
			trialCount++
			return count <= test.limit, nil
		}))(t)
		if found > test.limit || float64(found)*searchTolerance < float64(test.limit) || trialCount > test.maxTrialCount {
			t.Errorf("%+v: found %d in %d trials", test, found, trialCount)
		}
	}
}

func TestSearchRecoversFromASlowPeriod(t *testing.T) {
	const limit, slowLimit, slowTrialCount = 2800, 2200, 3
	trialCount := 0
	found := testenv.Must(searchLargest(3000, fineStep, func(count int) (bool, error) {
		trialCount++
		return count <= slowLimit || count <= limit && trialCount > slowTrialCount, nil
	}))(t)
	if found > limit || float64(found)*searchTolerance < limit {
		t.Errorf("found %d; expected just below %d", found, limit)
	}
}

func TestEachCriterionFailsATrial(t *testing.T) {
	for expected, edit := range map[string]func(*measurement){
		"p99 frame age is not within 100 ms": func(m *measurement) { m.ViewerGroups[fastGroup].FrameAgeP99Ms = new(100.1) },
		"fast.refused_count is 1":            func(m *measurement) { m.ViewerGroups[fastGroup].RefusedCount = 1 },
		"fast.no_frame_count is 1":           func(m *measurement) { m.ViewerGroups[fastGroup].NoFrameCount = 1 },
		"fast.frames_missed is 1":            func(m *measurement) { m.ViewerGroups[fastGroup].FramesMissed = 1 },
		"late is 2":                          func(m *measurement) { m.Violations = map[checker.Violation]int{checker.Late: 2} },
		"fell behind":                        func(m *measurement) { m.InvalidReasons = []string{"fell behind"} },
		"relay-0 exited":                     func(m *measurement) { m.ServerErrors = []string{"relay-0 exited"} },
	} {
		var result measurement
		result.ViewerGroups = map[string]*checker.ViewerGroupReport{fastGroup: {FrameAgeP99Ms: new(100.0)}}
		if edit(&result); !slices.Equal(result.listFailures(), []string{expected}) {
			t.Errorf("failures are %q; expected only %q", result.listFailures(), expected)
		}
	}
}

func TestServerGetsItsOwnCores(t *testing.T) {
	if cores := selectServerCores([]int{0, 1, 4, 5}, map[int]int{0: 9, 1: 0, 4: 0, 5: 900}); !slices.Equal(cores, []int{0, 1}) {
		t.Errorf("with the interrupts on core 5, the server cores are %v", cores)
	}
	options := runner.Options{RelayCores: selectServerCores([]int{0, 1, 4, 5}, nil)}
	testenv.RequireNoError(t, divideCores(&options, []int{0, 1, 4, 5}))
	if !slices.Equal(options.RelayCores, []int{4, 5}) || !slices.Equal(options.OtherCores, []int{0, 1}) {
		t.Errorf("server cores are %v and other cores are %v", options.RelayCores, options.OtherCores)
	}
	testenv.RequireErrorContains(t, divideCores(&runner.Options{}, []int{0, 1}), "leave no core")
	testenv.RequireErrorContains(t, divideCores(&runner.Options{RelayCores: []int{7}}, []int{0, 1}), "core 7")
}

func TestNchanDeliversEveryFrameIntact(t *testing.T) {
	testenv.RequireProgram(t, debianNginxPath)
	if _, err := findNginx(); err != nil {
		t.Skip(err)
	}
	cores := runner.ListCores()
	b := benchmark{Options: Options{Runner: runner.Options{RelayCores: cores[:1], OtherCores: cores}}}
	result := testenv.Must(measureNchan(t.Context(), testenv.Must(b.buildScenario(1, 10))(t), b.Runner, network.GetProcessNamespace(network.Localhost)))(t)
	fast := result.ViewerGroups[fastGroup]
	if fast.FramesReceived < 10*150 || fast.FramesMissed > 0 || result.Violations[checker.Corrupt] > 0 || result.RSSPeakMiB == 0 {
		t.Errorf("viewers: %+v; violations: %+v; RSS: %v MiB", fast, result.Examples, result.RSSPeakMiB)
	}
}
