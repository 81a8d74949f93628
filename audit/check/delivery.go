package check

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"tuvalo.example/spectator/audit/record"
)

const (
	// EndTimeout is how long a viewer may take to learn of a confirmed End. It exceeds the longest client backoff.
	EndTimeout = 12 * time.Second
	// joinTime is one keyframe interval plus the time to connect.
	joinTime   = 3 * time.Second
	windowSize = 30
)

// listStreams returns all viewers, and each replay in the form of a viewer.
func (c *checker) listStreams() []*record.Viewer {
	streams := slices.Clone(c.Viewers)
	for _, replay := range c.Replays {
		streams = append(streams, &record.Viewer{Match: replay.Match, Class: "replay", Started: replay.Started, Frames: replay.Frames})
	}
	return streams
}

// describeViewer includes the viewer's connection events around at.
func (c *checker) describeViewer(viewer *record.Viewer, at time.Time) string {
	var events []string
	for _, event := range viewer.Events {
		if event.Time.Sub(at).Abs() < 3*time.Second && len(events) < 14 {
			events = append(events, fmt.Sprintf("%.2f %s", event.Time.Sub(c.Started).Seconds(), event.Text))
		}
	}
	return fmt.Sprintf("%s viewer of %s [%s]", viewer.Class, viewer.Match, strings.Join(events, "; "))
}

// describeActivations lists the encoder's changes of origin around at.
func (c *checker) describeActivations(encoder *record.Encoder, at time.Time) string {
	var texts []string
	for _, activation := range encoder.Activations {
		if activation.Time.Sub(at).Abs() < 8*time.Second {
			texts = append(texts, c.formatSubject(activation.Time, "%s after %s", activation.Node, activation.Reason))
		}
	}
	return fmt.Sprintf("activations [%s]", strings.Join(texts, "; "))
}

func (c *checker) checkBytes() {
	for _, stream := range c.listStreams() {
		for _, frame := range stream.Frames {
			c.checkedCount++
			source := c.findSourceFrame(stream.Match, frame.FrameID)
			if source != nil {
				frame.Time, frame.Node = source.Time, source.Node
				if stream.Class == "replay" && frame.Epoch > 1 { // A replay may add an offset to a later epoch.
					frame.Timestamp = min(frame.Timestamp, source.Timestamp)
				}
			}
			if source == nil || frame != *source {
				c.addViolation(stream.Started, "%s stream of %s has %+v, expected %+v", stream.Class, stream.Match, frame, source)
			}
		}
	}
}

func (c *checker) checkDecodability() {
	for _, stream := range c.listStreams() {
		var base, picture record.FrameID
		for index, frame := range stream.Frames {
			c.checkedCount++
			if slices.Contains(stream.ResetIndexes, index) {
				base, picture = record.FrameID{}, record.FrameID{}
			}
			if frame.GetTrack() != "video" {
				continue
			}
			held := base
			if frame.Kind == record.T2 {
				held = picture
			}
			if frame.Kind != record.Keyframe && held != (record.FrameID{Epoch: frame.Epoch, Sequence: frame.Reference}) {
				c.addViolation(stream.Started, "%v references %d, decoder holds %v: %s", frame.FrameID, frame.Reference, held, c.describeViewer(stream, frame.Time))
			}
			picture = frame.FrameID
			if frame.Kind <= record.T0 {
				base = frame.FrameID
			}
		}
	}
}

func (c *checker) checkOrder() {
	for _, stream := range c.listStreams() {
		latestByTrack := map[string]record.Frame{}
		for _, frame := range stream.Frames {
			previous, hasPrevious := latestByTrack[frame.GetTrack()]
			latestByTrack[frame.GetTrack()] = frame
			if !hasPrevious {
				continue
			}
			c.checkedCount++
			if frame.Timestamp <= previous.Timestamp && frame.Kind != record.TimedEvent || frame.Epoch < previous.Epoch || frame.Epoch == previous.Epoch && frame.Sequence <= previous.Sequence {
				c.addViolation(stream.Started, "%v at %d us follows %v at %d us: %s",
					frame.FrameID, frame.Timestamp, previous.FrameID, previous.Timestamp, c.describeViewer(stream, frame.Time))
			}
		}
	}
}

