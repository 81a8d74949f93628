package feedback

import "cmp"

const (
	// burstKeyframeCount is how many requested keyframes may be unpaid at once.
	burstKeyframeCount = 8
	// urgentShare is the fraction of delta-frame bytes that pays for requested
	// keyframes, and so the most that requests add to the bitrate in the long run.
	urgentShare = 0.10
	// assumedSizeRatio is a keyframe's size in delta frames, on a node that has seen none.
	assumedSizeRatio = 10
)

// budget limits the bytes of requested keyframes. The zero value allows a whole burst.
type budget struct {
	keyframeSize int     // of the latest keyframe
	debt         float64 // requested keyframes that urgentShare has not yet paid for
}

func (b *budget) addKeyframe(size int, wasRequested bool) {
	if b.keyframeSize = size; wasRequested {
		b.debt++
	}
}

func (b *budget) addDeltaFrame(size int) {
	b.debt = max(0, b.debt-urgentShare*float64(size)/float64(cmp.Or(b.keyframeSize, assumedSizeRatio*size, 1)))
}

func (b *budget) isExhausted() bool { return b.debt > burstKeyframeCount-1 }
