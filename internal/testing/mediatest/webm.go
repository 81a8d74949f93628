package mediatest

import (
	"bytes"
	"testing"

	"github.com/at-wat/ebml-go"
	"github.com/at-wat/ebml-go/webm"

	"tuvalo.example/spectator/internal/testing/testenv"
)

// RequireWebMCues requires that the header of content points to cues, and these to the cluster of each of keyframeCount keyframes.
func RequireWebMCues(t testing.TB, content []byte, keyframeCount int) {
	t.Helper()
	var file struct{ Segment webm.Segment }
	positionsByName := map[string][]uint64{}
	testenv.RequireNoError(t, ebml.Unmarshal(bytes.NewReader(content), &file, ebml.WithElementReadHooks(func(element *ebml.Element) {
		positionsByName[element.Name] = append(positionsByName[element.Name], element.Position)
	})))
	segment := &file.Segment
	if segment.SeekHead == nil || segment.Cues == nil || len(segment.Cues.CuePoint) != keyframeCount {
		t.Fatalf("SeekHead is %v and Cues %v; expected %d cue points", segment.SeekHead, segment.Cues, keyframeCount)
	}
	origin := positionsByName["SeekHead"][0] // the segment's first element
	if actual, expected := segment.SeekHead.Seek[0].SeekPosition, positionsByName["Cues"][0]-origin; actual != expected {
		t.Errorf("SeekPosition is %d; expected %d", actual, expected)
	}
	keyframeTimesByPosition := map[uint64]uint64{}
	for index, cluster := range segment.Cluster {
		if block := cluster.SimpleBlock[0]; block.TrackNumber == 1 && block.Keyframe {
			keyframeTimesByPosition[positionsByName["Cluster"][index]-origin] = cluster.Timecode + uint64(block.Timecode)
		}
	}
	for _, point := range segment.Cues.CuePoint {
		if actual, isFound := keyframeTimesByPosition[point.CueTrackPositions[0].CueClusterPosition]; !isFound || actual != point.CueTime {
			t.Errorf("cue point %+v is not at its keyframe among %v", point, keyframeTimesByPosition)
		}
	}
}
