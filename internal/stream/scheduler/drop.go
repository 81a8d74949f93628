package scheduler

// DropReason says why a subscriber was not sent a frame.
type DropReason uint8

// Drop reasons.
const (
	DropLayerLimit       DropReason = iota // frame of a layer that the subscriber does not take
	DropCongestion                         // T1 or T2 frame shed so that base frames arrive in time
	DropDeadline                           // could not arrive within protocol.MaxFrameAge
	DropKeyframeSkip                       // passed over to reach a newer keyframe
	DropMissingReference                   // its reference was dropped, or is a hole in the ring
	DropEvicted                            // left the ring before its turn
	DropAudio                              // audio frame that could not arrive within protocol.MaxFrameAge
	DropReasonCount                        // the number of reasons
)

// String returns the reason as a metric label.
func (r DropReason) String() string {
	return [DropReasonCount]string{
		"layer_limit", "congestion", "deadline", "keyframe_skip", "missing_reference", "evicted", "audio",
	}[r]
}

// DropCounts counts dropped frames by DropReason. It is not synchronized: only
// subscribers of one goroutine may share one.
type DropCounts [DropReasonCount]uint64
