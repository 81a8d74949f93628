package media

import (
	"testing"
	"time"
)

// listRegularTimestamps starts with a jump from the keyframe of buildIVF, so that wrong timestamps stay positive.
func listRegularTimestamps(frameCount int, interval time.Duration) (input []time.Duration) {
	for index := range frameCount {
		input = append(input, 200*time.Second+time.Duration(index)*interval)
	}
	return input
}

// checkDuration reads input as a file and as a live input with a frame every interval.
func checkDuration(t *testing.T, input []time.Duration, interval time.Duration, errorsByIndex map[int]time.Duration) {
	t.Helper()
	for index, timestampError := range errorsByIndex {
		input[index] += timestampError
	}
	fileFrames, _ := requireFrames(t, buildIVF(t, input...))
	liveFrames := readLiveFrames(t, input, func(index int) time.Duration { return time.Duration(index) * interval })
	for name, frames := range map[string][]Frame{"file": fileFrames, "live": liveFrames} {
		actual, expected := frames[len(input)].Timestamp-frames[1].Timestamp, input[len(input)-1]-input[0]
		if (actual - expected).Abs() > 4*interval {
			t.Errorf("%s, interval %v, errors %v: %v were recorded as %v", name, interval, errorsByIndex, expected, actual)
		}
	}
}

func TestTwoWrongTimestampsKeepTheDuration(t *testing.T) {
	t.Parallel()
	errorSeconds := []int{-100, -30, -20, 20, 30, 100}
	for _, interval := range []time.Duration{time.Second, time.Second / 3, time.Second / 30, time.Second / 120} {
		for _, firstIndex := range []int{6, 20} {
			for _, distance := range []int{1, 2, 3, 9} {
				for _, first := range errorSeconds {
					for _, second := range errorSeconds {
						checkDuration(t, listRegularTimestamps(40, interval), interval,
							map[int]time.Duration{firstIndex: time.Duration(first) * time.Second, firstIndex + distance: time.Duration(second) * time.Second})
					}
				}
			}
		}
	}
}

func TestRunOfLateTimestampsKeepsTheDuration(t *testing.T) {
	const interval = time.Second / 30
	for count := 3; count <= 9; count++ {
		errorsByIndex := map[int]time.Duration{}
		for index := range count {
			errorsByIndex[6+index] = 30 * time.Second
		}
		checkDuration(t, listRegularTimestamps(180, interval), interval, errorsByIndex)
	}
}

func TestWrongTimestampBeforeTheFrameRateIsKnownKeepsTheDuration(t *testing.T) {
	for _, interval := range []time.Duration{time.Second, time.Second / 3, time.Second / 30} {
		for index := 1; index <= 4; index++ {
			for _, timestampError := range []time.Duration{-30 * time.Second, 30 * time.Second} {
				checkDuration(t, listRegularTimestamps(20, interval), interval, map[int]time.Duration{index: timestampError})
			}
		}
	}
}

// One of the pauses may end where the timestamps before the restart would have continued.
func TestStillPictureAfterARestartKeepsItsPauses(t *testing.T) {
	const interval, pause, pauseCount = time.Second / 30, 2 * time.Second, 5
	for frameCount := 90; frameCount < 150; frameCount++ {
		input := append(listRegularTimestamps(frameCount, interval), listRegularTimestamps(pauseCount+1, pause)...)
		frames, _ := requireFrames(t, buildIVF(t, input...))
		if duration := frames[len(input)].Timestamp - frames[frameCount+1].Timestamp; duration != pauseCount*pause {
			t.Errorf("after %d frames, %d pauses of %v last %v", frameCount, pauseCount, pause, duration)
		}
	}
}
