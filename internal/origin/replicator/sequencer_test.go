package replicator

import (
	"slices"
	"testing"

	"pgregory.net/rapid"

	"tuvalo.example/spectator/protocol"
)

func newHeader(sequence uint32) *protocol.FrameHeader {
	const gopLength = 5
	header := &protocol.FrameHeader{FrameID: protocol.FrameID{Sequence: sequence}, Kind: protocol.T0}
	if sequence%gopLength == 1 {
		header.Kind = protocol.Keyframe
	}
	return header
}

func listDecodable(sequences []uint32) (decodable []uint32) {
	for _, sequence := range slices.Sorted(slices.Values(sequences)) {
		if newHeader(sequence).Kind == protocol.Keyframe || slices.Contains(decodable, sequence-1) {
			decodable = append(decodable, sequence)
		}
	}
	return decodable
}

func TestSequencerSavesExactlyTheDecodableFramesInOrder(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		const frameCount = 20
		arrivals := rapid.SliceOfNDistinct(rapid.Uint32Range(1, frameCount), 0, frameCount, rapid.ID).Draw(t, "arrivals")
		sequencer, isDurable := NewSequencer(0), map[uint32]bool{}
		var saved []uint32
		takeSaved := func() {
			for _, sequences := range sequencer.TakeSaved() {
				for sequence := sequences.First; sequence <= sequences.Last; sequence++ {
					if saved = append(saved, sequence); !isDurable[sequence] {
						t.Fatalf("frame %d is saved but not durable", sequence)
					}
				}
			}
		}
		for _, sequence := range arrivals {
			if !sequencer.Add(newHeader(sequence)) || sequencer.Add(newHeader(sequence)) {
				t.Fatalf("frame %d was not added exactly once", sequence)
			}
			if isDurable[sequence] = rapid.Bool().Draw(t, "isDurable"); isDurable[sequence] {
				sequencer.MarkDurable(sequence)
			}
			takeSaved()
		}
		sequencer.Abandon(frameCount)
		for _, sequence := range arrivals {
			sequencer.MarkDurable(sequence)
			isDurable[sequence] = true
			takeSaved()
		}
		if expected := listDecodable(arrivals); !slices.Equal(saved, expected) {
			t.Fatalf("saved %v; expected %v", saved, expected)
		}
	})
}

func TestSequencerBoundsTheFramesAfterAMissingOne(t *testing.T) {
	sequencer := NewSequencer(0)
	for sequence := range uint32(maxUnorderedCount + 10) {
		sequencer.Add(newHeader(sequence + 2))
	}
	if !sequencer.Add(newHeader(1)) || sequencer.FindMissing().First != maxUnorderedCount+2 {
		t.Errorf("frames %v are missing; expected those from %d", sequencer.FindMissing(), maxUnorderedCount+2)
	}
}

func TestSequencerWithoutItsSavedFramesContinuesAtAKeyframe(t *testing.T) {
	for lastUnverified := uint32(3); lastUnverified <= 7; lastUnverified++ {
		sequencer := NewSequencer(2)
		for sequence := uint32(3); sequence <= 7; sequence++ {
			sequencer.Add(newHeader(sequence))
			if sequencer.MarkDurable(sequence); sequence == lastUnverified {
				sequencer.RequireKeyframe()
			}
		}
		if saved := sequencer.TakeSaved(); len(saved) != 1 || saved[0].First != 6 || saved[0].Last != 7 {
			t.Errorf("saved %v after a verification at frame %d; expected 6 to 7", saved, lastUnverified)
		}
	}
}
