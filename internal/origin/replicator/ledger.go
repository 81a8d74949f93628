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

type ledgerFrame struct {
	sequence                          uint32
	isKeyframe, isDurable, isAfterGap bool
}

// Ledger restores the order of one epoch's frames, which arrive and become durable in any
// order. It holds no payload. A frame is saved once it is durable, every earlier frame is
// saved or abandoned, and no frame of its GOP before it is abandoned.
type Ledger struct {
	// frames holds the added frames that TakeSaved has not passed, by sequence.
	frames []ledgerFrame
	// No sequence up to orderedThrough is missing. The first orderedCount frames are those.
	orderedThrough uint32
	orderedCount   int
	needsKeyframe  bool // for the frame after orderedThrough to be decodable
}

// NewLedger returns a ledger for the frames after savedThrough.
func NewLedger(savedThrough uint32) *Ledger {
	return &Ledger{orderedThrough: savedThrough, needsKeyframe: savedThrough == 0}
}

func (l *Ledger) findFrame(sequence uint32) (index int, found bool) {
	return slices.BinarySearchFunc(l.frames, sequence, func(frame ledgerFrame, sequence uint32) int {
		return cmp.Compare(frame.sequence, sequence)
	})
}

// IsMissing reports whether sequence was neither added nor abandoned.
func (l *Ledger) IsMissing(sequence uint32) bool {
	_, found := l.findFrame(sequence)
	return sequence > l.orderedThrough && !found
}

// Add records a frame that is on its way to the archive. It returns false, and the caller
// drops the frame, if that is not missing, can never be decoded, or exceeds maxUnorderedCount.
func (l *Ledger) Add(header *protocol.FrameHeader) bool {
	isNext, isKeyframe := header.Sequence == l.orderedThrough+1, header.Kind == protocol.Keyframe
	if !l.IsMissing(header.Sequence) || !isNext && len(l.frames)-l.orderedCount >= maxUnorderedCount {
		return false
	}
	if isNext && l.needsKeyframe && !isKeyframe {
		l.Abandon(header.Sequence)
		return false
	}
	index, _ := l.findFrame(header.Sequence)
	l.frames = slices.Insert(l.frames, index, ledgerFrame{sequence: header.Sequence, isKeyframe: isKeyframe})
	l.Abandon(0)
	return true
}

// Abandon stops waiting for the missing frames up to the sequence through.
func (l *Ledger) Abandon(through uint32) {
	for {
		if last := min(through, l.FindMissing().Last); last > l.orderedThrough {
			l.orderedThrough, l.needsKeyframe = last, true
		}
		if l.orderedCount == len(l.frames) || l.frames[l.orderedCount].sequence != l.orderedThrough+1 {
			return
		}
		next := &l.frames[l.orderedCount]
		next.isAfterGap = l.needsKeyframe && !next.isKeyframe
		l.orderedThrough, l.orderedCount, l.needsKeyframe = next.sequence, l.orderedCount+1, next.isAfterGap
	}
}

// RequireKeyframe makes a gap of the frames before the first keyframe. No frame may have been saved yet.
func (l *Ledger) RequireKeyframe() {
	for index := range l.orderedCount {
		if l.frames[index].isKeyframe {
			return
		}
		l.frames[index].isAfterGap = true
	}
	l.needsKeyframe = true
}

// FindMissing returns the first range of missing sequences. It is unbounded if no added frame follows it.
func (l *Ledger) FindMissing() record.Range {
	missing := record.Range{First: l.orderedThrough + 1, Last: math.MaxUint32}
	if l.orderedCount < len(l.frames) {
		missing.Last = l.frames[l.orderedCount].sequence - 1
	}
	return missing
}

// MarkDurable records that a quorum holds the added frame with sequence.
func (l *Ledger) MarkDurable(sequence uint32) {
	if index, found := l.findFrame(sequence); found {
		l.frames[index].isDurable = true
	}
}

// TakeSaved returns the frames that became saved since its last call.
func (l *Ledger) TakeSaved() (saved record.RangeSet) {
	for ; l.orderedCount > 0 && l.frames[0].isDurable; l.frames, l.orderedCount = l.frames[1:], l.orderedCount-1 {
		if oldest := l.frames[0]; !oldest.isAfterGap {
			saved = saved.Add(record.Range{First: oldest.sequence, Last: oldest.sequence})
		}
	}
	return saved
}
