package capacity

import (
	"bytes"
	"encoding/json"
	"slices"
	"testing"

	"tuvalo.example/spectator/internal/testing/bench/checker"
	"tuvalo.example/spectator/internal/testing/bench/report"
	"tuvalo.example/spectator/internal/testing/bench/runner"
	"tuvalo.example/spectator/internal/testing/bench/scenario"
	"tuvalo.example/spectator/internal/testing/testenv"
)

// searchLargest runs a search to its end.
func searchLargest(guess int, step float64, passes func(viewerCount int) bool) int {
	s := newSearch(float64(guess), step)
	for !s.isDone {
		s.recordTrial(passes(s.getNextCount()))
	}
	return s.highestPass
}

func TestSearchEndsJustBelowTheLimit(t *testing.T) {
	for _, test := range []struct {
		limit, guess  int
		step          float64
		maxTrialCount int
	}{
		{6400, 3000, coarseStep, 9}, {900, 3000, coarseStep, 10}, {3700, 3000, coarseStep, 7},
		{6400, 6400, fineStep, 4}, {6400, 6300, fineStep, 4}, {6400, 7000, fineStep, 6},
		{0, 3000, coarseStep, 17}, {maxViewerCount, 3000, coarseStep, 6},
	} {
		trialCount := 0
		found := searchLargest(test.guess, test.step, func(count int) bool {
			trialCount++
			return count <= test.limit
		})
		if found > test.limit || float64(found)*searchTolerance < float64(test.limit) || trialCount > test.maxTrialCount {
			t.Errorf("%+v: found %d in %d trials", test, found, trialCount)
		}
	}
}

func TestSearchRecoversFromASlowPeriod(t *testing.T) {
	const limit, slowLimit, slowTrialCount = 2800, 2200, 3
	trialCount := 0
	found := searchLargest(3000, fineStep, func(count int) bool {
		trialCount++
		return count <= slowLimit || count <= limit && trialCount > slowTrialCount
	})
	if found > limit || float64(found)*searchTolerance < limit {
		t.Errorf("found %d; expected just below %d", found, limit)
	}
}

func TestEachCriterionFailsATrial(t *testing.T) {
	for expected, result := range map[string]report.Report{
		"a.b is 100.1":         {Valid: true, Expectations: []report.Expectation{{Path: "a.b", Value: new(100.1)}}},
		"a.b was not measured": {Valid: true, Expectations: []report.Expectation{{Path: "a.b"}}},
		"late is 2":            {Valid: true, Violations: map[checker.Violation]int{checker.Late: 2}},
		"fell behind":          {InvalidReason: "fell behind"},
		"relay-0 exited":       {Valid: true, Errors: []string{"relay-0 exited"}},
	} {
		result.Expectations = append(result.Expectations, report.Expectation{Path: "c", Value: new(1.0), Holds: true})
		if failures := listFailures(&result, ""); !slices.Equal(failures, []string{expected}) {
			t.Errorf("failures are %q; expected only %q", failures, expected)
		}
	}
}

func TestLateFramesFailEveryBuildButTheBaseline(t *testing.T) {
	result := &report.Report{Valid: true, Violations: map[checker.Violation]int{checker.Late: 3, checker.Corrupt: 1}}
	for system, expected := range map[System][]string{
		Tuvalo: {"corrupt is 1", "late is 3"}, Nchan: {"corrupt is 1", "late is 3"}, Baseline: {"corrupt is 1"},
	} {
		if failures := listFailures(result, new(benchmark).getIgnoredViolation(system)); !slices.Equal(failures, expected) {
			t.Errorf("%s has the failures %q; expected %q", system, failures, expected)
		}
	}
}

