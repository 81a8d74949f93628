package scheduler

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"tuvalo.example/spectator/internal/testing/bench/scenario"
	"tuvalo.example/spectator/internal/testing/testenv"
)

const (
	weakLinksPath    = "../../../scenarios/weak_links.yaml"
	untunedLinksPath = "testdata/untuned_links.yaml"
)

// useIdleDriver has the timer resolution of internal/stream/fanout.
func useIdleDriver(viewer *conditions) {
	viewer.driverTick, viewer.jitter = 10*millisecond, 2*millisecond
}

var environments = []struct {
	name   string
	adjust func(*conditions)
}{
	{"idle", useIdleDriver},
	{"busy", func(viewer *conditions) { viewer.driverTick, viewer.ackReadTick = 100*millisecond, 200*millisecond }},
	{"reconnecting", func(viewer *conditions) {
		viewer.driverTick, viewer.disconnections = 33*millisecond, repeatInterval(viewer.seed, 11*time.Second, 30*millisecond)
	}},
	{"coalescing", func(viewer *conditions) {
		useIdleDriver(viewer)
		viewer.options.WriteInterval = 200 * millisecond
	}},
	{"pausing", func(viewer *conditions) {
		useIdleDriver(viewer)
		viewer.readPauses = repeatInterval(viewer.seed, 2300*millisecond, 200*millisecond)
	}},
	{"jittery", func(viewer *conditions) { viewer.driverTick, viewer.jitter = 10*millisecond, 60*millisecond }},
	{"rerouted", func(viewer *conditions) {
		useIdleDriver(viewer)
		viewer.extraDelay, viewer.extraDelayTime = time.Duration(30+viewer.seed%200)*millisecond, 20*time.Second
	}},
}

// predictableEnvironments have no delay that the scheduler cannot foresee.
var predictableEnvironments = environments[:4]

func repeatInterval(seed uint64, period, length time.Duration) (intervals []interval) {
	for start := period + time.Duration(seed%2000)*millisecond; start < time.Minute; start += period {
		intervals = append(intervals, interval{start, start + length})
	}
	return intervals
}

func TestWeakLinksMeetTheirTargets(t *testing.T) {
	checkTargets(t, weakLinksPath, 50)
}

func TestPhoneNetworksMeetTheirTargets(t *testing.T) {
	checkTargets(t, "../../../scenarios/phone_networks.yaml", 20)
}

func checkTargets(t *testing.T, path string, slotCount int) {
	t.Helper()
	t.Parallel()
	source, checkedCount := testenv.Must(scenario.Load(path))(t), 0
	for _, group := range simulateScenario(t, source, slotCount, useIdleDriver) {
		for name, value := range group.computeMetrics() {
			bounds, found := source.Expect["viewer_groups."+group.name+"."+name]
			if bounds.Min != nil && value < *bounds.Min || bounds.Max != nil && value > *bounds.Max {
				t.Errorf("%s: %s = %.4f is outside the scenario's bounds", group.name, name, value)
			}
			if found {
				checkedCount++
			}
		}
	}
	if expected := strings.Count(string(source.Source), "viewer_groups."); checkedCount != expected {
		t.Errorf("checked %d targets; expected %d", checkedCount, expected)
	}
}

func TestPromisesHoldOnEveryScenarioLink(t *testing.T) {
	t.Parallel()
	for _, path := range []string{weakLinksPath, untunedLinksPath} {
		for _, environment := range predictableEnvironments {
			source := testenv.Must(scenario.Load(path))(t)
			source.Duration = 30 * time.Second
			for _, group := range simulateScenario(t, source, 8, environment.adjust) {
				if group.lateCount > 0 || group.falseStrugglingCount > 0 || group.fast && group.missedCount > 0 {
					t.Errorf("%s, %s driver: %d late frames, %d false struggling verdicts, %d missed frames (fast: %v)",
						group.name, environment.name, group.lateCount, group.falseStrugglingCount, group.missedCount, group.fast)
				}
			}
		}
	}
}

// BenchmarkLinks prints the policy's results on virtual time: for each viewer
// group, the mean over five streams with 100 viewers each.
func BenchmarkLinks(b *testing.B) {
	const streamCount = 5
	columns := []string{
		"base_efficiency", "frame_efficiency", "mean_fps", "stale_arrival_ratio", "late", "frames_missed",
		"frame_age_p50_ms", "frame_age_p99_ms", "freeze_p50_ms", "freeze_max_ms", "first_frame_p99_ms", "sent_kbps", "writes/s", "acks/s", "tcp_states/s",
		"audio_missed_ratio", "audio_age_p99_ms",
	}
	for name, path := range map[string]string{"tuned": weakLinksPath, "untuned": untunedLinksPath} {
		for _, environment := range environments {
			b.Run(name+"/"+environment.name, func(b *testing.B) {
				source := testenv.Must(scenario.Load(path))(b)
				var runs [][]groupResult
				for source.Seed = 1; source.Seed <= streamCount; source.Seed++ {
					runs = append(runs, simulateScenario(b, source, 100, environment.adjust))
				}
				fmt.Printf("\n| %s | %s |\n", b.Name(), strings.Join(columns, " | "))
				for index, group := range source.Viewers {
					means := map[string]float64{}
					for _, run := range runs {
						for column, value := range run[index].computeMetrics() {
							means[column] += value / streamCount
						}
					}
					fmt.Printf("| %s |", group.Name)
					for _, column := range columns {
						fmt.Printf(" %.4g |", means[column])
					}
					fmt.Println()
				}
			})
		}
	}
}
