package scheduler

import (
	"fmt"
	"runtime"
	"slices"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"tuvalo.example/spectator/internal/testing/bench/optimum"
	"tuvalo.example/spectator/internal/testing/bench/population"
	"tuvalo.example/spectator/internal/testing/bench/scenario"
	"tuvalo.example/spectator/internal/testing/tcplink"
	"tuvalo.example/spectator/protocol"
)

func (r *receipt) getAge() time.Duration { return r.arrivalTime - r.CaptureTime }

// isPresented applies the client's filter, which counts the uplink delay as age.
func (r *receipt) isPresented(viewer *conditions) bool {
	return r.getAge()+viewer.link.RTT/2 <= protocol.MaxFrameAge
}

// countLate counts the frames received after 2 s that scenarios/README.md does not excuse. For a viewer that
// ignores Deadline, it omits those after a slowdown or a packet loss, or before the first acknowledgement (BP2).
func (o *outcome) countLate(viewer *conditions) (count int) {
	for _, frame := range slices.Concat(o.receipts, o.audioReceipts) {
		start := frame.CaptureTime - time.Second
		slowdownDelay := viewer.link.GetSlowdownDelay(start, frame.arrivalTime)
		isExcused := !viewer.obeysDeadlines && (frame.beforeFirstAck || frame.lossTime >= start || slowdownDelay > 0)
		if frame.getAge() > protocol.MaxFrameAge+slowdownDelay && !isExcused {
			count++
		}
	}
	return count
}

// countMissed counts the frames after the viewer's first that it did not present.
func (o *outcome) countMissed(stream *recordedStream, viewer *conditions) int {
	if len(o.receipts) == 0 {
		return len(stream.frames)
	}
	count := len(stream.frames) - int(o.receipts[0].Sequence) + 1
	for _, frame := range o.receipts {
		if frame.isPresented(viewer) {
			count--
		}
	}
	return count
}

// countAudio counts the audio frames captured from start until the horizon, and those of them that the viewer did not present.
func (o *outcome) countAudio(stream *recordedStream, viewer *conditions, start time.Duration) (count, missedCount int) {
	if stream.audioKbps == 0 {
		return 0, 0
	}
	count = int((roundUp(stream.getHorizon(), audioFrameInterval) - roundUp(start, audioFrameInterval)) / audioFrameInterval)
	missedCount = count
	for _, frame := range o.audioReceipts {
		if start <= frame.CaptureTime && frame.CaptureTime < stream.getHorizon() && frame.isPresented(viewer) {
			missedCount--
		}
	}
	return count, missedCount
}

// countMissedAtEnd counts those of the stream's last frameCount frames that the viewer did not receive.
func (o *outcome) countMissedAtEnd(stream *recordedStream, frameCount int) int {
	first := slices.IndexFunc(o.receipts, func(frame receipt) bool { return int(frame.Sequence) > len(stream.frames)-frameCount })
	if first < 0 {
		return frameCount
	}
	return frameCount - len(o.receipts[first:])
}

// groupResult sums the outcomes of one viewer group.
type groupResult struct {
	name                                 string
	fast                                 bool
	presented, optimal                   optimum.Counts
	receivedCount, staleCount, lateCount int
	missedCount, keyframeRequestCount    int
	falseStrugglingCount, resetCount     int
	sentBytes, writeCount, ackCount      int
	transportStateCount                  int
	audioCount, missedAudioCount         int
	audioAges                            []time.Duration
	gapTime                              time.Duration
	measuredTime, connectedTime          time.Duration
	ages, longestFreezes, firstFrames    []time.Duration
}

// addViewer adds the outcome of one viewer. Its rates and ages count from start.
func (g *groupResult) addViewer(stream *recordedStream, viewer *conditions, result *outcome, start time.Duration) {
	var longestFreeze, previousArrival time.Duration
	previousCapture := start
	for _, frame := range result.receipts {
		if frame.getAge() > protocol.MaxFrameAge {
			g.staleCount++
		}
		if !frame.isPresented(viewer) {
			continue
		}
		if previousArrival == 0 {
			g.firstFrames, previousArrival = append(g.firstFrames, frame.arrivalTime-viewer.joinTime), frame.arrivalTime
		}
		longestFreeze, previousArrival = max(longestFreeze, frame.arrivalTime-previousArrival), frame.arrivalTime
		if start <= frame.CaptureTime && frame.CaptureTime < stream.getHorizon() {
			g.ages = append(g.ages, frame.getAge()-viewer.link.RTT/2)
			if gap := frame.CaptureTime - previousCapture; gap > 500*millisecond {
				g.gapTime += gap
			}
			previousCapture = frame.CaptureTime
			g.presented.AllFrames++
			if frame.Kind.IsBase() {
				g.presented.BaseFrames++
			}
		}
	}
	audioCount, missedAudioCount := result.countAudio(stream, viewer, start)
	g.audioCount, g.missedAudioCount = g.audioCount+audioCount, g.missedAudioCount+missedAudioCount
	for _, frame := range result.audioReceipts {
		if start <= frame.CaptureTime {
			g.audioAges = append(g.audioAges, frame.getAge()-viewer.link.RTT/2)
		}
	}
	g.longestFreezes = append(g.longestFreezes, longestFreeze)
	g.receivedCount += len(result.receipts)
	g.transportStateCount += result.transportStateCount
	g.resetCount += result.resetCount
	g.lateCount += result.countLate(viewer)
	g.missedCount += result.countMissed(stream, viewer)
	g.keyframeRequestCount += int(min(result.keyframeRequestTime, 1))
	g.sentBytes, g.writeCount, g.ackCount = g.sentBytes+result.sentBytes, g.writeCount+result.writeCount, g.ackCount+result.ackCount
	g.measuredTime += stream.getHorizon() - start
	g.connectedTime += stream.duration - viewer.joinTime
}