func (c *checker) checkFastFrameAge() {
	c.checkFrameAge(record.Fast, record.BaseLayer, record.Requester, record.Resetting, record.VideoOnly, record.Caster)
}

// checkSlowFrameAge applies because a slow viewer's rate is constant: its link never slows after a frame was sent.
func (c *checker) checkSlowFrameAge() { c.checkFrameAge(record.Slow) }

func (c *checker) checkShapedFrameAge() { c.checkFrameAge(record.Shaped) }

// checkFrameAge counts a late frame as invalid only if a stall lay between its capture and its arrival.
func (c *checker) checkFrameAge(classes ...record.Class) {
	for _, viewer := range c.listViewers(classes...) {
		for index, frame := range viewer.Frames {
			source := c.findSourceFrame(viewer.Match, frame.FrameID)
			if source == nil || frame.Kind == record.TimedEvent {
				continue
			}
			c.checkedCount++
			if released := source.Time.Add(c.getDelay(viewer)); frame.Time.Sub(released) > maxFrameAge {
				add := c.addViolation
				if overlapsAny(c.Stalls, released, frame.Time) {
					add = c.addInvalid
				}
				add(frame.Time, "%v (kind %d, %d bytes, Deadline %t) has age %v, %s: %s", frame.FrameID, frame.Kind, frame.Size, slices.Contains(viewer.DeadlineIndexes, index),

					frame.Time.Sub(released).Round(time.Millisecond), describeConnection(viewer, index), c.describeViewer(viewer, frame.Time))
			}
		}
	}
}

// describeConnection locates viewer.Frames[frameIndex] within the connection that delivered it.
func describeConnection(viewer *record.Viewer, frameIndex int) string {
	for _, connection := range slices.Backward(viewer.Connections) {
		if connection.FirstFrameIndex <= frameIndex {
			return fmt.Sprintf("frame %d after %v on %s, rate %d kbit/s", frameIndex-connection.FirstFrameIndex+1,
				viewer.Frames[frameIndex].Time.Sub(connection.Started).Round(time.Millisecond), connection.Node, viewer.RateKbps)
		}
	}
	return "no connection"
}

func (c *checker) listViewers(classes ...record.Class) []*record.Viewer {
	return slices.DeleteFunc(slices.Clone(c.Viewers), func(v *record.Viewer) bool { return !slices.Contains(classes, v.Class) })
}

func indexFrames(frames []record.Frame) map[record.FrameID]bool {
	index := make(map[record.FrameID]bool, len(frames))
	for _, frame := range frames {
		index[frame.FrameID] = true
	}
	return index
}

func (c *checker) checkFastViewers() {
	for _, viewer := range c.listViewers(record.Fast, record.Requester, record.VideoOnly, record.Caster) {
		c.checkWindows(viewer, "video")
	}
}

// listLiveFrames returns the frames of track that were released while viewer watched, outside the degraded periods.
// Their Time is that of the release.
func (c *checker) listLiveFrames(viewer *record.Viewer, encoder *record.Encoder, track string) (frames []record.Frame) {
	start, end := viewer.Started.Add(joinTime), viewer.Stopped
	if len(viewer.Frames) > 0 && viewer.Frames[0].Time.Before(start) && viewer.Frames[0].GetTrack() == "video" {
		start = viewer.Frames[0].Time
	}
	if !viewer.Revocation.Start.IsZero() {
		end = viewer.Revocation.Start
	}
	if viewer.End == nil {
		end = end.Add(-maxFrameAge)
	}
	if !encoder.Partitioned.IsZero() && encoder.Partitioned.Before(end) {
		end = encoder.Partitioned
	}
	for _, frame := range encoder.Frames {
		frame.Time = frame.Time.Add(c.getDelay(viewer))
		if frame.GetTrack() == track && isDeclared(viewer, frame) && !frame.Time.Before(start) && !frame.Time.After(end) &&
			!overlapsAny(c.Degraded, frame.Time.Add(-maxFrameAge), frame.Time.Add(maxFrameAge)) {
			frames = append(frames, frame)
		}
	}
	return frames
}

