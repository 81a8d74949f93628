package ingest

import (
	"slices"
	"time"

	"tuvalo.example/spectator/internal/archive/record"
	"tuvalo.example/spectator/internal/origin/frameorder"
	"tuvalo.example/spectator/protocol"
)

const (
	// An epoch leaves timestampReserve below protocol.MaxTime to its successors, or half of its range if that is less.
	timestampReserve = 365 * 24 * time.Hour

	// Timestamps are in a wrong unit if a window of paceDuration and paceFrameCount has a mean interval
	// below minFrameInterval, although its capture times span maxPaceRatio times as much.
	paceDuration     = 3 * time.Second
	paceFrameCount   = 60
	minFrameInterval = time.Second / (protocol.MaxFrameRate + 10)
	maxPaceRatio     = 4
)

// epochChecks outlives the connections of its epoch.
type epochChecks struct {
	config    protocol.StreamConfig // of the first connection
	history   frameorder.History
	checksums frameorder.Checksums
	// paceStart is the first live video frame of the current window, or zero.
	paceStart protocol.FrameHeader
	// eventKeys are those of the event frames that this origin has received.
	eventKeys []string
}

// checkConfig refuses a later connection whose frames the epoch's subscribers could not decode.
func (c *epochChecks) checkConfig(config *protocol.StreamConfig) error {
	if config.Audio != c.config.Audio || config.ReorderDepth != c.config.ReorderDepth || config.HasThirdLayer() != c.config.HasThirdLayer() {
		return protocol.Errorf(protocol.CodeBadRequest,
			"the config's audio, layer_count or reorder_depth differs from an earlier Publish with this grant; a change needs a new grant")
	}
	return nil
}

// validateFrame checks frame against the grant and the epoch's other frames.
func (e *Encoder) validateFrame(frame *protocol.Frame, isLive bool) error {
	if err := e.config.CheckFrame(&frame.FrameHeader); err != nil {
		return err
	}
	base := e.assignment.TimestampBase.Duration()
	maxTimestamp := protocol.MaxTime - min(timestampReserve, (protocol.MaxTime-base)/2)
	switch previous := e.live.sequence; {
	case frame.Epoch != e.assignment.Epoch:
		return protocol.Errorf(protocol.CodeBadFrame, "frame %d has epoch %d; the grant is for epoch %d",
			frame.Sequence, frame.Epoch, e.assignment.Epoch)
	case min(frame.Timestamp, frame.GetPresentationTime()) < base:
		return protocol.Errorf(protocol.CodeBadFrame, "frame %d has timestamp %v, below the grant's base %v",
			frame.Sequence, min(frame.Timestamp, frame.GetPresentationTime()), base)
	case frame.Timestamp > maxTimestamp || frame.Sequence > protocol.MaxSequence:
		return protocol.Errorf(protocol.CodeBadFrame, "frame %d has timestamp %v; the limits are sequence %d and timestamp %v",
			frame.Sequence, frame.Timestamp, protocol.MaxSequence, maxTimestamp)
	case !isLive:
	case previous > 0 && (frame.Sequence <= previous || frame.Sequence > previous+1 && !e.usesBackfill):
		return protocol.Errorf(protocol.CodeBadFrame, "frame %d follows frame %d; sequences must be consecutive, or with backfill increasing",
			frame.Sequence, previous)
	case frame.Kind.IsVideo():
		if err := e.checks.checkPace(&frame.FrameHeader); err != nil {
			return err
		}
	}
	if frame.Kind == protocol.EventFrame {
		if err := e.checks.addEventKey(frame); err != nil {
			return err
		}
	}
	if err := e.checks.history.AddFrame(record.NewOutline(frame)); err != nil {
		return err
	}
	return e.checks.checksums.AddFrame(frame)
}

func (c *epochChecks) addEventKey(frame *protocol.Frame) error {
	event, err := protocol.ParseEvent(frame)
	if err != nil || slices.Contains(c.eventKeys, event.Key) {
		return err
	} else if len(c.eventKeys) == protocol.MaxEventKeyCount {
		return protocol.Errorf(protocol.CodeBadFrame, "event %q of frame %d exceeds the limit of %d keys",
			event.Key, frame.Sequence, protocol.MaxEventKeyCount)
	}
	c.eventKeys = append(c.eventKeys, event.Key)
	return nil
}

func (c *epochChecks) checkPace(header *protocol.FrameHeader) error {
	if start := &c.paceStart; start.Sequence > 0 {
		frameCount := int64(header.Sequence) - int64(start.Sequence)
		captureSpan, timestampSpan := header.CaptureTime-start.CaptureTime, header.Timestamp-start.Timestamp
		if c.config.HasAudio() { // some of the sequences are audio frames
			frameCount -= int64(timestampSpan.Seconds() * protocol.MaxAudioFrameRate)
		}
		if frameCount < paceFrameCount || captureSpan < paceDuration || timestampSpan <= 0 {
			return nil
		} else if timestampSpan < time.Duration(frameCount)*minFrameInterval && timestampSpan < captureSpan/maxPaceRatio {
			return protocol.Errorf(protocol.CodeBadFrame,
				"frames %d to %d were captured in %v, but their timestamps span %v, which exceeds %d frames per second; timestamps are in microseconds",
				start.Sequence, header.Sequence, captureSpan.Round(time.Millisecond), timestampSpan, protocol.MaxFrameRate)
		}
	}
	c.paceStart = *header
	return nil
}

func checkSequence(field string, sequence uint32) error {
	if sequence > protocol.MaxSequence {
		return protocol.Errorf(protocol.CodeBadRequest, "%s names sequence %d; the limit is %d", field, sequence, protocol.MaxSequence)
	}
	return nil
}
