package check

import (
	"slices"
	"time"

	"tuvalo.example/spectator/audit/record"
)

const keyframeBurstCount = 8

// checkBitrate permits a decrease only if more than half of the match's viewers are slow or stalled.
func (c *checker) checkBitrate() {
	for _, encoder := range c.Encoders {
		previousKbps := encoder.BitrateKbps
		for _, command := range encoder.Bitrates {
			c.checkedCount++
			slowCount, viewerCount := c.countAudience(encoder.Match, command.Time)
			if command.TargetKbps < previousKbps && 2*slowCount <= viewerCount {
				c.addTimingViolation(command.Time, "%s lowered %s from %d to %d kbit/s with %d slow viewers of %d",
					command.Node, encoder.Match, previousKbps, command.TargetKbps, slowCount, viewerCount)
			}
			previousKbps = command.TargetKbps
		}
	}
}

func (c *checker) countAudience(match string, at time.Time) (slowCount, viewerCount int) {
	for _, viewer := range c.Viewers {
		if viewer.Match == match && viewer.Started.Before(at) && viewer.Stopped.After(at) {
			viewerCount++
			if slices.Contains([]record.Class{record.Slow, record.Shaped, record.Pausing, record.Stalled}, viewer.Class) {
				slowCount++
			}
		}
	}
	return slowCount, viewerCount
}

// checkKeyframeSpacing requires that each origin can have sent its requests 500 ms apart. It gives each request the
// earliest send time that keeps this spacing, which must not follow the arrival.
func (c *checker) checkKeyframeSpacing() {
	const spacing = 500 * time.Millisecond
	for _, encoder := range c.Encoders {
		nextPermitted := map[string]time.Time{}
		for _, request := range encoder.KeyframeRequests {
			sent, permitted := c.getEarliestSendTime(request), nextPermitted[request.Node]
			isEarly := request.Time.Before(permitted)
			if !isEarly && sent.Before(permitted) {
				sent = permitted
			}
			nextPermitted[request.Node] = sent.Add(spacing)
			if c.hasUnboundedDelay(encoder, request) {
				continue
			}
			c.checkedCount++
			if isEarly {
				c.addTimingViolation(request.Time, "%s sent a keyframe request for %s at least %v early", request.Node, encoder.Match, permitted.Sub(request.Time))
			}
		}
	}
}

// hasUnboundedDelay reports whether request arrived during overlapping faults that include its origin or its encoder.
// A fault of another node cannot delay it.
func (c *checker) hasUnboundedDelay(encoder *record.Encoder, request record.Command) bool {
	const retransmissionTime = 5 * time.Second // Exceeds the silence after which a publisher closes a connection.
	hasOriginFault := slices.ContainsFunc(c.Faults, func(fault record.Fault) bool {
		return fault.Node == request.Node && overlapsAny([]record.Interval{fault.Interval}, request.Time.Add(-retransmissionTime), request.Time)
	})
	return overlapsAny(c.Degraded, request.Time, request.Time) && (hasOriginFault || !encoder.Partitioned.IsZero())
}

// getEarliestSendTime allows the jitter of an undetected stall. A request that arrives at the end of a silence can have
// been retransmitted, and then dates from the part of that silence in which its origin's packets were dropped.
func (c *checker) getEarliestSendTime(request record.Command) time.Time {
	const jitter = 100 * time.Millisecond
	silence := request.Silence
	index := slices.IndexFunc(c.Faults, func(fault record.Fault) bool {
		return fault.Node == request.Node && fault.DropsClientPackets && overlapsAny([]record.Interval{fault.Interval}, silence.Start, silence.End)
	})
	if index < 0 || request.Time.Sub(silence.End) >= jitter {
		return request.Time.Add(-jitter)
	}
	if dropStart := c.Faults[index].Start.Add(-jitter); dropStart.After(silence.Start) {
		return dropStart
	}
	return silence.Start
}

