package checker

import (
	"bytes"
	"compress/gzip"
	"encoding/gob"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"tuvalo.example/spectator/internal/testing/bench/population"
	"tuvalo.example/spectator/internal/testing/bench/scenario"
	"tuvalo.example/spectator/internal/testing/testenv"
)

func TestReportFigures(t *testing.T) {
	run := newTestRun(encodeEpoch(1, 0, testFrameCount))
	run.dropFrames(fastViewer, 225, 250)
	run.dropFrames(weakViewer, 400, 750)
	run.dropFrames(weakViewer+1, 0, 750)
	run.delayFrame(weakViewer, 251)
	run.log.Saves = run.log.Saves[:600]
	run.log.Targets = []Target{{11 * time.Second, 500}, {20 * time.Second, 700}}
	verdict := Judge(run.collectEvidence(t))

	fast, weak, match := verdict.ViewerGroups["fast"], verdict.ViewerGroups["weak"], verdict.MatchGroups["ranked"]
	for name, figure := range map[string]struct{ actual, expected float64 }{
		"invalid reasons":        {float64(len(verdict.InvalidReasons)), 0},
		"fast frames_received":   {float64(fast.FramesReceived), 725},
		"fast frames_missed":     {float64(fast.FramesMissed), 25},
		"fast mean_fps":          {fast.MeanFPS, 625.0 / 26},
		"fast frame_age_p99_ms":  {*fast.FrameAgeP99Ms, 20},
		"fast freeze_max_ms":     {*fast.FreezeMaxMs, 1040},
		"fast first_frame_p99":   {*fast.FirstFrameP99Ms, 30},
		"fast answer_max_ms":     {fast.AnswerMaxMs, 30},
		"weak answer_max_ms":     {weak.AnswerMaxMs, 30_000},
		"fast base_efficiency":   {*fast.BaseEfficiency, 288.0 / 300},
		"fast frame_efficiency":  {*fast.FrameEfficiency, 575.0 / 600},
		"weak viewer_count":      {float64(weak.ViewerCount), 2},
		"weak refused_count":     {float64(weak.RefusedCount), 0},
		"weak frames_missed":     {float64(weak.FramesMissed), 301 + 650},
		"weak stale ratio":       {weak.StaleArrivalRatio, 1.0 / 400},
		"weak freeze to the end": {*weak.FreezeMaxMs, 30_000 - 15_990},
		"weak first_frame_p99":   {*weak.FirstFrameP99Ms, 30_000},
		"weak frame_efficiency":  {*weak.FrameEfficiency, 299.0 / 1200},
		"relay frames_missed":    {float64(verdict.Relays["relay-1"].FramesMissed), 25},
		"relay viewers":          {float64(verdict.Relays["relay-1"].ViewerCounts[10]), 3},
		"saved_ratio":            {match.SavedRatio, 0.8},
		"frames_replayed":        {float64(match.FramesReplayed), 750},
		"save_latency_p99_ms":    {*match.SaveLatencyP99Ms, 30},
		"mean_bitrate_kbps":      {match.MeanBitrateKbps, 800},
		"lowest target":          {float64(match.TargetBitrateMinKbps), 500},
		"final target":           {float64(match.TargetBitrateFinalKbps), 700},
	} {
		if math.Abs(figure.actual-figure.expected) > 1e-9 {
			t.Errorf("%s is %v; expected %v", name, figure.actual, figure.expected)
		}
	}
}

func TestRefusedViewerCountsOnlyInRefusedCount(t *testing.T) {
	run := newTestRun(encodeEpoch(1, 0, testFrameCount))
	run.dropFrames(weakViewer, 0, testFrameCount)
	run.isRefused[weakViewer] = true
	run.dropFrames(weakViewer+1, 25, testFrameCount)
	run.addEvent(weakViewer+1, 25, func(recorder *Recorder) { recorder.RecordShed(time.Second) })
	weak := Judge(run.collectEvidence(t)).ViewerGroups["weak"]
	if weak.RefusedCount != 2 || weak.FramesMissed != 0 || weak.NoFrameCount != 0 ||
		weak.FirstFrameP99Ms != nil || weak.FreezeMaxMs != nil || weak.FrameEfficiency != nil {
		t.Errorf("a viewer without a connection and one that was shed after 1 s are reported as %+v", weak)
	}
}

func TestMissingRecordsInvalidateTheRun(t *testing.T) {
	evidence := newTestRun(encodeEpoch(1, 0, testFrameCount)).collectEvidence(t)
	evidence.Results, evidence.Matches = nil, nil
	verdict := Judge(evidence)
	expected := []string{"1 matches have no encoder log, first ranked-0", "3 viewers have no record, first fast[0.0]"}
	if !slices.Equal(verdict.InvalidReasons, expected) || verdict.ViewerGroups["fast"].FrameAgeP99Ms != nil {
		t.Errorf("invalid reasons are %q, and fast viewers are reported as %+v", verdict.InvalidReasons, verdict.ViewerGroups["fast"])
	}
	_, err := NewSummarizer(evidence.Scenario).Summarize(&MatchLog{Frames: encodeEpoch(1, 0, 10)[1:]})
	testenv.RequireErrorContains(t, err, "lacks frame 1 of epoch 1")
}

