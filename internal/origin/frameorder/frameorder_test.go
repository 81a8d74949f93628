package frameorder

import (
	"cmp"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"tuvalo.example/spectator/internal/archive/record"
	"tuvalo.example/spectator/protocol"
)

var (
	videoKinds = []protocol.FrameKind{protocol.Keyframe, protocol.T0, protocol.T1}
	allKinds   = append(slices.Clone(videoKinds), protocol.Audio)
)

func drawEpoch(t *rapid.T, kinds []protocol.FrameKind) []record.Outline {
	frames, cursor := []record.Outline{{Sequence: 1}}, protocol.Cursor{FrameID: protocol.FrameID{Sequence: 1}, BaseSequence: 1}
	for index, kind := range rapid.SliceOfN(rapid.SampledFrom(kinds), 1, 12).Draw(t, "kinds") {
		frame := record.Outline{Sequence: uint32(index + 2), Kind: kind, Timestamp: protocol.Microseconds(index + 1)}
		frame.Reference = cursor.GetReference(kind)
		frames = append(frames, frame)
		cursor.Advance(&protocol.FrameHeader{FrameID: protocol.FrameID{Sequence: frame.Sequence}, Kind: kind, Reference: frame.Reference})
	}
	return frames
}

func addInRandomOrder(t *rapid.T, frames []record.Outline) (err error) {
	var history History
	for _, frame := range rapid.Permutation(frames).Draw(t, "arrivals") {
		err = cmp.Or(err, history.AddFrame(frame))
	}
	return err
}

func TestValidFramesAreAcceptedInAnyOrderAndTwice(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		if err := addInRandomOrder(t, slices.Repeat(drawEpoch(t, append(slices.Clone(allKinds), protocol.T2)), 2)); err != nil {
			t.Fatal(err)
		}
	})
}

func TestOneInvalidFrameIsDetectedInAnyOrder(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		frames := drawEpoch(t, videoKinds)
		frame := &frames[rapid.IntRange(1, len(frames)-1).Draw(t, "index")]
		if reference := rapid.Uint32Range(1, frame.Sequence-1).Draw(t, "reference"); frame.Reference != 0 && reference != frame.Reference {
			frame.Reference = reference
		} else {
			frame.Timestamp--
		}
		if addInRandomOrder(t, frames) == nil {
			t.Fatalf("%+v was accepted", *frame)
		}
	})
}

// A T2 frame does not name its base frame, so a frame that arrives before its predecessors cannot always be checked.
func TestWrongReferenceAmongThreeLayersIsDetectedInOrder(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		frames := drawEpoch(t, []protocol.FrameKind{protocol.T0, protocol.T1, protocol.T2, protocol.Audio})
		frame := &frames[rapid.IntRange(1, len(frames)-1).Draw(t, "index")]
		reference := rapid.Uint32Range(1, frame.Sequence-1).Draw(t, "reference")
		isValid := !frame.Kind.HasReference() || reference == frame.Reference
		if !isValid {
			frame.Reference = reference
		}
		var history History
		var err error
		for _, added := range frames {
			err = cmp.Or(err, history.AddFrame(added))
		}
		if isValid != (err == nil) {
			t.Fatalf("%+v has the error %v", *frame, err)
		}
	})
}

func TestOneInvalidFrameAmongAudioIsDetectedInAnyOrder(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		frames := drawEpoch(t, allKinds)
		index := rapid.IntRange(1, len(frames)-1).Draw(t, "index")
		frame, earlier := &frames[index], frames[rapid.IntRange(0, index-1).Draw(t, "earlier")]
		switch {
		case frame.Kind.HasReference() && frame.Reference != earlier.Sequence:
			frame.Reference = earlier.Sequence
		case frame.Kind.IsVideo() == earlier.Kind.IsVideo():
			frame.Timestamp = earlier.Timestamp
		default: // the other track is too far ahead
			for other := range frames {
				if frames[other].Kind.IsVideo() == earlier.Kind.IsVideo() {
					frames[other].Timestamp += protocol.ToMicroseconds(2 * protocol.MaxTrackSkew)
				}
			}
		}
		if addInRandomOrder(t, frames) == nil {
			t.Fatalf("%+v was accepted in %+v", *frame, frames)
		}
	})
}

func TestEventHasTheTimestampOfItsPictureInAnyOrder(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		frames := drawEpoch(t, append(slices.Clone(videoKinds), protocol.EventFrame))
		for index := range frames {
			if frames[index].Kind == protocol.EventFrame {
				frames[index].Timestamp = frames[index-1].Timestamp
			}
		}
		if err := addInRandomOrder(t, slices.Repeat(frames, 2)); err != nil {
			t.Fatal(err)
		}
		if frame := &frames[rapid.IntRange(1, len(frames)-1).Draw(t, "index")]; frame.Kind == protocol.EventFrame {
			frame.Timestamp += rapid.SampledFrom([]protocol.Microseconds{-1, 1}).Draw(t, "error")
			if addInRandomOrder(t, frames) == nil {
				t.Fatalf("%+v was accepted in %+v", *frame, frames)
			}
		}
	})
}