// checkWindows examines the window of 30 frames of track that ends at each live frame. It reports each run of losses once.
func (c *checker) checkWindows(viewer *record.Viewer, track string) {
	received := indexFrames(viewer.Frames)
	for _, encoder := range c.encodersByMatch[viewer.Match] {
		var losses []record.Frame
		reportLosses := func() {
			if len(losses) > 1 {
				c.addTimingViolation(losses[0].Time, "%d frames lost from %v to %v: %s, %s", len(losses), losses[0].FrameID,
					losses[len(losses)-1].FrameID, c.describeViewer(viewer, losses[0].Time), c.describeActivations(encoder, losses[0].Time))
			}
			losses = nil
		}
		var lastLossIndex int
		for index, frame := range c.listLiveFrames(viewer, encoder, track) {
			c.checkedCount++
			if index-lastLossIndex >= windowSize {
				reportLosses()
			}
			if !received[frame.FrameID] {
				losses, lastLossIndex = append(losses, frame), index
			}
		}
		reportLosses()
	}
}

// checkSlowProgress requires that a slow viewer gets fewer frames, not none: at least one per 4 s on average.
func (c *checker) checkSlowProgress() {
	for _, viewer := range c.listViewers(record.Slow, record.Shaped, record.BaseLayer, record.Stalled, record.Resetting) {
		if duration := viewer.Stopped.Sub(viewer.Started); duration > 30*time.Second {
			c.checkedCount++
			if len(viewer.Frames) < int(duration/(4*time.Second)) {
				c.addViolation(viewer.Started, "%d frames in %v: %s", len(viewer.Frames), duration, c.describeViewer(viewer, viewer.Started))
			}
		}
	}
}

func (c *checker) checkBaseLayer() {
	for _, viewer := range c.listViewers(record.BaseLayer) {
		for _, frame := range viewer.Frames {
			c.checkedCount++
			if frame.Kind == record.T1 || frame.Kind == record.T2 {
				c.addViolation(frame.Time, "frame %v of kind %d: %s", frame.FrameID, frame.Kind, c.describeViewer(viewer, frame.Time))
			}
		}
	}
}

func (c *checker) checkMatchEnd() {
	for _, viewer := range c.Viewers {
		encoders := c.encodersByMatch[viewer.Match]
		if len(encoders) == 0 || !viewer.Revocation.Start.IsZero() {
			continue
		}
		c.checkedCount++
		encoder := encoders[len(encoders)-1]
		last := record.FrameID{Epoch: encoder.Epoch, Sequence: uint32(len(encoder.Frames))}
		if encoder.IsEndedOnRequest {
			last = record.FrameID{Epoch: encoder.Epoch + 1}
		}
		sawEnd, waitStart := viewer.End != nil || viewer.SawMatchEnded, viewer.Stopped.Add(-EndTimeout-c.getDelay(viewer))
		switch {
		case sawEnd && (encoder.EndSent.IsZero() || viewer.Stopped.Before(encoder.EndSent)):
			c.addViolation(viewer.Stopped, "end of a live match: %s", c.describeViewer(viewer, viewer.Stopped))
		case slices.ContainsFunc(viewer.StandbyEnds, func(end record.FrameID) bool { return end != last }):
			c.addViolation(viewer.Stopped, "Ends on paused connections name %v, expected %v: %s", viewer.StandbyEnds, last, c.describeViewer(viewer, viewer.Stopped))
		case viewer.End != nil && *viewer.End != last:
			c.addViolation(viewer.Stopped, "End names %v, expected %v: %s", *viewer.End, last, c.describeViewer(viewer, viewer.Stopped))
		case !encoder.EndConfirmed.IsZero() && encoder.EndConfirmed.Before(waitStart) && !overlapsAny(c.Degraded, waitStart, viewer.Stopped):
			lastEvent := viewer.Stopped
			if count := len(viewer.Events); count > 0 {
				lastEvent = viewer.Events[count-1].Time
			}
			c.addViolation(encoder.EndConfirmed, "no end for %v after its confirmation (learned later: %t): %s",
				viewer.Stopped.Sub(encoder.EndConfirmed).Round(time.Second), sawEnd, c.describeViewer(viewer, lastEvent))
		}
	}
}
