package check

import (
	"slices"
	"time"

	"tuvalo.example/spectator/audit/record"
)

// listSavedFrames returns, in order, the frames whose Saved message had arrived by deadline.
func listSavedFrames(encoder *record.Encoder, deadline time.Time) (frames []record.Frame) {
	isSaved := make([]bool, len(encoder.Frames)+1)
	for _, saved := range encoder.Saved {
		for sequence := int(saved.First); sequence <= min(int(saved.Last), len(encoder.Frames)) && !saved.Time.After(deadline); sequence++ {
			isSaved[sequence] = true
		}
	}
	for _, frame := range encoder.Frames {
		if isSaved[frame.Sequence] {
			frames = append(frames, frame)
		}
	}
	return frames
}

func (c *checker) checkSavedRanges() {
	for _, encoder := range c.Encoders {
		for _, saved := range encoder.Saved {
			c.checkedCount++
			if saved.Epoch != encoder.Epoch || saved.First < 1 || saved.First > saved.Last || int(saved.Last) > len(encoder.Frames) {
				c.addViolation(saved.Time, "Saved names unsent frames %d to %d of %s epoch %d", saved.First, saved.Last, encoder.Match, saved.Epoch)
				continue
			}
			captured := encoder.Frames[saved.Last-1].Time
			if slices.ContainsFunc(c.NoQuorum, func(i record.Interval) bool { return captured.After(i.Start) && saved.Time.Before(i.End) }) {
				c.addViolation(saved.Time, "frame %d of %s was saved while two archive nodes were down", saved.Last, encoder.Match)
			}
		}
	}
}

// checkSavedGaps permits a gap only after a frame was unsaved for 30 s, and none before a confirmed End.
func (c *checker) checkSavedGaps() {
	const resendLimit = 30 * time.Second
	for _, encoder := range c.Encoders {
		c.checkedCount++
		ranges := encoder.Saved
		if !encoder.EndConfirmed.IsZero() {
			ranges = append(slices.Clone(ranges), record.Range{First: uint32(len(encoder.Frames) + 1), Time: encoder.EndConfirmed})
		}
		var savedThrough uint32
		for _, saved := range ranges {
			if saved.First > savedThrough+1 && int(savedThrough) < len(encoder.Frames) && saved.Time.Sub(encoder.Frames[savedThrough].Time) < resendLimit {
				c.addViolation(saved.Time, "frames %d to %d of %s epoch %d became a gap within %v", savedThrough+1, saved.First-1, encoder.Match, encoder.Epoch, resendLimit)
			}
			savedThrough = max(savedThrough, saved.Last)
		}
	}
}

func (c *checker) checkDisks() {
	for _, scan := range c.Scans {
		for _, encoder := range c.Encoders {
			if c.mayBeDeleted(encoder.Match, scan.Time) {
				continue
			}
			for _, frame := range listSavedFrames(encoder, scan.Time) {
				c.checkedCount++
				if count := scan.CopyCounts[encoder.Match][record.StoredFrame{FrameID: frame.FrameID, Checksum: frame.Checksum}]; count < 2 {
					c.addViolation(frame.Time, "saved frame %v of %s is on %d disks", frame.FrameID, encoder.Match, count)
				}
			}
		}
	}
}

// listDueFrames returns the frames of the replay's range that were saved before it started.
func (c *checker) listDueFrames(replay *record.Replay) (frames []record.Frame) {
	for _, encoder := range c.encodersByMatch[replay.Match] {
		deadline := replay.Started
		if encoder.Delay > 0 {
			deadline = deadline.Add(-encoder.Delay - maxFrameAge)
			if overlapsAny(c.Degraded, deadline, replay.Stopped) {
				continue // Restarted archive nodes release no frame for the length of the delay.
			}
		}
		frames = append(frames, listSavedFrames(encoder, deadline)...)
	}
	offsets := map[uint32]int64{} // What the replay added to each epoch's timestamps.
	for _, frame := range replay.Frames {
		if source := c.findSourceFrame(replay.Match, frame.FrameID); source != nil {
			offsets[frame.Epoch] = frame.Timestamp - source.Timestamp
		}
	}
	return slices.DeleteFunc(frames, func(frame record.Frame) bool {
		timestamp := frame.Timestamp + offsets[frame.Epoch]
		return timestamp < replay.From || replay.To != 0 && timestamp > replay.To
	})
}

func (c *checker) checkReplayContents() {
	for _, replay := range c.Replays {
		if replay.Failure != "" && len(replay.Frames) == 0 {
			continue
		}
		c.checkedCount++
		received := indexFrames(replay.Frames)
		lost := slices.DeleteFunc(c.listDueFrames(replay), func(frame record.Frame) bool {
			return !isInGap(replay, frame.FrameID) && (received[frame.FrameID] || replay.Failure != "")
		})
		if len(lost) > 0 {
			c.addViolation(replay.Started, "replay of %s (from %d, to %d, %d frames, %d gaps, failure %q) omits %d saved frames, %v to %v", replay.Match,
				replay.From, replay.To, len(replay.Frames), len(replay.Gaps), replay.Failure, len(lost), lost[0].FrameID, lost[len(lost)-1].FrameID)
		}
		if replay.Failure == "" && replay.FrameCount != len(replay.Frames) {
			c.addViolation(replay.Started, "replay of %s has %d frames and frame_count %d", replay.Match, len(replay.Frames), replay.FrameCount)
		}
		c.checkReplayExtent(replay, received)
	}
}

func isInGap(replay *record.Replay, id record.FrameID) bool {
	return slices.ContainsFunc(replay.Gaps, func(gap record.Range) bool { return gap.Contains(id) })
}

func (c *checker) checkReplayExtent(replay *record.Replay, received map[record.FrameID]bool) {
	for _, frame := range replay.Frames[min(1, len(replay.Frames)):] {
		previous := record.FrameID{Epoch: frame.Epoch, Sequence: frame.Sequence - 1}
		if previous.Sequence > 0 && !received[previous] && !isInGap(replay, previous) {
			c.addViolation(replay.Started, "replay of %s skips %v without ReplayGap", replay.Match, previous)
		}
		if replay.To != 0 && frame.Timestamp > replay.To || frame.Kind == record.Keyframe && frame.Timestamp <= replay.From {
			c.addViolation(replay.Started, "replay of %s exceeds the range %d to %d at %v", replay.Match, replay.From, replay.To, frame.FrameID)
			return
		}
	}
}

// checkReplayAvailability also requires that a permitted failure does not deny that saved frames exist.
func (c *checker) checkReplayAvailability() {
	for _, replay := range c.Replays {
		if len(c.listDueFrames(replay)) == 0 || c.mayBeDeleted(replay.Match, replay.Stopped) {
			continue
		}
		c.checkedCount++
		isTransient := slices.Contains([]string{"unavailable", "overloaded", "truncated"}, record.GetErrorCode(replay.Failure))
		if replay.Failure != "" && (replay.MustSucceed || !isTransient) {
			c.addViolation(replay.Started, "replay of %s (from %d) failed after %d frames: %s", replay.Match, replay.From, len(replay.Frames), replay.Failure)
		}
	}
}