// checkKeyframeCause permits no request in a match whose viewers are all fast or slow and joined in its first second.
func (c *checker) checkKeyframeCause() {
	for _, encoder := range c.Encoders {
		if slices.ContainsFunc(c.Viewers, func(v *record.Viewer) bool {
			return v.Match == encoder.Match && (v.Class != record.Fast && v.Class != record.Slow || v.Started.Sub(encoder.Granted) > time.Second)
		}) {
			continue
		}
		c.checkedCount++
		for _, request := range encoder.KeyframeRequests {
			if !overlapsAny(c.Degraded, request.Time.Add(-maxFrameAge), request.Time) {
				c.addTimingViolation(request.Time, "%s requested a keyframe for %s, whose viewers need none, %s",
					request.Node, encoder.Match, c.describeActivations(encoder, request.Time))
			}
		}
	}
}

// checkKeyframeCost applies the budget to every interval that ends at a requested keyframe. A keyframe that is within
// it only with a further burst for each Activate that permits one (see countNewBursts) is excused.
func (c *checker) checkKeyframeCost() {
	for _, encoder := range c.Encoders {
		for lastIndex, last := range encoder.ExtraKeyframes {
			c.checkedCount++
			keyframes := encoder.ExtraKeyframes[:lastIndex+1]
			if excessBytes, first := findBudgetExcess(encoder, keyframes, keyframeBurstCount); excessBytes > 0 {
				c.addViolation(encoder.Frames[last.Sequence-1].Time, "requested keyframes from sequence %d to %d of %s exceed the budget by %d bytes",
					first, last.Sequence, encoder.Match, excessBytes)
			} else if excessBytes, _ = findBudgetExcess(encoder, keyframes, 0); excessBytes > 0 {
				c.addExcused(encoder.Frames[last.Sequence-1].Time, "keyframe %d of %s needs the burst of a failover", last.Sequence, encoder.Match)
			}
		}
	}
}

// countNewBursts counts the failovers between start and end of a publisher without a keyframe budget and a saved frame.
func countNewBursts(encoder *record.Encoder, start, end time.Time) (count int) {
	for index, activation := range encoder.Activations {
		if index > 0 && !encoder.HasKeyframeBudget && activation.SavedThrough == 0 && activation.Time.After(start) && activation.Time.Before(end) {
			count++
		}
	}
	return count
}

// findBudgetExcess returns the largest excess of any suffix of keyframes over a burst plus 10% of the other bytes, and
// the sequence at which that suffix starts. Each failover that countNewBursts counts enlarges the burst by countPerFailover.
func findBudgetExcess(encoder *record.Encoder, keyframes []record.ExtraKeyframe, countPerFailover int) (excessBytes int, firstSequence uint32) {
	for firstIndex, first := range keyframes {
		frames := encoder.Frames[first.Sequence-1 : keyframes[len(keyframes)-1].Sequence]
		burstCount := keyframeBurstCount + countPerFailover*countNewBursts(encoder, frames[0].Time, frames[len(frames)-1].Time)
		addedBytes, otherBytes := 0, 0
		for _, frame := range frames {
			otherBytes += frame.Size
		}
		for index, keyframe := range keyframes[firstIndex:] {
			otherBytes -= keyframe.AddedBytes
			if index >= burstCount {
				addedBytes += keyframe.AddedBytes
			}
		}
		if excess := addedBytes - otherBytes/10; excess > excessBytes {
			excessBytes, firstSequence = excess, first.Sequence
		}
	}
	return excessBytes, firstSequence
}

func (c *checker) checkEpochs() {
	for _, encoders := range c.encodersByMatch {
		for index, successor := range encoders {
			for _, old := range encoders[:index] {
				c.checkSuccession(old, successor)
			}
		}
	}
}

func (c *checker) checkSuccession(old, successor *record.Encoder) {
	c.checkedCount++
	if old.Epoch == successor.Epoch {
		c.addViolation(successor.Granted, "epoch %d of %s was granted twice", old.Epoch, old.Match)
	}
	saved := listSavedFrames(old, old.Stopped)
	if len(saved) == 0 || len(successor.Saved) == 0 {
		return
	}
	if last := saved[len(saved)-1]; last.Time.After(successor.Saved[0].Time) {
		c.addViolation(last.Time, "%v of %s was captured and saved after a frame of epoch %d was saved", last.FrameID, old.Match, successor.Epoch)
	}
}
