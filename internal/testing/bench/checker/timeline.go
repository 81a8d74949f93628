package checker

import (
	"cmp"
	"fmt"
	"slices"
	"sort"
	"time"

	"tuvalo.example/spectator/internal/testing/bench/population"
	"tuvalo.example/spectator/internal/testing/bench/scenario"
	"tuvalo.example/spectator/protocol"
)

const (
	// majorityWindow is how recently a majority must have struggled to justify a lower target.
	majorityWindow = 5 * time.Second
)

// timeline numbers a match's encoded video frames from 0, across epochs.
type timeline struct {
	*scenario.Match
	summary           *MatchSummary
	captureTimes      []time.Duration // truncated to milliseconds, plus the spectator delay
	audioCaptureTimes []time.Duration // likewise
	eventCaptureTimes []time.Duration // likewise
	// videoCounts holds, by epoch and sequence, the number of the epoch's video frames up to that sequence.
	videoCounts [][]int32
	viewers     []*population.Viewer
	// encoderProblems can exempt frames of every viewer from fast_frame_loss.
	encoderProblems []encoderProblem
	// keyframeIndexes and epochStartIndexes are ascending.
	keyframeIndexes, epochStartIndexes []int
}

func newTimeline(match *scenario.Match, summary *MatchSummary) *timeline {
	t := &timeline{Match: match, summary: summary}
	for _, epoch := range summary.Epochs {
		t.epochStartIndexes = append(t.epochStartIndexes, len(t.captureTimes))
		for _, index := range epoch.KeyframeIndexes {
			t.keyframeIndexes = append(t.keyframeIndexes, len(t.captureTimes)+index)
		}
		t.captureTimes = epoch.appendCaptureTimes(t.captureTimes)
		t.audioCaptureTimes = epoch.Audio.appendCaptureTimes(t.audioCaptureTimes)
		t.eventCaptureTimes = epoch.Events.appendCaptureTimes(t.eventCaptureTimes)
		counts := make([]int32, len(epoch.IsVideo)+1)
		for index, isVideo := range epoch.IsVideo {
			if counts[index+1] = counts[index]; isVideo {
				counts[index+1]++
			}
		}
		t.videoCounts = append(t.videoCounts, counts)
	}
	for _, times := range [][]time.Duration{t.captureTimes, t.audioCaptureTimes, t.eventCaptureTimes} {
		for index := range times {
			times[index] += match.Group.Delay
		}
	}
	return t
}

// countThrough returns the number of encoded frames up to and including id.
func (t *timeline) countThrough(id protocol.FrameID) (count int) {
	for index, epoch := range t.summary.Epochs {
		if epoch.Epoch < id.Epoch {
			count += len(epoch.CaptureDeltasMs)
		} else if epoch.Epoch == id.Epoch {
			count += int(t.videoCounts[index][min(int(id.Sequence), len(epoch.IsVideo))])
		}
	}
	return count
}

// countBefore returns the number of frames captured before instant.
func (t *timeline) countBefore(instant time.Duration) int {
	return countTimesBefore(t.captureTimes, instant)
}

func countTimesBefore(times []time.Duration, instant time.Duration) int {
	return sort.Search(len(times), func(index int) bool { return times[index] >= instant })
}

// findKeyframe returns the index of the first keyframe captured from instant on, or the number of frames.
func (t *timeline) findKeyframe(instant time.Duration) int {
	return t.findCapturedFrom(t.keyframeIndexes, instant)
}

// findEpochStart is findKeyframe for the first frames of epochs.
func (t *timeline) findEpochStart(instant time.Duration) int {
	return t.findCapturedFrom(t.epochStartIndexes, instant)
}

func (t *timeline) findCapturedFrom(indexes []int, instant time.Duration) int {
	if position, _ := slices.BinarySearch(indexes, t.countBefore(instant)); position < len(indexes) {
		return indexes[position]
	}
	return len(t.captureTimes)
}

// isSavedBy reports whether the encoder had the acknowledgement of the frame at index by instant.
func (t *timeline) isSavedBy(index int, instant time.Duration) bool {
	count, _ := slices.BinarySearch(t.epochStartIndexes, index+1)
	delay := t.summary.Epochs[count-1].SaveDelays[index-t.epochStartIndexes[count-1]]
	return delay > 0 && t.captureTimes[index]+time.Duration(delay)*saveDelayUnit <= instant
}

// listTargets returns the bitrate commands in order, with the return to the
// configured bitrate at the start of each later epoch.
func (t *timeline) listTargets() []Target {
	var targets []Target
	for index, epoch := range t.summary.Epochs {
		if index > 0 {
			targets = append(targets, Target{At: time.Duration(epoch.CaptureDeltasMs[0]) * time.Millisecond, Kbps: t.Group.BitrateKbps})
		}
	}
	targets = append(targets, t.summary.Targets...)
	slices.SortStableFunc(targets, func(a, b Target) int { return cmp.Compare(a.At, b.At) })
	return targets
}

func (j *judge) checkTargets(match *timeline) {
	previousKbps := match.Group.BitrateKbps
	for _, target := range match.listTargets() {
		if target.Kbps < previousKbps {
			if share := getPeakStrugglingShare(match.viewers, target.At-majorityWindow, target.At); share <= 0.5 {
				j.merged.Findings.add(BitrateDecrease, 1, func() Example {
					return Example{AtSeconds: target.At.Seconds(), Match: match.ID, Detail: fmt.Sprintf(
						"target fell from %d to %d kbit/s, but at most %.1f%% of the viewers struggled in the previous %v",
						previousKbps, target.Kbps, 100*share, majorityWindow)}
				})
			}
		}
		previousKbps = target.Kbps
	}
}

// getPeakStrugglingShare returns the highest share of the present viewers that
// struggled at one instant between start and end.
func getPeakStrugglingShare(viewers []*population.Viewer, start, end time.Duration) (peak float64) {
	type change struct {
		at                  time.Duration
		present, struggling int
	}
	var changes []change
	for _, viewer := range viewers {
		for from, last := max(start, viewer.JoinAt), min(end, viewer.LeaveAt); from < last; {
			isStruggling, until := viewer.IsStruggling(from)
			count := 0
			if isStruggling {
				count = 1
			}
			changes = append(changes, change{from, 1, count}, change{min(until, last), -1, -count})
			from = until
		}
	}
	slices.SortFunc(changes, func(a, b change) int { return cmp.Compare(a.at, b.at) })
	present, struggling := 0, 0
	for index, next := range changes {
		if index > 0 && next.at != changes[index-1].at {
			peak = max(peak, divide(float64(struggling), float64(present)))
		}
		present, struggling = present+next.present, struggling+next.struggling
	}
	return peak
}

// interval is the time from start until, and excluding, end.
type interval struct{ start, end time.Duration }