func TestTrialChangesOnlyTheCountsAndSeedOfTheMainJob(t *testing.T) {
	b := benchmark{Options: Options{Network: WAN, Runner: runner.Options{RelayCores: []int{0, 1, 2, 3}}}}
	b.workload = testenv.Must(loadWorkload(MainJob))(t)
	scaled, expected := testenv.Must(b.buildScenario(2, 5000))(t), testenv.Must(loadWorkload(MainJob))(t)
	expected.Seed, expected.Viewers[0].Count, expected.Viewers[1].Count = expected.Seed+1, 3333, 1667
	expected.Source = scaled.Source
	if actualText, expectedText := testenv.Must(json.Marshal(scaled))(t), testenv.Must(json.Marshal(expected))(t); !bytes.Equal(actualText, expectedText) {
		t.Errorf("the scenario is\n%s\nexpected\n%s", actualText, expectedText)
	}
}

func TestJoinsScenarioHasOneJoinPerViewerAndSecond(t *testing.T) {
	if rate := getJoinRate(testenv.Must(loadWorkload(Joins))(t)); rate != 1 {
		t.Errorf("the join rate is %v; expected 1", rate)
	}
}

func TestInvalidOptionsAreRefused(t *testing.T) {
	for message, options := range map[string]Options{
		`--scenario is "mixed"`:   {Scenario: "mixed", RunCount: 1},
		"one relay and no faults": {Scenario: MainJob, RunCount: 1, Systems: []System{Tuvalo, Nchan}},
		"--guess is nchan=900":    {Scenario: MainJob, RunCount: 1, Guesses: map[System]float64{Nchan: 900}},
		"--runs is 0":             {Scenario: MainJob},
	} {
		_, err := Run(t.Context(), options)
		testenv.RequireErrorContains(t, err, message)
	}
}

func TestServerGetsItsOwnCores(t *testing.T) {
	available, oneRelay := []int{0, 1, 4, 5}, scenario.Cluster{Relays: 1, RelayCores: 2}
	if cores := selectServerCores(available, 2, map[int]int{0: 9, 1: 0, 4: 0, 5: 900}); !slices.Equal(cores, []int{0, 1}) {
		t.Errorf("with the interrupts on core 5, the server cores are %v", cores)
	}
	options := runner.Options{RelayCores: selectServerCores(available, 2, nil)}
	testenv.RequireNoError(t, divideCores(&options, available, oneRelay))
	if !slices.Equal(options.RelayCores, []int{4, 5}) || !slices.Equal(options.OtherCores, []int{0, 1}) {
		t.Errorf("server cores are %v and other cores are %v", options.RelayCores, options.OtherCores)
	}
	testenv.RequireErrorContains(t, divideCores(&runner.Options{}, []int{0, 1}, oneRelay), "leave no core")
	testenv.RequireErrorContains(t, divideCores(&runner.Options{RelayCores: []int{7}}, available, oneRelay), "core 7")
	testenv.RequireErrorContains(t, divideCores(&options, available, scenario.Cluster{Relays: 4}), "among 4 relays")
}

func TestNchanDeliversEveryFrameIntact(t *testing.T) {
	testenv.RequireLongTests(t)
	testenv.RequireProgram(t, debianNginxPath)
	if _, err := findNginx(); err != nil {
		testenv.SkipOrFail(t, err.Error())
	}
	cores := runner.ListCores()
	b := benchmark{Options: Options{Network: Loopback, Runner: runner.Options{
		RelayCores: cores[:1], OtherCores: cores, Progress: t.Output(),
	}}}
	b.workload = testenv.Must(loadWorkload("testdata/short.yaml"))(t)
	trial := testenv.Must(b.runTrial(t.Context(), Nchan, 1, 10))(t)
	fast := trial.ViewerGroups["fast"]
	if fast.FramesReceived < 10*100 || fast.FramesMissed > 0 || trial.Violations[checker.Corrupt] > 0 || trial.RSSPeakMiB == 0 {
		t.Errorf("viewers: %+v; violations: %+v; RSS: %v MiB", fast, trial.Violations, trial.RSSPeakMiB)
	}
}
