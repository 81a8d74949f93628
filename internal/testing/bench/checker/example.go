package checker

import (
	"fmt"
	"slices"
	"time"

	"tuvalo.example/spectator/internal/testing/bench/population"
)

// maxListedConnections bounds the connection history in one example.
const maxListedConnections = 3

// String returns "RELAY from TIME (CAUSE)".
func (c Connection) String() string {
	if c.Cause == "" {
		return fmt.Sprintf("%s from %v", c.Relay, c.At)
	}
	return fmt.Sprintf("%s from %v (%s)", c.Relay, c.At, c.Cause)
}

// describeConnections lists the viewer's latest connections that began by end.
func (r *ViewerRecord) describeConnections(end time.Duration) string {
	count := slices.IndexFunc(r.Connections, func(connection Connection) bool { return connection.At > end })
	if count < 0 {
		count = len(r.Connections)
	}
	return fmt.Sprintf("%d connections, the latest %v", count, r.Connections[max(count-maxListedConnections, 0):count])
}

func describeViewer(viewer *population.Viewer, at time.Duration, relay, detail string) Example {
	rateKbps, _ := viewer.Link.GetRate(at)
	return Example{
		AtSeconds: at.Round(time.Millisecond).Seconds(), Match: viewer.Match.ID, Viewer: viewer.String(), Relay: relay,
		Detail: fmt.Sprintf("%s; joined at %v, link now %.0f kbit/s, RTT %v, queue %d bytes",
			detail, viewer.JoinAt.Round(time.Millisecond), rateKbps, viewer.Link.RTT.Round(time.Millisecond), viewer.Link.QueueBytes()),
	}
}

func describeReceipt(viewer *population.Viewer, record *ViewerRecord, receipt *Receipt, problem string) Example {
	return describeViewer(viewer, receipt.ArrivedAt, record.findRelay(receipt.ArrivedAt), fmt.Sprintf(
		"%v %v of %d bytes %s; left the relay at age %v, arrived at age %v; %s",
		receipt.Kind, receipt.FrameID, receipt.Size, problem, (receipt.LeftServerAt-receipt.CapturedAt).Round(time.Millisecond),
		(receipt.ArrivedAt-receipt.CapturedAt).Round(time.Millisecond), record.describeConnections(receipt.ArrivedAt)))
}

func describeLoss(match *timeline, viewer *population.Viewer, record *ViewerRecord, missed missedFrames) Example {
	start, end := match.captureTimes[missed.start], match.captureTimes[missed.end-1]
	gapStart, gapEnd := missed.getArrivalTimes()
	return describeViewer(viewer, start, record.findRelay(start), fmt.Sprintf(
		"missed the match's frames %d to %d%s, captured from %v to %v; presented nothing from %v to %v, "+
			"and discarded %d frames then; %s; last error %q",
		missed.start+1, missed.end, match.describeSize(missed.start), start, end, gapStart, gapEnd,
		missed.DiscardedCount, record.describeConnections(gapEnd), record.LastError))
}

// describeSize names the size of the frame at index, if the match's summary has sizes.
func (t *timeline) describeSize(index int) string {
	for _, epoch := range t.summary.Epochs {
		if index < len(epoch.Sizes) {
			return fmt.Sprintf(" (the first has %d bytes)", epoch.Sizes[index])
		}
		index -= len(epoch.Sizes)
	}
	return ""
}