func getQuantileMillis(values []time.Duration, quantile float64) float64 {
	if len(values) == 0 {
		return 0
	}
	slices.Sort(values)
	return float64(values[int(quantile*float64(len(values)-1))].Milliseconds())
}

// computeMetrics names its results as the report of tuvalo-bench does.
func (g *groupResult) computeMetrics() map[string]float64 {
	divide := func(numerator, denominator int) float64 { return float64(numerator) / float64(max(denominator, 1)) }
	return map[string]float64{
		"base_efficiency":     divide(g.presented.BaseFrames, g.optimal.BaseFrames),
		"frame_efficiency":    divide(g.presented.AllFrames, g.optimal.AllFrames),
		"stale_arrival_ratio": divide(g.staleCount, g.receivedCount),
		"mean_fps":            float64(g.presented.AllFrames) / g.measuredTime.Seconds(),
		"audio_missed_ratio":  divide(g.missedAudioCount, g.audioCount),
		"audio_age_p99_ms":    getQuantileMillis(g.audioAges, 0.99),
		"reconnect_count":     float64(g.resetCount),
		"late":                float64(g.lateCount),
		"frames_missed":       float64(g.missedCount),
		"frame_age_p50_ms":    getQuantileMillis(g.ages, 0.5),
		"frame_age_p99_ms":    getQuantileMillis(g.ages, 0.99),
		"gap_ratio":           g.gapTime.Seconds() / g.measuredTime.Seconds(),
		"first_frame_p50_ms":  getQuantileMillis(g.firstFrames, 0.5),
		"freeze_p50_ms":       getQuantileMillis(g.longestFreezes, 0.5),
		"freeze_max_ms":       getQuantileMillis(g.longestFreezes, 1),
		"first_frame_p99_ms":  getQuantileMillis(g.firstFrames, 0.99),
		"sent_kbps":           float64(g.sentBytes) * 8 / 1000 / g.connectedTime.Seconds(),
		"writes/s":            float64(g.writeCount) / g.connectedTime.Seconds(),
		"tcp_states/s":        float64(g.transportStateCount) / g.connectedTime.Seconds(),
		"acks/s":              float64(g.ackCount) / g.connectedTime.Seconds(),
	}
}

// simulateScenario runs the first slotCount viewers of each group of source, without
// its faults, after adjust has changed their conditions.
func simulateScenario(t testing.TB, source *scenario.Scenario, slotCount int, adjust func(*conditions)) []groupResult {
	t.Helper()
	groups, streams := make([]groupResult, len(source.Viewers)), map[string]*recordedStream{}
	var groupsMutex sync.Mutex
	var workers errgroup.Group
	workers.SetLimit(runtime.GOMAXPROCS(0))
	for viewer := range population.New(source).ListViewers(0, 1) {
		if viewer.Slot >= slotCount || viewer.Session > 0 {
			continue
		}
		match := viewer.Match.Group
		if streams[match.Name] == nil {
			streams[match.Name] = recordStream(streamOptions{
				seed: uint64(source.Seed), duration: source.Duration, bitrateKbps: match.BitrateKbps,
				keyframeInterval: match.KeyframeInterval, keyframeRatio: match.KeyframeSizeRatio, sizeVariation: match.FrameSizeCV,
			})
		}
		stream := streams[match.Name]
		measured := stream.listMeasuredFrames(max(viewer.JoinAt, source.Warmup))
		workers.Go(func() error {
			simulated := conditions{link: viewer.Link, seed: viewer.Seed, joinTime: viewer.JoinAt}
			if viewer.Group.KernelLink {
				simulated.tcp = &tcplink.Config{LossPercent: viewer.Group.LossPercent, BurstBytes: viewer.Link.BurstBytes, OffloadBytes: offloadBytes}
			}
			adjust(&simulated)
			result := simulateViewer(stream, simulated)
			optimal := optimum.Solve(&viewer.Link, measured)

			groupsMutex.Lock()
			defer groupsMutex.Unlock()
			group := &groups[viewer.GroupIndex]
			group.fast, group.name = viewer.IsFast() && (group.fast || group.name == ""), viewer.Group.Name
			group.addViewer(stream, &simulated, result, measured[0].CapturedAt)
			group.optimal.BaseFrames += optimal.BaseFrames
			group.optimal.AllFrames += optimal.AllFrames
			if viewer.Link.MinRateKbps() >= 1.3*float64(match.BitrateKbps) {
				group.falseStrugglingCount += len(result.strugglingTimes)
			}
			if result.err != nil {
				return fmt.Errorf("viewer %v: %w", viewer, result.err)
			}
			return nil
		})
	}
	if err := workers.Wait(); err != nil {
		t.Fatal(err)
	}
	return groups
}
