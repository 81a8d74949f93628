//go:build knownbugs

package replay

import (
	"fmt"
	"testing"
	"time"

	"tuvalo.example/spectator/internal/media/hls"
	"tuvalo.example/spectator/internal/media/isobmff"
	"tuvalo.example/spectator/internal/testing/knownbug"
	"tuvalo.example/spectator/protocol"
)

// The second frame is presented after the pause, and its segment has reached the maximum duration before that pause starts.
func TestKnownBugWA320CutJustBeforeAPauseMisplacesAPicture(t *testing.T) {
	limit := hls.MaxSegmentDuration.Milliseconds()
	frames := irregularFrames(parseFrames(fmt.Sprintf("K0 P%d P%d P%d P%d", limit-40, limit, limit+40, limit+20000)))
	listed := frames.buildListing(len(frames), func(p *plan) {
		p.union.Epochs[0].Descriptor.Config.ReorderDepth = 2
		endMatch(p)
	})
	sample := isobmff.Sample{Kind: protocol.T0, Timestamp: frames[1].Timestamp, PresentationOffset: 20120 * time.Millisecond}
	chooseTracks(listed.index.Configs, false).choosePackaging(&protocol.Segment{}, &listed.index.Segments[0], 0).shiftSample(&sample)
	var failures []string
	if sample.PresentationOffset > time.Second {
		failures = append(failures, fmt.Sprintf("the picture keeps an offset of %v", sample.PresentationOffset))
	}
	knownbug.Bug{ID: "WA320", Symptom: "keeps an offset"}.ExpectFailures(t, failures)
}