func TestHistogramQuantilesAreTightUpperBounds(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	var halves [2]Histogram
	values := make([]time.Duration, 1024)
	for index := range values {
		values[index] = time.Duration(math.Exp(25 * random.Float64()))
		halves[index%2].Add(values[index])
	}
	halves[0].Merge(&halves[1])
	for index, exact := range slices.Sorted(slices.Values(values)) {
		if actual := halves[0].getQuantile(float64(index+1) / 1024); actual < exact || actual > exact+exact/64+histogramUnit {
			t.Fatalf("quantile %d/1024 is %v; the exact value is %v", index+1, actual, exact)
		}
	}
}

// BenchmarkPeakWorker records one of 130 workers of the peak scenario, whose weak
// viewers lose random frames, and reports the compressed size of all 130 results.
func BenchmarkPeakWorker(b *testing.B) {
	const workerCount = 130
	everyone := population.New(testenv.Must(scenario.Load("../../../../scenarios/peak.yaml"))(b))
	frames, random := encodeEpoch(1, 0, int(everyone.Scenario.Duration/testFrameInterval)), rand.New(rand.NewPCG(1, 0))
	for b.Loop() {
		result, digests := &Result{Groups: make([]GroupCounters, len(everyone.Scenario.Viewers))}, NewDigests(len(everyone.Matches))
		receiptCount := 0
		for viewer := range everyone.ListViewers(0, workerCount) {
			recorder, isFast := NewRecorder(viewer, result, digests), viewer.IsFast()
			recorder.RecordConnect(viewer.JoinAt, fmt.Sprint("relay-", random.IntN(120)), "")
			for _, frame := range frames[viewer.JoinAt/testFrameInterval : viewer.LeaveAt/testFrameInterval] {
				if isFast || random.IntN(2) == 0 {
					receiptCount++
					recorder.RecordFrame(&Receipt{Frame: frame, ArrivedAt: frame.CapturedAt + time.Duration(random.Int64N(1e8)), Presented: true})
				}
			}
			recorder.Finish()
		}
		result.Digests = digests.List()
		b.ReportMetric(workerCount*getCompressedSize(b, result)/1e6, "MB/run")
		b.ReportMetric(float64(receiptCount), "receipts/op")
	}
}

// BenchmarkSummarize reports the compressed size of a summary whose captures jitter
// by 2 ms and whose save latencies range from 10 to 50 ms.
func BenchmarkSummarize(b *testing.B) {
	const frameCount = 4500
	log, random := newTestRun(encodeEpoch(1, 0, frameCount)).log, rand.New(rand.NewPCG(1, 0))
	for index := range log.Frames {
		log.Frames[index].CapturedAt += time.Duration(random.Int64N(2e6))
		log.Saves[index].At += time.Duration(random.Int64N(40e6) - 20e6)
	}
	for b.Loop() {
		summary := testenv.Must(new(Summarizer).Summarize(&log))(b)
		b.ReportMetric(getCompressedSize(b, summary)/frameCount, "B/frame")
	}
}

func getCompressedSize(b *testing.B, value any) float64 {
	var compressed bytes.Buffer
	writer := gzip.NewWriter(&compressed)
	testenv.RequireNoError(b, gob.NewEncoder(writer).Encode(value))
	testenv.RequireNoError(b, writer.Close())
	return float64(compressed.Len())
}

func TestSaveLatencyOutsideFaultsOmitsOnlyFaultsThatAffectSaving(t *testing.T) {
	for fault, expectedMs := range map[string]float64{
		`at: 10s, duration: 1s, target: "origin:0"`: 30,
		`at: 5s, target: "archive:0"`:               30,
		`at: 5s, duration: 1s, target: "origin:0"`:  900,
		`at: 14s, target: "archive:0"`:              900,
		`at: 10s, duration: 1s, target: "relay:2"`:  900,
	} {
		run := newTestRun(encodeEpoch(1, 0, testFrameCount))
		run.scenarioEdits = []string{"warmup: 4s", "faults: [{action: kill, " + fault + "}]"}
		for index := 250; index < 275; index++ {
			run.log.Saves[index].At = run.log.Frames[index].CapturedAt + 900*time.Millisecond
		}
		match := Judge(run.collectEvidence(t)).MatchGroups["ranked"]
		if *match.SaveLatencyOutsideFaultsP99Ms != expectedMs || *match.SaveLatencyP99Ms != 900 {
			t.Errorf("%s: %v ms outside faults and %v ms in all; expected %v and 900",
				fault, *match.SaveLatencyOutsideFaultsP99Ms, *match.SaveLatencyP99Ms, expectedMs)
		}
	}
}
