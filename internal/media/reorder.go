package media

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"tuvalo.example/spectator/internal/media/codec"
	"tuvalo.example/spectator/protocol"
)

const (
	// probedPictureCount pictures show the reorder depth of a stream that declares none.
	probedPictureCount = 8
	// minLearnedDepth admits a pyramid of B-frames, which an encoder may start to use at any time.
	minLearnedDepth = 2
	// maxReorderSeconds bounds the distance between the timestamps of pictures that are reordered.
	maxReorderSeconds = 1
)

var errReorderDepth = errors.New("the H.264 stream reorders more frames than it has declared or shown so far")

// reorderBuffer puts pictures into presentation order, as a decoder does. The bitstream decides that order, so it needs
// neither a container's decode times, which some encoders get wrong, nor any timestamps.
type reorderBuffer struct {
	held []*picture // in decode order
	// depth is that of the current GOP, and at least learnedDepth.
	depth, learnedDepth int
	isProbing, isProbed bool
	// releasedOrder is the Order of the latest picture that has left, if hasReleased is true in this GOP.
	releasedOrder int
	hasReleased   bool
	// hasPresentationTimes is true once the container's timestamps have followed the reordering.
	hasPresentationTimes bool
	// hasReordered is true once a picture has preceded the one that was decoded before it.
	hasReordered bool
	// hasLeadingPictures is true once a picture has been presented before the keyframe of its GOP.
	hasLeadingPictures bool
}

// checkPicture fails if a B-frame belongs before a picture that has left. The next GOP then has a greater depth.
func (b *reorderBuffer) checkPicture(frame *codec.Frame) error {
	if frame.IsBidirectional && b.hasReleased && frame.Order < b.releasedOrder {
		b.learnedDepth = min(b.depth+minLearnedDepth, protocol.MaxReorderDepth)
		return errReorderDepth
	}
	return nil
}

// addPicture takes a picture in decode order, and returns those that no later one can precede.
func (b *reorderBuffer) addPicture(added *picture) (released []*picture) {
	// An H.264 memory management operation can restart the order without a keyframe.
	if added.Kind == protocol.Keyframe || b.hasReleased && added.Order < b.releasedOrder {
		released, b.hasReleased = b.releaseAll(), false
	}
	if added.Kind == protocol.Keyframe {
		b.depth = added.Sequence.ReorderDepth
		if added.Sequence.CanReorder {
			b.depth = max(b.depth, b.learnedDepth)
		}
		b.isProbing = added.Sequence.IsDepthUnknown && !b.isProbed
	}
	if count := len(b.held); count > 0 && added.Order < b.held[count-1].Order {
		b.hasReordered, b.hasPresentationTimes = true, added.input.Seconds < b.held[count-1].input.Seconds
		b.hasLeadingPictures = b.hasLeadingPictures || b.held[0].Kind == protocol.Keyframe && added.Order < b.held[0].Order
	}
	added.config.ReorderDepth, b.held = b.depth, append(b.held, added)
	if len(b.held) >= probedPictureCount {
		b.finishProbe()
	}
	for len(b.held) > b.depth && !b.isProbing {
		released = append(released, b.releaseFirst())
	}
	return released
}

// isPredictable reports whether the timestamp of a held picture should already tell its times.
// If p isOverdue, it suffices that no timestamp has contradicted the reordering.
func (b *reorderBuffer) isPredictable(p *picture, isOverdue bool) bool {
	return (b.hasPresentationTimes || isOverdue && !b.hasReordered) && !b.isProbing && p.config.ReorderDepth > 0 &&
		(p.Kind != protocol.Keyframe || !b.hasLeadingPictures)
}

func (b *reorderBuffer) finishProbe() {
	if !b.isProbing {
		return
	}
	for index, later := range b.held {
		var depth int
		for _, earlier := range b.held[:index] {
			if later.IsBidirectional && earlier.Order > later.Order {
				depth++
				b.learnedDepth = max(b.learnedDepth, depth, minLearnedDepth)
			}
		}
	}
	b.depth, b.isProbing, b.isProbed = max(b.depth, b.learnedDepth), false, true
	for _, held := range b.held {
		held.config.ReorderDepth = b.depth
	}
}

func (b *reorderBuffer) releaseAll() (released []*picture) {
	for b.finishProbe(); len(b.held) > 0; {
		released = append(released, b.releaseFirst())
	}
	return released
}

func (b *reorderBuffer) releaseFirst() *picture {
	first := b.held[0]
	if b.depth > 0 {
		first = slices.MinFunc(b.held, func(a, b *picture) int { return cmp.Compare(a.Order, b.Order) })
	}
	// It takes the earliest timestamp, because a file that was remuxed from Annex B has them in decode order.
	for _, other := range b.held {
		step := first.input.Seconds - other.input.Seconds
		if b.depth > 0 && first.input.HasTimestamp && other.input.HasTimestamp && step > 0 && step < maxReorderSeconds {
			first.input, other.input = other.input, first.input
		}
	}
	b.held = slices.DeleteFunc(b.held, func(held *picture) bool { return held == first })
	b.releasedOrder, b.hasReleased = first.Order, true
	return first
}

// decodeClock gives the nth picture of a GOP the presentation time of the picture that is reorder depth positions
// earlier in presentation order. No picture is then presented before it is decoded.
type decodeClock struct {
	latest    time.Duration
	isStarted bool
}

// gopTimes has the presentation times of one GOP that no picture has taken as its decode time, in ascending order.
type gopTimes []time.Duration

// startGOP adds the times for the pictures that are decoded before the first is presented.
func (c *decodeClock) startGOP(keyframe *picture) {
	const maxInterval = 250 * time.Millisecond // a longer one would include a pause
	depth, start := keyframe.config.ReorderDepth, keyframe.presentationTime
	if len(*keyframe.gop) > 0 { // B-frames may precede the keyframe
		start = (*keyframe.gop)[0]
	}
	interval, nominalInterval := (start-c.latest)/time.Duration(depth+1), convertSeconds(keyframe.nominalStep)
	if !c.isStarted || interval > max(maxInterval, nominalInterval) {
		interval = nominalInterval
	}
	for index := range depth {
		*keyframe.gop = slices.Insert(*keyframe.gop, 0, (start - time.Duration(index+1)*interval).Round(time.Microsecond))
	}
}

// takeTime returns the decode time of the next picture. Unless that is a keyframe, its GOP must have a time.
func (c *decodeClock) takeTime(p *picture) time.Duration {
	if p.Kind == protocol.Keyframe {
		c.startGOP(p)
	}
	decodeTime := (*p.gop)[0]
	if c.isStarted {
		decodeTime = max(decodeTime, c.latest+time.Microsecond)
	}
	*p.gop, c.latest, c.isStarted = (*p.gop)[1:], decodeTime, true
	return decodeTime
}
