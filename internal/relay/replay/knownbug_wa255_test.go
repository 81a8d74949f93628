//go:build knownbugs

package replay

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"tuvalo.example/spectator/internal/media/isobmff"
	"tuvalo.example/spectator/internal/testing/knownbug"
	"tuvalo.example/spectator/protocol"
)

func TestKnownBugWA255MP4RangeCutsBothTracksAtOnePoint(t *testing.T) {
	var samples []isobmff.Sample
	for _, frame := range parseFrames("K0 A0 A100 K100 A200 A300 P200 P300") {
		samples = append(samples, isobmff.Sample{Kind: frame.Kind, Timestamp: frame.Timestamp})
	}
	requested := interval{from: 100 * time.Millisecond, to: 250 * time.Millisecond}
	kept := trimToInterval([]sampledSegment{{protocol.Segment{Epoch: 1, First: 1, Last: 8}, samples}}, requested)[0].samples
	var failures []string
	for _, sample := range samples {
		if sample.Timestamp >= requested.from && sample.Timestamp <= requested.to && !slices.Contains(kept, sample) {
			failures = append(failures, fmt.Sprintf("the file lacks the %v frame at %v", sample.Kind, sample.Timestamp))
		}
	}
	knownbug.Bug{ID: "WA255", Symptom: `^the file lacks`}.ExpectFailures(t, failures)
}
