package check

import (
	"slices"
	"time"

	"tuvalo.example/spectator/audit/record"
)

const revocationTimeout = 3 * time.Second

func isDeclared(viewer *record.Viewer, frame record.Frame) bool {
	return viewer.Class != record.VideoOnly || frame.Kind <= record.T1
}

func (c *checker) checkDeclaredTracks() {
	for _, viewer := range c.listViewers(record.VideoOnly) {
		for _, frame := range viewer.Frames {
			c.checkedCount++
			if !isDeclared(viewer, frame) {
				c.addViolation(frame.Time, "frame %v of kind %d: %s", frame.FrameID, frame.Kind, c.describeViewer(viewer, frame.Time))
			}
		}
	}
}

func (c *checker) checkSound() {
	for _, viewer := range c.listViewers(record.Fast, record.Caster) {
		c.checkWindows(viewer, "audio")
	}
}

// checkTimedEvents requires that each event reaches each viewer who reads continuously, in any frame that carries it.
func (c *checker) checkTimedEvents() {
	for _, viewer := range c.listViewers(record.Fast, record.Caster, record.BaseLayer, record.Slow, record.Shaped) {
		for _, encoder := range c.encodersByMatch[viewer.Match] {
			received := map[uint32]bool{}
			for _, frame := range viewer.Frames {
				if frame.Epoch == encoder.Epoch {
					received[encoder.FirstSequences[frame.Sequence]] = true
				}
			}
			for _, frame := range c.listLiveFrames(viewer, encoder, "events") {
				if encoder.FirstSequences[frame.Sequence] != frame.Sequence {
					continue
				}
				c.checkedCount++
				if !received[frame.Sequence] {
					c.addTimingViolation(frame.Time, "event %v is missing: %s", frame.FrameID, c.describeViewer(viewer, frame.Time))
				}
			}
		}
	}
}

// getDelay returns the spectator delay that applies to stream.
func (c *checker) getDelay(stream *record.Viewer) time.Duration {
	if encoders := c.encodersByMatch[stream.Match]; len(encoders) > 0 && stream.Class != record.Caster {
		return encoders[0].Delay
	}
	return 0
}

// checkDelay requires that no frame and no end arrives before its release.
func (c *checker) checkDelay() {
	c.checkProbes("spectator_delay")
	for _, stream := range c.listStreams() {
		delay := c.getDelay(stream)
		if delay == 0 {
			continue
		}
		for _, frame := range stream.Frames {
			c.checkedCount++
			if source := c.findSourceFrame(stream.Match, frame.FrameID); source != nil && frame.Time.Sub(source.Time) < delay {
				c.addViolation(frame.Time, "%v arrived after %v: %s", frame.FrameID, frame.Time.Sub(source.Time), c.describeViewer(stream, frame.Time))
			}
		}
		encoders := c.encodersByMatch[stream.Match]
		if lag := stream.Stopped.Sub(encoders[len(encoders)-1].EndSent); (stream.End != nil || stream.SawMatchEnded) && lag < delay {
			c.addViolation(stream.Stopped, "the end arrived after %v: %s", lag, c.describeViewer(stream, stream.Stopped))
		}
	}
}

func (c *checker) checkRevocations() {
	c.checkProbes("revocation")
	for _, viewer := range c.Viewers {
		if viewer.Revocation.End.IsZero() {
			continue
		}
		c.checkedCount++
		deadline := viewer.Revocation.End.Add(revocationTimeout)
		lateFrames := slices.DeleteFunc(slices.Clone(viewer.Frames), func(frame record.Frame) bool { return !frame.Time.After(deadline) })
		if len(lateFrames) == 0 {
			continue
		}
		add, last := c.addExcused, lateFrames[len(lateFrames)-1]
		if slices.ContainsFunc(lateFrames, func(frame record.Frame) bool { return !c.mayLackRevocation(frame, deadline) }) {
			add = c.addTimingViolation
		}
		add(deadline, "%d frames after the revocation, until %s: %s", len(lateFrames), c.formatSubject(last.Time, "from %s", last.Node), c.describeViewer(viewer, last.Time))
	}
}

// mayLackRevocation reports whether the relay of frame has reached no coordinator from before deadline until under a second ago.
func (c *checker) mayLackRevocation(frame record.Frame, deadline time.Time) bool {
	return slices.ContainsFunc(c.Faults, func(fault record.Fault) bool {
		return fault.Node == frame.Node && fault.Effect == record.Unreachable && fault.Start.Before(deadline) && frame.Time.Sub(fault.End) < time.Second
	})
}
