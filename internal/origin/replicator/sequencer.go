package replicator

import (
	"cmp"
	"math"
	"slices"

	"tuvalo.example/spectator/internal/archive/record"
	"tuvalo.example/spectator/protocol"
)

// maxUnorderedCount bounds the frames that follow a missing one. It is twice what a publisher buffers.
const maxUnorderedCount = 2 * protocol.MaxResendFrameCount

type sequencedFrame struct {
	sequence                          uint32
	isKeyframe, isDurable, isAfterGap bool
	// isExcluded is true if a decision has made a gap of the frame.
	isExcluded bool
}

// Sequencer restores the order of one epoch's frames, which arrive and become durable in any
// order. It holds no payload. A frame is saved once it is durable, every earlier frame is
// saved or abandoned, and no frame of its GOP before it is abandoned.
type Sequencer struct {
	// frames holds the added frames that TakeSaved has not passed, by sequence.
	frames []sequencedFrame
	// No sequence up to orderedThrough is missing. The first orderedCount frames are those.
	orderedThrough uint32
	orderedCount   int
	needsKeyframe  bool // for the frame after orderedThrough to be decodable
	// takenThrough is the last frame that TakeSaved has passed, and abandonedThrough the last missing one before it.
	takenThrough, abandonedThrough uint32
	earlierGapEnd                  uint32 // see AddEarlierGap
	isAfterExcluded                bool   // the GOP of takenThrough has an excluded frame
}

// NewSequencer returns a sequencer for the frames after savedThrough.
func NewSequencer(savedThrough uint32) *Sequencer {
	return &Sequencer{orderedThrough: savedThrough, takenThrough: savedThrough, needsKeyframe: savedThrough == 0}
}

func (s *Sequencer) findFrame(sequence uint32) (index int, found bool) {
	return slices.BinarySearchFunc(s.frames, sequence, func(frame sequencedFrame, sequence uint32) int {
		return cmp.Compare(frame.sequence, sequence)
	})
}

// IsMissing reports whether sequence was neither added nor abandoned.
func (s *Sequencer) IsMissing(sequence uint32) bool {
	_, found := s.findFrame(sequence)
	return sequence > s.orderedThrough && !found
}

// Add records a frame that is on its way to the archive. It returns false, and the caller
// drops the frame, if that is not missing, can never be decoded, or exceeds maxUnorderedCount.
func (s *Sequencer) Add(header *protocol.FrameHeader) bool {
	isNext, isKeyframe := header.Sequence == s.orderedThrough+1, header.Kind == protocol.Keyframe
	if !s.IsMissing(header.Sequence) || !isNext && len(s.frames)-s.orderedCount >= maxUnorderedCount {
		return false
	}
	if isNext && s.needsKeyframe && !isKeyframe {
		s.Abandon(header.Sequence)
		return false
	}
	index, _ := s.findFrame(header.Sequence)
	s.frames = slices.Insert(s.frames, index, sequencedFrame{sequence: header.Sequence, isKeyframe: isKeyframe})
	s.Abandon(0)
	return true
}

// Abandon stops waiting for the missing frames up to the sequence through.
func (s *Sequencer) Abandon(through uint32) {
	for {
		if last := min(through, s.FindMissing().Last); last > s.orderedThrough {
			s.orderedThrough, s.needsKeyframe = last, true
		}
		if s.orderedCount == len(s.frames) || s.frames[s.orderedCount].sequence != s.orderedThrough+1 {
			return
		}
		next := &s.frames[s.orderedCount]
		next.isAfterGap = s.needsKeyframe && !next.isKeyframe
		s.orderedThrough, s.orderedCount, s.needsKeyframe = next.sequence, s.orderedCount+1, next.isAfterGap
	}
}

// RequireKeyframe makes a gap of the frames before the first keyframe. No frame may have been saved yet.
func (s *Sequencer) RequireKeyframe() {
	for index := range s.orderedCount {
		if s.frames[index].isKeyframe {
			return
		}
		s.frames[index].isAfterGap = true
	}
	s.needsKeyframe = true
}

// FindMissing returns the first range of missing sequences. It is unbounded if no added frame follows it.
func (s *Sequencer) FindMissing() record.Range {
	missing := record.Range{First: s.orderedThrough + 1, Last: math.MaxUint32}
	if s.orderedCount < len(s.frames) {
		missing.Last = s.frames[s.orderedCount].sequence - 1
	}
	return missing
}

// MarkDurable records that a quorum holds the added frame with sequence.
func (s *Sequencer) MarkDurable(sequence uint32) {
	if index, found := s.findFrame(sequence); found {
		s.frames[index].isDurable = true
	}
}

// MarkExcluded records that the added frame with sequence can never be saved.
func (s *Sequencer) MarkExcluded(sequence uint32) {
	if index, found := s.findFrame(sequence); found {
		s.frames[index].isExcluded = true
	}
}

// AddEarlierGap records that a gap up to savedThrough ends at last, unless that is 0. No frame may have been saved yet.
func (s *Sequencer) AddEarlierGap(last uint32) { s.earlierGapEnd = last }

// GetAbandonedThrough returns the end of the last gap that a durable frame follows, or 0. No frame up to it is pending.
func (s *Sequencer) GetAbandonedThrough() uint32 { return s.abandonedThrough }

// TakeSaved returns the frames that became saved since its last call.
func (s *Sequencer) TakeSaved() (saved record.RangeSet) {
	for s.orderedCount > 0 && (s.frames[0].isDurable || s.frames[0].isExcluded) {
		oldest := s.frames[0]
		s.frames, s.orderedCount = s.frames[1:], s.orderedCount-1
		if s.abandonedThrough = max(s.abandonedThrough, s.earlierGapEnd); oldest.sequence > s.takenThrough+1 {
			s.abandonedThrough = oldest.sequence - 1
		}
		s.takenThrough, s.isAfterExcluded = oldest.sequence, oldest.isExcluded || s.isAfterExcluded && !oldest.isKeyframe
		if !oldest.isAfterGap && !s.isAfterExcluded {
			saved = saved.Add(record.Range{First: oldest.sequence, Last: oldest.sequence})
		}
	}
	return saved
}
