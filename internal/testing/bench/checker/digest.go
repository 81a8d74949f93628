package checker

import (
	"sync"
)

const (
	// recentFrameCount fingerprints per epoch cover 19 s of video and audio. A copy that arrives later
	// than that is not compared with earlier copies, and is never presented.
	recentFrameCount = 1536
	// maxSequence, 14 hours of frames, and maxEpochCount bound the memory that
	// corrupt identifiers can claim.
	maxSequence   = 1 << 22
	maxEpochCount = 256
)

// Digest summarizes the distinct frames of one epoch that a worker's viewers
// received. Every viewer's copy of a frame is compared with the worker's first
// copy, and Judge compares the first copies with the encoder's log.
type Digest struct {
	MatchIndex int
	Epoch      uint32
	// Received has bit sequence%8 of byte sequence/8 set for each frame.
	Received []byte
	// Sum adds the low 16 bits of those frames' fingerprints, so it misses a frame
	// that is equally corrupt for all of a worker's viewers once in 65,536 times.
	Sum uint32
}

// Digests collects a worker's digests. It is safe for concurrent use.
type Digests struct {
	matches []matchDigests
}

type matchDigests struct {
	mutex  sync.Mutex
	epochs []*epochDigest
}

type epochDigest struct {
	Digest
	recent [recentFrameCount]struct{ sequence, fingerprint uint32 }
}

// NewDigests returns empty digests for a scenario with matchCount matches.
func NewDigests(matchCount int) *Digests { return &Digests{matches: make([]matchDigests, matchCount)} }

// addFrame reports whether frame equals the copy that the worker received first.
func (d *Digests) addFrame(matchIndex int, frame *Frame) bool {
	fingerprint := uint32(frame.getFingerprint())
	match := &d.matches[matchIndex]
	match.mutex.Lock()
	defer match.mutex.Unlock()
	epoch := match.findEpoch(matchIndex, frame.Epoch)
	if epoch == nil || frame.Sequence > maxSequence {
		return false
	}
	index, bit := int(frame.Sequence/8), byte(1)<<(frame.Sequence%8)
	if index >= len(epoch.Received) {
		epoch.Received = append(epoch.Received, make([]byte, index+1-len(epoch.Received))...)
	}
	recent := &epoch.recent[frame.Sequence%recentFrameCount]
	if epoch.Received[index]&bit != 0 {
		return recent.sequence != frame.Sequence || recent.fingerprint == fingerprint
	}
	epoch.Received[index] |= bit
	epoch.Sum += uint32(uint16(fingerprint))
	if frame.Sequence > recent.sequence {
		recent.sequence, recent.fingerprint = frame.Sequence, fingerprint
	}
	return true
}

func (m *matchDigests) findEpoch(matchIndex int, epoch uint32) *epochDigest {
	for _, digest := range m.epochs {
		if digest.Epoch == epoch {
			return digest
		}
	}
	if len(m.epochs) == maxEpochCount {
		return nil
	}
	m.epochs = append(m.epochs, &epochDigest{Digest: Digest{MatchIndex: matchIndex, Epoch: epoch}})
	return m.epochs[len(m.epochs)-1]
}

// List returns the digests. No recorder may be running.
func (d *Digests) List() []Digest {
	var digests []Digest
	for index := range d.matches {
		for _, epoch := range d.matches[index].epochs {
			digests = append(digests, epoch.Digest)
		}
	}
	return digests
}
