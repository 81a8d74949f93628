// Package optimum computes the most frames that any sender could deliver over a
// link, decodable, in order and on time, if it knew the link's future rates and
// every future frame, and had no framing overhead.
package optimum

import (
	"time"

	"tuvalo.example/spectator/internal/testing/bench/link"
	"tuvalo.example/spectator/protocol"
)

// Frame is one frame of an L1T2 or L1T3 stream.
type Frame struct {
	Kind       protocol.FrameKind
	CapturedAt time.Duration
	Size       int
}

// Counts holds two separate maxima: one schedule need not reach both.
type Counts struct {
	BaseFrames int
	AllFrames  int
}

// Solve returns the optimum for frames, which are consecutive and in capture
// order. The viewer starts with no reference and an idle link.
func Solve(profile *link.Profile, frames []Frame) Counts {
	var baseFrames []Frame
	for _, frame := range frames {
		if frame.Kind.IsBase() {
			baseFrames = append(baseFrames, frame)
		}
	}
	return Counts{BaseFrames: maximizeCount(profile, baseFrames), AllFrames: maximizeCount(profile, frames)}
}

// schedule is the outcome of one choice of frames to send.
type schedule struct {
	frameCount int
	busyUntil  time.Duration
}

// maximizeCount is exact dynamic programming. It keeps Pareto fronts of the schedules whose viewer holds
// the latest base frame, of the rest, and of those that have sent the previous frame.
func maximizeCount(profile *link.Profile, frames []Frame) int {
	var decodable, sent, spare []schedule
	broken := []schedule{{busyUntil: -link.Never}}
	for _, frame := range frames {
		if !frame.Kind.IsBase() {
			senders := decodable
			if frame.Kind == protocol.T2 {
				senders = sent // which is filtered in place
			}
			sent = appendSent(sent[:0], senders, profile, frame)
			decodable, spare = mergeFronts(spare[:0], decodable, sent, frame.CapturedAt), decodable
			continue
		}
		broken, spare = mergeFronts(spare[:0], broken, decodable, frame.CapturedAt), broken
		senders := decodable
		if frame.Kind == protocol.Keyframe {
			senders = broken
		}
		sent = appendSent(sent[:0], senders, profile, frame)
		decodable = append(decodable[:0], sent...)
	}
	return mergeFronts(nil, broken, decodable, 0)[0].frameCount
}

// appendSent extends each schedule of front that can deliver frame on time.
func appendSent(result, front []schedule, profile *link.Profile, frame Frame) []schedule {
	deadline := frame.CapturedAt + protocol.MaxFrameAge - profile.RTT/2
	if profile.BurstBytes > 0 {
		// A token bucket lets the last BurstBytes leave before the rate has paid for them.
		deadline = profile.GetFinishTime(deadline, profile.BurstBytes)
	}
	for _, entry := range front {
		if finish := profile.GetFinishTime(max(entry.busyUntil, frame.CapturedAt), frame.Size); finish <= deadline {
			result = append(result, schedule{frameCount: entry.frameCount + 1, busyUntil: finish})
		}
	}
	return result
}

// mergeFronts merges two fronts, each in descending order of frameCount, into the
// empty slice result. It drops a schedule if another has as many frames and frees
// the link as early; all times before now are equally good.
func mergeFronts(result, first, second []schedule, now time.Duration) []schedule {
	for len(first)+len(second) > 0 {
		if len(first) == 0 || len(second) > 0 && second[0].frameCount > first[0].frameCount {
			first, second = second, first
		}
		next := schedule{frameCount: first[0].frameCount, busyUntil: max(first[0].busyUntil, now)}
		first = first[1:]
		switch last := len(result) - 1; {
		case last >= 0 && next.busyUntil >= result[last].busyUntil:
		case last >= 0 && next.frameCount == result[last].frameCount:
			result[last] = next
		default:
			result = append(result, next)
		}
	}
	return result
}
