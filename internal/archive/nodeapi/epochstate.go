package nodeapi

import "tuvalo.example/spectator/internal/archive/record"

// EpochState is what a node holds of an epoch from the publisher's saved_through on. An origin asks for
// it with a record of record.TypeEpoch whose Sequence is saved_through plus one.
type EpochState struct {
	// Boundaries holds the last frame up to saved_through, and both ends of the later ranges.
	Boundaries []record.Outline `json:"boundaries,omitempty"`
	// Keyframe is the last one up to saved_through, or 0. GOPFrames holds the frames between the two.
	Keyframe  uint32          `json:"keyframe,omitempty"`
	GOPFrames record.RangeSet `json:"gop_frames,omitempty"`
	// LastAbsent is the highest sequence up to saved_through that the node neither holds nor has in its decision, or 0.
	LastAbsent uint32 `json:"last_absent,omitempty"`
	// IsIntact is true if the process has voted in every ledger of the epoch, and knows of no loss.
	IsIntact    bool   `json:"intact,omitempty"`
	Ended       bool   `json:"ended,omitempty"`
	EndSequence uint32 `json:"end_sequence,omitempty"`
}
