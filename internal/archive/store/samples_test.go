package store

import (
	"bytes"
	"context"
	"testing"
	"time"

	"tuvalo.example/spectator/internal/archive/record"
	"tuvalo.example/spectator/internal/media/codec"
	"tuvalo.example/spectator/internal/media/isobmff"
	"tuvalo.example/spectator/internal/testing/archivetest"
	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

func TestSamplesComeFromTheIndexOrElseFromTheFrames(t *testing.T) {
	s := openStore(t, archivetest.NewDisk())
	s.saveFrames(1, 20, "m") // before the descriptor, so the index lacks their samples
	descriptor := &record.Descriptor{Config: protocol.StreamConfig{Codec: "vp8"}}
	testenv.RequireNoError(t, s.Merge(t.Context(), record.NewEpoch("m", 1, descriptor)))
	s.saveFrames(21, 300, "m")
	s = s.restart()
	s.saveFrames(301, 600, "m")
	s.saveFrames(602, 610, "m")
	cancelled, cancel := context.WithCancel(t.Context())
	cancel()
	// With a cancelled context, ListSamples reads no frame.
	for first, ctx := range map[uint32]context.Context{1: t.Context(), 21: cancelled} {
		var expected record.SampleList
		for sequence := first; sequence <= 600; sequence++ {
			expected = expected.Add(sequence, isobmff.DescribeSample(codec.VP8, new(archivetest.NewFrame("m", 1, sequence))))
		}
		actual := testenv.Must(s.ListSamples(ctx, "m", 1, record.Range{First: first, Last: 700}))(t)
		if !bytes.Equal(actual, expected) {
			t.Errorf("the list from frame %d has %d bytes and differs from the expected %d", first, len(actual), len(expected))
		}
	}
}

func TestKeyframesKeepTheTimeAtWhichTheyWereIndexed(t *testing.T) {
	s, start := openStore(t, archivetest.NewDisk()), time.Now().Unix()
	s.saveFrames(1, 300, "m")
	s = s.restart()
	s.saveFrames(301, 301, "m")
	keyframes := testenv.Must(s.ListKeyframes("m", 1, 0, 100))(t)
	if len(keyframes) != 31 {
		t.Fatalf("the store lists %d keyframes; expected 31", len(keyframes))
	}
	for _, keyframe := range keyframes {
		if end := time.Now().Unix() + 1; keyframe.IndexedAt <= start || keyframe.IndexedAt > end {
			t.Errorf("keyframe %+v was not indexed between %d and %d", keyframe, start, end)
		}
	}
}
