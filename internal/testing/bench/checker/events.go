package checker

import (
	"fmt"
	"time"

	"tuvalo.example/spectator/internal/testing/bench/population"
	"tuvalo.example/spectator/protocol"
)

// FormatEventData returns the data of a timed event that is written at the run time capturedAt.
func FormatEventData(capturedAt time.Duration) string { return capturedAt.String() }

// InspectEvent returns the receipt of an event frame that protocol.ParseChunk has accepted.
func InspectEvent(chunk *protocol.Chunk) Receipt {
	event, _ := protocol.ParseEvent(&protocol.Frame{FrameHeader: chunk.FrameHeader, Payload: chunk.Data})
	capturedAt, err := time.ParseDuration(event.Data)
	receipt := Receipt{Frame: DescribeFrame(&chunk.FrameHeader, chunk.Data, capturedAt)}
	if err != nil {
		receipt.Defect = "is an event without a capture time: " + err.Error()
	}
	return receipt
}

// isRepeat reports whether an earlier frame has carried the same event. Clients return only one of them.
func (f *Frame) isRepeat() bool { return f.Kind == protocol.EventFrame && f.Reference != 0 }

// recordEvent counts each event once, however late it is.
func (r *Recorder) recordEvent(receipt *Receipt) {
	if receipt.Compare(r.previousEvent.FrameID) <= 0 || receipt.Epoch < r.highestEpoch {
		r.addViolation(OutOfOrder, receipt, fmt.Sprintf("follows event frame %v and epoch %d", r.previousEvent.FrameID, r.highestEpoch))
	}
	if receipt.CapturedAt > r.previousEvent.CapturedAt {
		r.countFrame(&r.events, receipt.CapturedAt)
	}
	r.previousEvent, r.highestEpoch = receipt.Frame, max(r.highestEpoch, receipt.Epoch)
}

func (j *judge) countEvents(match *timeline, viewer *population.Viewer, record *ViewerRecord) {
	times := match.eventCaptureTimes
	expectedCount := countTimesBefore(times, getLossHorizon(viewer)) - countTimesBefore(times, record.AudioStart)
	if report := j.verdict.ViewerGroups[viewer.Group.Name]; record.HasAudioStart && expectedCount > 0 {
		report.EventsExpected += expectedCount
		report.EventsMissed += max(expectedCount-record.EventCount, 0)
	}
}
